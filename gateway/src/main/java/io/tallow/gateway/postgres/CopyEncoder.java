package io.tallow.gateway.postgres;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import io.tallow.model.bytes.ByteSink;
import io.tallow.model.expression.ValueType;
import io.tallow.model.expression.Vector;
import io.tallow.sql.api.ResultColumn;
import io.tallow.sql.syntax.CopyFormat;
import java.nio.charset.StandardCharsets;
import java.time.ZoneId;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Writes the rows of a COPY TO, with the values that a query would give. */
final class CopyEncoder implements RowWriter {
  /** The signature, no flags and no extension. */
  static final String BINARY_HEADER = "PGCOPY\n\377\r\n\0" + "\0".repeat(2 * Integer.BYTES);

  /** In the text format, each of these is a backslash and the letter in the same place. */
  static final String ESCAPED = "\b\f\n\r\t\013";

  static final String ESCAPES = "bfnrtv";

  /** All that numbers, times and truth values are spelled with. */
  private static final String IN_PLAIN_VALUES = "0123456789+-.: eNaInfity";

  private final List<ResultColumn> columns;
  private final CopyFormat format;

  private final RowEncoder encoder;
  private final boolean[] alwaysQuoted;
  private final StringBuilder escaped = new StringBuilder();

  /** The columns of numbers or times that this format never quotes or escapes. */
  private final boolean[] plain;

  /** A tag repeats all through its series, so each column's last text is kept encoded. */
  private final @Nullable String[] lastText;

  private final byte[][] lastBytes;
  private final byte[] nullBytes;

  /** Clients expect the binary header in the message of the first row. */
  private boolean lacksHeader;

  CopyEncoder(List<ResultColumn> columns, CopyFormat format, ZoneId zone) {
    this.columns = columns;
    this.format = format;

    encoder = new RowEncoder(columns, List.of(true), zone);
    alwaysQuoted = format.forceQuote().among(columns.stream().map(ResultColumn::name).toList());
    lacksHeader = format.kind() == CopyFormat.Kind.BINARY;
    nullBytes = format.nullText().getBytes(UTF_8);
    lastText = new @Nullable String[columns.size()];
    lastBytes = new byte[columns.size()][];
    boolean mayClash =
        IN_PLAIN_VALUES.indexOf(format.delimiter()) >= 0
            || IN_PLAIN_VALUES.indexOf(format.quote()) >= 0
            || (nullBytes.length > 0
                && format.nullText().chars().allMatch(each -> IN_PLAIN_VALUES.indexOf(each) >= 0));
    plain = new boolean[columns.size()];
    for (int i = 0; i < plain.length; i++) {
      ValueType type = columns.get(i).type();
      plain[i] =
          !mayClash
              && !alwaysQuoted[i]
              && (type.isNumber() || type.isTimestamp() || type == ValueType.BOOLEAN);
    }
  }

  byte[] header() {
    if (format.header() == CopyFormat.Header.NONE) {
      return new byte[0];
    }
    return columns.stream()
        .map(column -> cell(column.name(), false))
        .collect(joining(String.valueOf(format.delimiter()), "", "\n"))
        .getBytes(UTF_8);
  }

  byte[] trailer() {
    return format.kind() == CopyFormat.Kind.BINARY
        ? ((lacksHeader ? BINARY_HEADER : "") + "\377\377").getBytes(StandardCharsets.ISO_8859_1)
        : new byte[0];
  }

  @Override
  public void write(Vector[] values, int row, ByteSink output) {
    output.putByte('d');
    int message = RowEncoder.beginLength(output);
    if (format.kind() == CopyFormat.Kind.BINARY) {
      if (lacksHeader) {
        BINARY_HEADER.chars().forEach(output::putByte);
        lacksHeader = false;
      }
      encoder.writeValues(values, row, output);
    } else {
      for (int column = 0; column < plain.length; column++) {
        writeCell(column, values[column], row, output);
        output.putByte(column == plain.length - 1 ? '\n' : format.delimiter());
      }
    }
    RowEncoder.setLength(output, message, output.size() - message);
  }

  private void writeCell(int column, Vector values, int row, ByteSink output) {
    if (values.isNull(row)) {
      output.put(nullBytes, 0, nullBytes.length);
    } else if (plain[column]) {
      encoder.writeText(column, values, row, output);
    } else {
      ValueType type = columns.get(column).type();
      String text = encoder.text(type, values, row);
      if (!text.equals(lastText[column])) {
        lastText[column] = text;
        String shown = type == ValueType.BOOLEAN ? text.substring(0, 1) : text;
        lastBytes[column] = cell(shown, alwaysQuoted[column]).getBytes(UTF_8);
      }
      output.put(lastBytes[column], 0, lastBytes[column].length);
    }
  }

  private String cell(String text, boolean quoted) {
    escaped.setLength(0);
    if (format.kind() == CopyFormat.Kind.TEXT) {
      appendEscaped(text);
    } else if (quoted || needsQuotes(text)) {
      appendQuoted(text);
    } else {
      return text;
    }
    return escaped.toString();
  }

  private void appendEscaped(String cell) {
    for (int i = 0; i < cell.length(); i++) {
      char next = cell.charAt(i);
      int escape = next < ' ' ? ESCAPED.indexOf(next) : -1;
      if (escape >= 0 || next == '\\' || next == format.delimiter()) {
        escaped.append('\\');
      }
      escaped.append(escape >= 0 ? ESCAPES.charAt(escape) : next);
    }
  }

  private boolean needsQuotes(String cell) {
    return cell.equals(format.nullText())
        || (columns.size() == 1 && cell.equals("\\."))
        || cell.indexOf(format.delimiter()) >= 0
        || cell.indexOf(format.quote()) >= 0
        || cell.indexOf('\n') >= 0
        || cell.indexOf('\r') >= 0;
  }

  private void appendQuoted(String cell) {
    escaped.append(format.quote());
    for (int i = 0; i < cell.length(); i++) {
      char next = cell.charAt(i);
      if (next == format.quote() || next == format.escape()) {
        escaped.append(format.escape());
      }
      escaped.append(next);
    }
    escaped.append(format.quote());
  }
}
