package io.tallow.engine.correction;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tallow.engine.memtable.Memtable;
import io.tallow.engine.memtable.PagePool;
import io.tallow.engine.series.UnflushedRows;
import io.tallow.model.batch.RowBatchWriter;
import io.tallow.model.batch.RowBuilder;
import io.tallow.model.expression.Vector;
import io.tallow.model.memory.Scratch;
import io.tallow.model.scan.ScanResult;
import java.util.List;

/** Collects computed rows in a memtable of their own. Each is first charged to {@link Scratch}. */
public final class NewRows {

  private static final int BATCH_BYTES = 64 << 10;

  private final int firstTagId;
  private final Memtable memtable;
  private RowBatchWriter batch;

  public NewRows(int firstTagId, long seed) {
    this.firstTagId = firstTagId;
    memtable = new Memtable(seed, new PagePool(0));
    batch = new RowBatchWriter(firstTagId, 256);
  }

  /** Adds a value to a row, unless it is null. */
  static void addField(RowBuilder row, int columnId, Vector values, int index) {
    if (values.isNull(index)) {
      return;
    }
    switch (values) {
      case Vector.Doubles doubles -> row.doubleField(columnId, doubles.values()[index]);
      case Vector.Longs longs -> row.integerField(columnId, longs.values()[index]);
      case Vector.Texts texts -> {
        byte[] text = texts.get(index).getBytes(UTF_8);

        requireRoomToCopy((long) row.size() + text.length);
        row.textField(columnId, text, 0, text.length);
      }
    }
  }

  /** A row passes through a builder and a batch on its way. */
  private static void requireRoomToCopy(long rowBytes) {
    if (rowBytes > BATCH_BYTES) {
      Scratch.charge(2 * rowBytes);
      Scratch.refund(2 * rowBytes);
    }
  }

  void add(RowBuilder row, long time) {
    Scratch.charge(row.size());
    batch.append(row, time);
    if (batch.size() >= BATCH_BYTES) {
      endBatch();
    }
  }

  /** Adds rows whose columns are the tags, the time and then some fields. */
  public void addAll(ScanResult.Page page, List<Integer> tagIds, int[] fieldIds) {
    List<Vector> columns = page.columns();
    var series = SeriesCursor.overFirstColumns(tagIds, page);
    long[] times = ((Vector.Longs) columns.get(tagIds.size())).values();
    for (int row = 0; row < page.size(); row++) {
      series.moveTo(row);
      for (int field = 0; field < fieldIds.length; field++) {
        addField(series.row, fieldIds[field], columns.get(tagIds.size() + 1 + field), row);
      }
      add(series.row, times[row]);
    }
  }

  private void endBatch() {
    memtable.apply(batch.toBytes());
    batch = new RowBatchWriter(firstTagId, 256);
  }

  public long heapBytes() {
    return memtable.heapBytes() + batch.size();
  }

  public UnflushedRows finish() {
    endBatch();
    return memtable.view();
  }
}
