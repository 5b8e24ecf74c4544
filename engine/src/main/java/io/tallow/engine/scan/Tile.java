package io.tallow.engine.scan;

import io.tallow.engine.object.ObjectIndex;
import io.tallow.engine.object.StoredObject;
import io.tallow.engine.series.Extent;
import io.tallow.engine.series.Selection;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * A piece that is known from the manifest alone. It is halved until the indexes of its objects fit
 * in memory together, and those then cut it into slices.
 *
 * @param objects those that reach into it, oldest first
 */
public record Tile(RegionView view, List<StoredObject> objects, Selection selection)
    implements Piece {
  private static final int SERIES_PER_VISIT = 32;
  private static final int MOST_OBJECTS = 128;

  /** An object whose index is at hand. */
  public record Indexed(StoredObject object, ObjectIndex index) {}

  /** Takes those of some objects, oldest first, that can hold selected rows. */
  public static Tile of(RegionView view, List<StoredObject> objects, Selection selection) {
    List<StoredObject> reaching = new ArrayList<>();
    for (StoredObject object : objects) {
      if (selection.overlaps(object.extent())) {
        reaching.add(object);
      }
    }
    return new Tile(view, reaching, selection);
  }

  @Override
  public long work() {
    long work = 0;
    for (StoredObject object : objects) {
      work += WorkEstimate.EVERYTHING.ofStored(object.extent(), selection);
    }
    return work;
  }

  /** Returns the most memory that its indexes can take. */
  long indexBytes() {
    long bytes = 0;
    for (StoredObject object : objects) {
      bytes += object.summary().mostIndexBytes();
    }
    return bytes;
  }

  /** Returns its halves in the order to read them, or none. */
  List<Tile> halves(Cutter cutter, long pieceBytes) {
    // Also bounds how many sources are merged at once.
    long leastWeight = pieceBytes / MOST_OBJECTS;
    List<Cutter.Load> loads = new ArrayList<>(objects.size());
    for (StoredObject object : objects) {
      long weight = Math.max(leastWeight, object.summary().mostIndexBytes());
      loads.add(new Cutter.Load(object.extent(), weight));
    }
    List<Tile> halves = new ArrayList<>(0);
    cutter.halves(selection, loads).forEach(half -> halves.add(of(view, objects, half)));
    return halves;
  }

  CompletableFuture<List<Indexed>> indexes() {
    List<CompletableFuture<Indexed>> found = new ArrayList<>(objects.size());
    for (StoredObject object : objects) {
      found.add(object.index().thenApply(index -> new Indexed(object, index)));
    }
    return Futures.all(found);
  }

  /**
   * Tells whether so many ranges of its keys are better read as one, by stepping over the series
   * between them. Each range costs a visit to every source.
   */
  boolean areDense(int ranges) {
    double series = 0;
    double visits = 0;
    List<Extent> sources = new ArrayList<>();
    objects.forEach(object -> sources.add(object.extent()));
    view.memtables().forEach(memtable -> sources.add(memtable.extent()));
    double span = (double) selection.keys().last() - selection.keys().first();
    for (Extent source : sources) {
      series += source.seriesCount();
      visits +=
          Math.clamp(ranges * ((double) source.lastKey() - source.firstKey()) / span, 0, ranges);
    }
    return series <= SERIES_PER_VISIT * visits;
  }
}
