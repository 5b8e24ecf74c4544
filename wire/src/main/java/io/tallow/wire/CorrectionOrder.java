package io.tallow.wire;

import io.tallow.model.KeyRange;
import io.tallow.model.version.Since;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A gateway's order to delete or update rows (S20).
 *
 * @param version the table's version that the statement was bound against
 * @param keys only regions that overlap these can hold its rows
 * @param correction an encoded {@code Correction}, or null to empty the table as TRUNCATE does
 * @param countedRows rows to report besides those that the regions count
 * @param isWrite whether it stores a plain INSERT, for which queries wait while it is staged
 * @param passesOverFrom see {@code Correction.passesOverFrom}
 */
@Since(5)
public record CorrectionOrder(
    String database,
    String table,
    long tableId,
    long version,
    List<KeyRange> keys,
    byte @Nullable [] correction,
    long countedRows,
    Sender sender,
    @Since(value = 5, hint = true) boolean isWrite,
    @Since(value = 6, hint = true) @Nullable Long passesOverFrom) {

  /** Where to ask whether the statement's client still waits. */
  @Since(5)
  public record Sender(Address gateway, long statement) {}
}
