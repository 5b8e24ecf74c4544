package io.tallow.sql.run;

import io.tallow.model.expression.Evaluator;
import io.tallow.model.expression.Expression;
import io.tallow.model.expression.ValueType;
import io.tallow.model.expression.Vector;
import io.tallow.model.expression.VectorBuilder;
import io.tallow.model.scan.Aggregator;
import io.tallow.model.scan.ScanPlan;
import io.tallow.sql.api.Page;
import io.tallow.sql.plan.Plan;
import io.tallow.sql.plan.Reduction;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;

/**
 * Aggregates that must see all of a group's values in order: percentiles, DISTINCT, time weights.
 */
final class SortedGroups {
  private static final Plan.SortKey BY_GROUP = Plan.SortKey.ascending(0, ValueType.BIGINT);

  private SortedGroups() {}

  static Page reduce(Plan.Group plan, Page input) {
    List<Vector> columns = new ArrayList<>(input.columns());
    List<Plan.SortKey> keys = new ArrayList<>();
    for (Expression key : plan.keys()) {
      keys.add(Plan.SortKey.ascending(columns.size(), key.type()));
      columns.add(Evaluator.evaluate(key, input));
    }
    Page rows = Sorter.sort(new Page(columns, input.size(), true), keys, input.size());
    // Without GROUP BY there is one group, even over no rows.
    int[] starts = keys.isEmpty() ? new int[] {0} : Sorter.runStarts(rows, keys);
    long[] groupOfRow = new long[rows.size()];
    for (int group = 0; group < starts.length; group++) {
      int end = group + 1 < starts.length ? starts[group + 1] : rows.size();
      Arrays.fill(groupOfRow, starts[group], end, group);
    }

    List<Vector> output = new ArrayList<>();
    keys.forEach(key -> output.add(rows.column(key.column()).take(starts)));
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
      case Reduction.Percentile percentile -> {
        var byValue = new Plan.SortKey(1, percentile.type(), percentile.descending(), false);
        yield eachGroup(
            reduction, rows, byValue, groups, (run, result) -> percentile(percentile, run, result));
      }
      case Reduction.TimeWeighted weighted ->
          eachGroup(
              reduction,
              rows,
              Plan.SortKey.ascending(2, ValueType.TIMESTAMP),
              groups,
              (run, result) -> result.addDouble(timeWeighted(weighted.between(), run)));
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

  /** The rows of one group whose inputs are not null, in order. There is at least one. */
  private record Run(Page rows, int from, int to) {
    double value(int row) {
      return ((Vector.Doubles) rows.column(1)).values()[row];
    }

    long time(int row) {
      return ((Vector.Longs) rows.column(2)).values()[row];
    }
  }

  private static Vector eachGroup(
      Reduction reduction,
      Page allRows,
      Plan.SortKey order,
      int groups,
      BiConsumer<Run, VectorBuilder> addResult) {
    Vector values = allRows.column(1);
    Vector ordered = allRows.column(order.column());
    int[] present =
        IntStream.range(0, allRows.size())
            .filter(row -> !values.isNull(row) && !ordered.isNull(row))
            .toArray();
    Page rows = Sorter.sort(allRows.take(present), List.of(BY_GROUP, order), present.length);
    long[] groupOfRow = ((Vector.Longs) rows.column(0)).values();
    VectorBuilder result = new VectorBuilder(reduction.type(), groups);
    int to = 0;
    for (int group = 0; group < groups; group++) {
      int from = to;
      while (to < rows.size() && groupOfRow[to] == group) {
        to++;
      }
      if (from == to) {
        result.addNull();
      } else {
        addResult.accept(new Run(rows, from, to), result);
      }
    }
    return result.build();
  }

  private static void percentile(Reduction.Percentile percentile, Run run, VectorBuilder result) {
    int count = run.to() - run.from();
    if (!percentile.continuous()) {
      int rank = Math.max(1, (int) Math.ceil(percentile.fraction() * count));
      result.add(run.rows().column(1), run.from() + rank - 1);
      return;
    }
    double position = percentile.fraction() * (count - 1);
    int below = (int) position;
    double low = run.value(run.from() + below);
    result.addDouble(
        position == below
            ? low
            : low + (position - below) * (run.value(run.from() + below + 1) - low));
  }

  private static double timeWeighted(Plan.Fill between, Run run) {
    double area = 0;
    double duration = 0;
    double sum = run.value(run.from());
    for (int row = run.from() + 1; row < run.to(); row++) {
      double length = GapFiller.distance(run.time(row - 1), run.time(row));
      double before = run.value(row - 1);
      area += length * (between == Plan.Fill.LINEAR ? (before + run.value(row)) / 2 : before);
      duration += length;
      sum += run.value(row);
    }
    return duration == 0 ? sum / (run.to() - run.from()) : area / duration;
  }
}
