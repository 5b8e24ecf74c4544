package io.tallow.gateway.results;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tallow.model.bytes.ByteSink;
import io.tallow.sql.api.Page;
import io.tallow.sql.api.ResultColumn;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.io.JsonStringEncoder;

/** Encodes a result as one JSON document, a piece at a time. */
public final class JsonResult extends ResultEncoder {
  /** Less is encoded sooner than it is handed to another thread and back. */
  private static final int FEWEST_BYTES_OF_PART = 128 << 10;

  private static final int USUAL_PARTS = 8;

  /** A statement's memory covers 16 bytes a value for its page's encoded form. */
  private static final int BYTES_AHEAD_PER_VALUE = 12;

  private static final int MOST_BYTES_AHEAD = 12 << 20;

  /** Each part needs room for a whole row more than its share. */
  private static final int WIDEST_SHARED_ROW = 64 << 10;

  private final List<ResultColumn> columns;
  private final boolean showsNanBits;
  private final Queue<Part> parts = new ArrayDeque<>();
  private @Nullable JsonRows rows;
  private int widestRow;
  private long rowsSoFar;
  private long bytesSoFar;

  /** Rows that another thread encodes. It stops early if they are much larger than expected. */
  private final class Part implements Runnable {
    final int from;
    final int to;
    final int enoughBytes;
    final ByteSink bytes = new ByteSink(0);
    int end;

    Part(int from, int to, int enoughBytes) {
      this.from = from;
      this.to = to;
      this.enoughBytes = enoughBytes;
      end = from;
    }

    @Override
    public void run() {
      end =
          new JsonRows(columns, page, showsNanBits)
              .write(from, to, true, widestRow, enoughBytes, bytes);
    }
  }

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
    rows = next.size() == 0 ? null : new JsonRows(columns, next, showsNanBits);
    widestRow = rows == null ? 0 : rows.widest();
  }

  @Override
  public void fill(int enoughBytes) {
    if (rows != null) {
      int start = out.size();
      int end = rows.write(row, page.size(), rowsSoFar > 0, widestRow, enoughBytes, out);
      advance(end, out.size() - start);
    }
    endIfComplete();
  }

  /**
   * Cuts the page's next rows into parts that threads may encode at once, or into none if that
   * would not pay. Once all have ended, {@link #fillFromPart} must take each of them.
   */
  public List<? extends Runnable> share() {
    long rowBytes = rowsSoFar == 0 ? Long.MAX_VALUE : Math.ceilDiv(bytesSoFar, rowsSoFar);
    if (Math.max(rowBytes, widestRow) > WIDEST_SHARED_ROW) {
      return List.of();
    }
    long room =
        Math.min(MOST_BYTES_AHEAD, (long) page.size() * columns.size() * BYTES_AHEAD_PER_VALUE);
    int count = (int) Math.min(page.size() - row, room / rowBytes);
    int partCount = (int) Math.min(USUAL_PARTS, count * rowBytes / FEWEST_BYTES_OF_PART);
    for (int i = 0; partCount > 1 && i < partCount; i++) {
      int from = row + (int) ((long) count * i / partCount);
      int to = row + (int) ((long) count * (i + 1) / partCount);
      parts.add(new Part(from, to, (int) ((to - from) * rowBytes * 4 / 3)));
    }
    return List.copyOf(parts);
  }

  /**
   * Makes the next part's bytes wait to be taken, as no others may. Returns false if none is left.
   */
  public boolean fillFromPart() {
    Part part = parts.poll();
    if (part == null) {
      return false;
    }
    if (part.end < part.to) {
      // The later parts would leave a gap. The next ones go by the larger rows.
      parts.clear();
      rowsSoFar = 0;
      bytesSoFar = 0;
    }
    out = part.bytes;
    advance(part.end, out.size());
    endIfComplete();
    return true;
  }

  private void advance(int end, int bytes) {
    rowsSoFar += end - row;
    bytesSoFar += bytes;
    row = end;
  }

  private void endIfComplete() {
    if (isComplete()) {
      put("]}\n");
    }
  }

  private void put(String text) {
    put(text.getBytes(UTF_8));
  }
}
