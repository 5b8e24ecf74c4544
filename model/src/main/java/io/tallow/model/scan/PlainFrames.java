package io.tallow.model.scan;

import io.tallow.model.expression.Evaluator;
import io.tallow.model.expression.Expression;
import io.tallow.model.expression.Rows;
import io.tallow.model.expression.ValueType;
import io.tallow.model.expression.Vector;
import java.util.Arrays;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The commonest aggregates over frames as bare loops, which make no call for each row. {@link
 * FrameAggregator} does the others, and those that might fail.
 */
final class PlainFrames {

  private final Vector values;
  private final boolean @Nullable [] nulls;
  private final int[] starts;
  private final int[] ends;
  private final int size;

  private PlainFrames(Vector values, Partitions.Stretch frame) {
    this.values = values;
    nulls = values.nulls();
    starts = frame.starts();
    ends = frame.ends();
    size = values.size();
  }

  /** Returns null for an aggregate that it leaves to {@link FrameAggregator}. */
  static @Nullable Vector aggregate(Aggregate aggregate, Rows rows, Partitions.Stretch frame) {
    Expression input = Objects.requireNonNullElse(aggregate.input(), Expression.Constant.TRUE);
    Supplier<PlainFrames> frames = () -> new PlainFrames(Evaluator.evaluate(input, rows), frame);
    ValueType type = input.type();
    return switch (aggregate.function()) {
      case COUNT -> new Vector.Longs(frames.get().counts(), null, rows.size());
      case SUM ->
          switch (type) {
            case DOUBLE -> frames.get().doubleSums(false);
            case SMALLINT, INTEGER -> frames.get().integerSums();
            default -> null;
          };
      case AVG -> type == ValueType.DOUBLE ? frames.get().doubleSums(true) : null;
      case VAR_POP -> frames.get().variances(0);
      case VAR_SAMP -> frames.get().variances(1);
      case MIN, MAX ->
          type.storage() == ValueType.Storage.TEXTS
              ? null
              : frames
                  .get()
                  .firstIn(
                      new ScanPlan.RowOrder(
                          input, aggregate.function() == Aggregate.Function.MAX, false));
      default -> null;
    };
  }

  private long[] counts() {
    int[] before = nulls == null ? null : new int[size + 1];
    for (int row = 0; before != null && nulls != null && row < size; row++) {
      before[row + 1] = before[row] + (nulls[row] ? 0 : 1);
    }
    long[] counts = new long[size];
    int[] from = starts;
    int[] to = ends;
    for (int row = 0; row < counts.length; row++) {
      if (to[row] > from[row]) {
        counts[row] = before == null ? to[row] - from[row] : before[to[row]] - before[from[row]];
      }
    }
    return counts;
  }

  private static boolean @Nullable [] whereZero(long[] counts) {
    boolean[] empty = null;
    for (int row = 0; row < counts.length; row++) {
      if (counts[row] == 0) {
        empty = empty == null ? new boolean[counts.length] : empty;
        empty[row] = true;
      }
    }
    return empty;
  }

  private Vector integerSums() {
    long[] integers = ((Vector.Longs) values).values();
    long[] before = new long[size + 1];
    for (int row = 0; row < size; row++) {
      before[row + 1] = before[row] + (nulls != null && nulls[row] ? 0 : integers[row]);
    }
    long[] sums = new long[size];
    for (int row = 0; row < size; row++) {
      sums[row] = before[ends[row]] - before[starts[row]];
    }
    return new Vector.Longs(sums, whereZero(counts()), size);
  }

  private @Nullable Vector doubleSums(boolean asMeans) {
    double[] terms = ((Vector.Doubles) values).values();
    if (nulls != null) {
      terms = Arrays.copyOf(terms, size);
      for (int row = 0; row < size; row++) {
        terms[row] = nulls[row] ? -0.0 : terms[row];
      }
    }
    double[] sums = sums(terms, starts, ends);
    long[] counts = counts();
    boolean hasEmptyFrame = false;
    for (int row = 0; row < sums.length; row++) {
      if (!Double.isFinite(sums[row])) {
        return null;
      }
      if (counts[row] == 0) {
        hasEmptyFrame = true;
      } else if (asMeans) {
        sums[row] = (0.0 + sums[row]) / (int) counts[row];
      }
    }
    return new Vector.Doubles(sums, hasEmptyFrame ? whereZero(counts) : null, size);
  }

