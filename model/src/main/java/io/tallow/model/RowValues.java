package io.tallow.model;

import io.tallow.model.version.Since;
import java.util.Arrays;

/**
 * The values of some rows, in the order of their columns. They name no column ids, so they outlast
 * a change of those. See {@code io.tallow.model.draft.CarriedRows}.
 */
@Since(5)
@SuppressWarnings("ArrayRecordComponent")
public record RowValues(int count, byte[] bytes) {
  @Override
  public boolean equals(Object other) {
    return other instanceof RowValues rows
        && count == rows.count
        && Arrays.equals(bytes, rows.bytes);
  }

  @Override
  public int hashCode() {
    return Arrays.hashCode(bytes);
  }
}
