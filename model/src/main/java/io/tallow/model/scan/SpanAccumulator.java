package io.tallow.model.scan;

import static java.util.Objects.requireNonNull;

import io.tallow.model.expression.Vector;
import io.tallow.model.expression.VectorBuilder;
import org.jspecify.annotations.Nullable;

/**
 * Makes a {@link Span} of each group. A group must lie in one series, and get its samples oldest
 * first. The cells are 1 once there is a sample, and then the span's components.
 */
final class SpanAccumulator extends Accumulator {
  private static final int FIRST_TIME = 1;
  private static final int FIRST_VALUE = 2;
  private static final int LAST_TIME = 3;
  private static final int LAST_VALUE = 4;
  private static final int AMOUNT = 5;
  private static final int COVERED = 6;
  private static final int WIDTH = 7;

  SpanAccumulator(Aggregate aggregate) {
    super(aggregate, WIDTH);
  }

  @Override
  void add(int group, Samples samples, int from, int to) {
    long[] times = samples.times;
    long[] values = samples.numbers;
    double amount = 0;
    long covered = 0;
    for (int i = from + 1; i < to; i++) {
      long step = Span.covered(aggregate, times[i - 1], values[i - 1], times[i], values[i]);
      amount += Span.between(aggregate, step, values[i - 1], values[i]);
      covered += step;
    }
    append(
        group, new Span(times[from], values[from], times[to - 1], values[to - 1], amount, covered));
  }

  @Override
  void add(int[] groupOfRow, Vector values, @Nullable Vector times) {
    long[] order = ((Vector.Longs) requireNonNull(times)).values();
    for (int row = 0; row < groupOfRow.length; row++) {
      if (!values.isNull(row)) {
        append(groupOfRow[row], Span.ofSample(order[row], values, row));
      }
    }
  }

  @Override
  void merge(int group, ScanResult.State other, int otherGroup) {
    append(group, requireNonNull(spanOf(other, otherGroup)));
  }

  /** Returns null for a group without samples. */
  static @Nullable Span spanOf(ScanResult.State state, int group) {
    long[] cells = state.cells();
    int at = group * WIDTH;
    return cells[at] == 0
        ? null
        : new Span(
            cells[at + FIRST_TIME],
            cells[at + FIRST_VALUE],
            cells[at + LAST_TIME],
            cells[at + LAST_VALUE],
            toDouble(cells[at + AMOUNT]),
            cells[at + COVERED]);
  }

  private void append(int group, Span next) {
    int at = group * width;
    double amount = next.amount();
    long covered = next.covered();
    if (cells[at] == 0) {
      cells[at] = 1;
      cells[at + FIRST_TIME] = next.firstTime();
      cells[at + FIRST_VALUE] = next.firstValue();
    } else if (next.firstTime() <= cells[at + LAST_TIME]) {
      throw new IllegalStateException("the parts of a series came out of order");
    } else {
      long step =
          Span.covered(
              aggregate,
              cells[at + LAST_TIME],
              cells[at + LAST_VALUE],
              next.firstTime(),
              next.firstValue());
      amount +=
          toDouble(cells[at + AMOUNT])
              + Span.between(aggregate, step, cells[at + LAST_VALUE], next.firstValue());
      covered += cells[at + COVERED] + step;
    }
    cells[at + LAST_TIME] = next.lastTime();
    cells[at + LAST_VALUE] = next.lastValue();
    cells[at + AMOUNT] = toBits(amount);
    cells[at + COVERED] = covered;
  }

  @Override
  void finish(ScanResult.State state, int group, VectorBuilder results) {
    throw new IllegalStateException("spans are weighed from their states");
  }
}
