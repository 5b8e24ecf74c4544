package io.tallow.engine.scan;

import io.tallow.engine.series.Selection;
import io.tallow.engine.series.SeriesMerger;
import io.tallow.engine.series.SeriesSource;
import io.tallow.model.batch.SeriesKey;
import io.tallow.model.bytes.ByteSink;
import io.tallow.model.bytes.ByteSource;
import io.tallow.model.bytes.TextReader;
import io.tallow.model.expression.Expression;
import io.tallow.model.expression.Rows;
import io.tallow.model.expression.Vector;
import io.tallow.model.memory.Scratch;
import io.tallow.model.scan.Samples;
import it.unimi.dsi.fastutil.booleans.BooleanArrays;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The last time of each of some series, and the last value of each field with its time, as columns.
 * Expressions find a field's values under its column id, and their times under {@link #timeIdOf}.
 */
final class LatestRows {
  private static final int BYTES_PER_TAG = 48;
  private static final long BYTES_PER_PLACE = 17;
  private static final long BATCH_BYTES = 1 << 20;
  private static final int MOST_SHARED_VALUES = 512;

  /** The rows' own times first, and then the fields. Each has one place for each series. */
  private final Samples[] columns;

  private final boolean[][] absent;
  private final SeriesList series;
  private long textBytes;

  /** Which series the places stand for. Copies share it, and with it the decoded tags. */
  private static final class SeriesList {
    final LongArrayList keys = new LongArrayList();
    final IntArrayList starts = IntArrayList.of(0);
    final ByteSink tagSets = new ByteSink(64);
    final Map<Integer, Vector> tags = new ConcurrentHashMap<>();

    /** Some tags in which all of the series differ, as the latest scan that found any saw them. */
    volatile @Nullable List<Expression> tellingTags;

    Vector decode(int tagId) {
      @Nullable String[] values = new String[keys.size()];
      TextReader reader = new TextReader();
      // One object for each value keeps a tag with few of them in the processor's cache.
      Map<String, String> distinct = new HashMap<>();
      for (int i = 0; i < values.length; i++) {
        ByteSource tagSet = new ByteSource(tagSets.array(), starts.getInt(i));
        int length = SeriesKey.findTag(tagSet, starts.getInt(i + 1) - starts.getInt(i), tagId);
        String value = length < 0 ? null : reader.read(tagSet.array(), tagSet.position(), length);
        values[i] =
            value == null || distinct.size() == MOST_SHARED_VALUES
                ? value
                : distinct.computeIfAbsent(value, text -> text);
      }
      return new Vector.Texts(values, values.length);
    }
  }

  LatestRows(Selection selection) {
    series = new SeriesList();
    columns = new Samples[selection.fields().length + 1];
    Arrays.setAll(
        columns, i -> i == 0 ? new Samples(Samples.Holds.ONLY_TIMES) : selection.newSamples(i - 1));
    absent = new boolean[columns.length][0];
  }

  /** Makes a copy whose values can be updated. */
  LatestRows(LatestRows original) {
    Scratch.charge(original.columns.length * BYTES_PER_PLACE * original.size());
    series = original.series;
    textBytes = original.textBytes;
    columns = new Samples[original.columns.length];
    absent = new boolean[columns.length][];
    for (int i = 0; i < columns.length; i++) {
      columns[i] = new Samples(original.columns[i].holds);
      columns[i].append(original.columns[i], 0, size());
      absent[i] = original.absent[i].clone();
    }
  }

  static int timeIdOf(int field) {
    return -2 - field;
  }

  int size() {
    return series.keys.size();
  }

  /** Tells whether all of the series are known to differ in these keys. */
  boolean areToldApartBy(List<Expression> keys) {
    List<Expression> telling = series.tellingTags;
    return telling != null && keys.containsAll(telling);
  }

  void noteToldApartBy(List<Expression> tags) {
    series.tellingTags = tags;
  }

  long heapBytes() {
    long bytes = 2L * series.tagSets.array().length + (long) size() * BYTES_PER_TAG * 2 + textBytes;
    for (Samples column : columns) {
      bytes += column.times.length * BYTES_PER_PLACE;
    }
    return bytes;
  }

  private static long bytesOf(@Nullable String text) {
    return text == null ? 0 : BYTES_PER_TAG + TextReader.heapBytesOf(text);
  }

