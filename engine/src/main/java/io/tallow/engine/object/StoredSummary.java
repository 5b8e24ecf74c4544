package io.tallow.engine.object;

import io.tallow.engine.codec.Digits;
import io.tallow.model.bytes.ByteSink;
import io.tallow.model.bytes.ByteSource;
import io.tallow.model.scan.Summary;
import it.unimi.dsi.fastutil.longs.LongArrays;

/**
 * What precedes the values of a large chunk of doubles: a mark, the sum, and behind their length
 * the two bounds, encoded as values are. A chunk whose sum is not finite has none.
 */
final class StoredSummary {
  /** It takes about 16 bytes, and so adds 3% at most. Smaller chunks are decoded instead. */
  static final int FEWEST_CHUNK_BYTES = 512;

  /** No chunk of doubles has this form. */
  private static final int MARK = 0x7F;

  private final Summary summary = new Summary();
  private final ByteSink bounds = new ByteSink(32);
  private long[] doubles = LongArrays.EMPTY_ARRAY;

  /** Puts a summary before the values that a sink has from {@code start} on. */
  void insert(
      long[] numbers, int from, int to, int form, FieldBlockWriter.Encoders encoders, int start) {
    doubles = LongArrays.grow(doubles, to - from, 0);
    for (int i = from; i < to; i++) {
      doubles[i - from] =
          form == Digits.NONE
              ? numbers[i]
              : Double.doubleToRawLongBits(Digits.valueOf(form, numbers[i]));
    }
    if (!summary.setSum(doubles, 0, to - from)) {
      return;
    }
    summary.setBounds(doubles, 0, to - from);
    bounds.clear();
    encoders.doubles.encode(new long[] {summary.least, summary.greatest}, 0, 2, bounds);
    ByteSink entry = encoders.entry;
    byte[] whole = entry.toArray();
    entry.resize(start);
    entry.putByte(MARK);
    entry.putLong(Double.doubleToRawLongBits(summary.sum));
    entry.putSized(bounds);
    entry.put(whole, start, whole.length - start);
  }

  static boolean isAt(ByteSource source) {
    return source.array()[source.position()] == MARK;
  }

  /** Steps over a summary, if the source stands on one. */
  static void skip(ByteSource source) {
    if (isAt(source)) {
      source.skip(1 + Long.BYTES);
      source.skip(source.getCount());
    }
  }

  static void read(ByteSource source, int count, Decoders decoders, Summary into) {
    source.skip(1);
    into.count = count;
    into.sum = Double.longBitsToDouble(source.getLong());
    source.getCount();
    long[] bounds = decoders.numbers(2);
    decoders.doubles.decode(source, 2, bounds, 0, 2);
    into.least = bounds[0];
    into.greatest = bounds[1];
  }
}
