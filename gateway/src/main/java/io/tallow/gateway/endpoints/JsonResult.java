package io.tallow.gateway.endpoints;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tallow.model.bytes.ByteSink;
import io.tallow.sql.api.Page;
import io.tallow.sql.api.ResultColumn;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import tools.jackson.core.io.JsonStringEncoder;

/** Encodes a result as one JSON document, a piece at a time. */
final class JsonResult {
  /** After this many rows, their size says how much room the page needs. */
  private static final int SAMPLED_ROWS = 16;

  private final List<ResultColumn> columns;
  private final boolean showsNanBits;
  private ByteSink out = new ByteSink(2048);
  private Page page = new Page(List.of(), 0, false);
  private JsonColumn[] values = new JsonColumn[0];
  private final List<JsonColumn> spelled = new ArrayList<>();
  private int widestRow;
  private int row;
  private boolean hasRows;

  JsonResult(String command, List<ResultColumn> columns, boolean showsNanBits) {
    this.showsNanBits = showsNanBits;
    this.columns = columns;
    StringBuilder head = new StringBuilder("{\"command\":\"" + command + "\",\"columns\":[");
    for (int i = 0; i < columns.size(); i++) {
      head.append(i == 0 ? "{\"name\":\"" : ",{\"name\":\"");
      JsonStringEncoder.getInstance().quoteAsString(columns.get(i).name(), head);
      head.append("\",\"type\":\"").append(columns.get(i).type().sqlName()).append("\"}");
    }
    put(head.append("],\"rows\":[").toString());
  }

  /** Moves on to a page. The one before must be used up. */
  void start(Page next) {
    page = next;
    row = 0;
    values = new JsonColumn[next.size() == 0 ? 0 : columns.size()];
    spelled.clear();
    widestRow = ",[]".length();
    for (int i = 0; i < values.length; i++) {
      values[i] = new JsonColumn(columns.get(i).type(), next.columns().get(i), showsNanBits);
      widestRow = Math.addExact(widestRow, values[i].widest());
      if (values[i].isSpelled()) {
        spelled.add(values[i]);
      }
    }
  }

  /** Encodes rows until the page is used up, or this many bytes wait to be taken. */
  void fill(int enoughBytes) {
    int firstRow = row;
    int start = out.size();
    for (; row < page.size() && out.size() < enoughBytes; row++) {
      if (row - firstRow == SAMPLED_ROWS) {
        long expected = (long) (out.size() - start) * (page.size() - row) / SAMPLED_ROWS;
        out.reserve(Math.clamp(expected + expected / 8, 0, enoughBytes) + widestRow);
      }
      int room = widestRow;
      for (int i = 0; i < spelled.size(); i++) {
        room = Math.addExact(room, spelled.get(i).prepare(row));
      }
      out.resize(writeRow(out.reserve(room), out.size()));
    }
    if (isComplete()) {
      put("]}\n");
    }
  }

  boolean needsPage() {
    return row == page.size() && !page.last();
  }

  boolean isComplete() {
    return row == page.size() && page.last();
  }

  private int writeRow(byte[] bytes, int start) {
    bytes[start] = ',';
    int opening = hasRows ? start + 1 : start;
    hasRows = true;
    int end = opening;
    for (JsonColumn column : values) {
      bytes[end] = ',';
      end = column.write(row, bytes, end + 1);
    }
    bytes[opening] = '[';
    end = Math.max(end, opening + 1);
    bytes[end] = ']';
    return end + 1;
  }

  int size() {
    return out.size();
  }

  /** Hands over what was encoded since the last call. */
  ByteBuffer take() {
    ByteBuffer taken = ByteBuffer.wrap(out.array(), 0, out.size());
    out = new ByteSink(0);
    return taken;
  }

  private void put(String text) {
    byte[] bytes = text.getBytes(UTF_8);
    out.put(bytes, 0, bytes.length);
  }
}
