package io.tallow.gateway.lineprotocol;

import io.tallow.model.ColumnType;
import io.tallow.model.batch.Cells;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Parses one request in a single pass, and allocates nothing for a line that resembles the last one
 * of its table. Names are predicted rather than looked up. It knows nothing of schemas.
 */
public final class LineParser {
  public static final int MAX_LINE_BYTES = 1 << 20;
  public static final int MAX_STRING_BYTES = 1 << 16;
  public static final int MAX_TAG_VALUE_BYTES = 4096;
  public static final int MAX_NAME_BYTES = Names.MAX_NAME_BYTES;
  public static final int MAX_TABLES = 10_000;
  static final int MAX_VALUES_IN_LINE = 8192;

  /** Bounds the memory of predictions, which a body of tiny names would blow up fortyfold. */
  private static final int MAX_SLOTS = 400_000;

  /** Takes what the parser finds. */
  public interface Sink {
    /** Takes a well-formed line, valid only during the call. It may throw {@link BadLine}. */
    void accept(Line line);

    /** Lines are numbered from 1. */
    void refuse(int lineNumber, String cause);

    /** Told of memory that the parser is about to take. It may throw, which ends the request. */
    default void charge(long bytes) {}

    /** Says what a table's first line will probably look like. It changes no result. */
    default @Nullable LineShape expect(Name table, int tableNumber) {
      return null;
    }
  }

  private final Body body;
  private final byte[] bytes;
  private final Precision precision;
  private final long defaultTime;
  private final Sink sink;
  private final TextScanner text;
  private final NumberScanner numbers;
  private final Names names;
  private final Unescaped unescaped = new Unescaped();
  private final Map<Name, Line> lines = new HashMap<>();

  private @Nullable Line previous;

  /** Where the line before began, or -1 if it was refused. Its tags end so far from there. */
  private int previousStart = -1;

  private int[] tagEnds = new int[4];
  private int position;
  private int slots;
  private int numberedUpTo;
  private int lineNumber = 1;

  private LineParser(Body body, Precision precision, long nowNanos, Sink sink) {
    this.body = body;
    this.bytes = body.bytes();
    this.precision = precision;
    this.defaultTime = precision.truncate(nowNanos);
    this.sink = sink;
    text = new TextScanner(body);
    numbers = new NumberScanner(body, text);
    names = new Names(body, text, sink::charge);
  }

  /** Hands each line to the sink. Lines without a timestamp get {@code nowNanos}. */
  public static void parse(Body body, Precision precision, long nowNanos, Sink sink) {
    LineParser parser = new LineParser(body, precision, nowNanos, sink);
    while (parser.position < body.length()) {
      parser.readOrRefuseLine();
    }
  }

  private void readOrRefuseLine() {
    int start = skipSpaces(text.skipByteOrderMark(position));
    if (bytes[start] == '#') {
      position = text.endOfComment(start) + 1;
    } else if (isEndOfLine(start)) {
      position = start + 1;
    } else {
      try {
        readLine(start);
      } catch (BadLine bad) {
        int end = text.endOfLine(start, false);
        if (end == LineEnds.UNKNOWN) {
          refuseLinesInDoubt(start);
          return;
        }
        int first = lineNumberOf(start);
        int more = lineNumberOf(end) - first;
        String extent = more == 0 ? "" : " (it runs on in a string for " + more + " more lines)";
        sink.refuse(first, bad.getMessage() + extent);
        position = end + 1;
      }
    }
  }

  /** Each line is refused by itself, so that the reply and the metrics count them all. */
  private void refuseLinesInDoubt(int start) {
    int end = new Readings(body, text, false).endOfDoubt(start);
    int first = lineNumberOf(start);
    int last = lineNumberOf(Math.min(end, body.length() - 1));
    sink.refuse(first, LineEnds.WHY_UNKNOWN);
    String cause = "it may be part of a string, after line " + first;
    for (int line = first + 1; line <= last; line++) {
      sink.refuse(line, cause);
    }
    position = end + 1;
  }

  private void readLine(int start) {
    unescaped.clear();
    int repeated = countRepeatedTags(start);
    previousStart = -1;
    Line line = repeated == 0 ? readTable(start) : Objects.requireNonNull(previous);
    line.repeatedTags = repeated;
    int tagCount = readTags(line, start);
    int count = readFields(line, tagCount);
    long time = readTime();
    if (position - start > MAX_LINE_BYTES) {
      throw new BadLine("the line is longer than " + MAX_LINE_BYTES + " bytes");
    }
    line.finish(tagCount, count, time);
    sink.accept(line);
    line.accepted();
    previousStart = start;
    position++;
  }

