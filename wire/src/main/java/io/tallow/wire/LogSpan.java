package io.tallow.wire;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The log records that a region took under one epoch and has not flushed.
 *
 * @param endEntry one past the last entry to replay
 * @param segments in order, all that overlap the span. After a move, the last may still be open.
 */
public record LogSpan(long epoch, long firstEntry, long endEntry, List<Segment> segments) {
  /** Returns what is left from an entry on, or null at the end. */
  public @Nullable LogSpan from(long entry) {
    return entry == endEntry ? null : new LogSpan(epoch, entry, endEntry, segments);
  }
}
