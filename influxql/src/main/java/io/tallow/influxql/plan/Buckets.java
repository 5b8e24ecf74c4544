package io.tallow.influxql.plan;

import io.tallow.model.expression.Expression;
import io.tallow.model.expression.Operation;
import io.tallow.model.expression.Timestamps;
import io.tallow.model.expression.ValueType;
import io.tallow.sql.bind.Calendar;
import io.tallow.sql.plan.Expressions;
import io.tallow.sql.plan.Plan;
import io.tallow.sql.plan.TimeRange;
import java.time.Instant;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.zone.ZoneOffsetTransition;
import java.time.zone.ZoneRules;

/** The buckets of {@code GROUP BY time(width, offset)}, which go by the zone's wall clock. */
record Buckets(long width, long offset, ZoneId zone) {

  /**
   * The same buckets with a fixed offset for a zone, if no change of the clocks moves any in the
   * range. Only those are read from rollups.
   */
  Buckets within(TimeRange range) {
    if (isEven() || range.first() == Long.MIN_VALUE) {
      return this;
    }
    ZoneRules rules = zone.getRules();
    long margin = Times.later(width, Timestamps.DAY);
    Instant start = Instant.EPOCH.plusNanos(Times.later(range.first(), -margin));
    Instant end = Instant.EPOCH.plusNanos(Times.later(range.last(), margin));
    for (ZoneOffsetTransition change = rules.nextTransition(start);
        change != null && change.getInstant().isBefore(end);
        change = rules.nextTransition(change.getInstant())) {
      if (width > Timestamps.HOUR || change.getDuration().toNanos() % width != 0) {
        return this;
      }
    }
    return new Buckets(width, offset, rules.getOffset(start));
  }

  boolean isEven() {
    return zone instanceof ZoneOffset;
  }

  Expression startOf(Expression time) {
    return Calendar.bucket(width, time, zone, offset);
  }

  /** Takes a bucket's start. A change of the clocks makes a bucket up to an hour longer. */
  Expression endOf(Expression start) {
    Expression usual = Expressions.later(start, width);
    if (isEven()) {
      return usual;
    }
    return Build.choose(
        Build.test(Operation.GREATER, startOf(usual), start),
        startOf(usual),
        startOf(Expressions.later(usual, Timestamps.HOUR)));
  }

  Plan.BucketRange covering(TimeRange range) {
    return new Plan.BucketRange(
        startOf(new Expression.Column(0, ValueType.TIMESTAMP)),
        isEven() ? width : Math.max(1, width / 4),
        range);
  }
}
