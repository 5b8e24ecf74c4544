package io.tallow.coordinator.state;

import io.tallow.model.version.Since;
import io.tallow.wire.RegionSpec;

/**
 * The entries of a lease's log among which a region has unflushed records of one epoch.
 *
 * @param ancestor the region that took the records and was then split, or 0 for the region itself
 */
public record Span(
    long lease,
    long epoch,
    long firstEntry,
    long endEntry,
    @Since(RegionSpec.Successor.SINCE) long ancestor) {
  Span inheritedFrom(long parentId) {
    return ancestor == 0 ? new Span(lease, epoch, firstEntry, endEntry, parentId) : this;
  }
}
