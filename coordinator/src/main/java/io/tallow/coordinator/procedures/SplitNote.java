package io.tallow.coordinator.procedures;

import io.tallow.model.KeyRange;
import io.tallow.model.ObjectName;
import io.tallow.model.version.Since;
import org.jspecify.annotations.Nullable;

/**
 * What a child of a split is, kept among its objects. The coordinators may go back to a catalog
 * that knows only the parent, whose objects are gone by then.
 *
 * @param truncations the table's; each gives it other regions
 * @param origin the parent's, by which it is known also after UNDROP has changed those two
 * @param epoch the child's first
 * @param manifest the parent's last, which the child holds with all its objects
 */
@Since(4)
public record SplitNote(
    long tableId,
    long truncations,
    long origin,
    KeyRange range,
    long epoch,
    @Nullable ObjectName manifest) {

  /** Later than any other object, so that it never counts as garbage. */
  public static final ObjectName NAME = new ObjectName(999_999_999_999_999_999L, 0);
}
