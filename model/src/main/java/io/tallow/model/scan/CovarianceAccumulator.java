package io.tallow.model.scan;

import static java.util.Objects.requireNonNull;

import io.tallow.model.expression.Vector;
import io.tallow.model.expression.VectorBuilder;
import org.jspecify.annotations.Nullable;

/**
 * CO_MOMENT, from which covariance, correlation and regression follow. The cells are the count, the
 * two means, and the sum of the products of distances from them.
 */
final class CovarianceAccumulator extends Accumulator {
  private static final int WIDTH = 4;

  CovarianceAccumulator(Aggregate aggregate) {
    super(aggregate, WIDTH);
  }

  @Override
  void add(int group, Samples samples, int from, int to) {
    throw new IllegalStateException("a pair of inputs comes as rows");
  }

  @Override
  void add(int[] groupOfRow, Vector values, @Nullable Vector others) {
    Vector.Doubles first = (Vector.Doubles) values;
    Vector.Doubles second = (Vector.Doubles) requireNonNull(others);
    for (int row = 0; row < groupOfRow.length; row++) {
      if (!first.isNull(row) && !second.isNull(row)) {
        double x = first.values()[row];
        double y = second.values()[row];
        combine(
            groupOfRow[row] * WIDTH,
            1,
            x,
            y,
            Double.isFinite(x) && Double.isFinite(y) ? 0 : Double.NaN);
      }
    }
  }

  private void combine(int cell, long count, double meanX, double meanY, double products) {
    long before = cells[cell];
    double share = (double) count / (before + count);
    double gapX = meanX - toDouble(cells[cell + 1]);
    double gapY = meanY - toDouble(cells[cell + 2]);
    double between = before == 0 ? 0 : gapX * gapY * before * share;
    cells[cell] = before + count;
    cells[cell + 1] = toBits(toDouble(cells[cell + 1]) + gapX * share);
    cells[cell + 2] = toBits(toDouble(cells[cell + 2]) + gapY * share);
    cells[cell + 3] = toBits(toDouble(cells[cell + 3]) + products + between);
  }

  @Override
  void merge(int group, ScanResult.State other, int otherGroup) {
    long[] theirs = other.cells();
    int cell = otherGroup * WIDTH;
    combine(
        group * WIDTH,
        theirs[cell],
        toDouble(theirs[cell + 1]),
        toDouble(theirs[cell + 2]),
        toDouble(theirs[cell + 3]));
  }

  @Override
  void finish(ScanResult.State state, int group, VectorBuilder results) {
    double products = toDouble(state.cells()[group * WIDTH + 3]);
    if (Double.isInfinite(products)) {
      throw overflow();
    }
    results.addDouble(products);
  }
}
