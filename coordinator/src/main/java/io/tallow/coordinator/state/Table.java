package io.tallow.coordinator.state;

import io.tallow.model.ChangeScope;
import io.tallow.model.TableSchema;
import io.tallow.model.version.Since;
import io.tallow.wire.RegionSpec;
import org.jspecify.annotations.Nullable;

/**
 * A table.
 *
 * @param mark the change that is pending on it (S6)
 * @param visible false until its creation commits
 * @param truncations counts up, so that a backup can tell that its rows were replaced
 * @param dropped null unless it only keeps regions for UNDROP
 * @param pending all that the marked change does, if it only concerns fields
 */
public record Table(
    TableSchema schema,
    RegionSpec.Mark mark,
    boolean visible,
    long truncations,
    @Nullable Dropped dropped,
    @Since(value = 3, hint = true) @Nullable ChangeScope pending) {

  Table(
      TableSchema schema,
      RegionSpec.Mark mark,
      boolean visible,
      long truncations,
      @Nullable Dropped dropped) {
    this(schema, mark, visible, truncations, dropped, null);
  }

  public long id() {
    return schema.id();
  }

  Table with(TableSchema newSchema) {
    return new Table(newSchema, mark, visible, truncations, dropped, pending);
  }

  Table with(TableSchema newSchema, RegionSpec.Mark newMark, @Nullable ChangeScope newPending) {
    return new Table(newSchema, newMark, true, truncations, null, newPending);
  }
}
