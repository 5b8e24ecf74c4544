package io.tallow.transfer;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tallow.gateway.lineprotocol.Body;
import io.tallow.gateway.lineprotocol.LineEnds;
import io.tallow.gateway.lineprotocol.LineParser;
import io.tallow.model.ColumnType;
import io.tallow.model.Declaration;
import java.util.List;

/** Writes a table's rows as line protocol. */
final class LineWriter {

  private static final int USUAL_LINE_LENGTH = 160;

  private final TableShape shape;
  private final String measurement;
  private final List<String> tagKeys;
  private final List<String> fieldKeys;
  private final boolean namesFit;

  LineWriter(TableShape shape) {
    this.shape = shape;
    measurement = escapeTable(shape.name());
    tagKeys = shape.tagNames().stream().map(tag -> "," + escape(tag) + "=").toList();
    fieldKeys = shape.fields().stream().map(field -> escapeField(field.name()) + "=").toList();
    namesFit =
        shape.time() != null
            // The parser skips a comment, and a byte order mark.
            && !shape.name().startsWith("#")
            && !shape.name().startsWith("\uFEFF")
            && fitsName(shape.name())
            && shape.columnNames().stream().allMatch(LineWriter::fitsName);
  }

  /**
   * Returns the empty string if line protocol cannot say the row: it has no field, a number that is
   * not finite, a tag that is empty, ends in a backslash or holds a control character, something
   * that is too long, a text that would look cut off, or a NULL that would become its column's
   * default.
   */
  String write(Row row) {
    var line = new StringBuilder(USUAL_LINE_LENGTH).append(measurement);
    if (!namesFit || !appendTags(line, row) || !appendFields(line, row)) {
      return "";
    }
    String text = line.append(' ').append(row.nanos()).append('\n').toString();
    return isWithin(text, LineParser.MAX_LINE_BYTES) ? text : "";
  }

  private boolean appendTags(StringBuilder lines, Row row) {
    for (int index = 0; index < tagKeys.size(); index++) {
      String tag = row.tags().get(index);
      if (tag != null) {
        if (!fits(tag) || !isWithin(tag, LineParser.MAX_TAG_VALUE_BYTES)) {
          return false;
        }
        lines.append(tagKeys.get(index)).append(escape(tag));
      } else if (shape.tags().get(index).hasDefault()) {
        return false;
      }
    }
    return true;
  }

  private boolean appendFields(StringBuilder lines, Row row) {
    char separator = ' ';
    for (int index = 0; index < fieldKeys.size(); index++) {
      String value = row.fields().get(index);
      TableColumn field = shape.fields().get(index);
      if (value == null) {
        if (field.hasDefault()) {
          return false;
        }
        continue;
      }
      ColumnType stored = field.stored().type();
      if (stored == ColumnType.DOUBLE && (value.contains("NaN") || value.endsWith("y"))) {
        return false;
      }
      if (!isWithin(value, LineParser.MAX_STRING_BYTES)) {
        return false;
      }
      lines.append(separator).append(fieldKeys.get(index));
      separator = ',';
      switch (stored) {
        case BIGINT, TIMESTAMP -> {
          Declaration.Type declared = field.stored().declaration().type();
          long count = declared == null ? Long.parseLong(value) : field.count(value);
          if (declared != null && !declared.holds(count)) {
            return false;
          }
          lines.append(count).append('i');
        }
        case UNSIGNED -> lines.append(value).append('u');
        case TEXT -> {
          String quoted = '"' + value.replace("\\", "\\\\").replace("\"", "\\\"") + '"';
          if (value.endsWith("=") && looksCutOff(quoted)) {
            return false;
          }
          lines.append(quoted);
        }
        case DOUBLE, BOOLEAN -> lines.append(value);
      }
    }
    return separator == ',';
  }

  private static boolean looksCutOff(String quoted) {
    return new LineEnds(Body.copyOf(("t f=" + quoted).getBytes(UTF_8))).find(0) == LineEnds.UNKNOWN;
  }

  private static boolean isWithin(String text, int bytes) {
    return text.length() <= bytes / 3 || text.getBytes(UTF_8).length <= bytes;
  }

  private static boolean fitsName(String name) {
    return fits(name) && isWithin(name, LineParser.MAX_NAME_BYTES);
  }

  private static boolean fits(String name) {
    for (int index = 0; index < name.length(); index++) {
      if (Character.isISOControl(name.charAt(index))) {
        return false;
      }
    }
    return !name.isEmpty() && !name.endsWith("\\");
  }

  static String escapeTable(String name) {
    return name.replaceAll("[, ]|(?<=\\\\)[=\"]", "\\\\$0");
  }

  /** A quote needs its backslash only after another. */
  private static String escapeField(String name) {
    return escape(name).replace("\\\"", "\\\\\"");
  }

  private static String escape(String name) {
    return name.replace(",", "\\,").replace(" ", "\\ ").replace("=", "\\=");
  }
}
