package io.tallow.sql.pgcatalog;

import io.tallow.model.expression.Expression;
import io.tallow.model.expression.Vector;
import io.tallow.model.expression.VectorBuilder;
import io.tallow.sql.api.Page;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A row for each of some items, and how to find the columns that differ between them. */
final class Cells<T> {
  private final List<T> items;
  private final Map<String, Function<T, @Nullable Object>> values = new HashMap<>();

  private Cells(List<T> items) {
    this.items = items;
  }

  static <T> Cells<T> of(Collection<T> items) {
    return new Cells<>(List.copyOf(items));
  }

  /** A value is one of {@link Values}, or any whole number, a Boolean or a Character. */
  Cells<T> with(String columns, Function<T, @Nullable Object> value) {
    for (String column : columns.split(" ", -1)) {
      values.put(column, value);
    }
    return this;
  }

  /** How many values take memory of their own. */
  long size() {
    return (long) items.size() * values.size();
  }

  Page toPage(CatalogTable table) {
    List<Vector> columns = new ArrayList<>();
    Map<Expression.Constant, Vector> repeated = new HashMap<>();
    for (CatalogTable.Field field : table.fields()) {
      Function<T, @Nullable Object> value = values.get(field.name());
      if (value == null) {
        columns.add(repeated.computeIfAbsent(field.usual(), usual -> usual.repeat(items.size())));
      } else {
        VectorBuilder column = new VectorBuilder(field.type(), items.size());
        items.forEach(item -> column.addValue(plain(value.apply(item))));
        columns.add(column.build());
      }
    }
    return new Page(columns, items.size(), true);
  }

  private static @Nullable Object plain(@Nullable Object value) {
    return switch (value) {
      case Boolean truth -> truth ? 1L : 0L;
      case Integer number -> number.longValue();
      case Character letter -> letter.toString();
      case null, default -> value;
    };
  }
}
