package io.tallow.gateway.results;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tallow.sql.api.Page;
import io.tallow.sql.api.ResultColumn;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.io.JsonStringEncoder;

/** Encodes a result as one JSON document, a piece at a time. */
public final class JsonResult extends ResultEncoder {
  /** After this many rows, their size says how much room the page needs. */
  private static final int SAMPLED_ROWS = 16;

  private final List<ResultColumn> columns;
  private final boolean showsNanBits;
  private JsonColumn[] values = new JsonColumn[0];
  private final List<JsonColumn> spelled = new ArrayList<>();
  private int widestRow;
  private boolean hasRows;

  public JsonResult(
      String command, @Nullable String notice, List<ResultColumn> columns, boolean showsNanBits) {
    this.showsNanBits = showsNanBits;
    this.columns = columns;
    StringBuilder head = new StringBuilder("{\"command\":\"" + command);
    if (notice != null) {
      JsonStringEncoder.getInstance().quoteAsString(notice, head.append("\",\"notice\":\""));
    }
    head.append("\",\"columns\":[");
    for (int i = 0; i < columns.size(); i++) {
      head.append(i == 0 ? "{\"name\":\"" : ",{\"name\":\"");
      JsonStringEncoder.getInstance().quoteAsString(columns.get(i).name(), head);
      head.append("\",\"type\":\"").append(columns.get(i).type().sqlName()).append("\"}");
    }
    put(head.append("],\"rows\":[").toString());
  }

  @Override
  public void start(Page next) {
    super.start(next);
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

  @Override
  public void fill(int enoughBytes) {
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

  private void put(String text) {
    put(text.getBytes(UTF_8));
  }
}
