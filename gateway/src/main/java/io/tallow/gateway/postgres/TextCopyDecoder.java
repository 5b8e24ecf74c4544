package io.tallow.gateway.postgres;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tallow.model.bytes.ByteSink;
import io.tallow.sql.syntax.CopyFormat;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Reads the text and CSV formats of COPY. */
final class TextCopyDecoder extends CopyDecoder {
  private static final byte[] END = {'\\', '.'};

  private final CopyFormat format;
  private final List<String> names;
  private final boolean csv;
  private final byte[] nullText;
  private final boolean[] forceNull;
  private final boolean[] forceNotNull;
  private final ByteSink cell = new ByteSink(64);
  private boolean inQuotes;
  private boolean escaped;
  private boolean afterReturn;
  private boolean hasLoneReturn;
  private boolean hasLineFeed;

  TextCopyDecoder(CopyFormat format, List<String> names) {
    this.format = format;
    this.names = names;
    csv = format.kind() == CopyFormat.Kind.CSV;
    nullText = format.nullText().getBytes(UTF_8);
    forceNull = format.forceNull().among(names);
    forceNotNull = format.forceNotNull().among(names);
  }

  @Override
  void add(byte[] bytes, Consumer<List<@Nullable String>> taker) {
    for (byte next : bytes) {
      boolean secondHalf = afterReturn && next == '\n';
      boolean endsLine = (next == '\n' || next == '\r') && !inQuotes && !escaped;
      hasLoneReturn |= afterReturn && !secondHalf;
      hasLineFeed |= endsLine && next == '\n';
      if (hasLoneReturn && hasLineFeed) {
        throw malformed(
            "some lines end in a carriage return and others in a line feed; in a value, "
                + (csv ? "put them in quotes" : "write \\r and \\n"));
      }
      afterReturn = false;
      if (secondHalf) {
        continue;
      }
      if (endsLine) {
        afterReturn = next == '\r';
        endLine(taker);
        continue;
      }
      pending.putByte(next);
      checkLength(pending.size());
      if (csv && next == format.quote() && !escaped) {
        inQuotes = !inQuotes;
      }
      escaped =
          !escaped
              && (csv
                  ? inQuotes && next == format.escape() && next != format.quote()
                  : next == '\\');
    }
  }

  @Override
  void finish(Consumer<List<@Nullable String>> taker) {
    if (inQuotes) {
      throw malformed("unterminated CSV quoted field");
    }
    if (pending.size() > 0) {
      endLine(taker);
    }
  }

  private void endLine(Consumer<List<@Nullable String>> taker) {
    requireOpen();
    if (spells(0, pending.size(), END)) {
      ended = true;
    } else if (rows > 0 || format.header() == CopyFormat.Header.NONE) {
      taker.accept(cells());
    } else if (format.header() == CopyFormat.Header.MATCH && !cells().equals(names)) {
      throw malformed("the header does not name the columns " + String.join(", ", names));
    }
    rows++;
    pending.resize(0);
  }

  private List<@Nullable String> cells() {
    List<@Nullable String> cells = new ArrayList<>(names.size());
    for (int start = 0; start <= pending.size(); ) {
      int column = cells.size();
      if (column == names.size()) {
        throw malformed("extra data after last expected column");
      }
      cell.resize(0);
      int end = csv ? readQuoted(start) : readEscaped(start);
      byte[] value = Arrays.copyOf(cell.array(), cell.size());
      boolean isNull =
          spells(start, end, nullText)
              ? !forceNotNull[column]
              : forceNull[column] && Arrays.equals(value, nullText);
      cells.add(isNull ? null : Message.decodeText(value));
      start = end + 1;
    }
    if (cells.size() < names.size()) {
      throw malformed("missing data for column \"" + names.get(cells.size()) + "\"");
    }
    return cells;
  }

  private boolean spells(int from, int to, byte[] text) {
    return Arrays.equals(pending.array(), from, to, text, 0, text.length);
  }

  /** Reads one cell of CSV, and returns where it ends. */
  private int readQuoted(int start) {
    byte[] line = pending.array();
    boolean quoted = false;
    int at = start;
    while (at < pending.size() && (quoted || line[at] != format.delimiter())) {
      byte next = line[at++];
      if (quoted
          && next == format.escape()
          && at < pending.size()
          && (line[at] == format.quote() || line[at] == format.escape())) {
        cell.putByte(line[at++]);
      } else if (next == format.quote()) {
        quoted = !quoted;
      } else {
        cell.putByte(next);
      }
    }
    return at;
  }

  /** Reads one cell of the text format, and returns where it ends. */
  private int readEscaped(int start) {
    byte[] line = pending.array();
    int at = start;
    while (at < pending.size() && line[at] != format.delimiter()) {
      byte next = line[at++];
      if (next != '\\') {
        cell.putByte(next);
      } else if (at == pending.size()) {
        break;
      } else if (line[at] == '.') {
        throw malformed("the end-of-copy marker \\. is not alone on its line");
      } else if (digitAt(at, 8) >= 0) {
        at = readCode(at, 8, 3);
      } else if (line[at] == 'x' && digitAt(at + 1, 16) >= 0) {
        at = readCode(at + 1, 16, 2);
      } else {
        int escape = CopyEncoder.ESCAPES.indexOf(line[at]);
        cell.putByte(escape < 0 ? line[at] : CopyEncoder.ESCAPED.charAt(escape));
        at++;
      }
    }
    return at;
  }

  private int readCode(int start, int radix, int mostDigits) {
    int code = 0;
    int at = start;
    while (at < start + mostDigits && digitAt(at, radix) >= 0) {
      code = code * radix + digitAt(at++, radix);
    }
    cell.putByte(code);
    return at;
  }

  private int digitAt(int at, int radix) {
    return at < pending.size() ? Character.digit(pending.array()[at], radix) : -1;
  }
}
