package io.tallow.transfer;

import static io.tallow.transfer.TransferException.quote;

import io.tallow.transfer.CsvFile.Line;
import java.io.IOException;
import java.util.BitSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Tells from a whole column whether the dash in 00:00-01:00 starts a range's end or an offset. */
final class TimeRanges {
  /** What follows the dash. */
  enum Dash {
    RANGE,
    OFFSET
  }

  private static final int DAY = 24 * 60;
  private static final int LARGEST_OFFSET = 12 * 60;
  private static final Pattern DASHED =
      Pattern.compile(
          "(?<![\\d:])(\\d\\d?):(\\d\\d)(:\\d\\d)?(\\h*[-\\u2013]\\h*)(\\d\\d?):(\\d\\d)(:\\d\\d)?$");
  private static final String DATE_AND_CLOCK = "\\d[-\\w./]{5,10}[T ]\\d\\d?:\\d\\d(?::\\d\\d)?";
  private static final Pattern DATED_RANGE =
      Pattern.compile("(" + DATE_AND_CLOCK + ")\\h*[-\\u2013]\\h*" + DATE_AND_CLOCK);

  private final BitSet starts = new BitSet();
  private final BitSet ends = new BitSet();
  private final BitSet lengths = new BitSet();
  private boolean mayBeOffset = true;
  private boolean mayBeRange = true;
  private boolean standardForm;
  private @Nullable String example;

  private TimeRanges() {}

  /** The text without the end of its range, if it has one. */
  static String start(String text) {
    Matcher parts = dashed(text);
    if (parts != null) {
      return text.substring(0, parts.start(4));
    }
    Matcher dated = DATED_RANGE.matcher(text);
    return dated.matches() ? dated.group(1) : text;
  }

  /** Reads the whole file, so ask only if a time with a dash has been seen. */
  static Dash survey(CsvHeader header) throws IOException {
    var survey = new TimeRanges();
    header
        .file()
        .read(line -> {
          if (!header.isDecoration(line)) {
            survey.observe(header.time().text(line), line);
          }
          return true;
        });
    return survey.conclusion();
  }

  /** A range has seconds at both ends or at neither. An offset has none. */
  private static @Nullable Matcher dashed(String text) {
    Matcher parts = DASHED.matcher(text);
    return parts.find() && (parts.group(3) == null) == (parts.group(7) == null) ? parts : null;
  }

  private void observe(String text, Line line) {
    Matcher parts = dashed(text);
    if (parts == null) {
      mayBeOffset &= !DATED_RANGE.matcher(text).matches();
      return;
    }
    if (example == null) {
      example = "line %d: %s".formatted(line.number(), quote(text));
    }
    int start = 60 * Integer.parseInt(parts.group(1)) + Integer.parseInt(parts.group(2));
    int end = 60 * Integer.parseInt(parts.group(5)) + Integer.parseInt(parts.group(6));
    int length = Math.floorMod(end - start, DAY);
    starts.set(start);
    ends.set(end);
    lengths.set(length);
    boolean likeOffset =
        parts.group(4).endsWith("-")
            && parts.group(7) == null
            && end <= LARGEST_OFFSET
            && end % 30 == 0;
    mayBeOffset &= likeOffset;
    mayBeRange &= !likeOffset || (length > 0 && length <= DAY / 2);
    standardForm |= parts.start() > 0 && text.charAt(parts.start() - 1) == 'T';
  }

  private Dash conclusion() throws TransferException {
    // An end that keeps step with the start is no offset, and one that stands still is no end.
    boolean offset = mayBeOffset && !(ends.cardinality() > 1 && lengths.cardinality() == 1);
    boolean range = mayBeRange && !(ends.cardinality() == 1 && starts.cardinality() > 1);
    // Only summer time moves an offset. Other ends may be those of nights, or of a 12-hour clock.
    int summer = ends.length() - 1 - ends.nextSetBit(0);
    boolean steady = ends.cardinality() == 1 || (ends.cardinality() == 2 && summer == 60);
    if (offset && ((steady && !range) || standardForm || example == null)) {
      return Dash.OFFSET;
    }
    if (range && !offset) {
      return Dash.RANGE;
    }
    throw new TransferException(
        example + " may be a range of times or end in an offset; give --dash range or offset");
  }
}
