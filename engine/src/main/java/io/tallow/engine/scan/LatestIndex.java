package io.tallow.engine.scan;

import com.github.benmanes.caffeine.cache.Cache;
import io.tallow.engine.object.CacheRoom;
import io.tallow.engine.object.StoredObject;
import io.tallow.engine.series.Selection;
import io.tallow.engine.series.SeriesMerger;
import io.tallow.engine.series.SeriesSource;
import io.tallow.engine.series.UnflushedRows;
import io.tallow.model.KeyRange;
import io.tallow.model.scan.Samples;
import io.tallow.model.scan.ScanPlan;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * The {@link LatestRows} of slices with many series. A scan makes an entry from a list of objects,
 * and each later scan brings it up to date with the series that were written since. Writes never
 * touch it.
 */
final class LatestIndex {
  /** Fewer series are read from the objects in a few microseconds. */
  private static final int FEWEST_SERIES = 200;

  /** Unless they lie in so many blocks, as those of many objects or fields do. */
  private static final int FEWEST_BLOCKS = 128;

  /** Finding a series' last values in objects costs about ten times as much as copying them. */
  private static final int COST_WITHOUT_ENTRY = 10;

  private final Cache<Key, Entry> entries;

  /**
   * Names a slice again in later scans.
   *
   * @param cutAt its last time if a later slice goes on from there, or else the greatest long
   */
  private record Key(
      long region,
      KeyRange keys,
      long cutAt,
      List<ScanPlan.TagFilter> filters,
      IntArrayList fields) {}

  /**
   * Never changes once made.
   *
   * @param minTime it holds every last value from this time on
   * @param maxTime it holds none after this time
   * @param marks how far into each of the first memtables it reaches
   */
  private record Entry(
      long version,
      long minTime,
      long maxTime,
      int[] marks,
      LatestRows rows,
      long heapBytes,
      boolean isWorthKeeping) {
    boolean isStartFor(Slice slice) {
      List<UnflushedRows> memtables = slice.view().memtables();
      return version == slice.view().stamp().version()
          && minTime <= slice.selection().minTime()
          && maxTime <= slice.selection().maxTime()
          && marks.length <= memtables.size()
          && IntStream.range(0, marks.length).allMatch(i -> marks[i] <= memtables.get(i).mark());
    }
  }

  LatestIndex(CacheRoom room, long capacity) {
    entries = room.newCache(capacity, Entry::heapBytes);
  }

  /** One scan's use of the index. It holds on to the entries that it finds. */
  final class Reader {
    private final ScanPlan plan;
    private final Map<Slice, Entry> found = Collections.synchronizedMap(new IdentityHashMap<>());

    private Reader(ScanPlan plan) {
      this.plan = plan;
    }

    /** Returns the slice to read in place of this one: without its objects, if they are indexed. */
    Slice lighten(Slice slice, WorkEstimate estimate) {
      Entry entry = entries.getIfPresent(keyOf(slice));
      if (entry == null || !entry.isStartFor(slice)) {
        // The estimate for some series already counts all others of their stripes.
        long cost = plan.readsEverySeries() ? COST_WITHOUT_ENTRY : 1;
        return new Slice(slice.view(), slice.objects(), slice.selection(), slice.work() * cost);
      }
      long work =
          (long) entry.rows.size() * estimate.perSeries()
              + estimate.ofUnflushed(slice.view(), slice.selection());
      Slice light = new Slice(slice.view(), List.of(), slice.selection(), work);
      found.put(light, entry);
      return light;
    }

    /** Hands on the slice's series, in parts. They can include values from before its times. */
    void read(Slice slice, SeriesMerger series, Consumer<LatestRows> parts) {
      Key key = keyOf(slice);
      Entry entry = found.remove(slice);
      if (entry == null) {
        entry = readStored(slice, series, key.cutAt);
        keepIfWhole(key, entry, slice.selection());
      }
      bringUpToDate(key, entry, slice.view(), slice.selection(), parts);
    }

    private Key keyOf(Slice slice) {
      Selection selection = slice.selection();
      IntArrayList fields = IntArrayList.wrap(selection.fields());
      long cutAt = selection.maxTime() < plan.maxTime() ? selection.maxTime() : Long.MAX_VALUE;
      return new Key(
          slice.view().stamp().region(), selection.keys(), cutAt, plan.tagFilters(), fields);
    }
  }

  Reader reader(ScanPlan plan) {
    return new Reader(plan);
  }

  private void bringUpToDate(
      Key key, Entry entry, RegionView view, Selection selection, Consumer<LatestRows> parts) {
    List<SeriesSource> changes = new ArrayList<>();
    int[] marks = new int[view.memtables().size()];
    long maxTime = entry.maxTime;
    for (int i = 0; i < marks.length; i++) {
      UnflushedRows memtable = view.memtables().get(i);
      int seen = i < entry.marks.length ? entry.marks[i] : UnflushedRows.START;
      marks[i] = memtable.mark();
      maxTime = Math.max(maxTime, Math.min(key.cutAt, memtable.extent().maxTime()));
      if (seen < marks[i]) {
        changes.add(memtable.openWrittenSince(seen, selection));
      }
    }
    if (changes.isEmpty()) {
      parts.accept(entry.rows);
      return;
    }
    LatestRows known = new LatestRows(entry.rows);
    LatestRows others = known.updateAll(new SeriesMerger(selection, changes), parts);
    if (others.size() == 0) {
      keepIfWhole(
          key,
          new Entry(
              entry.version,
              selection.minTime(),
              maxTime,
              marks,
              known,
              known.heapBytes(),
              entry.isWorthKeeping),
          selection);
    }
    parts.accept(known);
    parts.accept(others);
  }

  /** A scan that ends before the newest row has not seen the last values. */
  private void keepIfWhole(Key key, Entry entry, Selection selection) {
    if (entry.maxTime <= selection.maxTime() && entry.isWorthKeeping) {
      entries.put(key, entry);
    }
  }

  private static Entry readStored(Slice slice, SeriesMerger series, long cutAt) {
    LatestRows rows = new LatestRows(slice.selection());
    Samples[] scratch = rows.newScratch();
    series.dropUnflushed();
    while (series.nextSeries()) {
      rows.append(series, scratch);
    }
    long maxTime = Long.MIN_VALUE;
    for (StoredObject object : slice.view().manifest().objects()) {
      maxTime = Math.max(maxTime, Math.min(cutAt, object.extent().maxTime()));
    }
    long version = slice.view().stamp().version();
    return new Entry(
        version,
        slice.selection().minTime(),
        maxTime,
        new int[0],
        rows,
        rows.heapBytes(),
        slice.view().stamp().isLasting()
            && (rows.size() >= FEWEST_SERIES || series.statistics().blocks() >= FEWEST_BLOCKS));
  }
}
