package io.tallow.engine.scan;

import io.tallow.model.expression.Expression;
import io.tallow.model.expression.Expression.Constant;
import io.tallow.model.expression.Operation;
import io.tallow.model.expression.ValueType;
import org.jspecify.annotations.Nullable;

/**
 * A comparison of a number field with a constant, which runs on the decoded bits themselves.
 *
 * <p>Each number has a <em>rank</em>, a long in its order. The ranks form a circle, on which every
 * comparison is one arc: {@code <>} is the arc that goes the long way round, and the NaNs of both
 * signs are neighbours above infinity. So one loop without a branch serves all of them.
 *
 * @param flipped the bits that a negative number flips to become its rank
 * @param span how far the last rank that passes is from the first
 */
record FieldTest(int field, long flipped, long first, long span) {
  private static final long LEAST_DOUBLE = rankOf(Double.NEGATIVE_INFINITY);

  /** Returns null for any other condition, and for one that no value passes. */
  static @Nullable FieldTest of(Expression condition, ScanColumns columns) {
    if (!(condition instanceof Expression.Call call) || call.arguments().size() != 2) {
      return null;
    }
    int side = call.argument(0) instanceof Constant ? 1 : 0;
    int field = columns.bareField(call.argument(side));
    if (field < 0
        || !(call.argument(1 - side) instanceof Constant bound)
        || !bound.hasValue()
        || bound.type() != columns.typeOf(field)) {
      return null;
    }
    Operation operation = side == 0 ? call.operation() : mirrored(call.operation());
    if (bound.type() == ValueType.BIGINT) {
      return of(field, operation, 0, bound.asLong(), bound.asLong());
    } else if (bound.type() != ValueType.DOUBLE) {
      return null;
    }
    double value = bound.asDouble();
    return Double.isNaN(value)
        ? of(
            field,
            operation,
            Long.MAX_VALUE,
            rankOf(Double.POSITIVE_INFINITY) + 1,
            LEAST_DOUBLE - 1)
        : of(
            field,
            operation,
            Long.MAX_VALUE,
            rankOf(value == 0 ? -0.0 : value),
            rankOf(value == 0 ? 0.0 : value));
  }

  /** Takes the first and the last rank that equal the constant. */
  private static @Nullable FieldTest of(
      int field, Operation operation, long flipped, long low, long high) {
    long least = flipped == 0 ? Long.MIN_VALUE : LEAST_DOUBLE;
    long greatest = least - 1;
    return switch (operation) {
      case EQUAL -> arc(field, flipped, low, high);
      case NOT_EQUAL -> arc(field, flipped, high + 1, low - 1);
      case LESS -> low == least ? null : arc(field, flipped, least, low - 1);
      case LESS_OR_EQUAL -> arc(field, flipped, least, high);
      case GREATER -> high == greatest ? null : arc(field, flipped, high + 1, greatest);
      case GREATER_OR_EQUAL -> arc(field, flipped, low, greatest);
      default -> null;
    };
  }

  private static FieldTest arc(int field, long flipped, long first, long last) {
    return new FieldTest(field, flipped, first, last - first);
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

  private static long rankOf(double value) {
    long bits = Double.doubleToRawLongBits(value);
    return bits ^ (bits >> 63 & Long.MAX_VALUE);
  }

  /** Makes the mark of each row that fails negative. Returns whether all marks then are. */
  boolean rejectsAll(long[] numbers, long[] marks, int count) {
    long flip = flipped;
    long start = first;
    long most = span;
    long all = -1;
    for (int row = 0; row < count; row++) {
      long distance = (numbers[row] ^ (numbers[row] >> 63 & flip)) - start;
      // Its sign is the borrow of an unsigned subtraction.
      long mark = marks[row] | (~most & distance) | ((~most | distance) & (most - distance));
      marks[row] = mark;
      all &= mark;
    }
    return all < 0;
  }
}
