package io.tallow.model;

import java.util.AbstractList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.RandomAccess;

/**
 * A table's columns, each shared with the equal ones of other tables. The type records that this
 * has been done, so that a copy of a schema with the same columns costs nothing for each column.
 */
public final class SharedColumns extends AbstractList<Column> implements RandomAccess {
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

  public static List<Column> of(List<Column> columns) {
    return after(List.of(), columns);
  }

  /** The same for columns that are mostly those of an earlier version. */
  static List<Column> after(List<Column> earlier, List<Column> columns) {
    return columns instanceof SharedColumns
        ? columns
        : new SharedColumns(
            columns, earlier instanceof SharedColumns shared ? shared.columns : new Column[0]);
  }

  /** Keeps so many of the earlier columns at the start and at the end, and puts others between. */
  public static List<Column> spliced(
      List<Column> earlier, int keptFirst, List<Column> between, int keptLast) {
    if (between.isEmpty() && keptFirst + keptLast == earlier.size()) {
      return of(earlier);
    }
    List<Column> columns = new ArrayList<>(earlier.subList(0, keptFirst));
    columns.addAll(between);
    columns.addAll(earlier.subList(earlier.size() - keptLast, earlier.size()));
    return after(earlier, columns);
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
