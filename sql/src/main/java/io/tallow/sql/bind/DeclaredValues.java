package io.tallow.sql.bind;

import io.tallow.model.Column;
import io.tallow.model.expression.Expression;
import io.tallow.model.expression.Operation;
import io.tallow.model.expression.TextLimits;
import io.tallow.model.expression.ValueText;
import io.tallow.model.expression.ValueType;
import java.time.ZoneOffset;

/** Converts between a column's values as its users see them, and as scans and writes hold them. */
public final class DeclaredValues {
  private DeclaredValues() {}

  static Expression shown(Column column, Expression stored) {
    return as(ValueType.shownFor(column), stored);
  }

  static Expression stored(Column column, Expression shown) {
    return as(ValueType.of(column), shown);
  }

  /** The same, and it fails for a text that is too long. */
  static Expression toStore(Column column, Expression shown) {
    int length = column.declaration().length();
    return length == 0
        ? stored(column, shown)
        : Calls.call(Operation.FIT_TEXT, ValueType.TEXT, shown, Calls.integer(length));
  }

  /** Checks a COPY's text for a column that stores texts, and gives a number its one spelling. */
  public static String textToStore(Column column, String text) {
    ValueType shown = ValueType.shownFor(column);
    return shown == ValueType.TEXT
        ? TextLimits.fit(text, column.declaration().length())
        : Long.toString(ValueText.parse(shown, text, ZoneOffset.UTC).asLong());
  }

  private static Expression as(ValueType type, Expression value) {
    return value.type() == type ? value : Calls.cast(value, type, ZoneOffset.UTC);
  }
}
