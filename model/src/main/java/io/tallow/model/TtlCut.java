package io.tallow.model;

import io.tallow.model.version.Since;

/**
 * The latest shortening of a table's TTL. The rows that it hides are kept for the database's undrop
 * window, so that a mistake can be taken back.
 *
 * @param earlierTtlNanos the TTL by which rows are deleted until then, or 0 for none
 */
@Since(5)
public record TtlCut(long atNanos, long earlierTtlNanos) {

  /**
   * After an accepted loss, the TTL may be shorter than the one that was lost. It hides rows, but
   * deletes none until a statement sets it again.
   */
  public static final TtlCut IN_DOUBT = new TtlCut(Long.MAX_VALUE, 0);

  /** Marks what {@link TableSchema#withHiddenRows} gives. It is never stored. */
  public static final TtlCut TAKEN_BACK = new TtlCut(Long.MIN_VALUE, 0);

  /** Marks what {@link TableSchema#withOwedRows} gives. It is never stored. */
  public static final TtlCut OWED = new TtlCut(Long.MIN_VALUE + 1, 0);
}
