package io.tallow.sql.weighted;

import io.tallow.model.expression.Evaluator;
import io.tallow.model.expression.Expression;
import io.tallow.model.expression.Expression.Call;
import io.tallow.model.expression.Expression.Column;
import io.tallow.model.expression.Expression.Constant;
import io.tallow.model.expression.Operation;
import io.tallow.model.expression.Rows;
import io.tallow.model.expression.Timestamps;
import io.tallow.model.expression.ValueType;
import io.tallow.model.expression.Vector;
import io.tallow.sql.plan.Expressions;
import io.tallow.sql.plan.Node.Edge;
import java.util.List;
import java.util.Set;
import java.util.function.LongPredicate;
import java.util.stream.LongStream;

/**
 * How a query shows an instant: moved by constants, or as a reading in some zone.
 *
 * @param steps the innermost first, each with a null in the place of its time
 */
record Shift(List<Call> steps) {
  static final Shift NONE = new Shift(List.of());

  private static final Set<Operation> EVEN = Set.of(Operation.ADD, Operation.CAST);
  private static final Set<Operation> UNEVEN =
      Set.of(Operation.SHIFT, Operation.TO_LOCAL, Operation.FROM_LOCAL);

  /** Clocks change, and days begin, only at multiples of this. */
  private static final long QUARTER_HOUR = 15 * Timestamps.MINUTE;

  /** More than the lengths of months and the offsets of zones can put an estimate out. */
  private static final long LEEWAY = 8 * Timestamps.DAY;

  static boolean isStep(Expression value) {
    return value instanceof Call(Operation operation, var operands, var type)
        && (EVEN.contains(operation) || UNEVEN.contains(operation))
        && type.isTimestamp()
        && operands.getFirst().type().isTimestamp()
        && operands.stream()
            .skip(1)
            .allMatch(each -> each instanceof Constant given && given.hasValue());
  }

  /** The time that a value shows, without its steps. */
  static Expression coreOf(Expression value) {
    return isStep(value) ? coreOf(value.children().getFirst()) : value;
  }

  /** The steps that make a value of one of its parts, which lies between it and its core. */
  static Shift between(Expression part, Expression value) {
    return value.equals(part)
        ? NONE
        : between(part, value.children().getFirst()).then((Call) value);
  }

  Shift then(Call step) {
    Call open = over(Constant.nullOf(step.argument(0).type()), step);
    return new Shift(Expressions.concat(steps, List.of(open)));
  }

  /** A reading that is some days later. One that comes from no instant stays as it is. */
  Shift byDays(Constant days) {
    if (steps.isEmpty() || !days.hasValue()) {
      return NONE;
    }
    long most = Long.MAX_VALUE / Timestamps.DAY;
    Refusal.UNCLEAR_SHIFT.throwIf(days.asLong() > most || days.asLong() < -most);
    ValueType type = ValueType.LOCAL_TIMESTAMP;
    Constant length = Constant.of(ValueType.BIGINT, days.asLong() * Timestamps.DAY);
    return then(new Call(Operation.ADD, List.of(Constant.nullOf(type), length), type));
  }

  /** The same step, of another time. */
  static Call over(Expression time, Call step) {
    List<Expression> constants = step.arguments().subList(1, step.arguments().size());
    return new Call(step.operation(), Expressions.concat(List.of(time), constants), step.type());
  }

  Expression of(Expression instant) {
    Expression shown = instant;
    for (Call step : steps) {
      shown = over(shown, step);
    }
    return shown;
  }

  /** Whether it moves all times by the same length. */
  boolean isEven() {
    return steps.stream().allMatch(step -> EVEN.contains(step.operation()));
  }

  /** Whether nothing makes it uneven but the zone that a call has among its operands. */
  boolean isOnlyInZoneOf(Call call) {
    return steps.stream()
        .allMatch(step ->
            EVEN.contains(step.operation())
                || (step.operation() == Operation.TO_LOCAL
                    && call.arguments().contains(step.argument(1))));
  }

  /** Where it shows an instant. */
  long of(long instant) {
    return of(new long[] {instant})[0];
  }

  private long[] of(long[] instants) {
    if (steps.isEmpty()) {
      return instants;
    }
    Expression shown = of(new Column(0, instantType()));
    Vector column = new Vector.Longs(instants, null, instants.length);
    return ((Vector.Longs) Evaluator.evaluate(shown, Rows.of(instants.length, List.of(column))))
        .values();
  }

  private ValueType instantType() {
    return steps.getFirst().argument(0).type();
  }

  /** The instant at which a bucket of the shown time starts. */
  Expression startOf(Expression bucket) {
    Expression time = bucket;
    for (Call step : steps.reversed()) {
      ValueType type = step.argument(0).type();
      time =
          switch (step.operation()) {
            case CAST -> Call.of(Operation.CAST, type, time);
            case ADD -> Expressions.later(time, -((Constant) step.argument(1)).asLong());
            case TO_LOCAL -> Call.of(Operation.FIRST_AT_LOCAL, type, time, step.argument(1));
            case FROM_LOCAL -> Call.of(Operation.TO_LOCAL, type, time, step.argument(1));
            // The last days of a month may all fall into one bucket.
            default -> throw Refusal.UNCLEAR_SHIFT.error();
          };
    }
    return time;
  }

  /** Turns an inequality of the shown time and a constant into one of the instant. */
  static Edge solved(Edge edge) {
    if (edge.shownBy().isEmpty()) {
      return edge;
    }
    Shift shift = new Shift(edge.shownBy());
    Constant bound = Evaluator.fold(edge.value());
    Constant instant = new Constant(shift.instantType(), bound.bits(), null);
    if (bound.hasValue() && Math.abs((double) bound.asLong()) < Long.MAX_VALUE - 4.0 * LEEWAY) {
      boolean isPassed =
          edge.operation() == Operation.GREATER || edge.operation() == Operation.LESS_OR_EQUAL;
      long step = isPassed ? 1 : 0;
      instant = Constant.of(instant.type(), shift.firstReaching(bound.asLong() + step) - step);
    }
    return new Edge(edge.operation(), instant, edge.mayBeWidened(), List.of());
  }

  /**
   * The instant from which on the shown time is no less than a bound. There is none if it falls
   * back below the bound, as in the hour that is repeated when the clocks go back.
   */
  private long firstReaching(long bound) {
    long estimate = bound - (of(bound) - bound);
    long start = Math.floorDiv(estimate - LEEWAY, QUARTER_HOUR) * QUARTER_HOUR;
    long[] instants =
        LongStream.range(0, 2 * LEEWAY / QUARTER_HOUR)
            .map(quarter -> start + quarter * QUARTER_HOUR)
            .flatMap(each -> LongStream.of(each, each + QUARTER_HOUR - 1))
            .toArray();
    long[] shown = of(instants);
    int below = 0;
    for (int i = 0; i < instants.length; i++) {
      if (shown[i] < bound) {
        Refusal.BROKEN_RANGE.throwIf(below++ < i);
      }
    }
    Refusal.BROKEN_RANGE.throwIf(below == 0 || below == instants.length);
    return firstBetween(instants[below - 1], instants[below], instant -> of(instant) >= bound);
  }

  private static long firstBetween(long failing, long passing, LongPredicate test) {
    if (passing - failing == 1) {
      return passing;
    }
    long middle = failing + (passing - failing) / 2;
    return test.test(middle)
        ? firstBetween(failing, middle, test)
        : firstBetween(middle, passing, test);
  }
}
