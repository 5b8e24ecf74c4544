package io.tallow.coordinator.state;

import io.tallow.model.TableSchema;
import io.tallow.wire.RegionSpec;

/**
 * A table.
 *
 * @param mark the change that is pending on it (S6)
 * @param visible false until its creation commits
 */
public record Table(TableSchema schema, RegionSpec.Mark mark, boolean visible) {
  public long id() {
    return schema.id();
  }
}
