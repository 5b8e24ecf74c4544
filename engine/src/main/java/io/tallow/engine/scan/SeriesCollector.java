package io.tallow.engine.scan;

import static io.tallow.engine.series.UnflushedRows.ORDINARY_ROW_BYTES;

import io.tallow.engine.object.RunWriter;
import io.tallow.engine.series.SeriesMerger;
import io.tallow.model.expression.Evaluator;
import io.tallow.model.expression.Expression;
import io.tallow.model.expression.PartnerMemos;
import io.tallow.model.expression.Rows;
import io.tallow.model.memory.MemoryBudget.Reservation;
import io.tallow.model.memory.Scratch;
import io.tallow.model.scan.Samples;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** A collector that takes one series at a time, and each in windows of time. */
abstract sealed class SeriesCollector extends Collector
    permits GroupCollector, WholeRowsCollector, PageCollector, TopRowsCollector {
  /** The more fields a scan reads, the shorter its windows are. */
  private static final int WINDOW_CELLS = 128 << 10;

  /** A value and its time in a buffer that grows by doubling, and its copy in a vector. */
  private static final long BYTES_PER_CELL = 48;

  /** So many windows of long texts are as large as a scan's memory. */
  private static final int TEXT_WINDOWS = 16;

  private static final int WORK_PER_SERIES = 24;
  private static final int WORK_PER_STEP_OF_CHUNKS = 256;

  /** Whole series are handed on in batches that stay in the processor's cache. */
  static final long BATCH_BYTES = 128 << 10;

  final SeriesTags tags;
  final Samples chosenTimes = new Samples(Samples.Holds.ONLY_TIMES);
  private final FieldRows[] buffers;
  private final boolean[] isRead;
  private final @Nullable RowFilter rowFilter;
  private @Nullable PartnerMemos partnerMemos;
  private boolean isInSlice;
  private boolean isInSeries;
  private int longestWindow;
  private long windowTextBytes;

  SeriesCollector(ScanColumns columns, Reservation memory) {
    super(columns, memory);
    tags = new SeriesTags(columns.plan.table().tagIds());
    buffers = new FieldRows[columns.fields.length];
    isRead = new boolean[buffers.length];
    Arrays.setAll(buffers, field -> new FieldRows(columns.typeOf(field)));
    Expression filter = columns.plan.rowFilter();
    rowFilter = filter == null ? null : new RowFilter(filter, columns);
  }

  /** Called before each series of a slice, and after its last. */
  void betweenSeries(boolean endsSlice) {}

  void startSlice(Slice slice) {}

  /** Narrows the merger's current series to the times that are wanted. Returns false for none. */
  abstract boolean startSeries(SeriesMerger series);

  /** Takes some of the series' next rows without a window, if it can. */
  boolean addWholeChunks(SeriesMerger series) {
    return false;
  }

  /** Takes the merger's current window. Returns false when it has no room for more. */
  abstract boolean addWindow(SeriesMerger series);

  @Override
  final SliceWalk.Progress addAll(Slice slice, SeriesMerger series, Turn turn) {
    if (!isInSlice) {
      isInSlice = true;
      int rows = WINDOW_CELLS / Math.max(1, buffers.length);
      if (slice.selection().hasTexts()) {
        rows = Math.min(rows, (int) (memory.largest() / TEXT_WINDOWS / ORDINARY_ROW_BYTES));
      }
      // Other fields are decoded only in windows where the filter finds a row.
      boolean skipsChunks = columns.plan.rowFilter() != null && buffers.length > 2;
      series.limitWindows(skipsChunks ? Math.min(rows, RunWriter.CHUNK_ROWS) : rows);
      startSlice(slice);
    }
    Expression filter = columns.plan.seriesFilter();
    // Calls, such as patterns, can cost anything.
    long perStep = columns.hasCostlyCalls() ? Turn.WORK_BETWEEN_CHECKS / 4 : WORK_PER_SERIES;
    long rowsBefore;
    long work;
    do {
      rowsBefore = series.rowCount();
      work = perStep;
      if (isInSeries && addWholeChunks(series)) {
        work += WORK_PER_STEP_OF_CHUNKS;
      } else if (isInSeries && nextWindow(series)) {
        if (!addWindow(series)) {
          return SliceWalk.Progress.FULL;
        }
      } else if (series.nextSeries()) {
        betweenSeries(false);
        tags.moveTo(series.series());
        boolean isWanted = filter == null || Evaluator.select(filter, tags).length > 0;
        isInSeries = isWanted && startSeries(series);
      } else {
        betweenSeries(true);
        isInSeries = false;
        isInSlice = false;
        return SliceWalk.Progress.DONE;
      }
    } while (!turn.isOverAfter(work + (series.rowCount() - rowsBefore) * (1 + buffers.length)));
    return SliceWalk.Progress.PAUSED;
  }

  /** Moves to the series' next window, and charges for its fields before they are decoded. */
  private boolean nextWindow(SeriesMerger series) {
    Arrays.fill(isRead, false);
    if (windowTextBytes > 0) {
      Scratch.refund(Math.min(windowTextBytes, Scratch.used()));
      windowTextBytes = 0;
    }
    if (!series.nextWindow()) {
      return false;
    }
    if (series.rowTimes().size > longestWindow) {
      longestWindow = series.rowTimes().size;
      account();
    }
    return true;
  }

  @Override
  final long bufferBytes() {
    return longestWindow * (1L + buffers.length) * BYTES_PER_CELL;
  }

  final PartnerMemos partnerMemos() {
    partnerMemos = partnerMemos == null ? new PartnerMemos() : partnerMemos;
    return partnerMemos;
  }

  /** Returns the rows of the merger's window that pass the plan's row filter. */
  final Rows rowsOf(SeriesMerger series) {
    WindowRows window = new WindowRows(this, series);
    return rowFilter == null ? window : rowFilter.apply(window);
  }

  /** Returns a field of the window, which is decoded at the first call. */
  final FieldRows read(SeriesMerger series, int field) {
    if (!isRead[field]) {
      decode(series, field, buffers[field].samples);
      buffers[field].belongTo(series.rowTimes());
      isRead[field] = true;
    }
    return buffers[field];
  }

  /** Texts stay charged until the next window. */
  private void decode(SeriesMerger series, int field, Samples samples) {
    if (samples.holds != Samples.Holds.TEXTS) {
      series.read(field, samples);
      return;
    }
    long before = Scratch.used();
    series.read(field, samples);
    Scratch.charge(series.takeTextBytes());
    // Those that a newer source has replaced are gone.
    Scratch.refund(Math.max(0, Scratch.used() - before - mostBytesOf(samples)));
    windowTextBytes += Scratch.used() - before;
  }

  private static long mostBytesOf(Samples texts) {
    long bytes = 0;
    for (int i = 0; i < texts.size; i++) {
      bytes += BYTES_PER_CELL + 2L * texts.texts[i].length();
    }
    return bytes;
  }
}
