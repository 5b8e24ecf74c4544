package io.tallow.model.expression;

import io.tallow.model.ErrorCode;
import io.tallow.model.TallowException;
import io.tallow.model.memory.Scratch;

/** Nested calls grow text and arrays exponentially, so what each call builds is capped. */
public final class TextLimits {
  private static final long LONGEST_VALUE = 1 << 22;
  private static final long MOST_IN_BATCH = 1 << 26;

  private static final int SHORT = 64;

  private TextLimits() {}

  /** Counts the work of reading a value, unless that is no more than its row stands for. */
  static void read(long characters) {
    if (characters > SHORT) {
      Scratch.work(characters);
    }
  }

  /** Call this before building a value that can be much longer than its parts. */
  public static void checkValue(long characters) {
    if (characters > LONGEST_VALUE) {
      throw new TallowException(
          ErrorCode.LIMIT_EXCEEDED,
          "an expression computes a value of more than " + LONGEST_VALUE + " characters of text");
    }
  }

  /** Counts a new value, which brings a call's values to {@code total} characters. */
  static void count(long characters, long total) {
    Scratch.chargeText(characters);
    if (total > MOST_IN_BATCH) {
      throw new TallowException(
          ErrorCode.LIMIT_EXCEEDED,
          "an expression computes more than " + MOST_IN_BATCH + " characters of text");
    }
  }

  /**
   * Refuses a text that is longer than its column allows, unless only by spaces, which are cut off.
   * A length of 0 allows any.
   */
  public static String fit(String text, long length) {
    if (length == 0 || text.codePointCount(0, text.length()) <= length) {
      return text;
    }
    int end = text.offsetByCodePoints(0, (int) length);
    if (text.chars().skip(end).anyMatch(character -> character != ' ')) {
      throw new TallowException(
          ErrorCode.TEXT_TOO_LONG, "value too long for type character varying(" + length + ")");
    }
    return text.substring(0, end);
  }
}
