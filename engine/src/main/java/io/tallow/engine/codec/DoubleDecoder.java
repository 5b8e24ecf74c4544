package io.tallow.engine.codec;

import io.tallow.model.bytes.ByteSource;
import it.unimi.dsi.fastutil.doubles.DoubleArrays;

/** Decodes what {@link DoubleEncoder} wrote, into raw bits. One thread uses it at a time. */
public final class DoubleDecoder {
  private static final int FEWEST_TO_DIVIDE_TOGETHER = 4;

  private final IntegerDecoder decoder;
  private double[] quotients = {};
  private long[] exceptionPlaces = {};
  private long[] exceptionBits = {};

  public DoubleDecoder(IntegerDecoder decoder) {
    this.decoder = decoder;
  }

  /** Fills a range with the newest of {@code count} values, as {@link IntegerDecoder} does. */
  public void decode(ByteSource source, int count, long[] bits, int from, int to) {
    int form = source.getByte();
    int exceptions =
        (form & DoubleForm.HAS_EXCEPTIONS) == 0 ? 0 : readExceptions(source, to - from);
    decoder.decode(source, count, bits, from, to);
    for (int i = 0; i < exceptions; i++) {
      int index = to - count + (int) exceptionPlaces[i];
      if (index >= from && exceptionBits[i] == DoubleForm.PLAIN_DECIMAL) {
        exceptionBits[i] = DoubleForm.plainDecimal(form, bits[index]);
      }
    }
    convert(form, bits, from, to);
    for (int i = 0; i < exceptions; i++) {
      int index = to - count + (int) exceptionPlaces[i];
      if (index >= from) {
        bits[index] = exceptionBits[i];
      }
    }
  }

  /** Fills the range with {@link Digits} instead, and returns their form, if it has one. */
  public int decodeDigits(ByteSource source, int count, long[] digits, int from, int to) {
    int form = source.getByte();
    if (!Digits.isOwn(form)) {
      return Digits.NONE;
    }
    decoder.decode(source, count, digits, from, to);
    return form;
  }

  private void convert(int form, long[] bits, int from, int to) {
    int route = DoubleForm.route(form);
    if (to - from >= FEWEST_TO_DIVIDE_TOGETHER && route <= DoubleForm.FLOAT_DECIMAL) {
      divide(bits, from, to, DoubleForm.power(form), route == DoubleForm.FLOAT_DECIMAL);
    } else {
      for (int i = from; i < to; i++) {
        bits[i] = DoubleForm.toDouble(form, bits[i]);
      }
    }
  }

  /** The compiler makes vector instructions of the division only if it writes to doubles. */
  private void divide(long[] bits, int from, int to, double power, boolean narrows) {
    double[] decimals = DoubleArrays.grow(quotients, to - from, 0);
    quotients = decimals;
    // In one loop, the quick compiler's conversion would wait for the division before it.
    for (int i = 0; i < to - from; i++) {
      decimals[i] = (double) bits[from + i];
    }
    for (int i = 0; power != 1 && i < to - from; i++) {
      decimals[i] /= power;
    }
    for (int i = 0; narrows && i < to - from; i++) {
      decimals[i] = (float) decimals[i];
    }
    for (int i = 0; i < to - from; i++) {
      bits[from + i] = Double.doubleToRawLongBits(decimals[i]);
    }
  }

  private int readExceptions(ByteSource source, int wanted) {
    int count = source.getCount();
    int needed = Math.min(count, wanted);
    if (exceptionPlaces.length < needed) {
      exceptionPlaces = new long[needed * 2];
      exceptionBits = new long[needed * 2];
    }
    decoder.decodeSized(source, count, exceptionPlaces, 0, needed);
    decoder.decodeSized(source, count, exceptionBits, 0, needed);
    return needed;
  }
}
