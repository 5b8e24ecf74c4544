package io.tallow.gateway.results;

import io.tallow.model.expression.Vector;
import io.tallow.model.memory.Scratch;
import io.tallow.sql.api.Page;
import io.tallow.sql.api.ResultColumn;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;

/** A format that takes rows in slices, a column at a time. */
abstract class ColumnarResult extends ResultEncoder {
  /** A whole page could be huge once encoded, since its rows may share one long text. */
  private static final int SLICE_BYTES = 1 << 20;

  /** A character takes up to three bytes, and a growing buffer is held twice. */
  private static final int COPIES = 6;

  /** Readers find columns by name, so a repeated name has a number after it here. */
  final List<ResultColumn> columns = new ArrayList<>();

  ColumnarResult(List<ResultColumn> named) {
    var taken = new HashSet<>(named.stream().map(ResultColumn::name).toList());
    var uses = new HashMap<String, Integer>();
    for (ResultColumn column : named) {
      String name = column.name();
      if (uses.putIfAbsent(name, 0) != null) {
        do {
          name = column.name() + "_" + uses.merge(column.name(), 1, Integer::sum);
        } while (!taken.add(name));
      }
      columns.add(new ResultColumn(name, column.type()));
    }
  }

  /** Takes the page's rows from {@link #row} up to {@code end}, which are about so many bytes. */
  abstract void add(int end, long bytes);

  /** Writes the end of the document, or the next part of that if it {@link #isEnding}. */
  abstract void finish();

  /** Whether so much work has been put off that a fill should end. */
  boolean hasDeferredEnough() {
    return false;
  }

  /** The memory that the format keeps between slices. */
  abstract long keptBytes();

  @Override
  public final void start(Page next) {
    super.start(next);
    for (int i = 0; next.size() > 0 && i < columns.size(); i++) {
      FileType.of(columns.get(i).type()).check(columns.get(i).name(), next.column(i));
    }
  }

  @Override
  public final void fill(int enoughBytes) {
    Vector.Texts[] texts =
        page.columns().stream().filter(Vector.Texts.class::isInstance).toArray(Vector.Texts[]::new);
    long charged = 0;
    while (row < page.size() && out.size() < enoughBytes) {
      int end = row;
      long bytes = 0;
      for (; end < page.size() && bytes < SLICE_BYTES; end++) {
        bytes += (long) Long.BYTES * columns.size();
        for (Vector.Texts column : texts) {
          String text = column.values()[end];
          bytes += text == null ? 0 : text.length();
        }
      }
      long needed = Math.max(charged, keptBytes() + COPIES * bytes);
      Scratch.charge(needed - charged);
      charged = needed;
      add(end, bytes);
      row = end;
      if (hasDeferredEnough()) {
        break;
      }
    }
    if (isComplete() || isEnding()) {
      finish();
    }
  }
}
