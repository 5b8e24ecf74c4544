package io.tallow.coordinator.state;

import io.tallow.model.TableSchema;
import io.tallow.wire.RegionSpec;

/**
 * A table.
 *
 * @param mark the change that is pending on it (S6)
 * @param visible false until its creation commits
 * @param truncations counts up, so that a backup can tell that its rows were replaced
 */
public record Table(TableSchema schema, RegionSpec.Mark mark, boolean visible, long truncations) {
  public long id() {
    return schema.id();
  }

  Table with(TableSchema newSchema, RegionSpec.Mark newMark) {
    return new Table(newSchema, newMark, true, truncations);
  }
}
