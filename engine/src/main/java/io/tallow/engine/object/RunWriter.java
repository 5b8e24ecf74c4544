package io.tallow.engine.object;

import io.tallow.engine.codec.Effort;
import io.tallow.engine.series.Extent;
import io.tallow.engine.series.SeriesMerger;
import io.tallow.engine.series.SeriesSource;
import io.tallow.model.batch.FieldKind;
import io.tallow.model.bytes.ByteSink;
import io.tallow.model.scan.Samples;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Encodes merged series, given in order, into objects of bounded size.
 *
 * <p>A stripe's series block starts with a base time. Each series follows as its key, tag set,
 * number of chunks and, behind their total length, its chunks: row count, last time less the base,
 * time span, and the sized row times less the last, which are empty if the rows are evenly spaced.
 */
public final class RunWriter {
  /** The most rows of one series that are encoded together. */
  public static final int CHUNK_ROWS = 1024;

  private static final int SHORT_CHUNK_ROWS = 256;
  private static final int STRIPE_SERIES = 128;
  private static final int STRIPE_ROWS = 64 << 10;
  private static final int STRIPE_BYTES = 4 << 20;

  private final int objectBytes;
  private final int[] fields;
  private final FieldBlockWriter[] fieldBlocks;
  private final FieldBlockWriter.Encoders encoders;
  private final Samples numbers = new Samples(Samples.Holds.NUMBERS);
  private final Samples texts = new Samples(Samples.Holds.TEXTS);
  private final ByteSink seriesBlock = new ByteSink(256);
  private final ByteSink chunks = new ByteSink(64);
  private final List<ObjectBuilder.Built> finished = new ArrayList<>();
  private ObjectBuilder object = new ObjectBuilder();
  private long[] relativeTimes = {};
  private @Nullable Extent stripe;
  private long baseTime;
  private int chunkCount;
  private long fieldBytes;

  /** Takes the fields of the mergers that will be added, and the size at which an object ends. */
  public RunWriter(int[] fields, int objectBytes, Effort effort) {
    encoders = new FieldBlockWriter.Encoders(effort);
    this.fields = fields;
    this.objectBytes = objectBytes;
    fieldBlocks = new FieldBlockWriter[fields.length];
    Arrays.setAll(
        fieldBlocks, field -> new FieldBlockWriter(FieldKind.of(fields[field]), encoders));
  }

  public void addAll(SeriesMerger merger) {
    while (merger.nextSeries()) {
      // A very long series goes on in further objects, each of which holds other times.
      do {
        addSeries(merger);
      } while (merger.hasWindowsLeft());
    }
  }

  private void addSeries(SeriesMerger merger) {
    int firstChunk = chunkCount;
    long minTime = Long.MAX_VALUE;
    long maxTime = Long.MIN_VALUE;
    long rowCount = 0;
    chunks.clear();
    while (fieldBytes + chunks.size() < objectBytes && merger.nextWindow()) {
      Samples rows = merger.rowTimes();
      minTime = Math.min(minTime, rows.times[0]);
      maxTime = rows.times[rows.size - 1];
      rowCount += rows.size;
      addWindow(merger, rows);
    }
    if (rowCount == 0) {
      return;
    }
    SeriesSource series = merger.series();
    seriesBlock.putLong(series.key());
    seriesBlock.putSized(series.tagBytes(), series.tagOffset(), series.tagLength());
    seriesBlock.putUnsigned((long) chunkCount - firstChunk);
    seriesBlock.putSized(chunks);
    Extent added = new Extent(series.key(), series.key(), minTime, maxTime, 1, rowCount);
    stripe = stripe == null ? added : stripe.followedBy(added);
    if (stripe.seriesCount() == STRIPE_SERIES
        || stripe.rowCount() >= STRIPE_ROWS
        || fieldBytes + seriesBlock.size() >= Math.min(STRIPE_BYTES, objectBytes)) {
      endStripe(stripe);
    }
  }

