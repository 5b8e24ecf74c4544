package io.tallow.engine.series;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tallow.model.TableSchema;
import io.tallow.model.bytes.ByteSink;
import io.tallow.model.bytes.ByteSource;
import io.tallow.model.scan.ScanPlan;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A set of rows that is told by tags and time alone. It is either a range of time in all series
 * that pass some tag filters, or a list of series, each with its own stretches of time.
 */
public final class Cover {
  private static final long[] NO_STRETCHES = {};

  private final long minTime;
  private final long maxTime;
  private final List<ScanPlan.TagFilter> filters;
  private final TagMatcher matcher;

  /** By tag set. Empty if the filters choose the series. */
  private final Map<ByteBuffer, long[]> listed;

  private Cover(
      long minTime,
      long maxTime,
      List<ScanPlan.TagFilter> filters,
      Map<ByteBuffer, long[]> listed) {
    this.minTime = minTime;
    this.maxTime = maxTime;
    this.filters = filters;
    this.listed = listed;
    matcher = new TagMatcher(filters, new ScanPlan.Table(0, TableSchema.NO_TAG, List.of(), false));
  }

  public static Cover of(List<ScanPlan.TagFilter> filters, long minTime, long maxTime) {
    return new Cover(minTime, maxTime, filters, Map.of());
  }

  /** Collects at least one stretch. Those of one series must not overlap. */
  public static final class Builder {
    private final Map<ByteBuffer, LongArrayList> ends = new LinkedHashMap<>();
    private long minTime = Long.MAX_VALUE;
    private long maxTime = Long.MIN_VALUE;
    private long bytes;

    /** Both times are included. */
    public void add(byte[] tagSet, long from, long to) {
      LongArrayList ofSeries =
          ends.computeIfAbsent(ByteBuffer.wrap(tagSet), _ -> new LongArrayList(2));
      bytes += Long.BYTES + (ofSeries.isEmpty() ? tagSet.length : 0);
      ofSeries.add(from);
      ofSeries.add(to);
      minTime = Math.min(minTime, from);
      maxTime = Math.max(maxTime, to);
    }

    /** Returns about the room that it would take in a manifest. */
    public long bytes() {
      return bytes;
    }

    public Cover build() {
      Map<ByteBuffer, long[]> listed = new LinkedHashMap<>();
      ends.forEach((tagSet, times) -> listed.put(tagSet, times.longStream().sorted().toArray()));
      return new Cover(minTime, maxTime, List.of(), listed);
    }
  }

  public long minTime() {
    return minTime;
  }

  /** Returns the stretches of all series. */
  public Stream<TimeSet.Range> times() {
    return listed.isEmpty()
        ? Stream.of(new TimeSet.Range(minTime, maxTime))
        : listed.values().stream()
            .flatMap(ends ->
                IntStream.range(0, ends.length / 2)
                    .mapToObj(i -> new TimeSet.Range(ends[2 * i], ends[2 * i + 1])));
  }

  /** Returns the first and the last time of each of a series' stretches, ascending. */
  public long[] stretchesOf(byte[] tagSet, int offset, int length) {
    if (!listed.isEmpty()) {
      return listed.getOrDefault(ByteBuffer.wrap(tagSet, offset, length), NO_STRETCHES);
    }
    return matcher.matches(tagSet, offset, length) ? new long[] {minTime, maxTime} : NO_STRETCHES;
  }

  /** Returns where in some stretches the one that holds a time begins, or a negative number. */
  public static int stretchAt(long[] stretches, long time) {
    int found = Arrays.binarySearch(stretches, time);
    if (found >= 0) {
      return found & ~1;
    }
    return ~found % 2 == 1 ? ~found - 1 : -1;
  }

  public boolean overlapsInTime(Extent extent) {
    return extent.minTime() <= maxTime && extent.maxTime() >= minTime;
  }

  /** Tells whether it is plain that it holds every row of an extent. */
  public boolean includes(Extent extent) {
    return listed.isEmpty()
        && filters.isEmpty()
        && minTime <= extent.minTime()
        && extent.maxTime() <= maxTime;
  }

  public void writeTo(ByteSink sink) {
    sink.putLong(minTime);
    sink.putLong(maxTime);
    sink.putUnsigned(filters.size());
    for (ScanPlan.TagFilter filter : filters) {
      sink.putUnsigned(filter.columnId());
      sink.putUnsigned(filter.values().size());
      for (String value : filter.values()) {
        byte[] text = value.getBytes(UTF_8);
        sink.putSized(text, 0, text.length);
      }
    }
    sink.putUnsigned(listed.size());
    listed.forEach((tagSet, stretches) -> {
      byte[] tags = new byte[tagSet.limit()];
      tagSet.get(0, tags);
      sink.putSized(tags, 0, tags.length);
      sink.putUnsigned(stretches.length);
      long previous = minTime;
      for (long time : stretches) {
        sink.putUnsigned(time - previous);
        previous = time;
      }
    });
  }

  public static Cover readFrom(ByteSource source) {
    long minTime = source.getLong();
    long maxTime = source.getLong();
    List<ScanPlan.TagFilter> filters = new ArrayList<>();
    for (int left = source.getCount(); left > 0; left--) {
      int columnId = source.getCount();
      String[] values = new String[source.getCount()];
      Arrays.setAll(values, _ -> new String(sized(source), UTF_8));
      filters.add(new ScanPlan.TagFilter(columnId, List.of(values)));
    }
    Map<ByteBuffer, long[]> listed = new LinkedHashMap<>();
    for (int left = source.getCount(); left > 0; left--) {
      byte[] tagSet = sized(source);
      long[] stretches = new long[source.getCount()];
      Arrays.setAll(stretches, i -> (i == 0 ? minTime : stretches[i - 1]) + source.getUnsigned());
      listed.put(ByteBuffer.wrap(tagSet), stretches);
    }
    return new Cover(minTime, maxTime, filters, listed);
  }

  private static byte[] sized(ByteSource source) {
    int length = source.getCount();
    int start = source.skip(length);
    return Arrays.copyOfRange(source.array(), start, start + length);
  }
}
