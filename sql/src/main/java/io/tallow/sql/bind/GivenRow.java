package io.tallow.sql.bind;

import io.tallow.model.Column;
import io.tallow.model.expression.Expression.Constant;
import io.tallow.model.expression.ValueType;
import java.util.List;
import java.util.function.IntFunction;

/**
 * One row of an INSERT or a COPY.
 *
 * @param columns those of its statement, and after them any that were filled in for it
 * @param values by position among those
 */
public record GivenRow(Targets targets, List<Column> columns, IntFunction<Constant> values) {
  public GivenRow(Targets targets, IntFunction<Constant> values) {
    this(targets, targets.columns(), values);
  }

  public RowKey key() {
    return RowKey.of(columns, values);
  }

  /** NULL for a column that it lacks. */
  public Constant value(Column column) {
    int position = positionOf(column);
    return position < 0 ? Constant.nullOf(ValueType.of(column)) : values.apply(position);
  }

  /** The same row with another value for one of its columns. */
  public GivenRow with(Column column, Constant value) {
    int changed = positionOf(column);
    return new GivenRow(
        targets, columns, position -> position == changed ? value : values.apply(position));
  }

  /** It goes by the column's id, and gives -1 if the row lacks it. */
  public int positionOf(Column column) {
    for (int position = 0; position < columns.size(); position++) {
      if (columns.get(position).id() == column.id()) {
        return position;
      }
    }
    return -1;
  }
}
