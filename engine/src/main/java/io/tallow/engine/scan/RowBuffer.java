package io.tallow.engine.scan;

import static java.util.Objects.requireNonNull;

import io.tallow.model.expression.Expression;
import io.tallow.model.expression.Rows;
import io.tallow.model.expression.Vector;
import io.tallow.model.expression.VectorBuilder;
import io.tallow.model.scan.Resume;
import io.tallow.model.scan.ScanResult;
import io.tallow.model.scan.ScanStatistics;
import io.tallow.model.scan.TextSize;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** Copies of some columns of rows, with a count of the memory that they hold. */
final class RowBuffer {
  /** From this size on, a row is worth measuring exactly. */
  private static final long LARGE_ROW_BYTES = 256 << 10;

  private final List<Expression.Column> columns;
  private final VectorBuilder[] builders;
  private int size;
  private long bytes;
  private TextSize large = TextSize.NONE;

  RowBuffer(List<Expression.Column> columns) {
    this.columns = columns;
    builders = new VectorBuilder[columns.size()];
    Arrays.setAll(builders, i -> new VectorBuilder(columns.get(i).type(), 0));
  }

  /** Starts again in the same arrays, so none of its rows may be in use any more. */
  void clear() {
    for (VectorBuilder builder : builders) {
      builder.clear();
    }
    size = 0;
    bytes = 0;
    large = TextSize.NONE;
  }

  int size() {
    return size;
  }

  long bytes() {
    return bytes;
  }

  /** Returns the part of {@link #bytes} that is the texts of large rows. */
  TextSize large() {
    return large;
  }

  static long bytesOf(Vector values) {
    long bytes = (long) values.size() * Long.BYTES;
    if (values instanceof Vector.Texts(var texts, int size)) {
      for (int row = 0; row < size; row++) {
        String text = texts[row];
        bytes += text == null ? 0 : text.length();
      }
    }
    return bytes;
  }

  void add(Rows rows) {
    add(rows, rows.size(), Long.MAX_VALUE);
  }

  /** Adds at most some rows, stopping once the buffer has a size in bytes, and returns how many. */
  int add(Rows rows, int mostRows, long mostBytes) {
    Vector[] values = new Vector[builders.length];
    Arrays.setAll(values, i -> rows.column(columns.get(i).id()));
    List<Vector.Texts> texts = new ArrayList<>();
    long bytesOfAll = 0;
    for (Vector column : values) {
      bytesOfAll += bytesOf(column);
      if (column instanceof Vector.Texts text) {
        texts.add(text);
      }
    }
    boolean allFit = rows.size() <= mostRows && bytesOfAll < mostBytes - bytes;
    int count = allFit ? rows.size() : 0;
    bytes += allFit ? bytesOfAll : 0;
    for (; count < Math.min(mostRows, rows.size()) && bytes < mostBytes; count++) {
      bytes += (long) values.length * Long.BYTES;
      for (int i = 0; i < texts.size(); i++) {
        bytes += texts.get(i).isNull(count) ? 0 : texts.get(i).get(count).length();
      }
    }
    if (bytesOfAll >= LARGE_ROW_BYTES * rows.size()) {
      measureLarge(texts, count);
    }
    int[] taken = count == rows.size() ? null : IntStream.range(0, count).toArray();
    for (int i = 0; i < builders.length; i++) {
      builders[i].addAll(taken == null ? values[i] : values[i].take(taken));
    }
    size += count;
    return count;
  }

  private void measureLarge(List<Vector.Texts> texts, int count) {
    for (Vector.Texts column : texts) {
      for (int row = 0; row < count; row++) {
        large = column.isNull(row) ? large : large.plus(column.get(row));
      }
    }
  }

  /** Returns the rows so far, with their columns under the same ids. */
  Rows rows() {
    Map<Integer, Vector> byId = new HashMap<>();
    for (int i = 0; i < builders.length; i++) {
      byId.put(columns.get(i).id(), builders[i].build());
    }
    return Rows.of(size, id -> requireNonNull(byId.get(id)));
  }

  ScanResult.Page toPage(List<Resume> unfinished, ScanStatistics statistics) {
    List<Vector> vectors = new ArrayList<>(builders.length);
    for (VectorBuilder builder : builders) {
      vectors.add(builder.build());
    }
    return new ScanResult.Page(vectors, size, unfinished, statistics);
  }
}
