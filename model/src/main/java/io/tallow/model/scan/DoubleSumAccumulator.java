package io.tallow.model.scan;

import io.tallow.model.expression.Vector;
import io.tallow.model.expression.VectorBuilder;
import org.jspecify.annotations.Nullable;

/** SUM and AVG of doubles. The cells are the count and the sum. */
final class DoubleSumAccumulator extends Accumulator {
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
    add(group, to - from, even + (index < to ? odd + toDouble(numbers[index]) : odd));
  }

  @Override
  void add(int[] groupOfRow, Vector values, @Nullable Vector times) {
    Vector.Doubles doubles = (Vector.Doubles) values;
    for (int row = 0; row < groupOfRow.length; row++) {
      if (!doubles.isNull(row)) {
        add(groupOfRow[row], 1, doubles.values()[row]);
      }
    }
  }

  private void add(int group, long count, double sum) {
    int cell = group * 2;
    cells[cell + 1] = toBits(cells[cell] == 0 ? sum : toDouble(cells[cell + 1]) + sum);
    cells[cell] += count;
  }

  @Override
  void merge(int group, ScanResult.State other, int otherGroup) {
    add(group, other.cells()[otherGroup * 2], toDouble(other.cells()[otherGroup * 2 + 1]));
  }

  @Override
  void finish(ScanResult.State state, int group, VectorBuilder results) {
    double sum = toDouble(state.cells()[group * 2 + 1]);
    boolean isSum = aggregate.function() == Aggregate.Function.SUM;
    results.addDouble(isSum ? sum : sum / state.cells()[group * 2]);
  }
}
