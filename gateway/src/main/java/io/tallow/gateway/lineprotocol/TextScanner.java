package io.tallow.gateway.lineprotocol;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.util.Arrays;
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

  private static final Pattern ENDS_IN_TIMESTAMP =
      Pattern.compile("(?:,.*[^ ])? ++-?\\d++ *+", Pattern.DOTALL);

  /** Past this many quotes in a row that could each open or close, a string counts as whole. */
  private static final int MOST_DOUBTFUL_QUOTES = 16;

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
   * Finds the quote that closes a string whose content begins at {@code start}, or gives -1. The
   * next quote after a string that was cut off belongs to another line, and does not close it.
   */
  int closingQuote(int start) {
    int quote = nextQuote(start);
    boolean onLaterLine = quote > start && nextLineBreak(start, quote) < quote;
    return onLaterLine && (!endsWell(quote) || opensString(quote, start)) ? -1 : quote;
  }

  private boolean endsWell(int quote) {
    return isFollowedBy(REST_OF_LINE, quote);
  }

  private boolean isFollowedBy(Pattern rest, int quote) {
    int count = nextLineBreak(quote, length) - quote - 1;
    return rest.matcher(new String(bytes, quote + 1, count, ISO_8859_1)).matches();
  }

  /**
   * Whether a quote that could close the string at {@code start} opens another. Supposing that it
   * closes, the later quotes must pair up. It opens if one is left over that could close a string.
   */
  private boolean opensString(int quote, int start) {
    int closing = quote;
    for (int count = 0; count < MOST_DOUBTFUL_QUOTES && followsFieldName(closing); count += 2) {
      int next = nextQuote(closing + 1);
      if (next < 0 || !endsWell(next)) {
        return false;
      }
      boolean isInComment = isInComment(next, closing);
      if (!isInComment && !followsFieldName(next)) {
        return closing == quote || startsLine(quote, start);
      }
      closing = isInComment ? -1 : nextQuote(next + 1);
      if (closing < 0 || !endsWell(closing)) {
        // A comment may hold a lone quote, and the later line may be the one that was cut.
        return startsLine(quote, start);
      }
    }
    return false;
  }

  /**
   * Whether a quote's line is too much like a line of its own to be the end of a text: it names the
   * same table as the line at {@code start}, or has a timestamp only if the quote opens a string.
   */
  private boolean startsLine(int quote, int start) {
    int first = startOfLine(start, 0);
    int own = startOfLine(quote, start);
    return Arrays.equals(bytes, first, endOfToken(first, false), bytes, own, endOfToken(own, false))
        || (!isFollowedBy(ENDS_IN_TIMESTAMP, quote)
            && isFollowedBy(ENDS_IN_TIMESTAMP, nextQuote(quote + 1)));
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
        return before != '=' && position < quote - 2;
      }
    }
    return false;
  }

  /** Whether the position's line begins after {@code earliest}, and with a comment's mark. */
  private boolean isInComment(int position, int earliest) {
    return bytes[startOfLine(position, earliest)] == '#';
  }

  private int startOfLine(int position, int earliest) {
    int start = position;
    while (start > earliest && bytes[start - 1] != '\n' && bytes[start - 1] != '\r') {
      start--;
    }
    while (bytes[start] == ' ') {
      start++;
    }
    return start;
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
  private int nextQuote(int start) {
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
   * its text could be taken for further lines. An unclosed quote hides nothing.
   */
  int endOfLine(int start, boolean stopAtReturn) {
    boolean inFields = false;
    int position = start;
    for (; bytes[position] != '\n' && !(stopAtReturn && bytes[position] == '\r'); position++) {
      if (position > start && bytes[position - 1] == '\\') {
        continue;
      }
      inFields |= bytes[position] == ' ';
      if (inFields && bytes[position] == '=' && bytes[position + 1] == '"') {
        position = Math.max(position, closingQuote(position + 2));
      }
    }
    return position;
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
