package io.tallow.model.scan;

import io.tallow.model.expression.Numerics;
import io.tallow.model.expression.ValueType;
import io.tallow.model.expression.VectorBuilder;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.ByteBuffer;

/**
 * SUM, AVG and SUM_OF_SQUARES of integers. The cells are the count and then the sum, highest word
 * first, in enough words that it cannot overflow.
 */
final class IntegerSumAccumulator extends Accumulator {
  private final long signMask;
  private final int words;

  IntegerSumAccumulator(Aggregate aggregate) {
    super(aggregate, 1 + wordsOf(aggregate));
    signMask = inputType == ValueType.UNSIGNED ? 0 : -1;
    words = wordsOf(aggregate);
  }

  private static int wordsOf(Aggregate aggregate) {
    return aggregate.function() == Aggregate.Function.SUM_OF_SQUARES ? 3 : 2;
  }

  @Override
  void add(int group, Samples samples, int from, int to) {
    int cell = group * (1 + words);
    cells[cell] += to - from;
    if (words == 2) {
      addValues(cell, samples.numbers, from, to);
    } else {
      addSquares(cell, samples.numbers, from, to);
    }
  }

  /** The halves of the values are summed apart, so that the loop has no carry. */
  private void addValues(int cell, long[] numbers, int from, int to) {
    long low = 0;
    long high = 0;
    long negatives = 0;
    for (int i = from; i < to; i++) {
      low += numbers[i] & 0xFFFF_FFFFL;
      high += numbers[i] >>> Integer.SIZE;
      negatives += numbers[i] >>> 63;
    }
    int carries = addWord(cell + 2, low) + addWord(cell + 2, high << Integer.SIZE);
    cells[cell + 1] += (high >>> Integer.SIZE) + carries - (negatives & signMask);
  }

  private void addSquares(int cell, long[] numbers, int from, int to) {
    for (int i = from; i < to; i++) {
      long sign = (numbers[i] >> 63) & signMask;
      long size = (numbers[i] ^ sign) - sign;
      long high = Math.unsignedMultiplyHigh(size, size) + addWord(cell + 3, size * size);
      cells[cell + 1] += addWord(cell + 2, high);
    }
  }

  /** Returns the carry. */
  private int addWord(int cell, long word) {
    cells[cell] += word;
    return Long.compareUnsigned(cells[cell], word) < 0 ? 1 : 0;
  }

  @Override
  void merge(int group, ScanResult.State other, int otherGroup) {
    int cell = group * (1 + words);
    int theirs = otherGroup * (1 + words);
    cells[cell] += other.cells()[theirs];
    for (int word = words, carry = 0; word > 0; word--) {
      carry = addWord(cell + word, carry) + addWord(cell + word, other.cells()[theirs + word]);
    }
  }

  @Override
  void finish(ScanResult.State state, int group, VectorBuilder results) {
    int cell = group * (1 + words);
    BigDecimal sum = sumAt(state.cells(), cell);
    if (aggregate.function() == Aggregate.Function.AVG) {
      results.addValue(Numerics.divide(sum, BigDecimal.valueOf(state.cells()[cell])));
    } else if (aggregate.resultType() == ValueType.NUMERIC) {
      results.addValue(sum);
    } else if (sum.unscaledValue().bitLength() < Long.SIZE) {
      results.addLong(sum.longValue());
    } else {
      throw overflow();
    }
  }

  private BigDecimal sumAt(long[] cells, int cell) {
    if (words == 2 && cells[cell + 1] == cells[cell + 2] >> 63) {
      return BigDecimal.valueOf(cells[cell + 2]);
    }
    ByteBuffer bytes = ByteBuffer.allocate(words * Long.BYTES);
    for (int word = 1; word <= words; word++) {
      bytes.putLong(cells[cell + word]);
    }
    return new BigDecimal(new BigInteger(bytes.array()));
  }
}
