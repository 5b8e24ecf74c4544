package io.tallow.engine.scan;

import static io.tallow.engine.series.UnflushedRows.ORDINARY_ROW_BYTES;

import io.tallow.engine.object.RunWriter;
import io.tallow.engine.series.SeriesMerger;
import io.tallow.model.expression.Evaluator;
import io.tallow.model.expression.Expression;
import io.tallow.model.expression.PartnerMemos;
import io.tallow.model.expression.Rows;
import io.tallow.model.expression.ValueType;
import io.tallow.model.expression.Vector;
import io.tallow.model.memory.MemoryBudget.Reservation;
import io.tallow.model.memory.Scratch;
import io.tallow.model.scan.Samples;
import it.unimi.dsi.fastutil.doubles.DoubleArrays;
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

  /** Whole series are handed on in batches that stay in the processor's cache. */
  static final long BATCH_BYTES = 128 << 10;

  final SeriesTags tags;
  final Samples[] buffers;
  private final double[][] doubles;
  private @Nullable PartnerMemos partnerMemos;
  private boolean isInSlice;
  private boolean isInSeries;
  private int longestWindow;
  private long windowTextBytes;

  SeriesCollector(ScanColumns columns, Reservation memory) {
    super(columns, memory);
    tags = new SeriesTags(columns.plan.table().tagIds());
    buffers = new Samples[columns.fields.length];
    doubles = new double[buffers.length][];
    Arrays.fill(doubles, DoubleArrays.EMPTY_ARRAY);
    Arrays.setAll(buffers, field -> Samples.of(columns.typeOf(field)));
  }

  /** Called before each series of a slice, and after its last. */
  void betweenSeries(boolean endsSlice) {}

  void startSlice(Slice slice) {}

  /** Narrows the merger's current series to the times that are wanted. Returns false for none. */
  abstract boolean startSeries(SeriesMerger series);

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
    do {
      rowsBefore = series.rowCount();
      if (isInSeries && nextWindow(series)) {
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
    } while (!turn.isOverAfter(perStep + (series.rowCount() - rowsBefore) * (1 + buffers.length)));
    return SliceWalk.Progress.PAUSED;
  }

  /** Moves to the series' next window, and charges for its fields before they are decoded. */
  final boolean nextWindow(SeriesMerger series) {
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

  final WindowRows window(SeriesMerger series) {
    return new WindowRows(this, series);
  }

  /** Reads a field of the window into its buffer. Texts stay charged until the next window. */
  final Samples read(SeriesMerger series, int field) {
    Samples samples = buffers[field];
    if (samples.holds != Samples.Holds.TEXTS) {
      series.read(field, samples);
      return samples;
    }
    long before = Scratch.used();
    series.read(field, samples);
    Scratch.charge(series.takeTextBytes());
    // Those that a newer source has replaced are gone.
    Scratch.refund(Math.max(0, Scratch.used() - before - mostBytesOf(samples)));
    windowTextBytes += Scratch.used() - before;
    return samples;
  }

  /**
   * Returns a field's buffer as a vector. A new array each time would make collections frequent.
   */
  final Vector vectorOf(int field) {
    Samples samples = buffers[field];
    if (columns.typeOf(field).storage() != ValueType.Storage.DOUBLES) {
      return samples.toVector(columns.typeOf(field), null);
    }
    doubles[field] = DoubleArrays.grow(doubles[field], samples.size, 0);
    return samples.toDoubles(doubles[field], null);
  }

  private static long mostBytesOf(Samples texts) {
    long bytes = 0;
    for (int i = 0; i < texts.size; i++) {
      bytes += BYTES_PER_CELL + 2L * texts.texts[i].length();
    }
    return bytes;
  }

  final long[] timesOf(Rows rows) {
    return ((Vector.Longs) rows.column(columns.timeId())).values();
  }
}
