package io.tallow.engine.scan;

import io.tallow.engine.memtable.MemtableView;
import io.tallow.engine.object.Decoders;
import io.tallow.engine.object.Stripe;
import io.tallow.engine.series.Extent;
import io.tallow.engine.series.Selection;
import io.tallow.engine.series.SeriesMerger;
import io.tallow.engine.series.SeriesSource;
import io.tallow.model.KeyRange;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * A range of keys whose stored pages fit in memory together: the unit of loading, of spreading a
 * scan over workers and of giving way to other work.
 *
 * @param bytes roughly how many stored bytes it needs
 * @param work roughly how many values reading it decodes
 */
public record Slice(
    RegionView view, List<RegionView.Indexed> objects, Selection selection, long work, long bytes) {
  private static final long BYTES = 8 << 20;
  private static final long WORK = 128 << 10;
  private static final int MOST_PIECES = 256;

  /** Cuts a selection into slices, in order of key. */
  public static List<Slice> cut(
      RegionView view,
      List<RegionView.Indexed> objects,
      Selection selection,
      WorkEstimate estimate) {
    List<Stripe> stripes = new ArrayList<>();
    objects.forEach(object -> stripes.addAll(object.index().stripesOf(selection)));
    stripes.sort(Comparator.comparingLong(stripe -> stripe.extent().lastKey()));
    // Each slice visits every object, so with many objects slices must be larger to pay.
    long enoughWork = WORK * Math.ceilDiv(objects.size(), 4);
    List<Slice> slices = new ArrayList<>();
    long first = selection.keys().first();
    long bytes = 0;
    long work = 0;
    for (int i = 0; i < stripes.size(); i++) {
      Extent extent = stripes.get(i).extent();
      bytes += stripes.get(i).bytesOf(selection.fields());
      work += estimate.ofStored(extent, selection);
      long last = extent.lastKey();
      boolean canCut =
          last < selection.keys().last()
              && i + 1 < stripes.size()
              && stripes.get(i + 1).extent().lastKey() > last;
      if (canCut && (bytes >= BYTES || work >= enoughWork)) {
        Selection part = selection.withKeys(new KeyRange(first, last));
        new Slice(view, objects, part, work, bytes).addWithUnflushed(estimate, slices);
        first = last + 1;
        bytes = 0;
        work = 0;
      }
    }
    Selection rest = selection.withKeys(new KeyRange(first, selection.keys().last()));
    new Slice(view, objects, rest, work, bytes).addWithUnflushed(estimate, slices);
    return slices;
  }

  /** Adds this slice, in pieces if memtables make it much larger. */
  private void addWithUnflushed(WorkEstimate estimate, List<Slice> slices) {
    long unflushed = estimate.ofUnflushed(view, selection);
    // The index of last values finds a slice again by its keys, so there only objects may cut.
    int wanted = estimate.share() == 0 ? 1 : Math.clamp(unflushed / (2 * WORK), 1, MOST_PIECES);
    List<KeyRange> pieces =
        wanted == 1
            ? List.of(selection.keys())
            : largestMemtable().divide(selection.keys(), wanted);
    for (KeyRange keys : pieces) {
      slices.add(
          new Slice(
              view, objects, selection.withKeys(keys), (work + unflushed) / pieces.size(), bytes));
    }
  }

  private MemtableView largestMemtable() {
    return Collections.max(
        view.memtables(), Comparator.comparingLong(each -> each.extent().rowCount()));
  }

  /** Loads the slice's pages. Without {@code keep}, they pass the cache by. */
  CompletableFuture<List<SeriesSource>> openObjects(Decoders decoders, boolean keep) {
    List<CompletableFuture<SeriesSource>> sources = new ArrayList<>();
    for (RegionView.Indexed object : objects) {
      List<Stripe> stripes = object.index().stripesOf(selection);
      if (!stripes.isEmpty()) {
        sources.add(object.object().open(object.index(), stripes, selection, decoders, keep));
      }
    }
    return Futures.all(sources);
  }

  SeriesMerger merger(List<SeriesSource> objectSources) {
    List<SeriesSource> sources = new ArrayList<>(objectSources);
    for (MemtableView memtable : view.memtables()) {
      if (selection.overlaps(memtable.extent())) {
        sources.add(memtable.open(selection));
      }
    }
    return new SeriesMerger(selection, sources);
  }
}