  /** Neighbouring lines often begin alike, as when each of a turbine's sensors has its own. */
  private int countRepeatedTags(int start) {
    if (previousStart < 0 || previous == null || previous.tagCount() == 0) {
      return 0;
    }
    int tagsEnd = tagEnds[previous.tagCount() - 1];
    int same = 0;
    for (long difference = 0; difference == 0 && same <= tagsEnd; ) {
      difference = Body.word(bytes, start + same) ^ Body.word(bytes, previousStart + same);
      same += Long.numberOfTrailingZeros(difference) >>> 3;
    }
    int count = 0;
    // The delimiter must be the same too. An unescaped value has not been kept.
    while (count < previous.tagCount() && tagEnds[count] < same && previous.values[count] >= 0) {
      count++;
    }
    return count;
  }

  private Line readTable(int start) {
    Line last = previous;
    Line line = last == null ? null : last.successor;
    if (line == null || !isTableAt(line.table(), start)) {
      line = lines.computeIfAbsent(names.table(start), this::firstLine);
      if (last != null) {
        last.successor = line;
      }
    }
    if (line != last) {
      previous = line;
    }
    position = start + line.table().writtenLength();
    return line;
  }

  private boolean isTableAt(Name table, int start) {
    int end = start + table.writtenLength();
    return table.isAt(bytes, start)
        && (bytes[end] == ',' || bytes[end] == ' ')
        && bytes[end - 1] != '\\';
  }

  private Line firstLine(Name table) {
    if (lines.size() >= MAX_TABLES) {
      throw new BadLine("the request writes to more than " + MAX_TABLES + " tables");
    }
    return new Line(table, lines.size(), body, unescaped, sink.expect(table, lines.size()));
  }

  private int readTags(Line line, int lineStart) {
    int slot = line.repeatedTags;
    int next = slot == 0 ? position : lineStart + tagEnds[slot - 1];
    for (; bytes[next] == ','; slot++) {
      int start = readKey(line, slot, next + 1, "tag");
      next = text.endOfPlainRun(start);
      int length = next - start;
      if (length > 0
          && length <= MAX_TAG_VALUE_BYTES
          && (bytes[next] == ',' || bytes[next] == ' ')) {
        line.values[slot] = Line.text(false, start, length);
      } else {
        next = readUnusualTagValue(line, slot, start);
      }
      line.setType(slot, ColumnType.TEXT);
      if (slot == tagEnds.length) {
        tagEnds = Arrays.copyOf(tagEnds, 2 * slot);
      }
      tagEnds[slot] = next - lineStart;
    }
    position = next;
    return slot;
  }

  private int readUnusualTagValue(Line line, int slot, int start) {
    int end = text.endOfToken(start, true);
    if (bytes[end] == '=') {
      throw badValue("tag", line, slot, "an equals sign in the value needs a backslash");
    }
    if (end == start) {
      throw badValue("tag", line, slot, "the value is missing");
    }
    text.requireUtf8(start, end);
    line.values[slot] = unescaped.add(text, start, end, ", =");
    if (line.textLength(slot) > MAX_TAG_VALUE_BYTES) {
      throw badValue("tag", line, slot, "the value is over " + MAX_TAG_VALUE_BYTES + " bytes");
    }
    return end;
  }

  private int readFields(Line line, int firstSlot) {
    int next = skipSpaces(position);
    if (isEndOfLine(next)) {
      throw new BadLine("the line has no fields");
    }
    line.hasOnlyCells = true;
    position = next;
    for (int slot = firstSlot; ; position++) {
      slot = readUsualFields(line, slot);
      if (slot < 0) {
        return ~slot;
      }
      readAnyField(line, slot++);
      if (bytes[position] != ',') {
        return slot;
      }
    }
  }

  /**
   * Reads the fields that are short numbers, with the names and types that the last line had. Gives
   * the slot of the first that is not, or the complement of the count if the fields have ended.
   */
  private int readUsualFields(Line line, int firstSlot) {
    byte[] body = bytes;
    Name[] expected = line.names;
    ColumnType[] types = line.types;
    int[] cells = line.cells;
    int next = position;
    int slot = firstSlot;
    for (; slot < expected.length; slot++) {
      Name name = expected[slot];
      if (!name.isAt(body, next)) {
        break;
      }
      int start = next + name.writtenLength();
      long word = Body.word(body, start);
      int length = NumberScanner.shortLength(word);
      int cell = shortCell(types[slot], word, length);
      byte delimiter = (byte) (word >>> (length * Byte.SIZE));
      if (cell == Cells.NONE || (delimiter != ',' && delimiter != ' ')) {
        break;
      }
      cells[slot] = cell;
      next = start + length + 1;
      if (delimiter == ' ') {
        position = next - 1;
        return ~(slot + 1);
      }
    }
    position = next;
    return slot;
  }

