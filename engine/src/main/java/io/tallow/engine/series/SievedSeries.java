package io.tallow.engine.series;

import io.tallow.model.bytes.TextReader;
import io.tallow.model.scan.Samples;
import java.util.Arrays;

/** What a {@link Sieve} has of one series, with a count of the memory that it takes. */
final class SievedSeries implements Comparable<SievedSeries> {
  private static final Samples NONE = new Samples(Samples.Holds.ONLY_TIMES);
  private static final long SERIES_BYTES = 128;
  private static final long COLUMN_BYTES = 80;
  private static final long TEXT_BYTES = 48;

  /** A value and its time, in arrays that grow by doubling. */
  private static final long SAMPLE_BYTES = 32;

  final long key;
  final byte[] tags;

  /** The rows' own times first, and then the fields. */
  private final Samples[] columns;

  private long columnBytes;

  SievedSeries(SeriesSource source, int fields) {
    key = source.key();
    tags = source.copyOfTags();
    columns = new Samples[1 + fields];
    Arrays.fill(columns, NONE);
  }

  Samples rowTimes() {
    return samples(SeriesSource.ROW_TIMES);
  }

  Samples samples(int field) {
    return columns[field - SeriesSource.ROW_TIMES];
  }

  long heapBytes() {
    return SERIES_BYTES + tags.length + (long) columns.length * Long.BYTES + columnBytes;
  }

  /** Takes over some samples, at least one, which win over those of the same times. */
  void add(int field, Samples part, Overlay overlay) {
    Samples all = samples(field);
    long first = part.times[0];
    long last = part.times[part.size - 1];
    columnBytes -= bytesOf(all, first, last);
    int older = all.size;
    if (older == 0) {
      all = part;
      columns[field - SeriesSource.ROW_TIMES] = part;
      columnBytes += COLUMN_BYTES;
    } else {
      all.append(part, 0, part.size);
      overlay.merge(all, older);
      if (all.holds == Samples.Holds.TEXTS) {
        Arrays.fill(all.texts, all.size, older + part.size, null);
      }
    }
    columnBytes += bytesOf(all, first, last);
  }

  /** Returns the memory that this frees. */
  long drop(int field) {
    long freed = bytesOf(samples(field), Long.MIN_VALUE, Long.MAX_VALUE);
    columns[field - SeriesSource.ROW_TIMES] = NONE;
    columnBytes -= freed;
    return freed;
  }

  void keepOnly(long minTime, long maxTime) {
    columnBytes = 0;
    for (int i = 0; i < columns.length; i++) {
      Samples all = columns[i];
      Samples some = new Samples(all.holds);
      some.append(all, all.firstAtOrAfter(minTime), all.firstAfter(maxTime));
      columns[i] = some.size == 0 ? NONE : some;
      columnBytes += some.size == 0 ? 0 : COLUMN_BYTES + bytesOf(some, minTime, maxTime);
    }
  }

  @SuppressWarnings("ReferenceEquality") // A repeated text is one object.
  private static long bytesOf(Samples samples, long minTime, long maxTime) {
    int from = samples.firstAtOrAfter(minTime);
    int to = samples.firstAfter(maxTime);
    long bytes = (to - from) * SAMPLE_BYTES;
    for (int i = from; i < to && samples.holds == Samples.Holds.TEXTS; i++) {
      boolean isRepeated = i > 0 && samples.texts[i] == samples.texts[i - 1];
      bytes += isRepeated ? 0 : TEXT_BYTES + TextReader.heapBytesOf(samples.texts[i]);
    }
    return bytes;
  }

  @Override
  public int compareTo(SievedSeries other) {
    return key != other.key ? Long.compare(key, other.key) : Arrays.compare(tags, other.tags);
  }
}
