package io.tallow.sql.run;

import io.tallow.model.expression.Evaluator;
import io.tallow.model.expression.Expression;
import io.tallow.model.expression.Interval;
import io.tallow.model.expression.Percentiles;
import io.tallow.model.expression.TextLimits;
import io.tallow.model.expression.ValueType;
import io.tallow.model.expression.Values;
import io.tallow.model.expression.Vector;
import io.tallow.model.expression.VectorBuilder;
import io.tallow.model.memory.Scratch;
import io.tallow.model.scan.Aggregator;
import io.tallow.model.scan.ScanPlan;
import io.tallow.sql.api.Page;
import io.tallow.sql.plan.Expressions;
import io.tallow.sql.plan.Plan;
import io.tallow.sql.plan.Reduction;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.IntPredicate;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;

/** Aggregates that must see all of a group's values in order: percentiles, DISTINCT, arrays. */
final class SortedGroups {
  private static final Plan.SortKey BY_GROUP = Plan.SortKey.ascending(0, ValueType.BIGINT);

  private SortedGroups() {}

  /** The planner has computed each key that is not a constant as a column. */
  static List<Plan.SortKey> keysOf(Plan.Group plan) {
    return Expressions.columns(plan.keys()).stream()
        .map(key -> Plan.SortKey.ascending(key.id(), key.type()))
        .toList();
  }

  /** The rows are sorted by {@link #keysOf}. */
  static Page reduce(Plan.Group plan, Page rows) {
    // Without GROUP BY there is one group, even over no rows.
    int[] starts = plan.keys().isEmpty() ? new int[] {0} : Sorter.runStarts(rows, keysOf(plan));
    long[] groupOfRow = new long[rows.size()];
    for (int group = 0; group < starts.length; group++) {
      int end = group + 1 < starts.length ? starts[group + 1] : rows.size();
      Arrays.fill(groupOfRow, starts[group], end, group);
    }

    List<Vector> output = new ArrayList<>();
    plan.keys().forEach(key -> output.add(Evaluator.evaluate(key, rows).take(starts)));
    for (Reduction reduction : plan.reductions()) {
      List<Vector> inputs = new ArrayList<>();
      inputs.add(new Vector.Longs(groupOfRow, null, rows.size()));
      reduction.inputs().forEach(each -> inputs.add(Evaluator.evaluate(each, rows)));
      output.add(reduce(reduction, new Page(inputs, rows.size(), true), starts.length));
    }
    return new Page(output, starts.length, true);
  }

  /** The rows are a group number and then the reduction's inputs. */
  private static Vector reduce(Reduction reduction, Page rows, int groups) {
    if (groups == 0) {
      return new VectorBuilder(reduction.type(), 0).build();
    }
    return switch (reduction) {
      case Reduction.Plain plain -> plain(plain, rows);
      case Reduction.Percentile percentile ->
          eachGroup(reduction, rows, groups, (run, result) -> percentile(percentile, run, result));
      case Reduction.Mode mode ->
          eachGroup(reduction, rows, groups, (run, result) -> mode(mode, run, result));
      case Reduction.Collected collected ->
          eachGroup(reduction, rows, groups, (run, result) -> collect(collected, run, result));
      case Reduction.TimeWeighted weighted ->
          eachGroup(
              reduction, rows, groups, (run, result) -> WeighedRows.inFrame(weighted, run, result));
    };
  }

  private static Vector plain(Reduction.Plain plain, Page allRows) {
    Page rows = allRows;
    List<Expression> inputs = new ArrayList<>();
    plain
        .inputs()
        .forEach(each -> inputs.add(new Expression.Column(inputs.size() + 1, each.type())));
    if (plain.distinct()) {
      var keys = List.of(BY_GROUP, Plan.SortKey.ascending(1, inputs.getFirst().type()));
      rows = Sorter.sort(rows, keys, rows.size());
      rows = rows.take(Sorter.runStarts(rows, keys));
    }
    // With no rows, the one group is that of a query without GROUP BY.
    List<Expression> key =
        rows.size() == 0 ? List.of() : List.of(new Expression.Column(0, ValueType.BIGINT));
    var groups =
        new ScanPlan.Groups(
            key, List.of(plain.withInputs(inputs).toAggregate()), Integer.MAX_VALUE);
    Aggregator aggregator = new Aggregator(groups, -1);
    aggregator.add(rows);
    return aggregator.finish().columns().getLast();
  }

