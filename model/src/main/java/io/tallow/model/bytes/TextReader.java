package io.tallow.model.bytes;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;

/** Decodes UTF-8, giving the same String again while the bytes repeat. They must not change. */
public final class TextReader {
  private byte[] previousBytes = {};
  private int previousOffset;
  private int previousEnd;
  private String previous = "";

  public String read(byte[] bytes, int offset, int length) {
    if (!Arrays.equals(
        bytes, offset, offset + length, previousBytes, previousOffset, previousEnd)) {
      previousBytes = bytes;
      previousOffset = offset;
      previousEnd = offset + length;
      previous = new String(bytes, offset, length, UTF_8);
    }
    return previous;
  }

  /** Returns what a string's characters take: two bytes each, unless all are Latin. */
  public static long heapBytesOf(String text) {
    for (int i = 0; i < text.length(); i++) {
      if (text.charAt(i) > 0xFF) {
        return 2L * text.length();
      }
    }
    return text.length();
  }
}
