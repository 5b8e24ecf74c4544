package io.tallow.sql.api;

import tools.jackson.core.io.JsonStringEncoder;

/** Spells a text in JSON, with a shortcut for plain ASCII. */
public final class JsonText {
  private static final int LONGEST_ESCAPE = "\\u0000".length();

  private JsonText() {}

  /** The most bytes that a text of this length takes, with its quotes. */
  public static int roomFor(int length) {
    return 2 + LONGEST_ESCAPE * length;
  }

  /** Writes at a position, and gives the position after what it wrote. */
  public static int write(String text, byte[] out, int at) {
    out[at] = '"';
    int length = text.length();
    for (int i = 0; i < length; i++) {
      char next = text.charAt(i);
      if (next < ' ' || next > '~' || next == '"' || next == '\\') {
        byte[] escaped = JsonStringEncoder.getInstance().quoteAsUTF8(text);
        length = escaped.length;
        System.arraycopy(escaped, 0, out, at + 1, length);
        break;
      }
      out[at + 1 + i] = (byte) next;
    }
    out[at + 1 + length] = '"';
    return at + length + 2;
  }
}
