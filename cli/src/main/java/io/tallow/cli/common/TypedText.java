package io.tallow.cli.common;

import java.io.IOException;

/** Arguments and lines of a terminal, which are decoded before the command sees them. */
public final class TypedText {
  private static final char REPLACEMENT = '\uFFFD';

  private TypedText() {}

  /** Bytes that the locale's encoding lacks all arrive as one character, so keys would merge. */
  public static void requireDecoded(String text) throws IOException {
    if (text.indexOf(REPLACEMENT) >= 0) {
      throw new IOException(
          "'%s' holds bytes that are not %s text; set the locale to the terminal's encoding"
              .formatted(text, System.getProperty("native.encoding")));
    }
  }
}
