package io.tallow.wire;

import io.tallow.model.FlushMark;
import io.tallow.model.version.Since;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The log records that a region took under one epoch and has not flushed.
 *
 * @param endEntry one past the last entry to replay
 * @param segments in order, all that overlap the span. After a move, the last may still be open.
 * @param ancestor the region that took the records and was then split, or 0 for the region itself
 * @param mayBeFlushed whether the manifest may hold some of them, since the catalog has lost
 *     changes
 */
public record LogSpan(
    long epoch,
    long firstEntry,
    long endEntry,
    List<Segment> segments,
    @Since(5) long ancestor,
    @Since(value = 5, hint = true) boolean mayBeFlushed) {
  public LogSpan(long epoch, long firstEntry, long endEntry, List<Segment> segments) {
    this(epoch, firstEntry, endEntry, segments, 0, false);
  }

  /** The id under which the disks have filed the records that a region replays. */
  public long filedUnder(long regionId) {
    return ancestor == 0 ? regionId : ancestor;
  }

  LogSpan inheritedFrom(long parentId) {
    return new LogSpan(epoch, firstEntry, endEntry, segments, filedUnder(parentId), mayBeFlushed);
  }

  public LogSpan between(long first, long end) {
    return new LogSpan(epoch, first, end, segments, ancestor, mayBeFlushed);
  }

  /** Returns the part that a manifest with this mark lacks, or null if there is none. */
  public @Nullable LogSpan after(FlushMark mark) {
    if (!mayBeFlushed || epoch > mark.epoch()) {
      return this;
    }
    return epoch < mark.epoch() ? null : from(Math.clamp(mark.beforeEntry(), firstEntry, endEntry));
  }

  /** Returns what is left from an entry on, or null at the end. */
  public @Nullable LogSpan from(long entry) {
    return entry == endEntry ? null : between(entry, endEntry);
  }
}
