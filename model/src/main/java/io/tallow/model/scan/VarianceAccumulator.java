package io.tallow.model.scan;

import io.tallow.model.expression.Vector;
import io.tallow.model.expression.VectorBuilder;
import org.jspecify.annotations.Nullable;

/**
 * VAR_SAMP, VAR_POP and WEIGHTED_SQUARES of doubles. The cells are the count, the mean and the sum
 * of squared distances from it, which unlike a sum of squares stays accurate for a large mean.
 */
final class VarianceAccumulator extends Accumulator {
  VarianceAccumulator(Aggregate aggregate) {
    super(aggregate, 3);
  }

  @Override
  void add(int group, Samples samples, int from, int to) {
    // Measuring from the first value makes the variance of a constant exactly zero.
    double origin = toDouble(samples.numbers[from]);
    double sum = 0;
    for (int i = from; i < to; i++) {
      sum += toDouble(samples.numbers[i]) - origin;
    }
    double offset = sum / (to - from);
    double squares = 0;
    for (int i = from; i < to; i++) {
      double distance = toDouble(samples.numbers[i]) - origin - offset;
      squares += distance * distance;
    }
    combine(group * 3, to - from, origin + offset, squares);
  }

  @Override
  void add(int[] groupOfRow, Vector values, @Nullable Vector weights) {
    if (!(weights instanceof Vector.Longs counts)) {
      super.add(groupOfRow, values, weights);
      return;
    }
    for (int row = 0; row < groupOfRow.length; row++) {
      if (!values.isNull(row)) {
        double value = ((Vector.Doubles) values).values()[row];
        combine(
            groupOfRow[row] * 3,
            counts.values()[row],
            value,
            Double.isFinite(value) ? 0 : Double.NaN);
      }
    }
  }

  private void combine(int cell, long count, double mean, double squares) {
    long before = cells[cell];
    double share = (double) count / (before + count);
    double gap = mean - toDouble(cells[cell + 1]);
    double between = before == 0 ? 0 : gap * gap * before * share;
    cells[cell] = before + count;
    cells[cell + 1] = toBits(toDouble(cells[cell + 1]) + gap * share);
    cells[cell + 2] = toBits(toDouble(cells[cell + 2]) + squares + between);
  }

  @Override
  void merge(int group, ScanResult.State other, int otherGroup) {
    long[] theirs = other.cells();
    int cell = otherGroup * 3;
    combine(group * 3, theirs[cell], toDouble(theirs[cell + 1]), toDouble(theirs[cell + 2]));
  }

  @Override
  void finish(ScanResult.State state, int group, VectorBuilder results) {
    boolean isSample = aggregate.function() == Aggregate.Function.VAR_SAMP;
    long freedom = state.cells()[group * 3] - (isSample ? 1 : 0);
    if (Double.isInfinite(toDouble(state.cells()[group * 3 + 2]))) {
      throw overflow();
    }
    if (aggregate.function() == Aggregate.Function.WEIGHTED_SQUARES) {
      results.addDouble(toDouble(state.cells()[group * 3 + 2]));
    } else if (freedom == 0) {
      results.addNull();
    } else {
      results.addDouble(toDouble(state.cells()[group * 3 + 2]) / freedom);
    }
  }
}
