package io.tallow.model;

import io.tallow.model.version.Since;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a table's definition says beyond its columns.
 *
 * @param keyName null if the primary key was given no name
 * @param lastSerial the greatest value that its serial column has had
 * @param serialInDoubt its rows may have greater values, since the catalog has lost changes
 */
@Since(5)
public record TableDeclaration(
    @Nullable String comment,
    @Nullable String keyName,
    List<Index> indexes,
    long lastSerial,
    @Since(value = 5, hint = true) boolean serialInDoubt) {
  public static final TableDeclaration NONE = new TableDeclaration(null, null, List.of(), 0, false);
  public static final int MOST_INDEXES = 32;

  /**
   * An entry in the catalog, which stores nothing and speeds nothing up. A unique one is enforced.
   *
   * @param constraint whether it was declared as UNIQUE, and not by CREATE INDEX
   */
  @Since(5)
  public record Index(String name, List<Integer> columnIds, boolean unique, boolean constraint) {}

  public TableDeclaration withComment(@Nullable String text) {
    return new TableDeclaration(text, keyName, indexes, lastSerial, serialInDoubt);
  }

  public TableDeclaration withKeyName(@Nullable String name) {
    return new TableDeclaration(comment, name, indexes, lastSerial, serialInDoubt);
  }

  public TableDeclaration withIndexes(List<Index> others) {
    return new TableDeclaration(comment, keyName, others, lastSerial, serialInDoubt);
  }

  /** The value must be no less than any in the table's rows. */
  public TableDeclaration withSerialPast(long value) {
    return new TableDeclaration(comment, keyName, indexes, Math.max(lastSerial, value), false);
  }

  public TableDeclaration withSerialInDoubt() {
    return new TableDeclaration(comment, keyName, indexes, lastSerial, true);
  }

  public @Nullable Index index(String name) {
    return indexes.stream().filter(index -> index.name().equals(name)).findAny().orElse(null);
  }
}
