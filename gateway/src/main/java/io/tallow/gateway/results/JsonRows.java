package io.tallow.gateway.results;

import io.tallow.model.bytes.ByteSink;
import io.tallow.sql.api.Page;
import io.tallow.sql.api.ResultColumn;
import java.util.ArrayList;
import java.util.List;

/** Spells rows of one page, which has some, as JSON arrays. One thread uses it at a time. */
final class JsonRows {
  /** After this many rows, their size says how much room the others need. */
  private static final int SAMPLED_ROWS = 16;

  private final JsonColumn[] values;
  private final List<JsonColumn> spelled = new ArrayList<>(0);

  JsonRows(List<ResultColumn> columns, Page page, boolean showsNanBits) {
    values = new JsonColumn[columns.size()];
    for (int i = 0; i < values.length; i++) {
      values[i] = new JsonColumn(columns.get(i).type(), page.columns().get(i), showsNanBits);
      if (values[i].isSpelled()) {
        spelled.add(values[i]);
      }
    }
  }

  /** Returns the most room that a row needs, besides its spelled values. It reads every text. */
  int widest() {
    int widest = ",[]".length();
    for (JsonColumn column : values) {
      widest = Math.addExact(widest, column.widest());
    }
    return widest;
  }

  /**
   * Appends a range of rows until the sink has enough bytes, and returns the first that it left.
   *
   * @param follows whether the document has a row before them
   */
  int write(int from, int to, boolean follows, int widest, int enoughBytes, ByteSink out) {
    int start = out.size();
    int row = from;
    for (; row < to && out.size() < enoughBytes; row++) {
      if (row - from == SAMPLED_ROWS) {
        long expected = (long) (out.size() - start) * (to - row) / SAMPLED_ROWS;
        out.reserve(Math.clamp(expected + expected / 8, 0, enoughBytes) + widest);
      }
      int room = widest;
      for (int i = 0; i < spelled.size(); i++) {
        room = Math.addExact(room, spelled.get(i).prepare(row));
      }
      out.resize(writeRow(row, follows || row > from, out.reserve(room), out.size()));
    }
    return row;
  }

  private int writeRow(int row, boolean follows, byte[] bytes, int start) {
    bytes[start] = ',';
    int opening = follows ? start + 1 : start;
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
}
