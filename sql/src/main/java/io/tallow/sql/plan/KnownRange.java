package io.tallow.sql.plan;

import io.tallow.model.expression.Expression;
import io.tallow.model.expression.Expression.Column;
import io.tallow.model.expression.Expression.Constant;
import io.tallow.model.expression.Operation;
import io.tallow.model.expression.Timestamps;
import io.tallow.model.expression.ValueType;
import io.tallow.sql.plan.Node.Edge;
import io.tallow.sql.plan.WeighedRange.Reading;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Tells what a test gives within the range of a time-weighted aggregate.
 *
 * @param readings the values whose edges are edges of the aggregate's time
 */
record KnownRange(Map<Expression, Reading> readings, List<Edge> edges) {
  static final KnownRange ALL = new KnownRange(Map.of(), List.of());

  private static final long MARGIN = 2 * Timestamps.MICROSECOND;

  boolean mayHold(Expression condition) {
    return Cases.mayHold(within(condition), this::valuesOf);
  }

  boolean alwaysHolds(Expression condition) {
    return !mayHold(Expressions.test(Operation.CASE, condition, Constant.FALSE, Constant.TRUE));
  }

  /** The last instant of the range, if that is a constant. */
  KnownRange atEnd() {
    List<Edge> last = new ArrayList<>(edges);
    long end = times().last();
    if (end != Long.MAX_VALUE) {
      last.add(
          new Edge(Operation.GREATER_OR_EQUAL, Constant.of(edges.getFirst().value().type(), end)));
    }
    return new KnownRange(readings, last);
  }

  /** The range and the instants next to it, even if a client's bound stands for a microsecond. */
  KnownRange wider() {
    List<Edge> wider = new ArrayList<>();
    for (Edge edge : edges) {
      TimeRange stated = statedBy(edge);
      ValueType type = edge.value().type();
      if (stated.first() > Long.MIN_VALUE + MARGIN) {
        wider.add(new Edge(Operation.GREATER, Constant.of(type, stated.first() - MARGIN)));
      }
      if (stated.last() < Long.MAX_VALUE - MARGIN) {
        wider.add(new Edge(Operation.LESS, Constant.of(type, stated.last() + MARGIN)));
      }
    }
    return new KnownRange(readings, wider);
  }

  /** Whether a condition holds throughout the range, and ends where that does. */
  boolean isRepeatedBy(Expression condition) {
    return alwaysHolds(condition) && !wider().alwaysHolds(condition);
  }

  Expression withoutRepeats(Expression value) {
    return Comparison.of(value) != null
            && within(value).equals(Constant.TRUE)
            && isRepeatedBy(value)
        ? Constant.TRUE
        : value.mapChildren(this::withoutRepeats);
  }

  /** The value without those comparisons of the time that the whole range passes. */
  Expression within(Expression value) {
    Comparison test = Comparison.of(value);
    return test != null && (passes(test) || passes(test.flipped()))
        ? Constant.TRUE
        : value.mapChildren(this::within);
  }

  private boolean passes(Comparison test) {
    Reading reading = readings.get(test.left());
    Edge edge = reading == null ? null : reading.ofTime(new Edge(test.operation(), test.right()));
    if (edge != null && edges.contains(edge)) {
      return true;
    }
    if (!(test.right() instanceof Constant)) {
      return false;
    }
    TimeRange times = times();
    if (edge != null) {
      return statedBy(edge).intersect(times).equals(times);
    }
    Predicate<Long> passesAt =
        time -> Constant.TRUE.equals(valueAt(test.toExpression(), test.left(), time));
    return (test.isBelow() || passesAt.test(times.first()))
        && (test.flipped().isBelow() || passesAt.test(times.last()));
  }

  private TimeRange valuesOf(Expression operand) {
    TimeRange cycle = TimeShapes.cycleOf(operand);
    if (cycle != null || operand.type().storage() != ValueType.Storage.LONGS) {
      return cycle == null ? TimeRange.ALL : cycle;
    }
    Constant least = valueAt(operand, operand, times().first());
    Constant greatest = valueAt(operand, operand, times().last());
    return new TimeRange(
        least == null ? Long.MIN_VALUE : least.asLong(),
        greatest == null ? Long.MAX_VALUE : greatest.asLong());
  }

  /** A value at an end of the range. Null unless its operand rises with the aggregate's time. */
  private @Nullable Constant valueAt(Expression value, Expression operand, long end) {
    Column time = TimeShapes.risesWith(operand);
    Reading reading = time == null ? null : readings.get(time);
    if (time == null || reading == null || end == Long.MIN_VALUE || end == Long.MAX_VALUE) {
      return null;
    }
    Edge at = new Edge(Operation.LESS, Constant.of(time.type(), end));
    return time.type().isTimestamp()
            && at.equals(reading.ofTime(at))
            && Expressions.replace(value, Map.of(time, at.value())) instanceof Constant result
            && result.hasValue()
        ? result
        : null;
  }

  /** An included end adds only an instant, perhaps widened to its microsecond, and is left out. */
  TimeRange times() {
    TimeRange times = TimeRange.ALL;
    for (Edge edge : edges) {
      TimeRange stated = statedBy(edge);
      times =
          times.intersect(
              edge.operation() == Operation.LESS_OR_EQUAL && stated.last() != Long.MAX_VALUE
                  ? TimeRange.before(
                      stated.last() - Math.floorMod(stated.last(), Timestamps.MICROSECOND))
                  : stated);
    }
    return times;
  }

  private static TimeRange statedBy(Edge edge) {
    Column time = new Column(0, edge.value().type());
    TimeRange stated =
        Expressions.reads(edge.value(), _ -> true) ? null : TimeRange.statedBy(edge.on(time), time);
    return stated == null ? TimeRange.ALL : stated;
  }
}
