package io.tallow.engine.object;

import io.tallow.engine.codec.Digits;
import io.tallow.engine.codec.Effort;
import io.tallow.engine.series.Extent;
import io.tallow.engine.series.SeriesMerger;
import io.tallow.engine.series.SeriesSource;
import io.tallow.engine.series.TagHash;
import io.tallow.model.batch.FieldKind;
import io.tallow.model.bytes.ByteSink;
import io.tallow.model.memory.Scratch;
import io.tallow.model.scan.Samples;
import it.unimi.dsi.fastutil.doubles.DoubleArrayList;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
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
  private static final int FAST_ROWS_PER_MINUTE = 20;
  private static final int SERIES_BYTES = 12;
  private static final int STRIPE_SERIES = 128;
  private static final int STRIPE_ROWS = 64 << 10;
  private static final int STRIPE_BYTES = 4 << 20;

  /** A field whose values were no {@link Digits} is read as doubles for so many windows. */
  private static final byte WINDOWS_AS_DOUBLES = 7;

  private final int objectBytes;
  private final Effort effort;
  private final boolean hasSmallPages;
  private final FieldBlockWriter.Encoders encoders;
  private final Samples numbers = new Samples(Samples.Holds.NUMBERS);
  private final Samples texts = new Samples(Samples.Holds.TEXTS);
  private final ByteSink seriesBlock = new ByteSink(256);
  private final ByteSink chunks = new ByteSink(64);
  private final List<ObjectBuilder.Built> finished = new ArrayList<>();
  private final TagHash tagHash = new TagHash();
  private final IntSet tagHashes = new IntOpenHashSet();
  private final BitSet fieldsOfWindow = new BitSet();
  private int[] fields = {};
  private FieldBlockWriter[] fieldBlocks = {};
  private byte[] windowsAsDoubles = {};
  private ObjectBuilder object;
  private long[] relativeTimes = {};
  private @Nullable Extent stripe;
  private long baseTime;
  private int chunkCount;
  private long fieldBytes;

  /** The object's bytes so far, and those of its texts before compression. */
  private long weight;

  /** What the object has so far of the merger's current series. */
  private int seriesChunks;

  private long seriesRows;
  private long seriesMinTime;
  private long seriesMaxTime;

  /** Whether the merger stands on a window, which goes on from this field and sample. */
  private boolean isInWindow;

  private int nextField;
  private int nextSample;

  /** The rows in each of the window's chunks. */
  private int pieceRows;

  /** Takes the size at which an object ends. */
  public RunWriter(int objectBytes, RegionObjects folder, Effort effort) {
    hasSmallPages = folder.takesSmallPages();
    object = new ObjectBuilder(hasSmallPages);
    encoders = new FieldBlockWriter.Encoders(effort, folder.takesChunkSummaries());
    this.objectBytes = objectBytes;
    this.effort = effort;
  }

  /** Takes the fields of the next merger. Others than the last one's begin a new object. */
  public void expect(int[] next) {
    if (!Arrays.equals(fields, next)) {
      finish();
      fields = next;
      fieldBlocks = new FieldBlockWriter[fields.length];
      windowsAsDoubles = new byte[fields.length];
      startBlocks();
    }
  }

  private void startBlocks() {
    Arrays.setAll(
        fieldBlocks, field -> new FieldBlockWriter(FieldKind.of(fields[field]), encoders));
  }

  /**
   * Adds one field of one window of the merger, and returns how many rows that was, or -1 at the
   * merger's end. A very large series goes on in further objects, each of which holds other values.
   */
  public int addSome(SeriesMerger merger) {
    if (!isInWindow && !merger.nextWindow()) {
      endSeries(merger);
      return merger.nextSeries() ? 0 : -1;
    }
    Samples rows = merger.rowTimes();
    if (!isInWindow) {
      pieceRows = Math.ceilDiv(rows.size, Math.ceilDiv(rows.size, chunkRows(rows)));
      merger.fieldsOfWindow(fieldsOfWindow);
      nextField = 0;
      skipAbsentFields();
    }
    if (nextField < fields.length) {
      addField(merger, rows);
      skipAbsentFields();
    }
    isInWindow = nextField < fields.length;
    if (!isInWindow || isFull()) {

      addRowTimes(rows);
    }
    if (isFull()) {
      endSeries(merger);
    }
    return rows.size;
  }

  private void skipAbsentFields() {
    int next = fieldsOfWindow.nextSetBit(nextField);
    nextField = next < 0 ? fields.length : next;
  }

  private void endSeries(SeriesMerger merger) {
    if (seriesRows == 0) {
      return;
    }
    SeriesSource series = merger.series();
    seriesBlock.putLong(series.key());
    seriesBlock.putSized(series.tagBytes(), series.tagOffset(), series.tagLength());
    tagHash.forEachTag(series.tagBytes(), series.tagOffset(), series.tagLength(), tagHashes::add);
    seriesBlock.putUnsigned(seriesChunks);
    seriesBlock.putSized(chunks);
    weight += series.tagLength() + SERIES_BYTES;
    Extent added =
        new Extent(series.key(), series.key(), seriesMinTime, seriesMaxTime, 1, seriesRows);
    chunks.clear();
    seriesChunks = 0;
    seriesRows = 0;
    stripe = stripe == null ? added : stripe.followedBy(added);
    if (isFull()) {
      endStripe(stripe);
      endObject();
    } else if (stripe.seriesCount() == STRIPE_SERIES
        || stripe.rowCount() >= STRIPE_ROWS
        || fieldBytes + seriesBlock.size() >= STRIPE_BYTES) {
      endStripe(stripe);
    }
  }

  private void addRowTimes(Samples rows) {
    seriesMinTime = seriesRows == 0 ? rows.times[0] : seriesMinTime;
    seriesMaxTime = rows.times[rows.size - 1];
    seriesRows += rows.size;
    int before = chunks.size();
    for (int from = 0; from < rows.size; from += pieceRows) {
      addChunk(rows.times, from, Math.min(rows.size, from + pieceRows));
    }
    weight += chunks.size() - before;
  }

  private boolean isFull() {
    return weight >= objectBytes;
  }

  /** Adds the next field of the window, or as many of its texts as fill the object. */
  private void addField(SeriesMerger merger, Samples rows) {
    int field = nextField++;
    Samples samples = FieldKind.of(fields[field]) == FieldKind.TEXT ? texts : numbers;
    long chargedBefore = Scratch.used();
    int form = read(merger, field, samples);
    if (samples.holds == Samples.Holds.TEXTS) {
      keepTextsThatFit();
    }
    int chunk = chunkCount;
    for (int from = 0; from < rows.size && samples.size > 0; from += pieceRows) {
      int bytes =
          fieldBlocks[field].add(
              chunk++, rows, from, Math.min(rows.size, from + pieceRows), samples, form);
      fieldBytes += bytes;
      weight += bytes;
    }
    // The decoded texts are done with, and a turn may read many more.
    Scratch.refund(Scratch.used() - chargedBefore);
  }

  /** Returns the form of the samples, if they are {@link Digits}. */
  private int read(SeriesMerger merger, int field, Samples into) {
    if (windowsAsDoubles[field] > 0) {
      windowsAsDoubles[field]--;
    } else if (effort != Effort.THOROUGH && FieldKind.of(fields[field]) == FieldKind.DOUBLE) {
      int form = merger.readDigits(field, into);
      if (form != Digits.NONE) {
        return form;
      }
      windowsAsDoubles[field] = WINDOWS_AS_DOUBLES;
    }
    merger.read(field, into);
    return Digits.NONE;
  }

  @SuppressWarnings(
      "ReferenceEquality") // Readers give one object for a repeated text, which is stored once.
  private void keepTextsThatFit() {
    int start = nextSample;
    int end = start;
    for (; end < texts.size && (end == start || !isFull()); end++) {
      weight +=
          end > start && texts.texts[end] == texts.texts[end - 1]
              ? 0
              : encodedLength(texts.texts[end]);
    }
    boolean isCut = end < texts.size;
    nextField -= isCut ? 1 : 0;
    nextSample = isCut ? end : 0;
    texts.size = 0;
    texts.append(texts, start, end);
  }

  private static int encodedLength(String text) {
    int bytes = text.length();
    for (int i = 0; i < text.length(); i++) {
      char letter = text.charAt(i);
      bytes += letter < 0x80 ? 0 : letter < 0x800 || Character.isSurrogate(letter) ? 1 : 2;
    }
    return bytes;
  }

  /**
   * A scan of a fast series decodes little but its first part of a minute, and must start at the
   * end of that minute's chunk. So there chunks are kept to a few minutes.
   */
  private static int chunkRows(Samples rows) {
    double rate = Extent.rowsPerMinute(rows.size, rows.times[0], rows.times[rows.size - 1]);
    return rate < FAST_ROWS_PER_MINUTE
        ? CHUNK_ROWS
        : Math.clamp((long) (rate * 4), SHORT_CHUNK_ROWS, CHUNK_ROWS);
  }

  private void addChunk(long[] times, int from, int to) {
    long last = times[to - 1];
    seriesChunks++;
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
    DoubleArrayList bounds = DoubleArrayList.of(Double.NaN, Double.NaN);
    long textBytes = 0;
    boolean hasSummaries = false;
    for (int field = 0; field < fields.length; field++) {
      if (fieldBlocks[field].block.size() > 0) {
        present.add(fields[field]);
        blocks.add(fieldBlocks[field].block);
        bounds.add(fieldBlocks[field].least);
        bounds.add(fieldBlocks[field].greatest);
        textBytes += fieldBlocks[field].textBytes;
        hasSummaries |= fieldBlocks[field].hasSummaries;
      }
    }
    object.addStripe(
        extent,
        present.toIntArray(),
        blocks,
        StripeContents.of(tagHashes, bounds.toDoubleArray()),
        textBytes,
        hasSummaries);
    tagHashes.clear();
    for (FieldBlockWriter block : fieldBlocks) {
      block.clear();
    }
    seriesBlock.clear();
    stripe = null;
    chunkCount = 0;
    fieldBytes = 0;
  }

  private void endObject() {
    finished.add(object.build());
    weight = 0;
    object = new ObjectBuilder(hasSmallPages);
    // Each field would otherwise keep room for the largest block that it ever had.
    startBlocks();
  }

  /** Ends the object. The series of the next one may start again at any key. */
  public void finish() {
    if (stripe != null) {
      endStripe(stripe);
    }
    if (object.size() > 0) {
      endObject();
    }
  }

  public boolean hasFinished() {
    return !finished.isEmpty();
  }

  /** Hands over the objects that were ended since the last call. */
  public List<ObjectBuilder.Built> takeFinished() {
    List<ObjectBuilder.Built> taken = List.copyOf(finished);
    finished.clear();
    return taken;
  }
}