  /**
   * Lays later writes over these rows. Series that have no place here may be all of a memtable, so
   * they are handed on in batches, of which it returns the last.
   */
  LatestRows updateAll(SeriesMerger later, Consumer<LatestRows> earlierBatches) {
    LatestRows others = new LatestRows(later.selection());
    long batchBytes = 0;
    Samples[] scratch = newScratch();
    for (int place = 0; later.nextSeries(); ) {
      int order = -1;
      while (place < size() && (order = compare(place, later.series())) < 0) {
        place++;
      }
      if (order == 0) {
        update(place++, later, scratch);
        continue;
      }
      if (batchBytes >= BATCH_BYTES) {
        earlierBatches.accept(others);
        // The answer has taken over those of its texts that it keeps.
        Scratch.refund(Math.min(batchBytes, Scratch.used()));
        others = new LatestRows(later.selection());
        batchBytes = 0;
      }
      long before = Scratch.used();
      others.append(later, scratch);
      batchBytes += Scratch.used() - before;
    }
    return others;
  }

  private int compare(int place, SeriesSource other) {
    int start = series.starts.getInt(place);
    int length = series.starts.getInt(place + 1) - start;
    return -Integer.signum(
        other.compareSeries(series.keys.getLong(place), series.tagSets.array(), start, length));
  }

  /** Adds the merger's current series, which must follow those so far. */
  void append(SeriesMerger merger, Samples[] scratch) {
    int place = size();
    SeriesSource source = merger.series();
    Scratch.charge(2 * (source.tagLength() + BYTES_PER_TAG + columns.length * BYTES_PER_PLACE));
    series.keys.add(source.key());
    series.tagSets.put(source.tagBytes(), source.tagOffset(), source.tagLength());
    series.starts.add(series.tagSets.size());
    for (int i = 0; i < columns.length; i++) {
      columns[i].reserve(++columns[i].size);
      absent[i] = BooleanArrays.grow(absent[i], place + 1);
      absent[i][place] = true;
      columns[i].times[place] = Long.MIN_VALUE;
    }
    update(place, merger, scratch);
  }

  private void update(int place, SeriesMerger merger, Samples[] scratch) {
    for (int i = 0; i < columns.length; i++) {
      merger.readLast(i == 0 ? SeriesSource.ROW_TIMES : i - 1, scratch[i]);
      if (scratch[i].holds == Samples.Holds.TEXTS) {
        Scratch.charge(merger.takeTextBytes());
      }
      if (scratch[i].size > 0
          && (absent[i][place] || scratch[i].times[0] >= columns[i].times[place])) {
        if (scratch[i].holds == Samples.Holds.TEXTS) {
          textBytes += bytesOf(scratch[i].texts[0]) - bytesOf(columns[i].texts[place]);
        }
        columns[i].set(place, scratch[i], 0);
        absent[i][place] = false;
      }
    }
  }

  /** Returns buffers for {@link #append} . */
  Samples[] newScratch() {
    Samples[] scratch = new Samples[columns.length];
    Arrays.setAll(scratch, i -> new Samples(columns[i].holds));
    return scratch;
  }

  /** Returns the series whose last row is between two times, without any older value. */
  Rows between(long minTime, long maxTime, ScanColumns plan) {
    Rows all = Rows.of(size(), id -> column(id, minTime, plan));
    long[] times = columns[0].times;
    int[] places = new int[size()];
    int count = 0;
    for (int place = 0; place < places.length; place++) {
      if (!absent[0][place] && times[place] >= minTime && times[place] <= maxTime) {
        places[count++] = place;
      }
    }
    return count == places.length ? all : all.subset(Arrays.copyOf(places, count));
  }

  void forEachKeyAfter(long time, LongConsumer action) {
    for (int place = 0, size = size(); place < size; place++) {
      if (!absent[0][place] && columns[0].times[place] > time) {
        action.accept(series.keys.getLong(place));
      }
    }
  }

  private Vector column(int id, long minTime, ScanColumns plan) {
    if (id == plan.timeId() || id < 0) {
      return new Vector.Longs(columns[id < 0 ? -1 - id : 0].times, null, size());
    }
    int field = plan.fieldOf(id);
    return field < 0
        ? series.tags.computeIfAbsent(id, series::decode)
        : columns[field + 1].toVector(plan.typeOf(field), nulls(field + 1, minTime));
  }

  private boolean @Nullable [] nulls(int column, long minTime) {
    boolean[] missing = absent[column];
    long[] times = columns[column].times;
    boolean[] nulls = null;
    for (int place = 0, size = size(); place < size; place++) {
      if (missing[place] || times[place] < minTime) {
        nulls = nulls == null ? new boolean[size] : nulls;
        nulls[place] = true;
      }
    }
    return nulls;
  }
}
