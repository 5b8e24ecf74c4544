package io.tallow.model;

import io.tallow.model.version.Since;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a table's definition says beyond its columns.
 *
 * @param keyName null if the primary key was given no name
 * @param lastSerial the greatest value that its serial column has had
 * @param serialInDoubt it may have had greater values, since the catalog has lost changes. None is
 *     generated until the column is restarted.
 * @param ttlOrigin null if no TTL was set, or if it was set before origins were recorded. It is a
 *     hint, so that a backup which has it restores at any cluster version.
 * @param firstLostId 0, or the first column id that a salvage knew nothing about
 */
@Since(5)
public record TableDeclaration(
    @Nullable String comment,
    @Nullable String keyName,
    List<Index> indexes,
    long lastSerial,
    @Since(value = 5, hint = true) boolean serialInDoubt,
    @Since(value = 6, hint = true) @Nullable TtlOrigin ttlOrigin,
    @Since(value = 6, hint = true) int firstLostId) {
  public static final TableDeclaration NONE =
      new TableDeclaration(null, null, List.of(), 0, false, null, 0);
  public static final int MOST_INDEXES = 32;

  /**
   * An entry in the catalog, which stores nothing and speeds nothing up. A unique one is enforced.
   *
   * @param constraint whether it was declared as UNIQUE, and not by CREATE INDEX
   */
  @Since(5)
  public record Index(String name, List<Integer> columnIds, boolean unique, boolean constraint) {}

  public TableDeclaration withComment(@Nullable String text) {
    return new TableDeclaration(
        text, keyName, indexes, lastSerial, serialInDoubt, ttlOrigin, firstLostId);
  }

  public TableDeclaration withKeyName(@Nullable String name) {
    return new TableDeclaration(
        comment, name, indexes, lastSerial, serialInDoubt, ttlOrigin, firstLostId);
  }

  public TableDeclaration withIndexes(List<Index> others) {
    return new TableDeclaration(
        comment, keyName, others, lastSerial, serialInDoubt, ttlOrigin, firstLostId);
  }

  public TableDeclaration withSerialPast(long value) {
    return new TableDeclaration(
        comment,
        keyName,
        indexes,
        Math.max(lastSerial, value),
        serialInDoubt,
        ttlOrigin,
        firstLostId);
  }

  public TableDeclaration withNextSerial(long next) {
    return new TableDeclaration(comment, keyName, indexes, next - 1, false, ttlOrigin, firstLostId);
  }

  public TableDeclaration withSerialInDoubt() {
    return new TableDeclaration(
        comment, keyName, indexes, lastSerial, true, ttlOrigin, firstLostId);
  }

  public TableDeclaration withTtlOrigin(@Nullable TtlOrigin origin) {
    return new TableDeclaration(
        comment, keyName, indexes, lastSerial, serialInDoubt, origin, firstLostId);
  }

  public TableDeclaration withFirstLostId(int id) {
    return new TableDeclaration(
        comment, keyName, indexes, lastSerial, serialInDoubt, ttlOrigin, id);
  }

  public @Nullable Index index(String name) {
    return indexes.stream().filter(index -> index.name().equals(name)).findAny().orElse(null);
  }
}
