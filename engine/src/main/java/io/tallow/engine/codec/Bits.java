package io.tallow.engine.codec;

import io.tallow.model.bytes.ByteSink;
import io.tallow.model.bytes.Bytes;

/** Bit fields, lowest bit first. Reading looks up to 8 bytes past the last field. */
final class Bits {
  /** The widest field that one unaligned 8-byte access always covers. */
  static final int WIDEST_AT_ONCE = 56;

  private Bits() {}

  static int width(long value) {
    return Long.SIZE - Long.numberOfLeadingZeros(value);
  }

  /** Returns 1 or 0, without a branch. */
  static int isNonZero(long value) {
    return (int) ((value | -value) >>> 63);
  }

  /**
   * Returns at least {@link #WIDEST_AT_ONCE} bits, from a position counted in bits from a start.
   */
  static long peek(byte[] bytes, int start, int position) {
    return Bytes.getLong(bytes, start + (position >>> 3)) >>> (position & 7);
  }

  static long get(byte[] bytes, int start, int position, int width) {
    if (width <= WIDEST_AT_ONCE) {
      return peek(bytes, start, position) & ((1L << width) - 1);
    }
    long high = peek(bytes, start, position + 32) & ((1L << (width - 32)) - 1);
    return (peek(bytes, start, position) & 0xFFFF_FFFFL) | high << 32;
  }

  /** Writes values less a base, all of one width, last first. */
  static void pack(long[] values, int count, long base, int width, ByteSink sink) {
    Writer bits = new Writer(sink, count * Long.BYTES);
    int index = count - 1;
    for (; index >= 3 && width <= WIDEST_AT_ONCE / 4; index -= 4) {
      long first = (values[index] - base) | (values[index - 1] - base) << width;
      long second = (values[index - 2] - base) | (values[index - 3] - base) << width;
      bits.putNarrow(first | second << (2 * width), 4 * width);
    }
    for (; index >= 0; index--) {
      bits.put(values[index] - base, width);
    }
    bits.finish();
  }

  /** Appends fields to a sink. Each value must fit its width. */
  static final class Writer {
    private final ByteSink sink;
    private final byte[] bytes;
    private int position;
    private long pending;
    private int pendingWidth;

    Writer(ByteSink sink, int mostBytes) {
      this.sink = sink;
      bytes = sink.reserve(mostBytes + Long.BYTES);
      position = sink.size();
    }

    void put(long value, int width) {
      if (width > WIDEST_AT_ONCE) {
        putNarrow(value & 0xFFFF_FFFFL, 32);
        putNarrow(value >>> 32, width - 32);
      } else {
        putNarrow(value, width);
      }
    }

    void putNarrow(long value, int width) {
      long bits = pending | value << pendingWidth;
      int total = pendingWidth + width;
      Bytes.putLong(bytes, position, bits);
      position += total >>> 3;
      pending = bits >>> (total & ~7);
      pendingWidth = total & 7;
    }

    void finish() {
      sink.resize(position + (pendingWidth > 0 ? 1 : 0));
    }
  }
}
