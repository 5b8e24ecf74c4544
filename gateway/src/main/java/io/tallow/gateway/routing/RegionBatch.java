package io.tallow.gateway.routing;

import io.tallow.model.ColumnUse;
import org.jspecify.annotations.Nullable;

/**
 * Rows for one region, encoded against this version of its table (S5).
 *
 * @param weight the memory that they may take on their owner
 */
public record RegionBatch(
    long regionId, long tableId, long version, byte[] rows, long weight, @Nullable ColumnUse use) {
  public RegionBatch(long regionId, long tableId, long version, byte[] rows) {
    this(regionId, tableId, version, rows, rows.length, null);
  }
}
