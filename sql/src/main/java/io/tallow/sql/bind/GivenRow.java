package io.tallow.sql.bind;

import io.tallow.model.Column;
import io.tallow.model.expression.Expression.Constant;
import io.tallow.model.expression.ValueType;
import java.util.List;
import java.util.function.IntFunction;

/** One row of an INSERT or a COPY, with its values by position. */
public record GivenRow(Targets targets, IntFunction<Constant> values) {
  public RowKey key() {
    return RowKey.of(targets.columns(), values);
  }

  /** NULL for a column that the statement does not fill. */
  public Constant value(Column column) {
    List<Column> filled = targets.columns();
    for (int position = 0; position < filled.size(); position++) {
      if (filled.get(position).id() == column.id()) {
        return values.apply(position);
      }
    }
    return Constant.nullOf(ValueType.of(column));
  }
}
