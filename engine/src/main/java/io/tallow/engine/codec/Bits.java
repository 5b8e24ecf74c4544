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

  /** Returns at least {@link #WIDEST_AT_ONCE} bits from a position. */
  static long peek(byte[] bytes, long position) {
    return Bytes.getLong(bytes, (int) (position >>> 3)) >>> (position & 7);
  }

  static long get(byte[] bytes, long position, int width) {
    if (width <= WIDEST_AT_ONCE) {
      return peek(bytes, position) & ((1L << width) - 1);
    }
    return get(bytes, position, 32) | get(bytes, position + 32, width - 32) << 32;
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
