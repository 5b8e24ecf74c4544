package io.tallow.model.expression;

import static java.util.Objects.requireNonNull;

import io.tallow.model.Column;
import io.tallow.model.Declaration;
import io.tallow.model.expression.Expression.Constant;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneId;
import java.time.ZoneOffset;

/** Reads the text of a column's value, and gives the value as scans and writes hold it. */
public final class StoredValues {
  private StoredValues() {}

  /** Throws if the declared type does not hold the value. */
  public static Constant parse(Column column, String text, ZoneId zone) {
    ValueType shown = ValueType.shownFor(column);
    Declaration declared = column.declaration();
    if (shown == ValueType.TEXT) {
      return Constant.of(TextLimits.fit(text, declared.length()));
    }
    Constant value = Evaluator.fold(fitted(column, ValueText.parse(shown, text, zone)));
    ValueType stored = ValueType.of(column);
    return shown == stored ? value : ValueText.parse(stored, format(value), zone);
  }

  /** A stored value as users see it. */
  public static Constant shown(Column column, Constant stored) {
    ValueType type = ValueType.shownFor(column);
    return type == stored.type()
        ? stored
        : Evaluator.fold(fitted(column, Expression.Call.of(Operation.CAST, type, stored)));
  }

  /** The text of a value that is not null, in UTC. */
  public static String format(Constant value) {
    return ValueText.format(value.type(), requireNonNull(Values.of(value)), ZoneOffset.UTC);
  }

  /** Rounds a numeric to its column's scale, and fails if it has too many digits. */
  public static Expression fitted(Column column, Expression shown) {
    Declaration declared = column.declaration();
    return shown.type() != ValueType.NUMERIC || declared.length() == 0
        ? shown
        : Expression.Call.of(
            Operation.FIT_NUMERIC,
            ValueType.NUMERIC,
            shown,
            Constant.of(ValueType.BIGINT, declared.length()),
            Constant.of(ValueType.BIGINT, declared.scale()));
  }

  /** What a default gives in a statement of this time. It is NULL for a serial or a random one. */
  public static Constant defaultOf(Column column, long nowNanos, ZoneId zone) {
    Declaration.Default byDefault = column.declaration().byDefault();
    if (byDefault != null && byDefault.value() != null) {
      return parse(column, byDefault.value(), ZoneOffset.UTC);
    }
    if (!column.declaration().hasDefault(Declaration.Default.Kind.NOW)) {
      return Constant.nullOf(ValueType.of(column));
    }
    // A date keeps its default when it is widened to text.
    return ValueType.shownFor(column).isTimestamp()
        ? Constant.of(ValueType.TIMESTAMP, nowNanos)
        : parse(
            column, LocalDate.ofInstant(Instant.EPOCH.plusNanos(nowNanos), zone).toString(), zone);
  }
}