  /** Cuts each frame at a pivot, as {@link FrameAggregator} does, so that nothing is subtracted. */
  private static double[] sums(double[] terms, int[] starts, int[] ends) {
    double[] sums = new double[starts.length];
    double[] suffixes = new double[starts.length];
    double prefix = -0.0;
    for (int row = 0, pivot = 0, prefixEnd = 0; row < sums.length; row++) {
      int start = starts[row];
      int end = ends[row];
      if (start >= end) {
        continue;
      }
      if (start >= pivot) {
        pivot = end;
        prefixEnd = end;
        prefix = -0.0;
        double suffix = -0.0;
        for (int each = end - 1; each >= start; each--) {
          suffix += terms[each];
          suffixes[each] = suffix;
        }
      }
      for (; prefixEnd < end; prefixEnd++) {
        prefix += terms[prefixEnd];
      }
      sums[row] = suffixes[start] + prefix;
    }
    return sums;
  }

  /**
   * Keeps a queue of the rows that no later row of the frame comes before. Its head is the answer.
   */
  private Vector firstIn(ScanPlan.RowOrder order) {
    long[] ranks = new KeySort(values, order.key().type(), order).ranks();
    int[] queue = new int[size];
    int[] found = new int[size];
    for (int row = 0, next = 0, head = 0, tail = 0; row < found.length; row++) {
      for (int end = ends[row]; next < end; next++) {
        if (nulls == null || !nulls[next]) {
          long rank = ranks[next];
          while (tail > head && ranks[queue[tail - 1]] >= rank) {
            tail--;
          }
          queue[tail++] = next;
        }
      }
      while (head < tail && queue[head] < starts[row]) {
        head++;
      }
      found[row] = head < tail ? queue[head] : -1;
    }
    return values.takeOrNull(found);
  }

  /**
   * Sums the distances from an origin and their squares, in two parts as {@link #sums} does. The
   * origin is always one of the frame's values, so a large mean costs no accuracy.
   */
  private @Nullable Vector variances(int lostFreedom) {
    double[] terms = ((Vector.Doubles) values).values();
    long[] counts = counts();
    double[] variances = new double[size];
    boolean[] undefined = new boolean[size];
    double[] suffixes = new double[2 * size];
    double origin = 0;
    double prefixSum = 0;
    double prefixSquares = 0;
    for (int row = 0, originRow = -1, prefixEnd = 0; row < size; row++) {
      int start = starts[row];
      int count = (int) counts[row];
      if (count <= lostFreedom) {
        undefined[row] = true;
        continue;
      }
      if (start > originRow) {
        prefixEnd = ends[row];
        originRow = sumSuffixes(terms, start, prefixEnd, suffixes);
        origin = terms[originRow];
        prefixSum = 0;
        prefixSquares = 0;
      }
      for (; prefixEnd < ends[row]; prefixEnd++) {
        double distance = nulls != null && nulls[prefixEnd] ? 0 : terms[prefixEnd] - origin;
        prefixSum += distance;
        prefixSquares += distance * distance;
      }
      double sum = suffixes[2 * start] + prefixSum;
      double squares = suffixes[2 * start + 1] + prefixSquares - sum * sum / count;
      if (!(squares >= 0 && squares <= Double.MAX_VALUE)) {
        return null;
      }
      variances[row] = squares / (count - lostFreedom);
    }
    return new Vector.Doubles(variances, undefined, size);
  }

  /** Takes the last value of a frame as the origin, and returns its row. */
  private int sumSuffixes(double[] terms, int start, int end, double[] suffixes) {
    int last = end - 1;
    while (nulls != null && nulls[last]) {
      last--;
    }
    double sum = 0;
    double squares = 0;
    for (int row = last; row >= start; row--) {
      double distance = nulls != null && nulls[row] ? 0 : terms[row] - terms[last];
      sum += distance;
      squares += distance * distance;
      suffixes[2 * row] = sum;
      suffixes[2 * row + 1] = squares;
    }
    return last;
  }
}
