package io.tallow.influxql.plan;

import io.tallow.influxql.syntax.Expr;
import io.tallow.influxql.syntax.Operator;
import io.tallow.model.TallowException;
import io.tallow.model.expression.Expression.Constant;
import io.tallow.model.expression.Timestamps;
import io.tallow.model.expression.ValueType;
import io.tallow.sql.plan.TimeRange;
import io.tallow.sql.syntax.Errors;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Computes the times and durations of one SELECT, and takes its range out of its condition. */
record Times(long now, ZoneId zone) {
  private static final String DATE = "0000-00-00";

  /** A condition in two parts, both of which must hold. */
  record Split(TimeRange range, @Nullable Expr rest) {}

  Split split(@Nullable Expr condition) {
    return switch (condition) {
      case Expr.Junction junction -> junction(junction);
      case Expr.Binary(Operator operator, Expr.Ref ref, Expr bound, _) when ref.isTime() ->
          new Split(range(operator, nanos(bound)), null);
      case Expr.Binary(Operator operator, Expr bound, Expr.Ref ref, _) when ref.isTime() ->
          new Split(range(operator.flipped(), nanos(bound)), null);
      case Expr.Binary(Operator operator, Expr left, Expr right, int height)
          when operator.compares() && isDate(left) && isDate(right) ->
          new Split(
              TimeRange.ALL, new Expr.Binary(operator, inNanos(left), inNanos(right), height));
      case null, default -> new Split(TimeRange.ALL, condition);
    };
  }

  /**
   * A query has one range. Dashboards write {@code a OR b AND time > x} and count on that. Where OR
   * can only mean more than one range, it is refused.
   */
  private Split junction(Expr.Junction junction) {
    TimeRange range = TimeRange.ALL;
    List<Expr> rest = new ArrayList<>();
    for (Expr part : junction.parts()) {
      Split own = split(part);
      boolean disagrees =
          !own.range.equals(TimeRange.ALL)
              && !range.equals(TimeRange.ALL)
              && !own.range.equals(range);
      if (!junction.all() && (own.rest == null || disagrees)) {
        throw Errors.unsupported(
            "OR between bounds on time (send a statement for each range, or use SQL)");
      }
      range = range.intersect(own.range);
      if (own.rest != null) {
        rest.add(own.rest);
      }
    }
    return new Split(range, rest.isEmpty() ? null : new Expr.Junction(junction.all(), rest));
  }

  /** Two texts that are both dates compare as times. */
  private boolean isDate(Expr side) {
    if (!(side instanceof Expr.Literal(Constant text) && text.type() == ValueType.TEXT)) {
      return false;
    }
    try {
      var _ = nanos(side);
      return true;
    } catch (TallowException _) {
      return false;
    }
  }

  private Expr inNanos(Expr date) {
    return new Expr.Literal(Build.integer(nanos(date)));
  }

  private static TimeRange range(Operator operator, long bound) {
    return switch (operator) {
      case EQUAL -> new TimeRange(bound, bound);
      case LESS -> TimeRange.before(bound);
      case LESS_OR_EQUAL -> new TimeRange(Long.MIN_VALUE, bound);
      case GREATER ->
          bound == Long.MAX_VALUE ? TimeRange.NONE : new TimeRange(bound + 1, Long.MAX_VALUE);
      case GREATER_OR_EQUAL -> new TimeRange(bound, Long.MAX_VALUE);
      default -> throw Errors.invalid("invalid time comparison operator: " + operator.symbol());
    };
  }

  /** A duration, or a time as its distance from 1970. */
  long nanos(Expr expr) {
    try {
      return switch (expr) {
        case Expr.Duration(long nanos) -> nanos;
        case Expr.Call(String name, var arguments) when name.equals("now") && arguments.isEmpty() ->
            now;
        case Expr.Literal(Constant number) when number.type() == ValueType.BIGINT ->
            number.asLong();
        case Expr.Literal(Constant number) when number.type() == ValueType.DOUBLE ->
            (long) number.asDouble();
        case Expr.Literal(Constant text)
            when text.type() == ValueType.TEXT && startsWithDate(text.asText()) ->
            Timestamps.parse(text.asText(), zone);
        case Expr.Binary binary -> arithmetic(binary);
        default ->
            throw Errors.invalid(
                "invalid operation: a time is now(), a duration, nanoseconds, or a date in single quotes");
      };
    } catch (ArithmeticException _) {
      throw Errors.invalid("a time or a duration is out of range");
    }
  }

  private static boolean startsWithDate(String text) {
    boolean fits = text.length() >= DATE.length();
    for (int i = 0; fits && i < DATE.length(); i++) {
      char next = text.charAt(i);
      fits = DATE.charAt(i) == '0' ? next >= '0' && next <= '9' : next == DATE.charAt(i);
    }
    return fits;
  }

  private long arithmetic(Expr.Binary binary) {
    Double leftFactor = fraction(binary.left());
    Double rightFactor = fraction(binary.right());
    long left = nanos(binary.left());
    long right = nanos(binary.right());
    return switch (binary.operator()) {
      case ADD -> Math.addExact(left, right);
      case SUBTRACT -> Math.subtractExact(left, right);
      case MULTIPLY -> {
        if (leftFactor != null) {
          yield (long) (leftFactor * (rightFactor == null ? (double) right : rightFactor));
        }
        yield rightFactor == null
            ? Math.multiplyExact(left, right)
            : (long) ((double) left * rightFactor);
      }
      case DIVIDE ->
          rightFactor == null
              ? Math.divideExact(left, right)
              : (long) ((double) left / rightFactor);
      default -> throw Errors.invalid("invalid operator on times: " + binary.operator().symbol());
    };
  }

  private static @Nullable Double fraction(Expr expr) {
    return expr instanceof Expr.Literal(Constant number) && number.type() == ValueType.DOUBLE
        ? number.asDouble()
        : null;
  }

  /** A time further on, or the end of all times if that is nearer. */
  static long later(long time, long nanos) {
    long sum = time + nanos;
    if (((time ^ sum) & (nanos ^ sum)) >= 0) {
      return sum;
    }
    return nanos > 0 ? Long.MAX_VALUE : Long.MIN_VALUE;
  }
}
