package io.tallow.influxql.plan;

import io.tallow.influxql.plan.Calls.Kind;
import io.tallow.influxql.syntax.Expr;
import io.tallow.influxql.syntax.Type;
import io.tallow.sql.plan.TimeRange;
import io.tallow.sql.syntax.Syntax;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Calls that read the same rows in the same way, and so share one scan. In InfluxQL each call has
 * its own points, and a row of the result joins those that share a series and a time. Most
 * statements have one stream.
 *
 * @param alone the call whose rows no other can share, if they are not plain groups or raw rows
 * @param lookBack how many buckets before the range it reads, or after it in descending order
 */
record Stream(Expr.@Nullable Call alone, boolean isRaw, int lookBack, boolean descending) {
  /** That of a SELECT without calls. */
  static final Stream RAW = new Stream(null, true, 0, false);

  static Map<Stream, List<Expr.Call>> allOf(Selection selection) {
    Map<Stream, List<Expr.Call>> streams = new LinkedHashMap<>();
    for (Expr.Call call : selection.calls()) {
      streams.computeIfAbsent(of(selection, call), _ -> new ArrayList<>()).add(call);
    }
    return streams;
  }

  private static Stream of(Selection selection, Expr.Call call) {
    int lookBack = 0;
    boolean subtracts = false;
    Expr base = call;
    while (base instanceof Expr.Call each && Calls.kindOf(each).transforms()) {
      lookBack += Calls.kindOf(each) == Kind.CUMULATIVE_SUM ? 0 : 1;
      subtracts |= Calls.kindOf(each).subtracts();
      base = Calls.inputOf(each);
    }
    return new Stream(
        base instanceof Expr.Call own && (!Aggregates.isPlain(own) || selection.keepsRowOf(own))
            ? own
            : null,
        base instanceof Expr.Ref,
        selection.buckets() == null ? 0 : lookBack,
        // A rate is the same in either order.
        selection.descending() && !subtracts);
  }

  /** The times for which it has points, given its SELECT's range. */
  TimeRange times(TimeRange range, @Nullable Buckets buckets) {
    return widened(range, buckets, descending ? 0 : lookBack, descending ? lookBack : 0);
  }

  /**
   * Without buckets an aggregate stands at the range's start, but an integral of floats at 1970.
   */
  long start(TimeRange times) {
    boolean isUndated =
        alone != null
            && Calls.kindOf(alone) == Kind.INTEGRAL
            && Calls.fieldOf(alone).type() == Type.FLOAT;
    return times.first() == Long.MIN_VALUE || isUndated ? 0 : times.first();
  }

  /**
   * The times outside which no stream of a statement reads a row. As in InfluxDB, only its
   * outermost SELECT can look past its range, and a rate of a rate looks no further than one rate.
   */
  static TimeRange readable(Selection outermost, TimeRange range) {
    long most = 0;
    for (Expr.Call call : outermost.calls()) {
      for (Expr step = call; step instanceof Expr.Call each; step = Calls.inputOf(each)) {
        Kind kind = Calls.kindOf(each);
        long wanted = kind == Kind.MOVING_AVERAGE ? Calls.countOf(each) : kind.transforms() ? 1 : 0;
        most = Math.max(most, Math.min(wanted, Syntax.DEEPEST));
      }
    }
    return widened(range, outermost.buckets(), most, most);
  }

  private static TimeRange widened(
      TimeRange range, @Nullable Buckets buckets, long before, long after) {
    long first = range.first();
    long last = range.last();
    for (long i = 0; buckets != null && i < Math.max(before, after) && first <= last; i++) {
      first = i < before ? Times.later(first, -buckets.width()) : first;
      last = i < after ? Times.later(last, buckets.width()) : last;
    }
    return new TimeRange(first, last);
  }
}
