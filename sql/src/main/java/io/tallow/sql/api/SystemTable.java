package io.tallow.sql.api;

import io.tallow.model.expression.ValueType;
import io.tallow.model.expression.Values;
import io.tallow.model.expression.Vector;
import io.tallow.model.expression.VectorBuilder;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A small table that is made on demand.
 *
 * @param rows each value is null, a String, a Boolean, or a Number (nanoseconds for times)
 */
public record SystemTable(
    List<ResultColumn> columns, List<? extends List<? extends @Nullable Object>> rows) {
  public static SystemTable ofText(String column, List<String> values) {
    return new SystemTable(
        List.of(new ResultColumn(column, ValueType.TEXT)), values.stream().map(List::of).toList());
  }

  public Page toPage() {
    List<Vector> vectors = new ArrayList<>();
    for (ResultColumn column : columns) {
      VectorBuilder vector = new VectorBuilder(column.type(), rows.size());
      for (var row : rows) {
        Object cell = row.get(vectors.size());
        switch (cell) {
          case null -> vector.addNull();
          case Boolean flag -> vector.addLong(flag ? 1 : 0);
          case Number number when column.type() == ValueType.DOUBLE ->
              vector.addDouble(number.doubleValue());
          case Number number -> vector.addLong(number.longValue());
          default -> vector.addText(Values.pack(column.type(), cell));
        }
      }
      vectors.add(vector.build());
    }
    return new Page(vectors, rows.size(), true);
  }
}
