package io.tallow.sql.plan;

import io.tallow.model.expression.Expression;
import org.jspecify.annotations.Nullable;

/** The times from {@code first} to {@code last}, both included. */
public record TimeRange(long first, long last) {
  public static final TimeRange ALL = new TimeRange(Long.MIN_VALUE, Long.MAX_VALUE);
  public static final TimeRange NONE = new TimeRange(1, 0);

  /** The range that a condition states, if it compares this time with a constant; else null. */
  public static @Nullable TimeRange statedBy(Expression condition, Expression time) {
    if (!(condition instanceof Expression.Call call)
        || call.arguments().size() != 2
        || !Microseconds.isOf(call.argument(0), time)
        || !(call.argument(1) instanceof Expression.Constant bound)) {
      return null;
    }
    long at = bound.hasValue() ? bound.asLong() : 0;
    TimeRange range =
        switch (call.operation()) {
          case EQUAL -> new TimeRange(at, at);
          case LESS -> before(at);
          case LESS_OR_EQUAL -> new TimeRange(Long.MIN_VALUE, at);
          case GREATER -> at == Long.MAX_VALUE ? NONE : new TimeRange(at + 1, Long.MAX_VALUE);
          case GREATER_OR_EQUAL -> new TimeRange(at, Long.MAX_VALUE);
          default -> null;
        };
    if (range == null || !bound.hasValue()) {
      return range == null ? null : NONE;
    }
    return call.argument(0).equals(time) ? range : range.ofCutTimes();
  }

  /** The times whose microseconds start within this range. */
  private TimeRange ofCutTimes() {
    boolean startsWhole = Microseconds.startOf(first) == first;
    long skipped = Microseconds.endOf(first);
    return first > last || (!startsWhole && skipped >= last)
        ? NONE
        : new TimeRange(startsWhole ? first : skipped + 1, Microseconds.endOf(last));
  }

  /** This range, grown to take in all of the microseconds at its ends. */
  public TimeRange inWholeMicroseconds() {
    return first > last
        ? this
        : new TimeRange(Microseconds.startOf(first), Microseconds.endOf(last));
  }

  public static TimeRange before(long time) {
    return time == Long.MIN_VALUE ? NONE : new TimeRange(Long.MIN_VALUE, time - 1);
  }

  public TimeRange intersect(TimeRange other) {
    return new TimeRange(Math.max(first, other.first), Math.min(last, other.last));
  }
}
