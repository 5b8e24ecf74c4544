package io.tallow.sql.bind;

import io.tallow.model.Column;
import io.tallow.model.ColumnRole;
import io.tallow.model.expression.Expression.Constant;
import io.tallow.model.expression.Timestamps;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;

/** What names a row: the values of the tags that it has, by column id, and its time. */
public record RowKey(Map<Integer, String> tags, long time) {
  /** Takes a checked row's values by position. */
  public static RowKey of(List<Column> columns, IntFunction<Constant> values) {
    Map<Integer, String> tags = HashMap.newHashMap(2);
    long time = 0;
    for (int position = 0; position < columns.size(); position++) {
      Column column = columns.get(position);
      if (column.role() == ColumnRole.TIME) {
        time = values.apply(position).asLong();
      } else if (column.role() == ColumnRole.TAG && values.apply(position).hasValue()) {
        tags.put(column.id(), values.apply(position).asText());
      }
    }
    return new RowKey(tags, time);
  }

  /** The key as a PostgreSQL client reads it. */
  public RowKey inMicroseconds() {
    return new RowKey(tags, time - Math.floorMod(time, Timestamps.MICROSECOND));
  }
}
