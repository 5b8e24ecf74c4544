package io.tallow.model.scan;

import static java.util.Objects.requireNonNull;

import io.tallow.model.ErrorCode;
import io.tallow.model.TallowException;
import io.tallow.model.expression.Evaluator;
import io.tallow.model.expression.Expression;
import io.tallow.model.expression.Rows;
import io.tallow.model.expression.ValueType;
import io.tallow.model.expression.Vector;
import io.tallow.model.expression.VectorBuilder;
import io.tallow.model.memory.Scratch;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntUnaryOperator;

/** Computes window functions over whole partitions. */
public final class WindowFunctions {

  private static final int NO_ROW = -1;

  private final Partitions partitions;
  private final Rows rows;

  public WindowFunctions(Partitions partitions) {
    this.partitions = partitions;
    this.rows = partitions.rows;
  }

  public Vector compute(WindowFunction call) {
    Scratch.work(rows.size());
    return switch (call.kind()) {
      case ROW_NUMBER, RANK, DENSE_RANK, PERCENT_RANK, CUME_DIST -> ranks(call.kind());
      case NTILE -> tiles((Vector.Longs) argument(call, 0));
      case LAG, LEAD -> shifted(call);
      case FIRST_VALUE, LAST_VALUE, NTH_VALUE -> picked(call);
      case AGGREGATE -> aggregate(requireNonNull(call.aggregate()), partitions.frame(call.frame()));
      case PERCENTILE ->
          new FramePercentiles((Vector.Doubles) argument(call, 0), partitions.frame(call.frame()))
              .at(
                  ((Expression.Constant) call.arguments().get(1)).asDouble(),
                  call.arguments().get(2).equals(Expression.Constant.TRUE));
    };
  }

  private Vector ranks(WindowFunction.Kind kind) {
    int[] start = partitions.starts();
    int[] end = partitions.ends();
    return switch (kind) {
      case ROW_NUMBER -> integers(row -> row - start[row] + 1);
      case RANK -> integers(row -> partitions.peersStart(row) - start[row] + 1);
      case DENSE_RANK -> integers(row -> partitions.group(row) - partitions.group(start[row]) + 1);
      case PERCENT_RANK ->
          shares(row -> partitions.peersStart(row) - start[row], row -> end[row] - start[row] - 1);
      default -> shares(row -> partitions.peersEnd(row) - start[row], row -> end[row] - start[row]);
    };
  }

  private Vector argument(WindowFunction call, int index) {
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
    int[] start = partitions.starts();
    int[] end = partitions.ends();
    VectorBuilder tiles = new VectorBuilder(ValueType.INTEGER, rows.size());
    for (int row = 0; row < rows.size(); row++) {
      int first = start[row];
      if (counts.isNull(first)) {
        tiles.addNull();
        continue;
      }
      long count = positive(counts.values()[first], "ntile");
      long shortSize = (end[row] - first) / count;
      long longTiles = (end[row] - first) % count;
      long pastLong = row - first - longTiles * (shortSize + 1);
      tiles.addLong(
          1 + (pastLong < 0 ? (row - first) / (shortSize + 1) : longTiles + pastLong / shortSize));
    }
    return tiles.build();
  }

