package io.tallow.model;

/** Cuts users' texts for messages. */
public final class Excerpts {
  private Excerpts() {}

  /** Never ends in half a surrogate pair, which no reply could encode. */
  public static String start(String text, int length) {
    return text.length() <= length
        ? text
        : text.substring(0, text.offsetByCodePoints(length - 1, 1));
  }

  /** The start, with dots if there was more. */
  public static String of(String text, int length) {
    String start = start(text, length);
    return start.length() < text.length() ? start + "..." : text;
  }
}
