package io.tallow.model;

import java.util.AbstractList;
import java.util.Arrays;
import java.util.List;
import java.util.RandomAccess;

/**
 * A table's columns, each shared with the equal ones of other tables. The type records that this
 * has been done, so that a copy of a schema with the same columns costs nothing for each column.
 */
final class SharedColumns extends AbstractList<Column> implements RandomAccess {
  private final Column[] columns;

  @SuppressWarnings("ReferenceEquality") // Reading a column that stays would miss the cache.
  private SharedColumns(List<Column> given, Column[] earlier) {
    columns = given.toArray(Column[]::new);
    int shift = earlier.length - columns.length;
    for (int i = 0; i < columns.length; i++) {
      boolean stays =
          (i < earlier.length && earlier[i] == columns[i])
              || (i + shift >= 0 && earlier[i + shift] == columns[i]);
      if (!stays) {
        columns[i] = columns[i].shared();
      }
    }
  }

  static List<Column> of(List<Column> columns) {
    return after(List.of(), columns);
  }

  /** The same for columns that are mostly those of an earlier version. */
  static List<Column> after(List<Column> earlier, List<Column> columns) {
    return columns instanceof SharedColumns
        ? columns
        : new SharedColumns(
            columns, earlier instanceof SharedColumns shared ? shared.columns : new Column[0]);
  }

  @Override
  public Column get(int index) {
    return columns[index];
  }

  @Override
  public int size() {
    return columns.length;
  }

  @Override
  public Object[] toArray() {
    return Arrays.copyOf(columns, columns.length, Object[].class);
  }
}
