package io.tallow.sql.bind;

import static io.tallow.model.expression.ValueType.BOOLEAN;
import static io.tallow.model.expression.ValueType.DATE;
import static io.tallow.model.expression.ValueType.NUMERIC;
import static io.tallow.model.expression.ValueType.UNSIGNED;

import io.tallow.model.expression.Dates;
import io.tallow.model.expression.Expression;
import io.tallow.model.expression.Expression.Constant;
import io.tallow.model.expression.Numerics;
import io.tallow.model.expression.Operation;
import io.tallow.model.expression.ValueType;
import io.tallow.model.expression.Values;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Builds exact comparisons. A constant goes to the right and takes the type of the left side where
 * it can, so that the planner has one form to look for and no row is converted.
 */
final class Comparisons {
  private static final Map<String, Operation> BY_SYMBOL =
      Map.of(
          "=", Operation.EQUAL,
          "<>", Operation.NOT_EQUAL,
          "!=", Operation.NOT_EQUAL,
          "<", Operation.LESS,
          "<=", Operation.LESS_OR_EQUAL,
          ">", Operation.GREATER,
          ">=", Operation.GREATER_OR_EQUAL);

  private Comparisons() {}

  static @Nullable Operation named(String symbol) {
    return BY_SYMBOL.get(symbol);
  }

  static Expression of(String symbol, Expression left, Expression right, ZoneId zone) {
    ValueType type =
        isUuidAndItsText(left, right) || isUuidAndItsText(right, left)
            ? ValueType.UUID
            : Types.ofOperands(left, right, symbol);
    Operation operation = Objects.requireNonNull(named(symbol));
    boolean exact = type == NUMERIC || type.isInteger();
    if (left.type() == DATE && Literals.farSide(right) != 0) {
      return withFarTime(operation, left, right, zone);
    }
    if (right.type() == DATE && Literals.farSide(left) != 0) {
      return withFarTime(mirrored(operation), right, left, zone);
    }
    Expression one = exact ? left : Calls.cast(left, type, zone);
    Expression other = exact ? right : Calls.cast(right, type, zone);
    if (type.isTimestamp() && Literals.farSide(one) == 0 && Literals.farSide(other) == 0) {
      one = saturating(one, left);
      other = saturating(other, right);
    }
    boolean flip =
        Literals.farSide(other) == 0 && (one instanceof Constant || Literals.farSide(one) != 0);
    return flip
        ? ordered(mirrored(operation), other, one, type)
        : ordered(operation, one, other, type);
  }

  /** A date can lie as far off as a constant that no time can hold, so they compare as days. */
  private static Expression withFarTime(
      Operation operation, Expression date, Expression time, ZoneId zone) {
    LocalDateTime reading = Literals.farReading(time);
    if (reading.equals(LocalDateTime.MAX) || reading.equals(LocalDateTime.MIN)) {
      long end = reading.equals(LocalDateTime.MAX) ? Dates.INFINITY : Dates.MINUS_INFINITY;
      return Calls.test(operation, date, Constant.of(DATE, end));
    }
    if (time.type() == ValueType.TIMESTAMP) {
      reading = LocalDateTime.ofInstant(reading.toInstant(ZoneOffset.UTC), zone);
    }
    // Any time after midnight lies between two dates.
    double rest = reading.toLocalTime().equals(LocalTime.MIDNIGHT) ? 0 : 0.5;
    return withWhole(
        operation, date, BigDecimal.valueOf(reading.toLocalDate().toEpochDay() + rest));
  }

  /** Lets a row's date lie beyond all times, as 9999-12-31 does, without failing its conversion. */
  static Expression saturating(Expression time, Expression date) {
    Expression source = Calls.operand(date, Operation.CAST, 0);
    if (date.type() != DATE
        || (source != null && source.type().isTimestamp())
        || !(time instanceof Expression.Call call && call.type().isTimestamp())) {
      return time;
    }
    List<Expression> operands = new ArrayList<>(call.arguments());
    operands.set(0, saturating(operands.getFirst(), date));
    operands.add(Constant.TRUE);
    return new Expression.Call(call.operation(), operands, call.type());
  }

  /** Drivers send a UUID as a text too, in any of its spellings. */
  private static boolean isUuidAndItsText(Expression value, Expression other) {
    return value.type() == ValueType.UUID
        && other.type() == ValueType.TEXT
        && other instanceof Constant;
  }

