package io.tallow.engine.codec;

import io.tallow.model.bytes.ByteSource;

/** Decodes what {@link DoubleEncoder} wrote, into raw bits. One thread uses it at a time. */
public final class DoubleDecoder {
  private final IntegerDecoder decoder;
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

  /** The common forms have loops of their own, which can become vector instructions. */
  private static void convert(int form, long[] bits, int from, int to) {
    switch (DoubleForm.route(form)) {
      case DoubleForm.DECIMAL -> divide(bits, from, to, DoubleForm.power(form));
      case DoubleForm.FLOAT_DECIMAL -> divideAndNarrow(bits, from, to, DoubleForm.power(form));
      default -> {
        for (int i = from; i < to; i++) {
          bits[i] = DoubleForm.toDouble(form, bits[i]);
        }
      }
    }
  }

  private static void divideAndNarrow(long[] bits, int from, int to, double power) {
    for (int i = from; i < to; i++) {
      bits[i] = Double.doubleToRawLongBits((float) ((double) bits[i] / power));
    }
  }

  private static void divide(long[] bits, int from, int to, double power) {
    for (int i = from; i < to; i++) {
      bits[i] = Double.doubleToRawLongBits((double) bits[i] / power);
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
