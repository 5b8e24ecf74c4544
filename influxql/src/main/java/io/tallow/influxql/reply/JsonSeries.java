package io.tallow.influxql.reply;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tallow.sql.api.JsonText;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.StringJoiner;
import org.jspecify.annotations.Nullable;

/**
 * InfluxDB's JSON: one document, or in chunks a line for each series or so many of its rows. A
 * chunk says what goes on after it.
 */
public final class JsonSeries extends SeriesEncoder {
  private static final byte[] END_OF_SERIES = "]},".getBytes(UTF_8);
  private static final byte[] END_OF_CHUNK = "]}],\"partial\":true}]}\n".getBytes(UTF_8);

  private final long chunkRows;
  private long rowsInChunk;

  /** What stands before the name or each tag of a series, and last before its rows. */
  private byte[][] joints = {};

  /** With 0 rows in a chunk, there are no chunks. */
  public JsonSeries(long epochNanos, long chunkRows) {
    super(epochNanos);
    this.chunkRows = chunkRows;
  }

  @Override
  public String mediaType() {
    return "application/json";
  }

  private boolean isChunked() {
    return chunkRows > 0;
  }

  private void openStatement() {
    put(
        (isChunked() || statement == 0 ? "{\"results\":[" : ",")
            + "{\"statement_id\":"
            + statement);
  }

  @Override
  void beginSeries(boolean isFirst) {
    if (isFirst) {
      spellJoints();
    } else {
      put(isChunked() ? END_OF_CHUNK : END_OF_SERIES);
    }
    openSeries(isFirst || isChunked());
  }

  private void spellJoints() {
    List<String> all = new ArrayList<>();
    String name = shape.name();
    String next = name == null ? "{" : "{\"name\":" + quoted(name) + ",";
    if (shape.isNameInRows()) {
      all.add("{\"name\":");
      next = ",";
    }
    for (String tag : shape.tags()) {
      boolean isFirst = all.size() == (shape.isNameInRows() ? 1 : 0);
      all.add((isFirst ? next + "\"tags\":{" : ",") + quoted(tag) + ":");
      next = "},";
    }
    StringJoiner columns = new StringJoiner(",", next + "\"columns\":[", "],\"values\":[");
    shape.columns().forEach(column -> columns.add(quoted(column)));
    all.add(columns.toString());
    joints = new byte[all.size()][];
    Arrays.setAll(joints, i -> all.get(i).getBytes(UTF_8));
  }

  private static String quoted(String text) {
    byte[] bytes = new byte[JsonText.roomFor(text.length())];
    return new String(bytes, 0, JsonText.write(text, bytes, 0), UTF_8);
  }

  private void openSeries(boolean opensStatement) {
    if (opensStatement) {
      openStatement();
      put(",\"series\":[");
    }
    for (int key = 0; key < joints.length - 1; key++) {
      put(joints[key]);
      putText(key(key));
    }
    put(joints[joints.length - 1]);
    rowsInChunk = 0;
  }

  @Override
  void writeRows(int from, int to) {
    int widest = 3;
    for (Cell cell : cells) {
      widest += cell.widest();
    }
    for (int row = from; row < to; row++) {
      if (rowsInChunk == chunkRows && isChunked()) {
        put("],\"partial\":true}],\"partial\":true}]}\n");
        openSeries(true);
      }
      byte[] bytes = out.reserve(widest);
      int opening = out.size();
      bytes[opening] = ',';
      opening += rowsInChunk++ == 0 ? 0 : 1;
      int end = opening;
      for (Cell cell : cells) {
        bytes[end] = ',';
        end = cell.write(row, bytes, end + 1);
      }
      bytes[opening] = '[';
      bytes[end] = ']';
      out.resize(end + 1);
    }
  }

  @Override
  void closeStatement(boolean hasSeries, @Nullable String error) {
    if (hasSeries) {
      put("]}]");
    } else {
      openStatement();
    }
    if (error != null) {
      put(",\"error\":");
      putText(error);
    }
    put(isChunked() ? "}]}\n" : "}");
  }

  @Override
  public boolean showsErrors() {
    return true;
  }

  @Override
  public void end() {
    if (statement < 0) {
      put("{}\n");
    } else if (!isChunked()) {
      put("]}\n");
    }
  }

  private void putText(String text) {
    out.resize(JsonText.write(text, out.reserve(JsonText.roomFor(text.length())), out.size()));
  }
}
