package io.tallow.sql.run;

import static java.util.Objects.requireNonNull;

import io.tallow.model.expression.Evaluator;
import io.tallow.model.expression.Expression;
import io.tallow.model.expression.ValueType;
import io.tallow.model.expression.Vector;
import io.tallow.model.expression.VectorBuilder;
import io.tallow.model.memory.Scratch;
import io.tallow.model.scan.Aggregate;
import io.tallow.model.scan.FrameAggregator;
import io.tallow.sql.api.Page;
import io.tallow.sql.plan.Expressions;
import io.tallow.sql.plan.Plan;
import io.tallow.sql.plan.Reduction;
import io.tallow.sql.plan.WindowCall;
import io.tallow.sql.syntax.Errors;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;

/** Computes window functions over whole partitions. */
final class WindowFunctions {
  private static final int NO_ROW = -1;
  private static final int WORK_TO_SORT_A_ROW = 32;

  /** The arrays of partitions and frames, and an aggregate's states, for each row. */
  private static final int WORKING_VALUES = 3;

  private final Execution execution;
  private final Partitions partitions;
  private final Page rows;

  private WindowFunctions(Execution execution, Partitions partitions) {
    this.execution = execution;
    this.partitions = partitions;
    this.rows = partitions.rows;
  }

  /** The input is sorted, and holds its partitions whole. */
  static Page apply(Execution execution, Plan.Window plan, Page input) {
    execution.hold((long) input.size() * (plan.calls().size() + WORKING_VALUES));
    var functions =
        new WindowFunctions(execution, new Partitions(input, plan.partition(), plan.order()));
    List<Vector> columns = new ArrayList<>(functions.rows.columns());
    for (int i = 0; i < plan.calls().size(); i++) {
      Scratch.check();
      columns.add(functions.compute(plan.calls().get(i), plan.callTypes().get(i)));
    }
    return new Page(columns, input.size(), input.last());
  }

  private Vector compute(WindowCall call, ValueType type) {
    int[] start = partitions.start;
    int[] end = partitions.end;
    return switch (call.kind()) {
      case ROW_NUMBER -> integers(row -> row - start[row] + 1);
      case RANK -> integers(row -> partitions.peersStart(row) - start[row] + 1);
      case DENSE_RANK -> integers(row -> partitions.group[row] - partitions.group[start[row]] + 1);
      case PERCENT_RANK ->
          shares(row -> partitions.peersStart(row) - start[row], row -> end[row] - start[row] - 1);
      case CUME_DIST ->
          shares(row -> partitions.peersEnd(row) - start[row], row -> end[row] - start[row]);
      case NTILE -> tiles((Vector.Longs) argument(call, 0));
      case LAG, LEAD -> shifted(call, type);
      case FIRST_VALUE, LAST_VALUE, NTH_VALUE -> picked(call, type);
      case AGGREGATE -> aggregate(requireNonNull(call.reduction()), partitions.frame(call.frame()));
    };
  }

  private Vector argument(WindowCall call, int index) {
    return Evaluator.evaluate(call.arguments().get(index), rows);
  }

  private Vector integers(IntUnaryOperator value) {
    long[] values = new long[rows.size()];
    Arrays.setAll(values, value::applyAsInt);
    return new Vector.Longs(values, null, values.length);
  }

  private Vector shares(IntUnaryOperator part, IntUnaryOperator whole) {
    double[] values = new double[rows.size()];
    Arrays.setAll(values, row -> part.applyAsInt(row) / Math.max(1.0, whole.applyAsInt(row)));
    return new Vector.Doubles(values, null, values.length);
  }

  /** Where rows do not divide evenly, the first tiles get one more. */
  private Vector tiles(Vector.Longs counts) {
    VectorBuilder tiles = new VectorBuilder(ValueType.INTEGER, rows.size());
    for (int row = 0; row < rows.size(); row++) {
      int first = partitions.start[row];
      if (counts.isNull(first)) {
        tiles.addNull();
        continue;
      }
      long count = positive(counts.values()[first], "ntile");
      long shortSize = (partitions.end[row] - first) / count;
      long longTiles = (partitions.end[row] - first) % count;
      long pastLong = row - first - longTiles * (shortSize + 1);
      tiles.addLong(
          1 + (pastLong < 0 ? (row - first) / (shortSize + 1) : longTiles + pastLong / shortSize));
    }
    return tiles.build();
  }

  private static long positive(long count, String function) {
    if (count <= 0) {
      throw Errors.invalid("argument of " + function + " must be greater than zero");
    }
    return count;
  }

  /** The rows that count, which under IGNORE NULLS are those with a value. */
  private record Counted(int[] rows, int[] before) {
    static Counted of(Vector values, boolean ignoreNulls) {
      int[] rows = new int[values.size()];
      int[] before = new int[values.size() + 1];
      for (int row = 0; row < values.size(); row++) {
        rows[before[row]] = row;
        before[row + 1] = before[row] + (ignoreNulls && values.isNull(row) ? 0 : 1);
      }
      return new Counted(rows, before);
    }

