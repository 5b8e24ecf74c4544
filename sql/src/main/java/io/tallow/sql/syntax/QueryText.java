package io.tallow.sql.syntax;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * A statement's text, cut into what looks like its literals and the rest. Statements of one shape
 * differ only in those.
 *
 * <p>The cut is quick, and knows nothing of comments or escapes. A piece counts as a literal only
 * once the parser has been seen to read exactly that piece as one. Any other must repeat as it is.
 */
public final class QueryText {
  private static final int LONGEST_NUMBER = 64;

  private final String sql;
  private final String shape;
  private final List<String> pieces = new ArrayList<>();
  private final IntArrayList starts = new IntArrayList();

  public QueryText(String sql) {
    this.sql = sql;
    StringBuilder rest = new StringBuilder(sql.length());
    int copied = 0;
    for (int at = 0; at < sql.length(); ) {
      char first = sql.charAt(at);
      boolean isString = first == '\'';
      int end = isString ? endOfString(at) : isDigit(first) ? endOfNumber(at) : -1;
      if (end < 0) {
        at = endOfWord(at);
        continue;
      }
      starts.add(at);
      pieces.add(
          isString ? sql.substring(at + 1, end - 1).replace("''", "'") : sql.substring(at, end));
      rest.append(sql, copied, at).append(isString ? "''" : "0");
      copied = end;
      at = end;
    }
    shape = rest.append(sql, copied, sql.length()).toString();
  }

  public String sql() {
    return sql;
  }

  /** The text with an empty string or a zero in the place of each piece. */
  public String shape() {
    return shape;
  }

  /** The strings without their quotes, and the numbers. */
  public List<String> pieces() {
    return pieces;
  }

  /** The position of the piece that starts at an offset of the text, or a negative number. */
  public int pieceAt(int offset) {
    return Arrays.binarySearch(starts.elements(), 0, starts.size(), offset);
  }

  private int endOfString(int start) {
    int quote = sql.indexOf('\'', start + 1);
    while (quote >= 0 && sql.startsWith("'", quote + 1)) {
      quote = sql.indexOf('\'', quote + 2);
    }
    return quote < 0 ? -1 : quote + 1;
  }

  private int endOfNumber(int start) {
    int end = endOfDigits(start);
    end = sql.startsWith(".", end) ? endOfDigits(end + 1) : end;
    // What follows could join a number of another form.
    boolean standsAlone =
        end == sql.length() || !(isOfWord(sql.charAt(end)) || sql.charAt(end) == '.');
    return standsAlone && end - start <= LONGEST_NUMBER ? end : -1;
  }

  private int endOfDigits(int start) {
    int end = start;
    while (end < sql.length() && isDigit(sql.charAt(end))) {
      end++;
    }
    return end;
  }

  private int endOfWord(int start) {
    if (sql.charAt(start) == '\'') {
      return sql.length();
    }
    int end = start;
    while (end < sql.length() && isOfWord(sql.charAt(end))) {
      end++;
    }
    return Math.max(end, start + 1);
  }

  private static boolean isDigit(char character) {
    return character >= '0' && character <= '9';
  }

  private static boolean isOfWord(char character) {
    int letter = character | ' ';
    return (letter >= 'a' && letter <= 'z')
        || isDigit(character)
        || character == '_'
        || character == '$'
        || character >= 0x80;
  }
}
