package io.tallow.influxql.reply;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tallow.influxql.plan.Shape;
import io.tallow.model.bytes.ByteSink;
import io.tallow.model.expression.Vector;
import io.tallow.sql.api.Page;
import io.tallow.sql.api.ResultColumn;
import java.nio.ByteBuffer;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Encodes a request's results, one statement after another and a piece at a time. It finds where
 * each series begins, and leaves the spelling to a format.
 */
public abstract class SeriesEncoder {
  private static final int SAMPLE_BYTES = 1024;

  ByteSink out = new ByteSink(2048);
  int statement = -1;
  Shape shape = new Shape(null, false, List.of(), List.of(), ZoneOffset.UTC);
  Cell[] cells = {};

  /** The name, if the rows have it, and the tags of the latest series. Null before the first. */
  private @Nullable String @Nullable [] series;

  private final long epochNanos;
  private Vector.Texts[] keys = {};
  private Page page = new Page(List.of(), 0, true);
  private int row;

  /** Where the statement's bytes begin, or -1 once some of them have been taken. */
  private int statementStart;

  SeriesEncoder(long epochNanos) {
    this.epochNanos = epochNanos;
  }

  public abstract String mediaType();

  abstract void beginSeries(boolean isFirst);

  abstract void writeRows(int from, int to);

  /** Ends a statement's part of the document, with or without any series in it. */
  abstract void closeStatement(boolean hasSeries, @Nullable String error);

  /** Whether a statement's error can stand in the document. */
  public abstract boolean showsErrors();

  /** Ends the document. */
  public abstract void end();

  public final void beginStatement() {
    statement++;
    statementStart = out.size();
    series = null;
  }

  /** The columns are those of a whole row. */
  public final void beginRows(Shape ofRows, List<ResultColumn> ofRow) {
    shape = ofRows;
    cells = new Cell[ofRows.columns().size()];
    for (int i = 0; i < cells.length; i++) {
      cells[i] = new Cell(ofRow.get(ofRows.firstColumn() + i).type(), epochNanos, ofRows.zone());
    }
  }

  /** Begins a series that is shown even without rows. It has no tags. */
  public final void showEmptySeries() {
    series = new String[0];
    beginSeries(true);
  }

  public final void start(Page next) {
    page = next;
    row = 0;
    if (next.size() > 0) {
      keys = new Vector.Texts[shape.firstColumn()];
      for (int i = 0; i < keys.length; i++) {
        keys[i] = (Vector.Texts) next.column(i);
      }
      for (int i = 0; i < cells.length; i++) {
        cells[i].read(next.column(keys.length + i));
      }
    }
  }

  /** Encodes rows until the page is used up, or about this many bytes wait to be taken. */
  public final void fill(int enoughBytes) {
    // Growing the array would copy it, so the first rows say how much room the others need.
    int firstRow = row;
    int start = out.size();
    encodeRows(Math.min(enoughBytes, start + SAMPLE_BYTES));
    if (row > firstRow && row < page.size()) {
      double rest = (double) (out.size() - start) / (row - firstRow) * (page.size() - row);
      var _ = out.reserve((int) Math.min(1.1 * rest, enoughBytes));
      encodeRows(enoughBytes);
    }
  }

  private void encodeRows(int enoughBytes) {
    if (row == page.size()) {
      return;
    }
    int widestRow = 1;
    for (Cell cell : cells) {
      widestRow = Math.addExact(widestRow, cell.widest());
    }
    int batch = Math.max(1, enoughBytes / 4 / widestRow);
    while (row < page.size() && out.size() < enoughBytes) {
      if (!isInSeries(row)) {
        boolean isFirst = series == null;
        series = new String[keys.length];
        for (int i = 0; i < keys.length; i++) {
          series[i] = keys[i].values()[row];
        }
        beginSeries(isFirst);
      }
      int end = row + 1;
      while (end < page.size() && end - row < batch && isInSeries(end)) {
        end++;
      }
      writeRows(row, end);
      row = end;
    }
  }

  private boolean isInSeries(int at) {
    if (series == null) {
      return false;
    }
    for (int i = 0; i < keys.length; i++) {
      if (!Objects.equals(series[i], keys[i].values()[at])) {
        return false;
      }
    }
    return true;
  }

  public final boolean isPageUsedUp() {
    return row == page.size();
  }

  public final boolean isLastPage() {
    return page.last();
  }

  public final void endStatement() {
    closeStatement(series != null, null);
  }

  /** Ends a statement with an error, which takes the place of its rows unless some have left. */
  public final void failStatement(String error) {
    if (statementStart >= 0) {
      out.resize(statementStart);
      series = null;
    }
    closeStatement(series != null, error);
  }

  /** The series' name if the rows have it, and then its tags. A missing tag is the empty text. */
  final String key(int position) {
    return Objects.requireNonNullElse(Objects.requireNonNull(series)[position], "");
  }

  public final int size() {
    return out.size();
  }

  /** Hands over what was encoded since the last call. */
  public final ByteBuffer take() {
    ByteBuffer taken = ByteBuffer.wrap(out.array(), 0, out.size());
    statementStart = statementStart == out.size() ? 0 : -1;
    out = new ByteSink(0);
    return taken;
  }

  final void put(String text) {
    put(text.getBytes(UTF_8));
  }

  final void put(byte[] bytes) {
    out.put(bytes, 0, bytes.length);
  }
}
