package io.tallow.sql.bind;

import io.tallow.model.TallowException;
import io.tallow.model.expression.Evaluator;
import io.tallow.model.expression.Expression;
import io.tallow.model.expression.Expression.Column;
import io.tallow.model.expression.Rows;
import io.tallow.model.expression.ValueType;
import io.tallow.model.expression.Vector;
import io.tallow.model.memory.Scratch;
import java.time.Duration;
import java.time.ZoneId;
import java.util.List;
import java.util.stream.DoubleStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * The one stretch of times that pass a test. It is found by trying times, so it does not matter how
 * the test is written.
 *
 * @param time the only value of the row on which the test depends
 * @param first null if it has no start
 * @param last null if it has no end
 */
record PassingTimes(Expression time, @Nullable Long first, @Nullable Long last) {
  /**
   * From a microsecond to ten years, each 3% more than the one before. So many times expose a test
   * that passes again and again, such as one of the hour of the day.
   */
  private static final long[] DISTANCES =
      DoubleStream.iterate(1e3, each -> each < Duration.ofDays(3650).toNanos(), each -> each * 1.03)
          .mapToLong(each -> (long) each)
          .toArray();

  private static final Column TRIED = new Column(0, ValueType.TIMESTAMP);

  /** Null unless the test depends on one time alone, and passes in one stretch of times. */
  static @Nullable PassingTimes of(Expression test, long now, ZoneId zone) {
    Expression time = timeIn(test);
    if (time == null) {
      return null;
    }
    Expression trial = replaced(test, time, Calls.cast(TRIED, time.type(), zone));
    long[] times =
        LongStream.concat(
                LongStream.of(DISTANCES).flatMap(each -> LongStream.of(now - each, now + each)),
                LongStream.of(now))
            .sorted()
            .toArray();
    try {
      int[] passing = passing(trial, times, null);
      if (passing.length == 0 || passing(trial, new long[1], new boolean[] {true}).length > 0) {
        return null;
      }
      int first = passing[0];
      int last = passing[passing.length - 1];
      return last - first >= passing.length
          ? null
          : new PassingTimes(
              Calls.cast(time, ValueType.TIMESTAMP, zone),
              first == 0 ? null : edge(trial, times[first], times[first - 1]),
              last == times.length - 1 ? null : edge(trial, times[last], times[last + 1]));
    } catch (TallowException _) {
      // No row may have the time at which it fails.
      return null;
    }
  }

  /** The smallest part of the expression that is a time and holds all of its columns. */
  private static @Nullable Expression timeIn(Expression whole) {
    List<Expression> varying =
        whole.children().stream().filter(each -> !each.columnIds().isEmpty()).toList();
    List<@Nullable Expression> times =
        varying.stream().<@Nullable Expression>map(PassingTimes::timeIn).distinct().toList();
    if (times.size() == 1 && times.getFirst() != null) {
      return times.getFirst();
    }
    return whole.type().isTimestamp() ? whole : null;
  }

  private static Expression replaced(Expression whole, Expression part, Expression by) {
    return whole.equals(part) ? by : whole.mapChildren(each -> replaced(each, part, by));
  }

  /** The passing time that lies next to a failing one. */
  private static long edge(Expression trial, long inside, long outside) {
    long passes = inside;
    long fails = outside;
    while (Math.abs(fails - passes) > 1) {
      long middle = passes + (fails - passes) / 2;
      if (passing(trial, new long[] {middle}, null).length > 0) {
        passes = middle;
      } else {
        fails = middle;
      }
    }
    return passes;
  }

  private static int[] passing(Expression trial, long[] times, boolean @Nullable [] nulls) {
    var rows = Rows.of(times.length, List.of(new Vector.Longs(times, nulls, times.length)));
    return Scratch.briefly(() -> Evaluator.select(trial, rows));
  }
}
