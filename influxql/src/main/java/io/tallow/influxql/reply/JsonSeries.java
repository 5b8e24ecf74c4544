package io.tallow.influxql.reply;

import io.tallow.sql.api.JsonText;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * InfluxDB's JSON: one document, or in chunks a line for each series or so many of its rows. A
 * chunk says what goes on after it.
 */
public final class JsonSeries extends SeriesEncoder {
  private final long chunkRows;
  private long rowsInChunk;

  /** What follows the tags in each series of a statement. */
  private byte[] columns = {};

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
    if (!isFirst) {
      put(isChunked() ? "]}],\"partial\":true}]}\n" : "]},");
    }
    if (isFirst) {
      int start = out.size();
      put("\"columns\":[");
      for (String column : shape.columns()) {
        putText(column);
        out.putByte(',');
      }
      out.resize(out.size() - 1);
      put("],\"values\":[");
      columns = Arrays.copyOfRange(out.array(), start, out.size());
      out.resize(start);
    }
    openSeries(isFirst || isChunked());
  }

  private void openSeries(boolean opensStatement) {
    if (opensStatement) {
      openStatement();
      put(",\"series\":[");
    }
    out.putByte('{');
    String name = name();
    if (name != null) {
      put("\"name\":");
      putText(name);
      out.putByte(',');
    }
    List<String> tags = shape.tags();
    for (int i = 0; i < tags.size(); i++) {
      if (i == 0) {
        put("\"tags\":{");
      }
      putText(tags.get(i));
      out.putByte(':');
      putText(tag(i));
      if (i == tags.size() - 1) {
        out.putByte('}');
      }
      out.putByte(',');
    }
    put(columns);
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