  private void addWindow(SeriesMerger merger, Samples rows) {
    int pieces = Math.ceilDiv(rows.size, chunkRows(rows));
    int pieceRows = Math.ceilDiv(rows.size, pieces);
    for (int field = 0; field < fields.length; field++) {
      Samples samples = FieldKind.of(fields[field]) == FieldKind.TEXT ? texts : numbers;
      merger.read(field, samples);
      int chunk = chunkCount;
      for (int from = 0; from < rows.size && samples.size > 0; from += pieceRows) {
        int to = Math.min(rows.size, from + pieceRows);
        fieldBytes += fieldBlocks[field].add(chunk++, rows, from, to, samples);
      }
    }
    for (int from = 0; from < rows.size; from += pieceRows) {
      addChunk(rows.times, from, Math.min(rows.size, from + pieceRows));
    }
  }

  /**
   * A scan of a fast series decodes little but its first part of a minute, and must start at the
   * end of that minute's chunk. So there chunks are kept to a few minutes.
   */
  private static int chunkRows(Samples rows) {
    double rate = Extent.rowsPerMinute(rows.size, rows.times[0], rows.times[rows.size - 1]);
    return rate < Extent.FAST_ROWS_PER_MINUTE
        ? CHUNK_ROWS
        : Math.clamp((long) (rate * 4), SHORT_CHUNK_ROWS, CHUNK_ROWS);
  }

  private void addChunk(long[] times, int from, int to) {
    long last = times[to - 1];
    if (chunkCount++ == 0) {
      baseTime = last;
      seriesBlock.putLong(baseTime);
    }
    chunks.putUnsigned((long) to - from);
    chunks.putSigned(last - baseTime);
    chunks.putUnsigned(last - times[from]);
    if (isEvenlySpaced(times, from, to)) {
      chunks.putUnsigned(0);
      return;
    }
    relativeTimes = LongArrays.grow(relativeTimes, to - from, 0);
    for (int i = from; i < to; i++) {
      relativeTimes[i - from] = times[i] - last;
    }
    encoders.integers.encodeSized(relativeTimes, 0, to - from, chunks);
  }

  private static boolean isEvenlySpaced(long[] times, int from, int to) {
    long unevenness = 0;
    for (int i = from + 2; i < to; i++) {
      unevenness |= (times[i] - times[i - 1]) ^ (times[from + 1] - times[from]);
    }
    // Readers divide the span, which therefore must not overflow.
    return unevenness == 0 && times[to - 1] - times[from] >= 0;
  }

  private void endStripe(Extent extent) {
    IntArrayList present = IntArrayList.of(Stripe.SERIES_BLOCK);
    List<ByteSink> blocks = new ArrayList<>(List.of(seriesBlock));
    long textBytes = 0;
    for (int field = 0; field < fields.length; field++) {
      if (fieldBlocks[field].block.size() > 0) {
        present.add(fields[field]);
        blocks.add(fieldBlocks[field].block);
        textBytes += fieldBlocks[field].textBytes;
      }
    }
    object.addStripe(extent, present.toIntArray(), blocks, textBytes);
    for (FieldBlockWriter block : fieldBlocks) {
      block.clear();
    }
    seriesBlock.clear();
    stripe = null;
    chunkCount = 0;
    fieldBytes = 0;
    if (object.size() >= objectBytes) {
      endObject();
    }
  }

  private void endObject() {
    finished.add(object.build());
    object = new ObjectBuilder();
  }

  /** Ends the last object. */
  public void finish() {
    if (stripe != null) {
      endStripe(stripe);
    }
    if (object.size() > 0) {
      endObject();
    }
  }

  /** Hands over the objects that were ended since the last call. */
  public List<ObjectBuilder.Built> takeFinished() {
    List<ObjectBuilder.Built> taken = List.copyOf(finished);
    finished.clear();
    return taken;
  }
}
