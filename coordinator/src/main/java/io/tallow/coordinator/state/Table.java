package io.tallow.coordinator.state;

import io.tallow.model.TableSchema;
import io.tallow.wire.RegionSpec;
import org.jspecify.annotations.Nullable;

/**
 * A table.
 *
 * @param mark the change that is pending on it (S6)
 * @param visible false until its creation commits
 * @param truncations counts up, so that a backup can tell that its rows were replaced
 * @param dropped null unless it only keeps regions for UNDROP
 */
public record Table(
    TableSchema schema,
    RegionSpec.Mark mark,
    boolean visible,
    long truncations,
    @Nullable Dropped dropped) {
  public long id() {
    return schema.id();
  }

  Table with(TableSchema newSchema, RegionSpec.Mark newMark) {
    return new Table(newSchema, newMark, true, truncations, null);
  }
}
