package io.tallow.model.scan;

import io.tallow.model.expression.Vector;
import io.tallow.model.expression.VectorBuilder;
import org.jspecify.annotations.Nullable;

/** SUM and AVG of doubles. The cells are the count and the sum. */
final class DoubleSumAccumulator extends Accumulator {
  /**
   * A NaN that marks a sum of finite values that overflowed. Minutes are summed ahead of the
   * queries that ask for them, so the error has to wait for the result.
   */
  private static final long OVERFLOWN = 0x7ff8_0000_0000_0001L;

  DoubleSumAccumulator(Aggregate aggregate) {
    super(aggregate, 2);
  }

  @Override
  void add(int group, Samples samples, int from, int to) {
    long[] numbers = samples.numbers;
    // Two sums, so that each addition need not wait for the one before.
    double even = toDouble(numbers[from]);
    double odd = -0.0;
    int index = from + 1;
    for (; index + 1 < to; index += 2) {
      odd += toDouble(numbers[index]);
      even += toDouble(numbers[index + 1]);
    }
    double sum = even + (index < to ? odd + toDouble(numbers[index]) : odd);
    if (Double.isFinite(sum)) {
      add(group, to - from, sum);
      return;
    }
    for (int i = from; i < to; i++) {
      addValue(group, toDouble(numbers[i]));
    }
  }

  @Override
  void add(int[] groupOfRow, Vector values, @Nullable Vector times) {
    double[] doubles = ((Vector.Doubles) values).values();
    boolean[] nulls = values.nulls();
    for (int from = 0, to = 0; from < groupOfRow.length; from = to) {
      // Neighbouring rows mostly share their group, whose sum then stays in a register.
      int group = groupOfRow[from];
      long count = cells[group * 2];
      double sum = count == 0 ? -0.0 : toDouble(cells[group * 2 + 1]);
      for (; to < groupOfRow.length && groupOfRow[to] == group; to++) {
        if (nulls == null || !nulls[to]) {
          sum += doubles[to];
          count++;
        }
      }
      if (Double.isFinite(sum)) {
        cells[group * 2] = count;
        cells[group * 2 + 1] = toBits(sum);
        continue;
      }
      for (int row = from; row < to; row++) {
        if (nulls == null || !nulls[row]) {
          addValue(group, doubles[row]);
        }
      }
    }
  }

  private void addValue(int group, double value) {
    add(group, 1, Double.isNaN(value) ? Double.NaN : value);
  }

  private void add(int group, long count, double sum) {
    int cell = group * 2;
    double before = cells[cell] == 0 ? -0.0 : toDouble(cells[cell + 1]);
    double total = before + sum;
    boolean overflown =
        !Double.isFinite(total)
            && ((Double.isFinite(before) && Double.isFinite(sum))
                || toBits(before) == OVERFLOWN
                || toBits(sum) == OVERFLOWN);
    cells[cell + 1] = overflown ? OVERFLOWN : toBits(total);
    cells[cell] += count;
  }

  @Override
  void merge(int group, ScanResult.State other, int otherGroup) {
    add(group, other.cells()[otherGroup * 2], toDouble(other.cells()[otherGroup * 2 + 1]));
  }

  /** A query of a whole tenant merges sixty minutes of each of its series, mostly in this loop. */
  @Override
  void mergeAll(int[] ownGroups, ScanResult.State other, int from, int to) {
    long[] own = cells;
    long[] theirs = other.cells();
    for (int i = from; i < to; i++) {
      long count = theirs[i * 2];
      if (count > 0) {
        int cell = ownGroups[i] * 2;
        double total = toDouble(own[cell + 1]) + toDouble(theirs[i * 2 + 1]);
        if (own[cell] > 0 && Double.isFinite(total)) {
          own[cell] += count;
          own[cell + 1] = toBits(total);
        } else {
          merge(ownGroups[i], other, i);
        }
      }
    }
  }

  @Override
  void finish(ScanResult.State state, int group, VectorBuilder results) {
    double sum = toDouble(state.cells()[group * 2 + 1]);
    if (toBits(sum) == OVERFLOWN) {
      throw overflow();
    }
    boolean isSum = aggregate.function() == Aggregate.Function.SUM;
    // PostgreSQL's average starts from 0, so unlike its sum that of negative zeros is not -0.
    results.addDouble(isSum ? sum : (0.0 + sum) / state.cells()[group * 2]);
  }
}
