package io.tallow.coordinator.state;

import io.tallow.model.version.Since;
import io.tallow.wire.Segment;

/**
 * The entries of a lease's log among which a region has unflushed records of one epoch.
 *
 * @param ancestor the region that took the records and was then split, or 0 for the region itself
 * @param mayBeFlushed whether the manifest may hold some of them, since the catalog has lost
 *     changes
 */
public record Span(
    long lease,
    long epoch,
    long firstEntry,
    long endEntry,
    @Since(5) long ancestor,
    @Since(value = 5, hint = true) boolean mayBeFlushed) {
  public Span trimmedBefore(long entry) {
    return new Span(lease, epoch, Math.max(firstEntry, entry), endEntry, ancestor, mayBeFlushed);
  }

  /** A salvage leaves a span of the owner's log open, until that log has its end. */
  Span afterLostChanges(long logEnd) {
    return new Span(
        lease, epoch, firstEntry, endEntry == Segment.OPEN ? logEnd : endEntry, ancestor, true);
  }

  Span inheritedFrom(long parentId) {
    return ancestor == 0
        ? new Span(lease, epoch, firstEntry, endEntry, parentId, mayBeFlushed)
        : this;
  }
}
