package io.tallow.wire.netty;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.tallow.wire.layout.Source;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** One of the {@link Frames} that has arrived, without its length. It is valid only briefly. */
final class Frame implements Source.Message {
  /** The call id, and the byte that marks a failure. */
  private static final int MESSAGE = Long.BYTES + 1;

  private final byte[] bytes;
  private final int start;
  private final int length;

  /** If this holds the frame, the array has only its beginning. */
  private final @Nullable ByteBuf pieces;

  Frame(byte[] bytes, int start, int length) {
    this.bytes = bytes;
    this.start = start;
    this.length = length;
    pieces = null;
  }

  Frame(ByteBuf slice) {
    pieces = slice;
    start = 0;
    length = slice.readableBytes();
    bytes = ByteBufUtil.getBytes(slice, 0, Math.min(length, MESSAGE + Integer.BYTES));
  }

  long callId() {
    return number(0, Long.BYTES);
  }

  boolean isCancel() {
    return length == Long.BYTES;
  }

  boolean isFailure() {
    return number(Long.BYTES, 1) != 0;
  }

  byte[] whole() {
    return range(0, length);
  }

  @Override
  public byte[] copy(int offset, int count) {
    return range(MESSAGE + offset, count);
  }

  @Override
  public int firstInt() {
    return (int) number(MESSAGE, Integer.BYTES);
  }

  private byte[] range(int offset, int count) {
    Objects.checkFromIndexSize(offset, count, length);
    byte[] copy = new byte[count];
    if (pieces == null) {
      System.arraycopy(bytes, start + offset, copy, 0, count);
    } else {
      pieces.getBytes(offset, copy);
    }
    return copy;
  }

  private long number(int offset, int size) {
    return Source.numberAt(bytes, start + Objects.checkFromIndexSize(offset, size, length), size);
  }
}
