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
 * @param corrections counts up as a delete or an update commits, and again once it is in effect
 * @param passedOverAt when one of those last left expired rows as they were, or 0
 */
public record Table(
    TableSchema schema,
    RegionSpec.Mark mark,
    boolean visible,
    long truncations,
    @Nullable Dropped dropped,
    @Since(value = 3, hint = true) @Nullable ChangeScope pending,
    @Since(5) long corrections,
    @Since(value = 6, hint = true) long passedOverAt) {

  Table(
      TableSchema schema,
      RegionSpec.Mark mark,
      boolean visible,
      long truncations,
      @Nullable Dropped dropped) {
    this(schema, mark, visible, truncations, dropped, null, 0, 0);
  }

  public long id() {
    return schema.id();
  }

  Table with(TableSchema newSchema) {
    return new Table(
        newSchema, mark, visible, truncations, dropped, pending, corrections, passedOverAt);
  }

  Table countingCorrection(long passingOverAt) {
    return new Table(
        schema,
        mark,
        visible,
        truncations,
        dropped,
        pending,
        corrections + 1,
        Math.max(passedOverAt, passingOverAt));
  }

  /**
   * Whether some of its regions may still lack a delete, an update or a block that has committed.
   */
  public boolean isPartlyChanged() {
    return corrections % 2 == 1 || mark == RegionSpec.Mark.HELD;
  }

  Table with(TableSchema newSchema, RegionSpec.Mark newMark, @Nullable ChangeScope newPending) {
    return new Table(
        newSchema, newMark, true, truncations, null, newPending, corrections, passedOverAt);
  }
}
