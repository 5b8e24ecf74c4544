package io.tallow.sql.bind;

import static java.util.Objects.requireNonNull;

import io.tallow.model.Column;
import io.tallow.model.Declaration;
import io.tallow.model.ErrorCode;
import io.tallow.model.TableSchema;
import io.tallow.model.TallowException;
import io.tallow.model.expression.Expression;
import io.tallow.model.expression.NullMark;
import io.tallow.model.expression.Operation;
import io.tallow.model.expression.StoredValues;
import io.tallow.model.expression.ValueType;
import io.tallow.sql.plan.Expressions;
import java.time.ZoneOffset;
import java.util.function.Function;

/** Converts between a column's values as its users see them, and as scans and writes hold them. */
public final class DeclaredValues {
  private DeclaredValues() {}

  /** A column as users see it. {@code stored} gives each of the table's columns as it is stored. */
  public static Expression shown(
      TableSchema table, Column column, Function<Column, ? extends Expression> stored) {
    return column.declared() == null
        ? stored.apply(column)
        : StoredValues.fitted(
            column, as(ValueType.shownFor(column), withFallback(table, column, stored)));
  }

  private static Expression withFallback(
      TableSchema table, Column column, Function<Column, ? extends Expression> stored) {
    Declaration.Fallback fallback = column.declaration().fallback();
    if (fallback == null) {
      return stored.apply(column);
    }
    Expression otherwise =
        switch (fallback.source()) {
          case CONSTANT ->
              StoredValues.parse(column, requireNonNull(fallback.value()), ZoneOffset.UTC);
          case DEFAULTS -> withFallback(table, table.column(fallback.columnId()), stored);
          case FORMER_TYPE ->
              as(ValueType.of(column), shown(table, table.column(fallback.columnId()), stored));
        };
    return Expression.Call.of(
        Operation.UNMARK, otherwise.type(), Expressions.orElse(stored.apply(column), otherwise));
  }

  /** A value as it is stored. It fails for one that the column's length does not allow. */
  static Expression toStore(Column column, Expression shown) {
    int length = column.declaration().length();
    return length > 0 && shown.type() == ValueType.TEXT
        ? Calls.call(Operation.FIT_TEXT, ValueType.TEXT, shown, Calls.integer(length))
        : as(ValueType.of(column), StoredValues.fitted(column, shown));
  }

  /** Takes a value as it is stored, for a place where a NULL replaces the old value. */
  static Expression replacing(TableSchema table, Column column, Expression value) {
    Expression checked =
        table.requires(column)
            ? Expressions.orElse(value, Calls.failing(nullIn(column), value.type()))
            : value;
    if (column.declaration().fallback() == null) {
      return checked;
    }
    Expression mark = NullMark.of(value.type());
    return Expression.Call.of(
        Operation.CASE,
        value.type(),
        Expressions.test(Operation.EQUAL, value, mark),
        Calls.failing(NullMark.refusalIn(column.name()), value.type()),
        Expressions.orElse(checked, mark));
  }

  public static TallowException nullIn(Column column) {
    return new TallowException(
        ErrorCode.NOT_NULL_VIOLATION,
        "null value in column \"" + column.name() + "\" violates not-null constraint");
  }

  private static Expression as(ValueType type, Expression value) {
    return value.type() == type ? value : Calls.cast(value, type, ZoneOffset.UTC);
  }
}
