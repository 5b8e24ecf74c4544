package io.tallow.engine.codec;

import io.tallow.model.bytes.ByteSource;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Decodes an {@link IntegerFormat}. One thread uses it at a time. */
public final class IntegerDecoder {
  private long[] runLengths = {};
  private long[] runValues = {};
  private @Nullable IntegerDecoder nested;

  /**
   * Fills a range with the newest values of a sequence of {@code count}, oldest first. The source's
   * position is arbitrary afterwards, and its array must go on for 8 bytes past the sequence.
   */
  public void decode(ByteSource source, int count, long[] values, int from, int to) {
    int header = count == 1 ? IntegerFormat.CONSTANT : source.getByte();
    int form = header & IntegerFormat.FORM_MASK;
    if (form == IntegerFormat.RUNS) {
      decodeRuns(source, values, from, to);
      return;
    }
    long anchor = source.getSigned();
    if (form == IntegerFormat.CONSTANT || to - from == 1) {
      Arrays.fill(values, from, to, anchor);
      return;
    }
    values[to - 1] = anchor;
    if (form == IntegerFormat.STEPS) {
      decodeSteps(source, count - 1, values, from, to - 1);
    } else {
      decodeResiduals(source, header, values, from, to - 1);
    }
  }

  private void decodeSteps(ByteSource source, int count, long[] values, int from, int anchorIndex) {
    nested().decode(source, count, values, from, anchorIndex);
    long value = values[anchorIndex];
    for (int i = anchorIndex - 1; i >= from; i--) {
      value -= values[i];
      values[i] = value;
    }
  }

  /** Decodes what {@link IntegerEncoder#encodeSized} wrote, and steps to its end. */
  public void decodeSized(ByteSource source, int count, long[] values, int from, int to) {
    int length = source.getCount();
    int end = source.position() + length;
    decode(source, count, values, from, to);
    source.moveTo(end);
  }

  private static void decodeResiduals(
      ByteSource source, int header, long[] values, int from, int anchorIndex) {
    long center = (header & IntegerFormat.CENTERED) != 0 ? source.getSigned() : 0;
    long factor = (header & IntegerFormat.SCALED) != 0 ? source.getUnsigned() : 1;
    long chainMask = (header & IntegerFormat.CHAINED) != 0 ? -1 : 0;
    Reconstruction reconstruction =
        new Reconstruction(values[anchorIndex], center, factor, chainMask);
    if ((header & IntegerFormat.FORM_MASK) == IntegerFormat.ENTROPY) {
      EntropyTable.of(source.getCount()).decode(source, reconstruction, values, from, anchorIndex);
    } else {
      unpack(source, reconstruction, values, from, anchorIndex);
    }
  }

  private static void unpack(
      ByteSource source, Reconstruction reconstruction, long[] values, int from, int to) {
    int width = source.getByte();
    byte[] bytes = source.array();
    int start = source.position();
    long base = reconstruction.anchor();
    long center = reconstruction.center();
    long factor = reconstruction.factor();
    long chainMask = reconstruction.chainMask();
    int position = 0;
    int i = to - 1;
    long mask = (1L << width) - 1;
    // A sensor's usual residuals are so small that one read has four of them.
    int lastOfFour = width <= Bits.WIDEST_AT_ONCE / 4 ? from + 3 : to;
    if (chainMask != 0) {
      for (; i >= lastOfFour; i -= 4, position += 4 * width) {
        long bits = Bits.peek(bytes, start, position);
        values[i] = base -= ((bits & mask) + center) * factor;
        values[i - 1] = base -= (((bits >>>= width) & mask) + center) * factor;
        values[i - 2] = base -= (((bits >>>= width) & mask) + center) * factor;
        values[i - 3] = base -= (((bits >>> width) & mask) + center) * factor;
      }
    } else {
      long level = base - center * factor;
      for (; i >= lastOfFour; i -= 4, position += 4 * width) {
        long bits = Bits.peek(bytes, start, position);
        values[i] = level - (bits & mask) * factor;
        values[i - 1] = level - ((bits >>>= width) & mask) * factor;
        values[i - 2] = level - ((bits >>>= width) & mask) * factor;
        values[i - 3] = level - ((bits >>> width) & mask) * factor;
      }
    }
    for (; i >= from; i--) {
      long difference = (Bits.get(bytes, start, position, width) + center) * factor;
      values[i] = base - difference;
      base -= difference & chainMask;
      position += width;
    }
  }

  private void decodeRuns(ByteSource source, long[] values, int from, int to) {
    int runCount = source.getCount();
    int needed = Math.min(runCount, to - from);
    if (runLengths.length < needed) {
      runLengths = new long[needed * 2];
      runValues = new long[needed * 2];
    }
    nested().decodeSized(source, runCount, runLengths, 0, needed);
    nested().decode(source, runCount, runValues, 0, needed);
    // Filling each run would mispredict its end, so the changes are marked and then added up.
    Arrays.fill(values, from, to, 0);
    long later = 0;
    for (int run = needed - 1, last = to - 1; last >= from; last -= (int) runLengths[run--]) {
      values[last] = runValues[run] - later;
      later = runValues[run];
    }
    long value = 0;
    for (int i = to - 1; i >= from; i--) {
      value += values[i];
      values[i] = value;
    }
  }

  private IntegerDecoder nested() {
    if (nested == null) {
      nested = new IntegerDecoder();
    }
    return nested;
  }
}
