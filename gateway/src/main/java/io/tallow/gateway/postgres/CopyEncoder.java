package io.tallow.gateway.postgres;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tallow.model.bytes.ByteSink;
import io.tallow.model.expression.ValueType;
import io.tallow.model.expression.Vector;
import io.tallow.sql.api.ResultColumn;
import io.tallow.sql.syntax.CopyFormat;
import java.nio.charset.StandardCharsets;
import java.time.ZoneId;
import java.util.List;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** Writes the rows of a COPY TO, with the values that a query would give. */
final class CopyEncoder implements RowWriter {
  /** The signature, no flags and no extension. */
  static final String BINARY_HEADER = "PGCOPY\n\377\r\n\0" + "\0".repeat(2 * Integer.BYTES);

  /** In the text format, each of these is a backslash and the letter in the same place. */
  static final String ESCAPED = "\b\f\n\r\t\013";

  static final String ESCAPES = "bfnrtv";

  private final List<ResultColumn> columns;
  private final CopyFormat format;

  private final RowEncoder encoder;
  private final boolean[] alwaysQuoted;
  private final StringBuilder line = new StringBuilder();

  /** Clients expect the binary header in the message of the first row. */
  private boolean lacksHeader;

  CopyEncoder(List<ResultColumn> columns, CopyFormat format, ZoneId zone) {
    this.columns = columns;
    this.format = format;

    encoder = new RowEncoder(columns, List.of(true), zone);
    alwaysQuoted = format.forceQuote().among(columns.stream().map(ResultColumn::name).toList());
    lacksHeader = format.kind() == CopyFormat.Kind.BINARY;
  }

  byte[] header() {
    return format.header() == CopyFormat.Header.NONE
        ? new byte[0]
        : line(column -> columns.get(column).name(), new boolean[columns.size()]);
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
      byte[] bytes =
          line(column -> text(columns.get(column).type(), values[column], row), alwaysQuoted);
      output.put(bytes, 0, bytes.length);
    }
    RowEncoder.setLength(output, message, output.size() - message);
  }

  private @Nullable String text(ValueType type, Vector values, int row) {
    if (values.isNull(row)) {
      return null;
    }
    String text = encoder.text(type, values, row);
    return type == ValueType.BOOLEAN ? text.substring(0, 1) : text;
  }

  private byte[] line(IntFunction<@Nullable String> cells, boolean[] quoted) {
    line.setLength(0);
    for (int column = 0; column < columns.size(); column++) {
      String cell = cells.apply(column);
      if (cell == null) {
        line.append(format.nullText());
      } else if (format.kind() == CopyFormat.Kind.TEXT) {
        appendEscaped(cell);
      } else if (quoted[column] || needsQuotes(cell)) {
        appendQuoted(cell);
      } else {
        line.append(cell);
      }
      line.append(column == columns.size() - 1 ? '\n' : format.delimiter());
    }
    return line.toString().getBytes(UTF_8);
  }

  private void appendEscaped(String cell) {
    for (int i = 0; i < cell.length(); i++) {
      char next = cell.charAt(i);
      int escape = next < ' ' ? ESCAPED.indexOf(next) : -1;
      if (escape >= 0 || next == '\\' || next == format.delimiter()) {
        line.append('\\');
      }
      line.append(escape >= 0 ? ESCAPES.charAt(escape) : next);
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
    line.append(format.quote());
    for (int i = 0; i < cell.length(); i++) {
      char next = cell.charAt(i);
      if (next == format.quote() || next == format.escape()) {
        line.append(format.escape());
      }
      line.append(next);
    }
    line.append(format.quote());
  }
}
