package io.tallow.sql.plan;

import static io.tallow.model.expression.Timestamps.MICROSECOND;

import io.tallow.model.expression.Expression;
import io.tallow.model.expression.Expression.Constant;
import io.tallow.model.expression.Operation;
import io.tallow.model.expression.ValueType;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;

/**
 * Times that are cut to the start of their microsecond. A PostgreSQL client's {@code a.time =
 * b.time} is bound as an equality of two such times, and the planner looks through the cuts to
 * treat it as cheaply as an exact one.
 */
public final class Microseconds {
  private Microseconds() {}

  public static Expression cut(Expression time) {
    if (isWhole(time)) {
      return time;
    }
    Expression start = new Expression.Bucket(time, MICROSECOND, 0);
    return time instanceof Constant ? Expressions.foldIfPossible(start) : start;
  }

  public static boolean isCut(Expression value) {
    return value instanceof Expression.Bucket(_, long width, long origin)
        && width == MICROSECOND
        && origin == 0;
  }

  /** The time that a value is the cut of, or else the value itself. */
  public static Expression uncut(Expression value) {
    return isCut(value) ? value.children().getFirst() : value;
  }

  /** Whether a value is a time itself, or its cut. Either rises with the time. */
  public static boolean isOf(Expression value, Expression time) {
    return value.equals(time) || uncut(value).equals(time);
  }

  /** Whether a time plainly has no nanoseconds. */
  public static boolean isWhole(Expression time) {
    return switch (time) {
      case Constant constant -> !constant.hasValue() || constant.asLong() % MICROSECOND == 0;
      case Expression.Bucket bucket ->
          bucket.width() % MICROSECOND == 0 && bucket.origin() % MICROSECOND == 0;
      case Expression.Call call ->
          switch (call.operation()) {
            case MONTH_BUCKET -> true;
            case CAST, TO_LOCAL, FROM_LOCAL, FIRST_AT_LOCAL ->
                call.argument(0).type() == ValueType.DATE
                    || (call.argument(0).type().isTimestamp() && isWhole(call.argument(0)));
            default -> false;
          };
      default -> false;
    };
  }

  /** Whether a bound of this kind falls at the end of its microsecond, and not at the start. */
  public static boolean reachesEnd(Operation comparison) {
    return comparison == Operation.LESS_OR_EQUAL || comparison == Operation.GREATER;
  }

  /** The last nanosecond of the microsecond that a time lies in. */
  public static long endOf(long time) {
    long rest = MICROSECOND - 1 - Math.floorMod(time, MICROSECOND);
    return Math.min(time, Long.MAX_VALUE - rest) + rest;
  }

  /** The same for a whole time that is not known yet. */
  public static Expression endOf(Expression whole) {
    if (whole instanceof Constant known) {
      return known.hasValue() ? Constant.of(known.type(), endOf(known.asLong())) : known;
    }
    Constant last = Constant.of(whole.type(), Long.MAX_VALUE - ColumnIds.WIDENING.asLong());
    return Expression.Call.of(
        Operation.CASE,
        whole.type(),
        Expressions.test(Operation.GREATER, whole, last),
        Constant.of(whole.type(), Long.MAX_VALUE),
        Expression.Call.of(Operation.ADD, whole.type(), whole, ColumnIds.WIDENING));
  }

  /** The first nanosecond of the microsecond that a time lies in. */
  public static long startOf(long time) {
    long rest = Math.floorMod(time, MICROSECOND);
    return Math.max(time, Long.MIN_VALUE + rest) - rest;
  }

  /** If a condition bounds a time by a constant, the bounds of the microseconds that it touches. */
  public static List<Expression> wholeBounds(Expression condition) {
    if (!(Comparison.of(condition) instanceof Comparison(Expression time, _, Constant _))
        || !time.type().isTimestamp()) {
      return List.of();
    }
    TimeRange stated = TimeRange.statedBy(condition, time);
    TimeRange range = stated == null ? TimeRange.ALL : stated.inWholeMicroseconds();
    List<Expression> bounds = new ArrayList<>();
    if (range.first() != Long.MIN_VALUE) {
      bounds.add(
          Expressions.test(
              Operation.GREATER_OR_EQUAL, time, Constant.of(time.type(), range.first())));
    }
    if (range.last() != Long.MAX_VALUE) {
      bounds.add(
          Expressions.test(Operation.LESS_OR_EQUAL, time, Constant.of(time.type(), range.last())));
    }
    return bounds;
  }

  /**
   * Whether a condition has one value wherever some keys have. Where a key is a cut time, so has a
   * bound that splits no microsecond of it.
   */
  public static boolean followsFrom(Expression condition, Collection<Expression> keys) {
    for (Expression key : keys) {
      TimeRange range = isCut(key) ? TimeRange.statedBy(condition, uncut(key)) : null;
      if (range != null && range.equals(range.inWholeMicroseconds())) {
        return true;
      }
    }
    return Expressions.followsFrom(condition, keys);
  }
}
