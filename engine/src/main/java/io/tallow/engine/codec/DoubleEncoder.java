package io.tallow.engine.codec;

import io.tallow.model.bytes.ByteSink;
import java.util.Arrays;

/**
 * Encodes doubles, given as raw bits, as a {@link DoubleForm}, any exceptions (their number, places
 * and bits) and a sequence of integers. One thread uses it at a time.
 */
public final class DoubleEncoder {
  private static final int SAMPLE_SIZE = 8;
  private static final double BITS_PER_DECIMAL = 3.32;
  private static final double BITS_PER_EXCEPTION = 72;
  private static final int PLAUSIBLE_DECIMALS = 4;

  /** Adding this rounds a small number to an integer, which is then the low bits of the sum. */
  private static final double ROUNDER = 0x1.8p52;

  private static final long ROUNDER_BITS = Double.doubleToRawLongBits(ROUNDER);

  private final IntegerEncoder encoder;
  private final int[] samplesByDecimals = new int[DoubleForm.MOST_DECIMALS + 2];
  private final ByteSink asBits = new ByteSink(64);
  private long[] integers = {};
  private long[] exceptionPlaces = {};
  private long[] exceptionBits = {};
  private int exceptionCount;

  /** The exceptions whose bits must be stored. */
  private int costlyCount;

  private int bestForm;
  private double bestCost;

  public DoubleEncoder(IntegerEncoder encoder) {
    this.encoder = encoder;
  }

  /** Encodes a range of at least one value. */
  public void encode(long[] bits, int from, int to, ByteSink sink) {
    int count = to - from;
    if (integers.length < count) {
      integers = new long[count * 2];
      exceptionPlaces = new long[count * 2];
      exceptionBits = new long[count * 2];
    }
    int form = chooseDecimalForm(bits, from, to);
    int start = sink.size();
    write(form, count, sink);
    if (costlyCount * 16 > count || DoubleForm.decimals(form) > PLAUSIBLE_DECIMALS) {
      form = DoubleForm.FLOAT_BITS;
      convert(form, bits, from, to);
      if (exceptionCount * 4 > count) {
        form = DoubleForm.DOUBLE_BITS;
        convert(form, bits, from, to);
      }
      asBits.clear();
      write(form, count, asBits);
      if (asBits.size() < sink.size() - start) {
        sink.resize(start);
        sink.put(asBits);
      }
    }
  }

  /** Picks a form from a sample, and leaves the values converted to it. */
  private int chooseDecimalForm(long[] bits, int from, int to) {
    for (int route = DoubleForm.DECIMAL; route <= DoubleForm.FLOAT_DECIMAL; route += 0x10) {
      int guess = guessForm(route, bits, from, to);
      if (DoubleForm.decimals(guess) <= PLAUSIBLE_DECIMALS && allFit(guess, bits, from, to)) {
        exceptionCount = 0;
        costlyCount = 0;
        return guess;
      }
    }
    int count = to - from;
    consider(bits, from, to, 1, 0);
    int form = bestForm;
    convert(form, bits, from, to);
    if (costlyCount > 0) {
      // The sample may have missed what the exceptions have in common.
      int firstCount = costlyCount;
      consider(
          exceptionBits,
          0,
          exceptionCount,
          (double) exceptionCount / count,
          DoubleForm.decimals(form));
      if (bestForm != form) {
        convert(bestForm, bits, from, to);
        if (costlyCount < firstCount) {
          return bestForm;
        }
        convert(form, bits, from, to);
      }
    }
    return form;
  }

