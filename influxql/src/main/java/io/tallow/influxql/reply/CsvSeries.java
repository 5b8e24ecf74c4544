package io.tallow.influxql.reply;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Objects;
import java.util.StringJoiner;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** InfluxDB's CSV: each row begins with its series, and a blank line parts two statements. */
public final class CsvSeries extends SeriesEncoder {
  private static final Pattern NEEDS_QUOTES = Pattern.compile("^\\s|[,\"\r\n]");
  private static final Pattern SPECIAL_IN_TAG = Pattern.compile("[ ,=]");

  private byte[] start = {};
  private boolean hasRows;

  /** Its times are always numbers. */
  public CsvSeries(long epochNanos) {
    super(Math.max(1, epochNanos));
  }

  @Override
  public String mediaType() {
    return "text/csv";
  }

  @Override
  void beginSeries(boolean isFirst) {
    if (isFirst) {
      put(hasRows ? "\nname,tags" : "name,tags");
      shape.columns().forEach(column -> put("," + quoted(column)));
      out.putByte('\n');
      hasRows = true;
    }
    StringJoiner tags = new StringJoiner(",");
    int key = shape.isNameInRows() ? 1 : 0;
    for (String tag : shape.tags()) {
      String value = key(key++);
      if (!value.isEmpty()) {
        tags.add(escaped(tag) + "=" + escaped(value));
      }
    }
    String name = shape.isNameInRows() ? key(0) : Objects.requireNonNullElse(shape.name(), "");
    start = (quoted(name) + "," + quoted(tags.toString())).getBytes(UTF_8);
  }

  @Override
  void writeRows(int from, int to) {
    for (int row = from; row < to; row++) {
      put(start);
      for (Cell cell : cells) {
        out.putByte(',');
        String text = cell.text(row);
        if (text != null) {
          put(quoted(text));
        } else if (!cell.isMissing(row)) {
          out.resize(cell.write(row, out.reserve(cell.widest()), out.size()));
        }
      }
      out.putByte('\n');
    }
  }

  @Override
  void closeStatement(boolean hasSeries, @Nullable String error) {}

  /** The format has no place for an error, which must therefore fail the whole request. */
  @Override
  public boolean showsErrors() {
    return false;
  }

  @Override
  public void end() {}

  private static String quoted(String text) {
    return NEEDS_QUOTES.matcher(text).find() ? '"' + text.replace("\"", "\"\"") + '"' : text;
  }

  private static String escaped(String text) {
    return SPECIAL_IN_TAG.matcher(text).replaceAll("\\\\$0");
  }
}
