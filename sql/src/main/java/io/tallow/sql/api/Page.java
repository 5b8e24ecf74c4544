package io.tallow.sql.api;

import io.tallow.model.expression.Rows;
import io.tallow.model.expression.Vector;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Some rows of a result, column by column. Any page may be empty.
 *
 * @param last whether the result ends here
 */
public record Page(List<Vector> columns, int size, boolean last) implements Rows {
  @Override
  public Vector column(int position) {
    return columns.get(position);
  }

  /** The rows from one position up to another. */
  public Page range(int from, int to, boolean isLast) {
    if (to - from == size && isLast == last) {
      return this;
    }
    Page rows = to - from == size ? this : take(IntStream.range(from, to).toArray());
    return new Page(rows.columns, rows.size, isLast);
  }

  /** The given rows, in the given order. */
  public Page take(int[] rows) {
    List<Vector> taken = new ArrayList<>(columns.size());
    for (Vector column : columns) {
      taken.add(column.take(rows));
    }
    return new Page(taken, rows.length, last);
  }
}
