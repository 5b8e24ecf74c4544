package io.tallow.sql.bind;

import static io.tallow.model.expression.ValueType.BIGINT;
import static io.tallow.model.expression.ValueType.BOOLEAN;
import static io.tallow.model.expression.ValueType.DOUBLE;
import static io.tallow.model.expression.ValueType.TEXT;
import static io.tallow.model.expression.ValueType.TIME;
import static io.tallow.model.expression.ValueType.TIMESTAMP;
import static io.tallow.model.expression.ValueType.UNSIGNED;

import io.tallow.model.Column;
import io.tallow.model.ErrorCode;
import io.tallow.model.TableSchema;
import io.tallow.model.TallowException;
import io.tallow.model.batch.RowBuilder;
import io.tallow.model.expression.Evaluator;
import io.tallow.model.expression.Expression;
import io.tallow.model.expression.ValueText;
import io.tallow.model.expression.ValueType;
import io.tallow.sql.api.InsertedRows;
import io.tallow.sql.syntax.Errors;
import io.tallow.sql.syntax.Name;
import io.tallow.sql.syntax.Statement;
import io.tallow.sql.syntax.Syntax;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;

/** The rows of an INSERT, checked against one version of its table. */
public final class InsertValues implements InsertedRows {
  private final List<Column> columns;
  private final boolean ignoresCase;
  private final List<List<Expression.Constant>> rows = new ArrayList<>();

  public InsertValues(Context context, TableSchema table, Statement.Insert insert) {
    columns = targets(table, insert);
    ignoresCase =
        IntStream.range(0, insert.columns().size())
            .anyMatch(i -> !insert.columns().get(i).text().equals(columns.get(i).name()));
    List<Column> required = table.key().stream().filter(table::requires).toList();
    Binder binder = new Binder(context, Relation.oneRow(), "VALUES");
    for (List<Syntax> written : insert.rows()) {
      if (written.size() != columns.size()) {
        throw Errors.syntax(
            "row %d of INSERT has %d values for %d columns"
                .formatted(rows.size() + 1, written.size(), columns.size()));
      }
      List<Expression.Constant> row = new ArrayList<>(columns.size());
      for (Column column : columns) {
        row.add(value(binder, written.get(row.size()), column));
      }
      for (Column column : required) {
        int position = columns.indexOf(column);
        if (!context.describing() && (position < 0 || !row.get(position).hasValue())) {
          throw new TallowException(
              ErrorCode.NOT_NULL_VIOLATION,
              "null value in column \"" + column.name() + "\" violates not-null constraint");
        }
      }
      rows.add(row);
    }
  }

  /** Whether a column's name matched only by ignoring case. */
  public boolean ignoresCase() {
    return ignoresCase;
  }

  @Override
  public int size() {
    return rows.size();
  }

  @Override
  public long fill(int row, RowBuilder builder) {
    builder.clear();
    long time = 0;
    for (int i = 0; i < columns.size(); i++) {
      Column column = columns.get(i);
      Expression.Constant value = rows.get(row).get(i);
      if (!value.hasValue()) {
        continue;
      }
      switch (column.role()) {
        case TIME -> time = value.asLong();
        case TAG -> builder.tag(column.id(), value.asText());
        case FIELD -> {
          switch (column.type()) {
            case DOUBLE -> builder.doubleField(column.id(), value.asDouble());
            case TEXT -> builder.textField(column.id(), value.asText());
            case BIGINT, UNSIGNED, BOOLEAN, TIMESTAMP ->
                builder.integerField(column.id(), value.asLong());
          }
        }
      }
    }
    return time;
  }

  private static List<Column> targets(TableSchema table, Statement.Insert insert) {
    if (insert.columns().isEmpty()) {
      int given = insert.rows().getFirst().size();
      return table.visibleColumns().subList(0, Math.min(given, table.visibleColumns().size()));
    }
    Set<Column> columns = new LinkedHashSet<>();
    for (Name name : insert.columns()) {
      Column column = name.find(table.visibleColumns(), Column::name);
      if (column == null) {
        throw new TallowException(
            ErrorCode.UNKNOWN_COLUMN,
            "column " + name + " of table \"" + table.name() + "\" does not exist");
      }
      if (!columns.add(column)) {
        throw Errors.syntax("column " + name + " specified more than once");
      }
    }
    return List.copyOf(columns);
  }

  private static Expression.Constant value(Binder binder, Syntax syntax, Column column) {
    ValueType type = ValueType.of(column.type());
    if (type == ValueType.DOUBLE && syntax instanceof Syntax.Numeral(String digits)) {
      // Most values are these, and by way of a numeric they would lose time and the sign of zero.
      return ValueText.parse(type, digits, ZoneOffset.UTC);
    }
    Expression value = binder.bindPreferring(syntax, type);
    if (!Types.isAssignable(value.type(), type)) {
      throw Calls.mismatch(
          "column \"%s\" is of type %s but expression is of type %s"
              .formatted(column.name(), type.sqlName(), value.type().sqlName()));
    }
    Expression converted = binder.convert(value, type);
    return converted instanceof Expression.Constant constant ? constant : Evaluator.fold(converted);
  }
}
