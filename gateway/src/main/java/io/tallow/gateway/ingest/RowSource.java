package io.tallow.gateway.ingest;

import org.jspecify.annotations.Nullable;

/** A request's rows. They are encoded again, on any thread, each time the catalog has changed. */
@FunctionalInterface
public interface RowSource {
  void encode(WritePlan plan);

  /** False if the rows are only admitted, and reach their regions by another way. */
  default boolean isSent() {
    return true;
  }

  /** False if the rows count neither as traffic nor against the database's quotas. */
  default boolean isMetered() {
    return true;
  }

  /** Whether no row may be stored while another could yet be refused. */
  default boolean isAllOrNothing() {
    return false;
  }

  /** See {@link io.tallow.model.ColumnUse#inMicroseconds}. */
  default boolean isInMicroseconds() {
    return false;
  }

  /**
   * Tells it that a region's rows may not be as they were looked up. It throws if it cannot be
   * encoded otherwise.
   */
  default void forgetStoredRows() {}

  /** See {@link io.tallow.model.ColumnUse#clearedIds}. */
  default int @Nullable [] clearedIds() {
    return null;
  }

  /** See {@link io.tallow.model.ColumnUse#nulledIds}. */
  default int @Nullable [] nulledIds() {
    return null;
  }

  /** Takes a batch that was refused for a value to clear. Storing it is then the source's job. */
  default void takeBack(byte[] batch) {}

  /** Whether those that miss the old regions of a truncated table may go to its new ones. */
  default boolean mayOutliveTruncation() {
    return true;
  }
}
