package io.tallow.engine.codec;

import io.tallow.model.bytes.ByteSink;

/**
 * Encodes doubles, given as raw bits, as a {@link DoubleForm}, any exceptions (their number, places
 * and bits) and a sequence of integers. One thread uses it at a time.
 */
public final class DoubleEncoder {
  /** Adding this rounds a small number to an integer, which is then the low bits of the sum. */
  private static final double ROUNDER = 0x1.8p52;

  private static final long ROUNDER_BITS = Double.doubleToRawLongBits(ROUNDER);

  private final IntegerEncoder encoder;

  private final ByteSink asBits = new ByteSink(64);
  private long[] integers = {};
  private long[] exceptionPlaces = {};
  private long[] exceptionBits = {};
  private int exceptionCount;

  /** The exceptions whose bits must be stored. */
  private int costlyCount;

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
    if (costlyCount * 16 > count || DoubleForm.decimals(form) > FormSearch.PLAUSIBLE_DECIMALS) {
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

  /** Encodes a range of at least one value, given as {@link Digits}. */
  public void encodeDigits(int form, long[] digits, int from, int to, ByteSink sink) {
    sink.putByte(form);
    encoder.encode(digits, from, to, sink);
  }

  /** Picks a form, and leaves the values converted to it. */
  private int chooseDecimalForm(long[] bits, int from, int to) {
    for (int route = DoubleForm.DECIMAL;
        route <= DoubleForm.FLOAT_DECIMAL;
        route += DoubleForm.NEXT_ROUTE) {
      int guess = FormSearch.guess(route, bits, from, to);
      if (DoubleForm.decimals(guess) <= FormSearch.PLAUSIBLE_DECIMALS
          && allFit(guess, bits, from, to)) {
        exceptionCount = 0;
        costlyCount = 0;
        return guess;
      }
    }
    int form =
        encoder.effort == Effort.HASTY
            ? DoubleForm.DOUBLE_BITS
            : FormSearch.cheapest(bits, from, to, 1, 0);
    convert(form, bits, from, to);
    return costlyCount == 0 ? form : reconsider(form, bits, from, to);
  }

  /** The sample may have missed what the exceptions have in common. */
  private int reconsider(int form, long[] bits, int from, int to) {
    int costlyBefore = costlyCount;
    double share = (double) exceptionCount / (to - from);
    int other =
        FormSearch.cheapest(exceptionBits, 0, exceptionCount, share, DoubleForm.decimals(form));
    if (other == form) {
      return form;
    }
    convert(other, bits, from, to);
    if (costlyCount < costlyBefore) {
      return other;
    }
    convert(form, bits, from, to);
    return form;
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
