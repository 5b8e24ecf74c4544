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

  private SharedColumns(List<Column> given) {
    columns = given.toArray(Column[]::new);
    for (int i = 0; i < columns.length; i++) {
      columns[i] = columns[i].shared();
    }
  }

  static List<Column> of(List<Column> columns) {
    return columns instanceof SharedColumns ? columns : new SharedColumns(columns);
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
