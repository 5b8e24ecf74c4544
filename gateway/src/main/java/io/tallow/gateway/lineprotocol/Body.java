package io.tallow.gateway.lineprotocol;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * A request's bytes, followed by newlines. The padding lets the parser load eight bytes at any
 * position, and stops each of its scans without a separate test for the end.
 */
public final class Body {
  /** How many spare bytes an array needs after its content. */
  public static final int PADDING = 32;

  private static final VarHandle WORDS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private final byte[] bytes;
  private final int length;

  /** Takes over an array that has {@link #PADDING} spare bytes after {@code length}. */
  public Body(byte[] bytes, int length) {
    Arrays.fill(bytes, length, length + PADDING, (byte) '\n');
    this.bytes = bytes;
    this.length = length;
  }

  public static Body copyOf(byte[] content) {
    return new Body(Arrays.copyOf(content, content.length + PADDING), content.length);
  }

  public byte[] bytes() {
    return bytes;
  }

  public int length() {
    return length;
  }

  /** Eight bytes, the first in the lowest bits. */
  static long word(byte[] bytes, int position) {
    return (long) WORDS.get(bytes, position);
  }
}
