package io.tallow.model.scan;

import io.tallow.model.ErrorCode;
import io.tallow.model.TallowException;
import io.tallow.model.expression.ValueType;
import io.tallow.model.expression.VectorBuilder;
import java.math.BigInteger;

/**
 * SUM and AVG of integers. The cells are the count and a 128-bit sum, so only a total that does not
 * fit is an error, whatever the order of the rows.
 */
final class IntegerSumAccumulator extends Accumulator {
  private final long signMask;

  IntegerSumAccumulator(Aggregate aggregate) {
    super(aggregate, 3);
    signMask = inputType == ValueType.UNSIGNED ? 0 : -1;
  }

  @Override
  void add(int group, Samples samples, int from, int to) {
    cells[group * 3] += to - from;
    for (int i = from; i < to; i++) {
      long value = samples.numbers[i];
      addWide(group * 3, (value >> 63) & signMask, value);
    }
  }

  private void addWide(int cell, long high, long low) {
    long sum = cells[cell + 2] + low;
    cells[cell + 1] += high + (Long.compareUnsigned(sum, low) < 0 ? 1 : 0);
    cells[cell + 2] = sum;
  }

  @Override
  void merge(int group, ScanResult.State other, int otherGroup) {
    long[] theirs = other.cells();
    cells[group * 3] += theirs[otherGroup * 3];
    addWide(group * 3, theirs[otherGroup * 3 + 1], theirs[otherGroup * 3 + 2]);
  }

  @Override
  void finish(ScanResult.State state, int group, VectorBuilder results) {
    long count = state.cells()[group * 3];
    long high = state.cells()[group * 3 + 1];
    long low = state.cells()[group * 3 + 2];
    if (aggregate.function() == Aggregate.Function.SUM) {
      if (high != ((low >> 63) & signMask)) {
        throw new TallowException(ErrorCode.OUT_OF_RANGE, inputType.sqlName() + " out of range");
      }
      results.addLong(low);
    } else if (inputType == ValueType.INTERVAL) {
      results.addLong(wide(high, low).divide(BigInteger.valueOf(count)).longValue());
    } else {
      results.addDouble((high == low >> 63 ? (double) low : wide(high, low).doubleValue()) / count);
    }
  }

  private static BigInteger wide(long high, long low) {
    return BigInteger.valueOf(high).shiftLeft(64).add(new BigInteger(Long.toUnsignedString(low)));
  }
}
