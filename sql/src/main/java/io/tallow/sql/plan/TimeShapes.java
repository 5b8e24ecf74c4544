package io.tallow.sql.plan;

import io.tallow.model.expression.Expression;
import io.tallow.model.expression.Expression.Column;
import io.tallow.model.expression.Expression.Constant;
import io.tallow.model.expression.Operation;
import io.tallow.model.expression.TimeGrain;
import io.tallow.model.expression.Timestamps;
import io.tallow.model.expression.ValueType;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What is known of how a function of the time runs: that it never falls, or that it repeats. */
final class TimeShapes {
  private static final Map<String, TimeRange> CYCLES =
      Map.of(
          "minute", new TimeRange(0, 59),
          "hour", new TimeRange(0, 23),
          "dow", new TimeRange(0, 6),
          "isodow", new TimeRange(1, 7),
          "day", new TimeRange(1, 31),
          "doy", new TimeRange(1, 366),
          "week", new TimeRange(1, 53),
          "month", new TimeRange(1, 12),
          "quarter", new TimeRange(1, 4));

  /** These keep the order of their first operand, but for the hour in which clocks go back. */
  private static final Set<Operation> RISING =
      EnumSet.of(
          Operation.ADD,
          Operation.SUBTRACT,
          Operation.SHIFT,
          Operation.ADD_DAYS,
          Operation.CAST,
          Operation.TO_LOCAL,
          Operation.FROM_LOCAL,
          Operation.FIRST_AT_LOCAL,
          Operation.MONTH_BUCKET,
          Operation.FROM_NANOS);

  private TimeShapes() {}

  /** The name of the field, if this is a call of {@code extract}. */
  static @Nullable String fieldOf(Expression value) {
    return value instanceof Expression.Call call && call.operation() == Operation.EXTRACT
        ? ((Constant) call.argument(1)).asText()
        : null;
  }

  /** The values that this goes through again and again, if it does. */
  static @Nullable TimeRange cycleOf(Expression value) {
    String field = fieldOf(value);
    return value.type() == ValueType.TIME
        ? new TimeRange(0, Timestamps.DAY - 1)
        : field == null ? null : CYCLES.get(field);
  }

  /** Whether a value reads these times only through cycles, such as the hour of the day. */
  static boolean repeats(Expression value, Predicate<Column> isTime) {
    return value instanceof Column column
        ? !isTime.test(column)
        : cycleOf(value) != null
            || value.children().stream().allMatch(each -> repeats(each, isTime));
  }

  /** The one column with which a value never falls, as a day does not with its time. */
  static @Nullable Column risesWith(Expression value) {
    Set<Column> read = Expressions.columns(List.of(value));
    return read.size() == 1 && rises(value, read.iterator().next()) ? read.iterator().next() : null;
  }

  /** The test as a comparison of a rising value, on its left, with one that reads no time. */
  static @Nullable Comparison edgeIn(Expression test, Predicate<Column> isTime) {
    Comparison written = Comparison.of(test);
    if (written == null) {
      return null;
    }
    return Stream.of(written, written.flipped())
        .filter(each -> risesWith(each.left()) != null && !Expressions.reads(each.right(), isTime))
        .findFirst()
        .orElse(null);
  }

  /** Whether a test that holds at some time holds at all earlier ones, or else all later ones. */
  static boolean isEdge(Expression test, Predicate<Column> isTime, boolean isEnd) {
    if (test instanceof Expression.Call(Operation operation, var parts, _)
        && (operation == Operation.AND || operation == Operation.OR)) {
      return parts.stream().allMatch(each -> isEdge(each, isTime, isEnd));
    }
    Comparison edge = edgeIn(test, isTime);
    return !Expressions.reads(test, isTime)
        || Expressions.operandOf(Operation.IS_NULL, test) instanceof Column
        || (edge != null && (isEnd ? edge : edge.flipped()).isBelow());
  }

  private static boolean rises(Expression value, Column time) {
    if (!TimeTests.isMoment(value) && !value.type().isNumber()) {
      return false;
    }
    if (value instanceof Expression.Bucket
        || (value instanceof Expression.Call call
            && (RISING.contains(call.operation()) || "year".equals(fieldOf(call)))
            && call.arguments().stream().skip(1).allMatch(Constant.class::isInstance))) {
      return rises(value.children().getFirst(), time);
    }
    return TimeGrain.isStartOfBucket(value, time);
  }
}