    int between(int from, int to) {
      return Math.max(0, before[to] - before[from]);
    }

    /** The one with this position from 1, or from -1 at the end, within a stretch. */
    int at(long position, int from, int to) {
      if (Math.abs(position) > between(from, to)) {
        return NO_ROW;
      }
      return rows[(int) (position > 0 ? before[from] + position - 1 : before[to] + position)];
    }
  }

  private Vector shifted(WindowCall call, ValueType type) {
    Vector values = argument(call, 0);
    Vector.Longs distances = (Vector.Longs) argument(call, 1);
    Counted counted = Counted.of(values, call.ignoreNulls());
    long sign = call.kind() == WindowCall.Kind.LEAD ? 1 : -1;
    int[] found = new int[rows.size()];
    for (int row = 0; row < rows.size(); row++) {
      long distance = sign * Math.clamp(distances.values()[row], -rows.size(), rows.size());
      found[row] =
          distance < 0
              ? counted.at(distance, partitions.start[row], row)
              : distance > 0 ? counted.at(distance, row + 1, partitions.end[row]) : row;
    }
    // A default that no row takes must not fail the query.
    int[] alone =
        IntStream.range(0, rows.size())
            .filter(row -> found[row] == NO_ROW && !distances.isNull(row))
            .toArray();
    Vector defaults = Evaluator.evaluate(call.arguments().get(2), rows.subset(alone));
    VectorBuilder result = new VectorBuilder(type, rows.size());
    int defaultsTaken = 0;
    for (int row = 0; row < rows.size(); row++) {
      if (distances.isNull(row)) {
        result.addNull();
      } else if (found[row] == NO_ROW) {
        result.add(defaults, defaultsTaken++);
      } else {
        result.add(values, found[row]);
      }
    }
    return result.build();
  }

  private Vector picked(WindowCall call, ValueType type) {
    Vector values = argument(call, 0);
    Counted counted = Counted.of(values, call.ignoreNulls());
    boolean last = call.kind() == WindowCall.Kind.LAST_VALUE;
    Vector.Longs positions =
        call.kind() == WindowCall.Kind.NTH_VALUE ? (Vector.Longs) argument(call, 1) : null;
    List<Partitions.Stretch> frame = partitions.frame(call.frame());
    VectorBuilder result = new VectorBuilder(type, rows.size());
    for (int row = 0; row < rows.size(); row++) {
      int found = NO_ROW;
      if (positions == null || !positions.isNull(row)) {
        long position = positions == null ? 1 : positive(positions.values()[row], "nth_value");
        for (int i = 0; i < frame.size() && found == NO_ROW; i++) {
          Partitions.Stretch part = frame.get(last ? frame.size() - 1 - i : i);
          found = counted.at(last ? -position : position, part.starts()[row], part.ends()[row]);
          position -= counted.between(part.starts()[row], part.ends()[row]);
        }
      }
      if (found == NO_ROW) {
        result.addNull();
      } else {
        result.add(values, found);
      }
    }
    return result.build();
  }

  private Vector aggregate(Reduction reduction, List<Partitions.Stretch> frame) {
    List<Aggregate> mergeable = Reduction.mergeable(List.of(reduction));
    // Sketches are too large to keep one for each row.
    if (mergeable == null || mergeable.getFirst().function() == Aggregate.Function.SKETCH) {
      return frameByFrame(reduction, frame);
    }
    FrameAggregator aggregator = new FrameAggregator(mergeable.getFirst(), rows);
    frame.forEach(part -> aggregator.add(part.starts(), part.ends()));
    return aggregator.finish();
  }

  /** For an aggregate that must see all its values, such as a median. */
  private Vector frameByFrame(Reduction reduction, List<Partitions.Stretch> frame) {
    List<Vector> inputs =
        reduction.inputs().stream().map(each -> Evaluator.evaluate(each, rows)).toList();
    List<ValueType> types = reduction.inputs().stream().map(Expression::type).toList();
    Page values = new Page(inputs, rows.size(), true);
    var plan =
        new Plan.Group(
            new Plan.Values(types, values),
            List.of(),
            List.of(reduction.withInputs(Expressions.positions(types))));
    VectorBuilder result = new VectorBuilder(reduction.type(), rows.size());
    Vector latest = null;
    long weight = 0;
    for (int row = 0; row < rows.size(); row++) {
      int own = row;
      if (latest == null
          || frame.stream()
              .anyMatch(part ->
                  part.starts()[own] != part.starts()[own - 1]
                      || part.ends()[own] != part.ends()[own - 1])) {
        int[] members =
            frame.stream()
                .flatMapToInt(part -> IntStream.range(part.starts()[own], part.ends()[own]))
                .toArray();
        Scratch.work(WORK_TO_SORT_A_ROW * (1L + members.length));
        latest = SortedGroups.reduce(plan, values.take(members)).column(0);
        weight += latest.weight();
        execution.hold(weight);
      }
      result.add(latest, 0);
    }
    return result.build();
  }
}
