package io.tallow.engine.scan;

import io.tallow.engine.memtable.MemtableView;
import io.tallow.engine.object.Manifest;
import io.tallow.engine.series.Selection;
import io.tallow.engine.series.SeriesMerger;
import io.tallow.model.KeyRange;
import io.tallow.model.scan.ScanPlan;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The places that hold a region's rows at one moment, oldest first. Any thread may read it. */
public record RegionView(
    KeyRange range, Stamp stamp, Manifest manifest, List<MemtableView> memtables) {
  /**
   * Places a view among all others.
   *
   * @param region tells this region from the engine's others
   * @param version tells this list of objects from the region's other lists
   * @param position how far the region's writes had got
   */
  public record Stamp(
      long region, long version, long position, FlushHistory flushes, AskedMinutes asked) {
    /** For a view that is used once, so that nothing is kept of its scans. */
    public static final Stamp NONE = new Stamp(-1, -1, -1, FlushHistory.EMPTY, new AskedMinutes());

    boolean isLasting() {
      return position >= 0;
    }
  }

  /**
   * Returns the range from the first to the last of its keys that a plan wants, if it wants any.
   */
  @Nullable KeyRange keysOf(ScanPlan plan) {
    List<KeyRange> wanted = plan.keyRanges(range);
    return wanted.isEmpty()
        ? null
        : new KeyRange(wanted.getFirst().first(), wanted.getLast().last());
  }

  /** Returns the position after which all rows are in its memtables, and none in its objects. */
  long flushedPosition() {
    return memtables.isEmpty() ? stamp.position : memtables.getFirst().firstPosition();
  }

  /** Returns a time before which a merger's series has no row in the memtables. */
  long earliestUnflushed(SeriesMerger series) {
    return earliestWrittenSince(flushedPosition(), series);
  }

  /** Returns a time before which a merger's series has no row that came after a position. */
  long earliestWrittenSince(long since, SeriesMerger series) {
    return Math.min(
        series.earliestWrittenSince(since), earliestWrittenElsewhere(since, series.selection()));
  }

  /** Counts only rows that the memtable cursors of a selection cannot tell of. */
  long earliestWrittenElsewhere(long since, Selection selection) {
    long earliest = stamp.flushes.earliestWrittenSince(since);
    for (int i = 0; i < memtables.size(); i++) {
      MemtableView memtable = memtables.get(i);
      if (memtable.position() > since && !selection.overlaps(memtable.extent())) {
        earliest = Math.min(earliest, memtable.extent().minTime());
      }
    }
    return earliest;
  }
}
