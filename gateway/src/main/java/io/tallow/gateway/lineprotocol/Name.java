package io.tallow.gateway.lineprotocol;

import java.util.Arrays;

/** A table, tag or field name, prepared so that recognising it again takes two comparisons. */
public final class Name {
  private static final int HEAD_BYTES = 2 * Long.BYTES;

  /** Matches nothing. */
  static final Name UNSEEN = new Name("", new byte[0], -1, false);

  private final String text;
  private final byte[] written;
  private final int number;
  private final boolean isPredictable;
  private final int length;
  private final long firstWord;
  private final long firstMask;
  private final long secondWord;
  private final long secondMask;

  /** {@code written} is the name with its escapes, and for a key with its equals sign. */
  Name(String text, byte[] written, int number, boolean isPredictable) {
    this.isPredictable = isPredictable;
    this.number = number;
    this.text = text;
    this.written = written;
    this.length = written.length;
    byte[] head = Arrays.copyOf(written, HEAD_BYTES);
    firstWord = isPredictable ? Body.word(head, 0) : -1;
    secondWord = Body.word(head, Long.BYTES);
    firstMask = isPredictable ? maskOf(length) : 0;
    secondMask = maskOf(length - Long.BYTES);
  }

  private static long maskOf(int bytes) {
    return bytes >= Long.BYTES ? -1L : (1L << (Byte.SIZE * Math.max(bytes, 0))) - 1;
  }

  public String text() {
    return text;
  }

  /** Tells the keys of one request apart. They are numbered from 0, and a remembered one has -1. */
  public int number() {
    return number;
  }

  Name withoutNumber() {
    return number < 0 ? this : new Name(text, written, -1, isPredictable);
  }

  int writtenLength() {
    return length;
  }

  boolean isAt(byte[] bytes, int position) {
    long difference =
        ((Body.word(bytes, position) & firstMask) ^ firstWord)
            | ((Body.word(bytes, position + Long.BYTES) & secondMask) ^ secondWord);
    return difference == 0 && (length <= HEAD_BYTES || tailIsAt(bytes, position));
  }

  private boolean tailIsAt(byte[] bytes, int position) {
    int end = position + length;
    return end <= bytes.length
        && Arrays.equals(bytes, position + HEAD_BYTES, end, written, HEAD_BYTES, length);
  }
}
