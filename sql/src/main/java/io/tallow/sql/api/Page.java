package io.tallow.sql.api;

import io.tallow.model.expression.Rows;
import io.tallow.model.expression.Vector;
import java.util.ArrayList;
import java.util.List;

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

  /** The given rows, in the given order. */
  public Page take(int[] rows) {
    List<Vector> taken = new ArrayList<>(columns.size());
    for (Vector column : columns) {
      taken.add(column.take(rows));
    }
    return new Page(taken, rows.length, last);
  }
}
