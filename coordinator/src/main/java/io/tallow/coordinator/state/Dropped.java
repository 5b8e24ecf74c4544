package io.tallow.coordinator.state;

import io.tallow.model.version.Since;
import org.jspecify.annotations.Nullable;

/**
 * What makes a hidden table the keeper of another's regions, for UNDROP.
 *
 * @param truncatedFrom the table that was truncated, or 0 if it was dropped
 * @param parked whether its regions are flushed and have no owners, so that they cost only disk
 * @param bytes one copy of its objects; null until it is parked, and if 0.2.0 parked it
 * @param mayBeUndone an accepted loss may have lost its UNDROP, so it is kept until it is purged
 * @param isCopy a block's DELETE made it, so it gives way when room is short
 */
public record Dropped(
    long atNanos,
    long truncatedFrom,
    boolean parked,
    @Since(value = 3, hint = true) @Nullable Long bytes,
    @Since(7) boolean mayBeUndone,
    @Since(value = 7, hint = true) boolean isCopy) {
  public Dropped inDoubt() {
    return new Dropped(atNanos, truncatedFrom, parked, bytes, true, isCopy);
  }

  public Dropped at(long nanos) {
    return new Dropped(nanos, truncatedFrom, parked, bytes, mayBeUndone, isCopy);
  }

  public Dropped from(long tableId) {
    return new Dropped(atNanos, tableId, parked, bytes, mayBeUndone, isCopy);
  }

  public Dropped parkedWith(@Nullable Long storedBytes) {
    return new Dropped(atNanos, truncatedFrom, true, storedBytes, mayBeUndone, isCopy);
  }
}
