package io.tallow.gateway.lineprotocol;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.util.regex.Pattern;

/** Knows where names, tag values and strings end, and how they are escaped. */
final class TextScanner {
  private static final long ONES = 0x0101_0101_0101_0101L;
  private static final long HIGH_BITS = 0x8080_8080_8080_8080L;
  private static final int MAX_QUOTED_BYTES = 40;

  private static final String KEY = ",(?:\\\\[, =]|[^, =])++=";
  private static final String OPEN_STRING = "\"(?:\\\\.?|[^\"\\\\])*+";

  /** What may follow a string on its line, good or bad: fields, then a time or an open string. */
  private static final Pattern REST_OF_LINE =
      Pattern.compile(
          "(?:%s(?:%s\"|[^, \"]++))*+(?: *+[^ \"=]*+ *+|%1$s%2$s)".formatted(KEY, OPEN_STRING),
          Pattern.DOTALL);

  private final byte[] bytes;
  private final int length;
  private final ByteBuf buffer;

  TextScanner(Body body) {
    bytes = body.bytes();
    length = body.length();
    buffer = Unpooled.wrappedBuffer(bytes);
  }

  /**
   * Skips, eight at a time, the ASCII bytes that can be neither a delimiter nor an escape. Most tag
   * values end right there.
   */
  int endOfPlainRun(int start) {
    for (int position = start; ; position += Long.BYTES) {
      long word = Body.word(bytes, position);
      // A byte that borrows in these subtractions can only mark later bytes, so the first is exact.
      long stops =
          (word | (word - '-' * ONES) | matches(word, '=') | matches(word, '\\')) & HIGH_BITS;
      if (stops != 0) {
        return position + (Long.numberOfTrailingZeros(stops) >>> 3);
      }
    }
  }

  /** Finds the first unescaped comma, space, newline or, if asked, equals sign. */
  int endOfToken(int start, boolean stopAtEquals) {
    for (int position = endOfPlainRun(start); ; position = endOfPlainRun(position + 1)) {
      byte next = bytes[position];
      boolean delimiter = next == ',' || next == ' ' || (next == '=' && stopAtEquals);
      if (next == '\n' || (delimiter && (position == start || bytes[position - 1] != '\\'))) {
        return position;
      }
    }
  }

  /** Skips the ASCII bytes of a string that are neither a quote, a backslash nor a newline. */
  int endOfPlainString(int start) {
    for (int position = start; ; position += Long.BYTES) {
      long word = Body.word(bytes, position);
      long stops =
          (word | matches(word, '"') | matches(word, '\\') | matches(word, '\n')) & HIGH_BITS;
      if (stops != 0) {
        return position + (Long.numberOfTrailingZeros(stops) >>> 3);
      }
    }
  }

  /** Sets the high bit of the first byte that equals this one. */
  private static long matches(long word, char wanted) {
    return (word ^ (wanted * ONES)) - ONES;
  }

  /**
   * Finds the quote that closes a string whose content begins at {@code start}, or gives -1 or
   * {@link LineEnds#UNKNOWN}. The next quote after a string that was cut off belongs to another
   * line, and does not close it.
   */
  int closingQuote(int start) {
    int quote = nextQuote(start);
    if (quote <= start || nextLineBreak(start, quote) == quote) {
      return quote;
    }
    if (!endsWell(quote)) {
      return -1;
    }
    return followsFieldName(quote) ? LineEnds.UNKNOWN : quote;
  }

  private boolean endsWell(int quote) {
    int count = nextLineBreak(quote, length) - quote - 1;
    return REST_OF_LINE.matcher(new String(bytes, quote + 1, count, ISO_8859_1)).matches();
  }

  /** A name stands between a space or a comma and one equals sign, which base64's end does not. */
  private boolean followsFieldName(int quote) {
    if (bytes[quote - 1] != '=') {
      return false;
    }
    for (int position = quote - 2; position > 0; position--) {
      byte before = bytes[position];
      if (before == '\n' || before == '\r') {
        return false;
      }
      if ((before == ' ' || before == ',' || before == '=') && bytes[position - 1] != '\\') {
        return before != '=' && position < quote - 2 && !isIndentation(position);
      }
    }
    return false;
  }

  /** A field's name follows its table's, so a line's first word is none. */
  private boolean isIndentation(int last) {
    int position = last;
    while (position > 0 && bytes[position] == ' ') {
      position--;
    }
    return bytes[position] == '\n';
  }

  /** Gives {@code end} if there is none before it. */
  int nextLineBreak(int start, int end) {
    int position = start;
    while (position < end && bytes[position] != '\n' && bytes[position] != '\r') {
      position++;
    }
    return position;
  }

  /** Finds the next unescaped quote, if a value could end with it, or gives -1. */
  int nextQuote(int start) {
    for (int position = start; position < length; position++) {
      if (bytes[position] == '"') {
        return endsValue(bytes[position + 1]) ? position : -1;
      }
      if (bytes[position] == '\\') {
        position++;
      }
    }
    return -1;
  }

  static boolean endsValue(byte next) {
    return next == ',' || next == ' ' || next == '\n' || next == '\r';
  }

  /**
   * Finds the end of a line, good or bad. Newlines inside a well-formed string are passed over, or
   * its text could be taken for further lines. An unclosed quote hides nothing. It may give {@link
   * LineEnds#UNKNOWN}.
   */
  int endOfLine(int start, boolean stopAtReturn) {
    int position = nextStringOrEnd(start, false, stopAtReturn);
    while (bytes[position] == '"') {
      int quote = closingQuote(position + 1);
      if (quote == LineEnds.UNKNOWN) {
        return quote;
      }
      position = nextStringOrEnd(Math.max(position, quote) + 1, true, stopAtReturn);
    }
    return position;
  }

  /** Finds the next quote that opens a field's string, or else the next line break. */
  int nextStringOrEnd(int start, boolean startsInFields, boolean stopAtReturn) {
    boolean inFields = startsInFields;
    int position = start;
    for (; bytes[position] != '\n' && !(stopAtReturn && bytes[position] == '\r'); position++) {
      if (position > start && bytes[position - 1] == '\\') {
        continue;
      }
      inFields |= bytes[position] == ' ';
      if (inFields && bytes[position] == '=' && bytes[position + 1] == '"') {
        return position + 1;
      }
    }
    return position;
  }

  /**
   * Files from Windows start with one, and may have been joined. It is no part of a table's name.
   */
  int skipByteOrderMark(int start) {
    return (Body.word(bytes, start) & 0xFF_FFFF) == 0xBF_BBEF ? start + 3 : start;
  }

  int endOfComment(int start) {
    return buffer.indexOf(start, length + 1, (byte) '\n');
  }

  /** Copies text without the backslashes that precede {@code escapable}, and gives its length. */
  int unescape(int start, int end, String escapable, byte[] target, int offset) {
    int written = offset;
    for (int position = start; position < end; position++) {
      if (bytes[position] == '\\'
          && position + 1 < end
          && escapable.indexOf(bytes[position + 1]) >= 0) {
        position++;
      }
      target[written++] = bytes[position];
    }
    return written - offset;
  }

  void requireUtf8(int start, int end) {
    if (!ByteBufUtil.isText(buffer, start, end - start, UTF_8)) {
      throw new BadLine(quote(start, end) + " is not valid UTF-8");
    }
  }

  /** Shows the start of some input in an error message. */
  String quote(int start, int end) {
    int shown = Math.min(end - start, MAX_QUOTED_BYTES);
    return "'" + new String(bytes, start, shown, UTF_8) + (shown < end - start ? "...'" : "'");
  }
}