  private static long positive(long count, String function) {
    if (count <= 0) {
      throw new TallowException(
          ErrorCode.INVALID_VALUE, "argument of " + function + " must be greater than zero");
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

  private Vector shifted(WindowFunction call) {
    Vector values = argument(call, 0);
    long sign = call.kind() == WindowFunction.Kind.LEAD ? 1 : -1;
    if (call.arguments().get(1) instanceof Expression.Constant distance
        && distance.hasValue()
        && (!call.ignoreNulls() || values.nulls() == null)) {
      return shifted(
          call, values, (int) sign * Math.clamp(distance.asLong(), -rows.size(), rows.size()));
    }
    int[] start = partitions.starts();
    int[] end = partitions.ends();
    Vector.Longs distances = (Vector.Longs) argument(call, 1);
    Counted counted = Counted.of(values, call.ignoreNulls());
    int[] found = new int[rows.size()];
    IntArrayList alone = new IntArrayList();
    for (int row = 0; row < found.length; row++) {
      long distance = sign * Math.clamp(distances.values()[row], -found.length, found.length);
      found[row] =
          distance < 0
              ? counted.at(distance, start[row], row)
              : distance > 0 ? counted.at(distance, row + 1, end[row]) : row;
      if (distances.isNull(row)) {
        found[row] = NO_ROW;
      } else if (found[row] == NO_ROW) {
        // The defaults will follow the values, so that one gather takes both.
        found[row] = found.length + alone.size();
        alone.add(row);
      }
    }
    VectorBuilder both =
        new VectorBuilder(call.arguments().getFirst().type(), found.length + alone.size());
    both.addAll(values);
    both.addAll(defaults(call, alone));
    return both.build().takeOrNull(found);
  }

  /** At one distance for all rows, each partition is copied in one piece. */
  private Vector shifted(WindowFunction call, Vector values, int distance) {
    int[] starts = partitions.runs.starts();
    IntArrayList alone = new IntArrayList();
    for (int run = 0; run + 1 < starts.length; run++) {
      int count = Math.min(Math.abs(distance), starts[run + 1] - starts[run]);
      int first = distance < 0 ? starts[run] : starts[run + 1] - count;
      for (int row = first; row < first + count; row++) {
        alone.add(row);
      }
    }
    Vector defaults = defaults(call, alone);
    VectorBuilder result = new VectorBuilder(call.arguments().getFirst().type(), rows.size());
    for (int run = 0, taken = 0; run + 1 < starts.length; run++) {
      int length = starts[run + 1] - starts[run];
      int count = Math.min(Math.abs(distance), length);
      if (distance < 0) {
        result.addRange(defaults, taken, count);
        result.addRange(values, starts[run], length - count);
      } else {
        result.addRange(values, starts[run] + count, length - count);
        result.addRange(defaults, taken, count);
      }
      taken += count;
    }
    return result.build();
  }

  /** A default that no row takes must not fail the query. */
  private Vector defaults(WindowFunction call, IntArrayList alone) {
    return Evaluator.evaluate(call.arguments().get(2), rows.subset(alone.toIntArray()));
  }

  private Vector picked(WindowFunction call) {
    Vector values = argument(call, 0);
    Counted counted = Counted.of(values, call.ignoreNulls());
    boolean last = call.kind() == WindowFunction.Kind.LAST_VALUE;
    Vector.Longs positions =
        call.kind() == WindowFunction.Kind.NTH_VALUE ? (Vector.Longs) argument(call, 1) : null;
    List<Partitions.Stretch> frame = partitions.frame(call.frame());
    int[] picked = new int[rows.size()];
    for (int row = 0; row < picked.length; row++) {
      int found = NO_ROW;
      if (positions == null || !positions.isNull(row)) {
        long position = positions == null ? 1 : positive(positions.values()[row], "nth_value");
        for (int i = 0; i < frame.size() && found == NO_ROW; i++) {
          Partitions.Stretch part = frame.get(last ? frame.size() - 1 - i : i);
          found = counted.at(last ? -position : position, part.starts()[row], part.ends()[row]);
          position -= counted.between(part.starts()[row], part.ends()[row]);
        }
      }
      picked[row] = found;
    }
    return values.takeOrNull(picked);
  }

  private Vector aggregate(Aggregate aggregate, List<Partitions.Stretch> frame) {
    Vector plain =
        frame.size() == 1 ? PlainFrames.aggregate(aggregate, rows, frame.getFirst()) : null;
    if (plain != null) {
      return plain;
    }
    FrameAggregator aggregator = new FrameAggregator(aggregate, rows);
    frame.forEach(part -> aggregator.add(part.starts(), part.ends()));
    return aggregator.finish();
  }
}
