package io.tallow.model.scan;

import io.tallow.model.expression.Evaluator;
import io.tallow.model.expression.Expression;
import io.tallow.model.expression.Rows;
import io.tallow.model.expression.Vector;
import io.tallow.model.memory.Scratch;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * How the groups of whole series get a row for every bucket.
 *
 * @param bucketKey the position of the bucket among the keys. The others tell the series apart.
 * @param filled the columns to add
 */
public record Gaps(int bucketKey, long[] buckets, List<Filled> filled) {
  private static final int ROWS_AT_ONCE = 8192;

  /** A value of the groups, whose nulls are interpolated or else take the value before them. */
  public record Filled(Expression value, boolean interpolated) {}

  /** Hands on the filled rows of a few series at a time. */
  void fill(ScanPlan.Groups plan, ScanResult.Page groups, Consumer<ScanResult.Page> receiver) {
    List<Expression> keys = new ArrayList<>(plan.keys());
    List<Vector> values = new ArrayList<>(groups.columns().subList(0, keys.size()));
    keys.remove(bucketKey);
    long[] times = ((Vector.Longs) values.remove(bucketKey)).values();
    List<List<Integer>> all = new KeyTable(keys).rowsOfEachKey(values, groups.size());
    int atOnce = Math.ceilDiv(ROWS_AT_ONCE, buckets.length + 1);
    for (int from = 0; from < all.size(); from += atOnce) {
      IntStream.Builder starts = IntStream.builder();
      List<Integer> rows = new ArrayList<>();
      for (List<Integer> series : all.subList(from, Math.min(all.size(), from + atOnce))) {
        series.sort(Comparator.comparingLong(row -> times[row]));
        starts.add(rows.size());
        rows.addAll(series);
      }
      int[] order = rows.stream().mapToInt(row -> row).toArray();
      receiver.accept(
          rowsOf(
              plan,
              Rows.of(order.length, id -> groups.columns().get(id).take(order)),
              starts.build().toArray()));
    }
  }

  private ScanResult.Page rowsOf(ScanPlan.Groups plan, Rows groups, int[] starts) {
    var rows = new FilledBuckets((Vector.Longs) groups.column(bucketKey), starts, buckets);
    Scratch.work(rows.buckets().size());
    List<Vector> columns = new ArrayList<>();
    for (int key = 0; key < plan.keys().size(); key++) {
      columns.add(key == bucketKey ? rows.buckets() : rows.ofSeries(groups.column(key)));
    }
    for (Aggregate aggregate : plan.aggregates()) {
      columns.add(rows.withGaps(groups.column(columns.size()), aggregate.resultType()));
    }
    for (Filled each : filled) {
      Vector values = rows.withGaps(Evaluator.evaluate(each.value, groups), each.value.type());
      columns.add(
          each.interpolated
              ? rows.interpolate((Vector.Doubles) values)
              : rows.carryForward(values));
    }
    return new ScanResult.Page(columns, rows.buckets().size(), List.of(), ScanStatistics.NONE);
  }
}
