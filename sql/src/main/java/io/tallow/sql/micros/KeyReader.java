package io.tallow.sql.micros;

import io.tallow.model.Column;
import io.tallow.model.ColumnRole;
import io.tallow.model.expression.Expression.Constant;
import io.tallow.sql.api.InsertedRows;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** Reads the key of one row after another, without making an object of each. */
final class KeyReader {
  private final List<Integer> tagIds;
  private final int[] positions;
  private final @Nullable String[] tags;
  private List<Column> columns = List.of();
  private int timePosition;
  private long time;

  KeyReader(List<Integer> tagIds) {
    this.tagIds = tagIds;
    positions = new int[tagIds.size()];
    tags = new String[tagIds.size()];
  }

  void moveTo(InsertedRows rows, int row) {
    if (!Objects.equals(columns, rows.columnsOf(row))) {
      locateIn(rows.columnsOf(row));
    }
    IntFunction<Constant> values = rows.valuesOf(row);
    time = values.apply(timePosition).asLong();
    for (int tag = 0; tag < tags.length; tag++) {
      tags[tag] = positions[tag] < 0 ? null : values.apply(positions[tag]).text();
    }
  }

  long time() {
    return time;
  }

  /** By the tag's position among the ids. */
  @Nullable String tag(int position) {
    return tags[position];
  }

  private void locateIn(List<Column> others) {
    columns = others;
    Arrays.fill(positions, -1);
    for (int position = 0; position < columns.size(); position++) {
      Column column = columns.get(position);
      if (column.role() == ColumnRole.TIME) {
        timePosition = position;
      } else if (column.role() == ColumnRole.TAG) {
        positions[tagIds.indexOf(column.id())] = position;
      }
    }
  }
}
