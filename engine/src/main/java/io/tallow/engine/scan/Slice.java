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
  private static final int WORK_PER_SERIES = 24;
  private static final int WORK_PER_MEMTABLE_ROW = 6;

  /**
   * Cuts a selection into slices, in order of key.
   *
   * @param share about what share of the values in reach will be decoded
   */
  public static List<Slice> cut(
      RegionView view, List<RegionView.Indexed> objects, Selection selection, double share) {
    List<Stripe> stripes = new ArrayList<>();
    objects.forEach(object -> stripes.addAll(object.index().stripesOf(selection)));
    stripes.sort(Comparator.comparingLong(stripe -> stripe.extent().lastKey()));
    long memtableWork = memtableWork(view, selection, share);
    List<Slice> slices = new ArrayList<>();
    long first = selection.keys().first();
    long bytes = 0;
    long work = stripes.isEmpty() ? memtableWork : 0;
    for (int i = 0; i < stripes.size(); i++) {
      Extent extent = stripes.get(i).extent();
      bytes += stripes.get(i).bytesOf(selection.fields());
      work += work(extent, selection, share, 0) + memtableWork / stripes.size();
      long last = extent.lastKey();
      boolean canCut =
          last < selection.keys().last()
              && i + 1 < stripes.size()
              && stripes.get(i + 1).extent().lastKey() > last;
      // Each slice visits every object, so with many objects slices must be larger to pay.
      if (canCut && (bytes >= BYTES || work >= WORK * Math.ceilDiv(objects.size(), 4))) {
        slices.add(
            new Slice(view, objects, selection.withKeys(new KeyRange(first, last)), work, bytes));
        first = last + 1;
        bytes = 0;
        work = 0;
      }
    }
    KeyRange rest = new KeyRange(first, selection.keys().last());
    slices.add(new Slice(view, objects, selection.withKeys(rest), work, bytes));
    return slices;
  }

  private static long memtableWork(RegionView view, Selection selection, double share) {
    long work = 0;
    for (MemtableView memtable : view.memtables()) {
      if (selection.overlaps(memtable.extent())) {
        work += work(memtable.extent(), selection, share, WORK_PER_MEMTABLE_ROW);
      }
    }
    return work;
  }

  private static long work(Extent extent, Selection selection, double share, int workPerRow) {
    double span = (double) extent.maxTime() - extent.minTime() + 1;
    double from = Math.max(extent.minTime(), selection.minTime());
    double to = Math.min(extent.maxTime(), selection.maxTime());
    double rows = extent.rowCount() * share * (to - from + 1) / span;
    return extent.seriesCount() * WORK_PER_SERIES
        + (long) (rows * (workPerRow + Math.max(1, selection.fields().length)));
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
