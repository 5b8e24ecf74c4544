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

  private static final int ROWS_TO_JUDGE_BY = 32;

  DoubleSumAccumulator(Aggregate aggregate) {
    super(aggregate, 2);
  }

  static double sumOf(long[] numbers, int from, int to) {
    // Two sums, so that each addition need not wait for the one before.
    double even = toDouble(numbers[from]);
    double odd = -0.0;
    int index = from + 1;
    for (; index + 1 < to; index += 2) {
      odd += toDouble(numbers[index]);
      even += toDouble(numbers[index + 1]);
    }
    return even + (index < to ? odd + toDouble(numbers[index]) : odd);
  }

  @Override
  void add(int group, Summary summary) {
    add(group, summary.count, summary.sum);
  }

  @Override
  void add(int group, Samples samples, int from, int to) {
    long[] numbers = samples.numbers;
    double sum = sumOf(numbers, from, to);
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
    if (changeOften(groupOfRow)) {
      addEach(groupOfRow, doubles, nulls);
      return;
    }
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

  /** Looking for the end of each run would then mispredict a branch for most rows. */
  private static boolean changeOften(int[] groupOfRow) {
    int changes = 0;
    for (int i = 1; i < ROWS_TO_JUDGE_BY && groupOfRow.length >= ROWS_TO_JUDGE_BY; i++) {
      int row = i * (groupOfRow.length / ROWS_TO_JUDGE_BY);
      changes += groupOfRow[row] == groupOfRow[row - 1] ? 0 : 1;
    }
    return changes > ROWS_TO_JUDGE_BY / 8;
  }

  private void addEach(int[] groupOfRow, double[] doubles, boolean @Nullable [] nulls) {
    long[] own = cells;
    for (int row = 0; row < groupOfRow.length; row++) {
      if (nulls == null || !nulls[row]) {
        int cell = groupOfRow[row] * 2;
        double total = toDouble(own[cell + 1]) + doubles[row];
        if (own[cell] > 0 && Double.isFinite(total)) {
          own[cell]++;
          own[cell + 1] = toBits(total);
        } else {
          addValue(groupOfRow[row], doubles[row]);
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
