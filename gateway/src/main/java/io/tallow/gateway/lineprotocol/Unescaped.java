package io.tallow.gateway.lineprotocol;

import java.util.Arrays;

/** Holds those texts of the current line that had escapes, and so cannot be read from the body. */
final class Unescaped {
  private byte[] bytes = new byte[0];
  private int length;

  byte[] bytes() {
    return bytes;
  }

  void clear() {
    length = 0;
  }

  /** Stores a text without its escapes, and gives its place as {@link Line#text} packs it. */
  long add(TextScanner text, int start, int end, String escapable) {
    int needed = length + end - start + Body.PADDING;
    if (needed > bytes.length) {
      bytes = Arrays.copyOf(bytes, 2 * needed);
    }
    int offset = length;
    length += text.unescape(start, end, escapable, bytes, offset);
    return Line.text(true, offset, length - offset);
  }
}
