package io.tallow.engine.series;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Comparator.comparingInt;

import io.tallow.model.batch.SeriesKey;
import io.tallow.model.bytes.ByteSink;
import io.tallow.model.bytes.ByteSource;
import io.tallow.model.memory.Scratch;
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

  /** The objects of a cover, apart from its entries. */
  private static final int FIXED_BYTES = 128;

  /** An entry's length, and its place in the order. */
  private static final int ENTRY_BYTES = 6;

  private record Filter(int columnId, PackedEntries values) {
    static Filter readFrom(ByteSource source) {
      return new Filter(source.getCount(), PackedEntries.readFrom(source, _ -> {}));
    }

    boolean excludes(Filter other) {
      return columnId == other.columnId
          && values.keys().allMatch(value -> other.values.find(value, 0, value.length) == null);
    }

    boolean passes(byte[] tagSet, int offset, int length) {
      var tags = new ByteSource(tagSet, offset);
      int valueLength = SeriesKey.findTag(tags, length, columnId);
      return valueLength >= 0 && values.find(tagSet, tags.position(), valueLength) != null;
    }
  }

  private final long minTime;
  private final long maxTime;
  private final List<Filter> filters = new ArrayList<>(0);

  /** The stretches by tag set. Empty if the filters choose the series. */
  private final PackedEntries listed;

  private Cover(ByteSource source) {
    minTime = source.getLong();
    maxTime = source.getLong();
    for (int left = source.getCount(); left > 0; left--) {
      filters.add(Filter.readFrom(source));
    }
    listed = PackedEntries.readFrom(source, this::readStretches);
  }

  public static Cover of(List<ScanPlan.TagFilter> filters, long minTime, long maxTime) {
    ByteSink sink = start(minTime, maxTime, filters);
    sink.putUnsigned(0);
    return readFrom(new ByteSource(sink.array(), 0));
  }

  /** Returns about the {@link #heapBytes} of a cover with these filters, without making it. */
  public static long bytesOf(List<ScanPlan.TagFilter> filters) {
    return FIXED_BYTES
        + filters.stream()
            .flatMap(filter -> filter.values().stream())
            .mapToLong(value -> ENTRY_BYTES + value.getBytes(UTF_8).length)
            .sum();
  }

  /** Encodes all that comes before the listed series. */
  private static ByteSink start(long minTime, long maxTime, List<ScanPlan.TagFilter> filters) {
    var sink = new ByteSink(64);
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
    return sink;
  }

  /** Collects at least one stretch. Those of one series must not overlap. */
  public static final class Builder {
    /** A stretch is held in a growing list, then sorted, and then twice in its encoded form. */
    private static final int WORK_PER_STRETCH = 64;

    private static final int WORK_PER_SERIES = 160;

    private final Map<ByteBuffer, LongArrayList> ends = new LinkedHashMap<>();
    private long minTime = Long.MAX_VALUE;
    private long maxTime = Long.MIN_VALUE;
    private long bytes;

    /** Both times are included. */
    public void add(byte[] tagSet, long from, long to) {
      LongArrayList ofSeries =
          ends.computeIfAbsent(ByteBuffer.wrap(tagSet), _ -> new LongArrayList(2));
      Scratch.charge(
          WORK_PER_STRETCH + (ofSeries.isEmpty() ? WORK_PER_SERIES + 3L * tagSet.length : 0));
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
      ByteSink sink = start(minTime, maxTime, List.of());
      sink.putUnsigned(ends.size());
      ends.forEach((tagSet, times) -> {
        byte[] tags = new byte[tagSet.limit()];
        tagSet.get(0, tags);
        sink.putSized(tags, 0, tags.length);
        sink.putUnsigned(times.size());
        long previous = minTime;
        for (long time : times.longStream().sorted().toArray()) {
          sink.putUnsigned(time - previous);
          previous = time;
        }
      });
      return readFrom(new ByteSource(sink.array(), 0));
    }
  }

  public long minTime() {
    return minTime;
  }

  public long maxTime() {
    return maxTime;
  }

  /** Returns about its size in memory, which is a little more than that in a manifest. */
  public long heapBytes() {
    return FIXED_BYTES
        + listed.heapBytes()
        + filters.stream().mapToLong(filter -> filter.values.heapBytes()).sum();
  }

  /** Returns the stretches of all series. */
  public Stream<TimeSet.Range> times() {
    return listed.isEmpty()
        ? Stream.of(new TimeSet.Range(minTime, maxTime))
        : listed
            .values()
            .map(this::readStretches)
            .flatMap(ends ->
                IntStream.range(0, ends.length / 2)
                    .mapToObj(i -> new TimeSet.Range(ends[2 * i], ends[2 * i + 1])));
  }

  /** Returns the first and the last time of each of a series' stretches, ascending. */
  public long[] stretchesOf(byte[] tagSet, int offset, int length) {
    if (!listed.isEmpty()) {
      ByteSource stretches = listed.find(tagSet, offset, length);
      return stretches == null ? NO_STRETCHES : readStretches(stretches);
    }
    for (Filter filter : filters) {
      if (!filter.passes(tagSet, offset, length)) {
        return NO_STRETCHES;
      }
    }
    return new long[] {minTime, maxTime};
  }

  /**
   * Returns the hashes of some tags, of which each of its series has one. There are none if that
   * takes more than so many. It prefers later tags, since a turbine says more than its farm.
   */
  int[] namedTags(TagHash hash, int most) {
    IntStream tags = IntStream.empty();
    if (listed.isEmpty()) {
      for (Filter filter : filters.stream().sorted(comparingInt(Filter::columnId)).toList()) {
        if (filter.values.size() <= most) {
          tags = filter.values.keys().mapToInt(v -> hash.of(filter.columnId, v, 0, v.length));
        }
      }
    } else if (listed.size() <= most && listed.keys().allMatch(tagSet -> tagSet.length > 0)) {
      tags = listed.keys().mapToInt(hash::ofLastTag);
    }
    return tags.distinct().toArray();
  }

  private long[] readStretches(ByteSource source) {
    long[] stretches = new long[source.getCount()];
    Arrays.setAll(stretches, i -> (i == 0 ? minTime : stretches[i - 1]) + source.getUnsigned());
    return stretches;
  }

  /** Returns where in some stretches the one that holds a time begins, or a negative number. */
  public static int stretchAt(long[] stretches, long time) {
    int found = Arrays.binarySearch(stretches, time);
    if (found >= 0) {
      return found & ~1;
    }
    return ~found % 2 == 1 ? ~found - 1 : -1;
  }

  /** Takes a cover whose filters choose its series. */
  public boolean mayOverlap(Cover filtered) {
    if (times()
        .noneMatch(each -> each.first() <= filtered.maxTime && filtered.minTime <= each.last())) {
      return false;
    }
    return listed.isEmpty()
        ? filters.stream().noneMatch(own -> filtered.filters.stream().anyMatch(own::excludes))
        : listed
            .keys()
            .anyMatch(tagSet -> filtered.stretchesOf(tagSet, 0, tagSet.length).length > 0);
  }

  public boolean overlapsInTime(Extent extent) {
    return extent.minTime() <= maxTime && extent.maxTime() >= minTime;
  }

  /** Tells whether it is plain that it holds every row of an extent. */
  public boolean includes(Extent extent) {
    return includesStartOf(extent) && extent.maxTime() <= maxTime;
  }

  /** The same, for the rows up to its own {@link #maxTime}. */
  public boolean includesStartOf(Extent extent) {
    return listed.isEmpty() && filters.isEmpty() && minTime <= extent.minTime();
  }

  public void writeTo(ByteSink sink) {
    sink.putLong(minTime);
    sink.putLong(maxTime);
    sink.putUnsigned(filters.size());
    for (Filter filter : filters) {
      sink.putUnsigned(filter.columnId);
      filter.values.writeTo(sink);
    }
    listed.writeTo(sink);
  }

  public static Cover readFrom(ByteSource source) {
    return new Cover(source);
  }
}