  /** Whether the value equals any of the candidates. Constants go into one lookup. */
  static Expression in(Expression value, List<Expression> candidates, ZoneId zone) {
    Map<Expression, List<Expression>> lists = new LinkedHashMap<>();
    List<Expression> choices = new ArrayList<>();
    for (Expression candidate : candidates) {
      Expression test = of("=", value, candidate, zone);
      if (Calls.operand(test, Operation.EQUAL, 1) instanceof Constant constant
          && constant.hasValue()) {
        Expression side = test.children().getFirst();
        lists.computeIfAbsent(side, _ -> new ArrayList<>(List.of(side))).add(constant);
      } else {
        choices.add(test);
      }
    }
    for (List<Expression> list : lists.values()) {
      choices.add(Calls.call(list.size() == 2 ? Operation.EQUAL : Operation.IN, BOOLEAN, list));
    }
    return choices.isEmpty() ? Constant.FALSE : Calls.join(Operation.OR, choices);
  }

  private static Expression ordered(
      Operation operation, Expression left, Expression right, ValueType type) {
    if (type.isTimestamp()) {
      int side = Literals.farSide(right);
      Expression time = Calendar.unlabelled(left);
      if (side != 0) {
        return beyond(operation, time, side);
      }
      if (right instanceof Constant bound) {
        return Calls.test(operation, time, new Constant(time.type(), bound.bits(), null));
      }
    }
    if ((type == NUMERIC || type.isInteger())
        && right instanceof Constant constant
        && exactValue(constant) instanceof BigDecimal bound) {
      if (left.type().isInteger()) {
        return withWhole(operation, left, bound);
      }
      Expression whole = Calls.operand(left, Operation.CAST, 0);
      if (whole != null && whole.type().isInteger()) {
        return withWhole(operation, whole, bound);
      }
      if (Calls.operand(left, Operation.FROM_NANOS, 1) instanceof Constant digits) {
        return withWhole(
            operation, left.children().getFirst(), bound.movePointRight((int) digits.asLong()));
      }
    }
    return Calls.test(operation, Calls.convert(left, type), Calls.convert(right, type));
  }

  private static @Nullable Object exactValue(Constant constant) {
    return constant.type().isInteger() && constant.hasValue()
        ? Numerics.ofInteger(constant.type(), constant.asLong())
        : Values.of(constant);
  }

  /** Compares a value that is held as an integer with any number. */
  private static Expression withWhole(Operation operation, Expression value, BigDecimal bound) {
    boolean up = operation == Operation.LESS || operation == Operation.GREATER_OR_EQUAL;
    BigDecimal rounded = bound.setScale(0, up ? RoundingMode.CEILING : RoundingMode.FLOOR);
    BigInteger whole = rounded.toBigInteger();
    boolean inRange =
        value.type() == UNSIGNED
            ? whole.signum() >= 0 && whole.bitLength() <= Long.SIZE
            : whole.bitLength() < Long.SIZE;
    boolean isEquality = operation == Operation.EQUAL || operation == Operation.NOT_EQUAL;
    if (!inRange || (isEquality && rounded.compareTo(bound) != 0)) {
      return beyond(operation, value, whole.signum());
    }
    return Calls.test(operation, value, Constant.of(value.type(), whole.longValue()));
  }

  /** Compares with something above or below all values of the type. Null still gives null. */
  private static Expression beyond(Operation operation, Expression value, int side) {
    boolean holds =
        switch (operation) {
          case LESS, LESS_OR_EQUAL -> side > 0;
          case GREATER, GREATER_OR_EQUAL -> side < 0;
          default -> operation == Operation.NOT_EQUAL;
        };
    Constant greatest = Constant.of(value.type(), value.type() == UNSIGNED ? -1 : Long.MAX_VALUE);
    return Calls.test(holds ? Operation.LESS_OR_EQUAL : Operation.GREATER, value, greatest);
  }

  private static Operation mirrored(Operation operation) {
    return switch (operation) {
      case LESS -> Operation.GREATER;
      case LESS_OR_EQUAL -> Operation.GREATER_OR_EQUAL;
      case GREATER -> Operation.LESS;
      case GREATER_OR_EQUAL -> Operation.LESS_OR_EQUAL;
      default -> operation;
    };
  }
}
