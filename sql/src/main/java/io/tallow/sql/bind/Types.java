package io.tallow.sql.bind;

import static io.tallow.model.expression.ValueType.BIGINT;
import static io.tallow.model.expression.ValueType.BOOLEAN;
import static io.tallow.model.expression.ValueType.DATE;
import static io.tallow.model.expression.ValueType.DOUBLE;
import static io.tallow.model.expression.ValueType.INTEGER;
import static io.tallow.model.expression.ValueType.INTERVAL;
import static io.tallow.model.expression.ValueType.LOCAL_TIMESTAMP;
import static io.tallow.model.expression.ValueType.NUMERIC;
import static io.tallow.model.expression.ValueType.REAL;
import static io.tallow.model.expression.ValueType.SMALLINT;
import static io.tallow.model.expression.ValueType.TEXT;
import static io.tallow.model.expression.ValueType.TIME;
import static io.tallow.model.expression.ValueType.TIMESTAMP;
import static io.tallow.model.expression.ValueType.UNSIGNED;

import io.tallow.model.expression.Expression;
import io.tallow.model.expression.Expression.Constant;
import io.tallow.model.expression.ValueType;
import java.util.List;

/** Which types convert to which, and when. */
final class Types {
  /** In each chain a type converts to the later ones by itself. */
  private static final List<List<ValueType>> CHAINS =
      List.of(
          List.of(SMALLINT, INTEGER, ValueType.OID, BIGINT, NUMERIC, REAL, DOUBLE),
          List.of(UNSIGNED, NUMERIC, REAL, DOUBLE),
          List.of(DATE, LOCAL_TIMESTAMP, TIMESTAMP),
          List.of(TIME, INTERVAL),
          // Programs keep UUIDs in text columns too, and their drivers declare the parameter's
          // type.
          List.of(ValueType.UUID, TEXT));

  private Types() {}

  static boolean widens(ValueType from, ValueType to) {
    if (from.isArray() && to.isArray()) {
      return widens(from.element(), to.element());
    }
    for (List<ValueType> chain : CHAINS) {
      if (chain.contains(from) && chain.indexOf(from) <= chain.indexOf(to)) {
        return true;
      }
    }
    return from == to;
  }

  /** A column declared INTEGER is a BIGINT, so any integer goes where another is wanted. */
  static boolean isImplicit(ValueType from, ValueType to) {
    return from == to || widens(from, to) || (from.isInteger() && to.isInteger());
  }

  /** Whether INSERT converts it for a column of this type. */
  static boolean isAssignable(ValueType from, ValueType to) {
    return to == TEXT || (from.isNumber() && to.isNumber()) || isImplicit(from, to);
  }

  static boolean isCastable(ValueType from, ValueType to) {
    if (from.isArray() && to.isArray()) {
      return isCastable(from.element(), to.element());
    }
    return isAssignable(from, to)
        || from == TEXT
        || widens(to, from)
        || (from.isTimestamp() && to == TIME)
        || (from == BOOLEAN && (to == INTEGER || to == BIGINT))
        || (to == BOOLEAN && (from == INTEGER || from == BIGINT));
  }

  /** The type that holds all the values, as the branches of a CASE need. */
  static ValueType common(List<Expression> values, String place) {
    ValueType type = null;
    for (Expression value : values) {
      type = type == null ? value.type() : common(type, value.type(), place);
    }
    return type == null ? TEXT : type;
  }

  /** The type in which two values are compared or combined. A real meets others as a double. */
  static ValueType ofOperands(Expression left, Expression right, String symbol) {
    if (left.type() == right.type()) {
      return left.type();
    }
    if (!widens(left.type(), right.type())
        && !widens(right.type(), left.type())
        && !(left.type().isNumber() && right.type().isNumber())) {
      throw Overloads.noSuchOperator(
          symbol, List.of(left.type().sqlName(), right.type().sqlName()));
    }
    ValueType type = common(List.of(left, right), symbol);
    return type == REAL ? DOUBLE : type;
  }

  private static ValueType common(ValueType one, ValueType other, String place) {
    if (widens(one, other)) {
      return other;
    }
    if (widens(other, one)) {
      return one;
    }
    if (one.isInteger() && other.isInteger()) {
      return NUMERIC;
    }
    throw Calls.mismatch(
        "%s cannot combine types %s and %s".formatted(place, one.sqlName(), other.sqlName()));
  }

  /** In views from before cluster version 5, a constant beside an unsigned value is unsigned. */
  static List<Expression> withUnsignedConstants(List<Expression> values) {
    return values.stream().noneMatch(value -> value.type() == UNSIGNED)
        ? values
        : values.stream()
            .map(value -> isWholeAndNotNegative(value) ? Calls.convert(value, UNSIGNED) : value)
            .toList();
  }

  private static boolean isWholeAndNotNegative(Expression value) {
    return value.type().isInteger()
        && value instanceof Constant constant
        && (!constant.hasValue() || constant.asLong() >= 0);
  }
}