  private static int shortCell(ColumnType type, long word, int length) {
    if ((length & (Long.BYTES - 1)) == 0) {
      return Cells.NONE;
    }
    return type == ColumnType.DOUBLE
        ? NumberScanner.shortFloat(word, length)
        : type == ColumnType.BIGINT ? NumberScanner.shortInteger(word, length) : Cells.NONE;
  }

  private void readAnyField(Line line, int slot) {
    int start = readKey(line, slot, position, "field");
    line.cells[slot] = Cells.NONE;
    position = readValue(line, slot, start);
    line.hasOnlyCells &= line.cells[slot] != Cells.NONE;
  }

  /** Reads a key with its equals sign, and gives the position of the value. */
  private int readKey(Line line, int slot, int start, String kind) {
    if (slot == line.names.length) {
      grow(line);
    }
    Name name = line.names[slot];
    if (!name.isAt(bytes, start)) {
      name = names.key(start, kind);
      line.rename(slot, name);
    }
    return start + name.writtenLength();
  }

  private void grow(Line line) {
    if (line.names.length >= MAX_VALUES_IN_LINE) {
      throw new BadLine("the line has more than " + MAX_VALUES_IN_LINE + " tags and fields");
    }
    if (slots > MAX_SLOTS) {
      throw new BadLine(
          "the request's tables have more than " + MAX_SLOTS / 2 + " columns together");
    }
    slots += line.names.length;
    line.grow();
  }

  private int readValue(Line line, int slot, int start) {
    try {
      if (bytes[start] == '"') {
        return readString(line, slot, start + 1);
      }
      int end = numbers.readValue(start);
      line.values[slot] = numbers.bits();
      line.cells[slot] = numbers.cell();
      line.setType(slot, numbers.type());
      return end;
    } catch (BadLine bad) {
      throw badValue("field", line, slot, String.valueOf(bad.getMessage()));
    }
  }

  private int readString(Line line, int slot, int start) {
    int plainEnd = text.endOfPlainString(start);
    int end = text.closingQuote(plainEnd);
    if (end < 0) {
      throw new BadLine("the string is not closed, or has a quote without a backslash");
    }
    if (end == plainEnd) {
      line.values[slot] = Line.text(false, start, end - start);
    } else {
      text.requireUtf8(start, end);
      line.values[slot] = unescaped.add(text, start, end, "\"\\");
    }
    if (line.textLength(slot) > MAX_STRING_BYTES) {
      throw new BadLine("the string is longer than " + MAX_STRING_BYTES + " bytes");
    }
    line.setType(slot, ColumnType.TEXT);
    return end + 1;
  }

  /** Reads the rest of the line, and stops on its line ending. */
  private long readTime() {
    int start = skipSpaces(position);
    if (isEndOfLine(start)) {
      position = start;
      return defaultTime;
    }
    position = skipSpaces(numbers.readTimestamp(start));
    if (!isEndOfLine(position)) {
      throw new BadLine("there is more after the timestamp");
    }
    if (!precision.canScale(numbers.bits())) {
      throw new BadLine(
          "the timestamp "
              + numbers.bits()
              + " is outside the years 1677 to 2262; check precision");
    }
    return precision.toNanos(numbers.bits());
  }

  private static BadLine badValue(String kind, Line line, int slot, String cause) {
    return new BadLine(kind + " '" + line.name(slot).text() + "': " + cause);
  }

  private int skipSpaces(int start) {
    int next = start;
    while (bytes[next] == ' ') {
      next++;
    }
    return next;
  }

  private boolean isEndOfLine(int at) {
    return bytes[at] == '\n' || (bytes[at] == '\r' && bytes[at + 1] == '\n');
  }

  /** Counts newlines only when a line is refused, so good requests do not pay for it. */
  private int lineNumberOf(int start) {
    for (; numberedUpTo < start; numberedUpTo++) {
      lineNumber += bytes[numberedUpTo] == '\n' ? 1 : 0;
    }
    return lineNumber;
  }
}