  /**
   * Gives each group the rows that count, if it has any. Sorting them group by group stays in the
   * processor's cache, and a series mostly needs no sorting by time at all.
   */
  private static Vector eachGroup(
      Reduction reduction, Page rows, int groups, BiConsumer<Page, VectorBuilder> addResult) {
    long[] groupOfRow = ((Vector.Longs) rows.column(0)).values();
    Page inputs = new Page(rows.columns().subList(1, rows.columns().size()), rows.size(), true);
    Vector first = inputs.columns().getFirst();
    Vector last = inputs.column(reduction instanceof Reduction.TimeWeighted ? 1 : 0);
    IntPredicate counts =
        reduction instanceof Reduction.Collected && inputs.column(1) instanceof Vector.Longs kept
            ? row -> !kept.isNull(row) && kept.values()[row] != 0
            : row -> !first.isNull(row) && !last.isNull(row);
    VectorBuilder result = new VectorBuilder(reduction.type(), groups);
    IntArrayList present = new IntArrayList();
    for (int group = 0, row = 0; group < groups; group++) {
      present.clear();
      for (; row < rows.size() && groupOfRow[row] == group; row++) {
        if (counts.test(row)) {
          present.add(row);
        }
      }
      if (present.isEmpty()) {
        result.addNull();
      } else {
        addResult.accept(inputs.take(present.toIntArray()), result);
      }
    }
    return result.build();
  }

  private static void percentile(Reduction.Percentile percentile, Page rows, VectorBuilder result) {
    int count = rows.size();
    Vector sorted = sortValues(percentile.type(), rows);
    IntUnaryOperator place = rank -> percentile.descending() ? count - 1 - rank : rank;
    double position = Percentiles.position(count, percentile.fraction(), percentile.continuous());
    if (!percentile.continuous()) {
      result.add(sorted, place.applyAsInt((int) position));
      return;
    }
    int below = (int) position;
    Object low = Values.at(percentile.type(), sorted, place.applyAsInt(below));
    Object high = Values.at(percentile.type(), sorted, place.applyAsInt((int) Math.ceil(position)));
    if (position > below && low instanceof Double from && high instanceof Double to) {
      result.addDouble(from + (position - below) * (to - from));
    } else if (low instanceof Interval from && high instanceof Interval to) {
      result.addValue(from.plus(to.plus(from.negate()).scaled(position - below, 1)));
    } else {
      result.addValue(low);
    }
  }

  private static void mode(Reduction.Mode mode, Page rows, VectorBuilder result) {
    var order = List.of(new Plan.SortKey(0, mode.type(), mode.descending(), false));
    Page sorted = Sorter.sort(rows, order, rows.size());
    int[] starts = Sorter.runStarts(sorted, order);
    IntUnaryOperator length =
        run -> (run + 1 < starts.length ? starts[run + 1] : rows.size()) - starts[run];
    int best = 0;
    for (int run = 1; run < starts.length; run++) {
      best = length.applyAsInt(run) > length.applyAsInt(best) ? run : best;
    }
    result.add(sorted.column(0), starts[best]);
  }

  private static void collect(Reduction.Collected collected, Page rows, VectorBuilder result) {
    Page sorted = Sorter.sort(rows, collected.order(), rows.size());
    Page kept =
        collected.distinct() ? sorted.take(Sorter.runStarts(sorted, collected.order())) : sorted;
    TextLimits.checkValue(kept.size());
    List<@Nullable Object> elements = new ArrayList<>();
    for (int row = 0; row < kept.size(); row++) {
      elements.add(Values.at(collected.type().element(), kept.column(0), row));
    }
    String packed = Values.pack(collected.type(), elements);
    Scratch.chargeText(packed.length());
    result.addText(packed);
  }

  /** No other column has to follow these values, so numbers are sorted as they are. */
  private static Vector sortValues(ValueType type, Page rows) {
    if (rows.column(0) instanceof Vector.Doubles doubles) {
      double[] sorted = Arrays.copyOf(doubles.values(), rows.size());
      Arrays.sort(sorted);
      return new Vector.Doubles(sorted, null, sorted.length);
    }
    return Sorter.sort(rows, List.of(Plan.SortKey.ascending(0, type)), rows.size()).column(0);
  }
}