  /** Sets {@link #bestForm} from values that make up some share of the chunk. */
  private void consider(long[] bits, int from, int to, double share, int leastDecimals) {
    bestCost = Double.MAX_VALUE;
    int sampleSize = Math.min(SAMPLE_SIZE, to - from);
    for (int route = DoubleForm.DECIMAL; route <= DoubleForm.PRINTED_15; route += 0x10) {
      Arrays.fill(samplesByDecimals, 0);
      for (int i = 0; i < sampleSize; i++) {
        long value = bits[from + i * (to - from) / sampleSize];
        samplesByDecimals[decimalsNeeded(route, value, leastDecimals)]++;
      }
      int misses = sampleSize;
      for (int decimals = leastDecimals;
          misses > 0 && decimals <= DoubleForm.MOST_DECIMALS;
          decimals++) {
        misses -= samplesByDecimals[decimals];
        double cost =
            decimals * BITS_PER_DECIMAL + BITS_PER_EXCEPTION * share * misses / sampleSize;
        if (cost < bestCost) {
          bestCost = cost;
          bestForm = route | decimals;
        }
      }
      if (misses == 0 && bestCost <= PLAUSIBLE_DECIMALS * BITS_PER_DECIMAL) {
        return;
      }
    }
  }

  private static int decimalsNeeded(int route, long bits, int least) {
    for (int decimals = least; decimals <= DoubleForm.MOST_DECIMALS; decimals++) {
      long integer = DoubleForm.toInteger(route | decimals, bits);
      if (DoubleForm.toDouble(route | decimals, integer) == bits
          || (route != DoubleForm.DECIMAL && DoubleForm.plainDecimal(decimals, integer) == bits)) {
        return decimals;
      }
    }
    return DoubleForm.MOST_DECIMALS + 1;
  }

  private void convert(int form, long[] bits, int from, int to) {
    exceptionCount = 0;
    costlyCount = 0;

    for (int i = 0; i < to - from; i++) {
      long integer = DoubleForm.toInteger(form, bits[from + i]);
      integers[i] = integer;
      if (DoubleForm.toDouble(form, integer) != bits[from + i]) {
        addException(i, bits[from + i], DoubleForm.plainDecimal(form, integer) == bits[from + i]);
      }
    }
  }

  /** Returns the form with the fewest decimals that a few values fit, or with too many. */
  private static int guessForm(int route, long[] bits, int from, int to) {
    int form = route;
    for (int i = from; i < to; i += 1 + (to - from) / 4) {
      while (DoubleForm.decimals(form) <= PLAUSIBLE_DECIMALS
          && DoubleForm.toDouble(form, DoubleForm.toInteger(form, bits[i])) != bits[i]) {
        form++;
      }
    }
    return form;
  }

  /** Converts to one of the two common routes in a loop without branches. */
  private boolean allFit(int form, long[] bits, int from, int to) {
    double power = DoubleForm.power(form);
    boolean narrows = DoubleForm.route(form) == DoubleForm.FLOAT_DECIMAL;
    long[] converted = integers;
    long differences = 0;
    for (int i = from; i < to; i++) {
      long integer =
          Double.doubleToRawLongBits(Double.longBitsToDouble(bits[i]) * power + ROUNDER)
              - ROUNDER_BITS;
      double decimal = (double) integer / power;
      differences |= bits[i] ^ Double.doubleToRawLongBits(narrows ? (float) decimal : decimal);
      converted[i - from] = integer;
    }
    return differences == 0;
  }

  private void addException(int place, long bits, boolean isPlainDecimal) {
    exceptionPlaces[exceptionCount] = place;
    exceptionBits[exceptionCount++] = isPlainDecimal ? DoubleForm.PLAIN_DECIMAL : bits;
    if (!isPlainDecimal) {
      // Repeating the neighbour costs least.
      integers[place] = place == 0 ? 0 : integers[place - 1];
      costlyCount++;
    }
  }

  private void write(int form, int count, ByteSink sink) {
    sink.putByte(exceptionCount == 0 ? form : form | DoubleForm.HAS_EXCEPTIONS);
    if (exceptionCount > 0) {
      sink.putUnsigned(exceptionCount);
      encoder.encodeSized(exceptionPlaces, 0, exceptionCount, sink);
      encoder.encodeSized(exceptionBits, 0, exceptionCount, sink);
    }
    encoder.encode(integers, 0, count, sink);
  }
}
