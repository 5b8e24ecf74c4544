package io.tallow.engine.object;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tallow.engine.series.Cover;
import io.tallow.engine.series.TimeSet;
import io.tallow.model.ObjectName;
import io.tallow.model.Rollup;
import io.tallow.model.bytes.ByteSink;
import io.tallow.model.bytes.ByteSource;
import io.tallow.model.scan.Aggregate;
import io.tallow.model.scan.RollupQuery;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongUnaryOperator;
import java.util.stream.Stream;

/**
 * What a manifest holds of one rollup.
 *
 * <p>The buckets are ordinary rows, one for each series and bucket, in a manifest of their own.
 * Each is exact for the rows in the region's runs, unless it is <em>stale</em>. Whatever changes
 * those rows makes their buckets stale in the same commit, and readers compute stale buckets from
 * the rows. A bucket is <em>sealed</em> once its rows may be deleted. It is never computed again,
 * and takes no more writes.
 *
 * @param stale whole buckets, of which none is sealed
 * @param keptFrom earlier buckets have expired, and may be gone
 * @param erasing the sealed buckets that the staged correction deletes
 */
public record StoredRollup(
    Rollup.Contents contents,
    RollupQuery query,
    Manifest buckets,
    TimeSet stale,
    long sealedBefore,
    long keptFrom,
    List<Cover> erasing) {
  /** Each flush writes them all again, and each costs a reader one scan. */
  private static final int MOST_STALE_RANGES = 256;

  /**
   * Returns a manifest's rollup. If the manifest has yet to hear of it, all buckets with rows are
   * stale.
   */
  public static StoredRollup in(Manifest manifest, Rollup.Contents contents) {
    for (StoredRollup stored : manifest.rollups()) {
      if (stored.contents.equals(contents)) {
        return stored;
      }
    }
    return new StoredRollup(
            contents,
            RollupQuery.of(contents),
            Manifest.EMPTY,
            TimeSet.NONE,
            contents.firstTime(),
            Long.MIN_VALUE,
            List.of())
        .staleAt(Manifest.timesOf(manifest.objects()));
  }

  /** Tells the rollup by minute, which the engine keeps for itself, from those of views. */
  public boolean isOfMinutes() {
    List<Aggregate> all = query.aggregates();
    return !all.isEmpty() && all.getLast().function() == Aggregate.Function.SECONDS_WITH_ROWS;
  }

  /** Returns it after a change to the rows at some times. */
  public StoredRollup staleAt(TimeSet changed) {
    Stream<TimeSet.Range> whole =
        changed.within(sealedBefore, Long.MAX_VALUE).ranges().stream()
            .map(each ->
                new TimeSet.Range(query.bucketStart(each.first()), query.bucketEnd(each.last())));
    return with(buckets, stale.plus(TimeSet.unionOf(whole)).inAtMost(MOST_STALE_RANGES));
  }

  /** Returns the buckets that lie wholly between two times, both included. */
  public TimeSet wholeBuckets(long first, long last) {
    return whole(first, last, query::bucketStart, query::bucketEnd);
  }

  /** Returns the buckets that may have a stored row between two times, both included. */
  public TimeSet bucketsStoredWithin(long first, long last) {
    long start = query.bucketStart(first);
    return wholeBuckets(
        start != first && query.cutsBucketsFrom(start) ? start : first, query.bucketEnd(last));
  }

  /** Returns the view's own periods that lie wholly between two times, both included. */
  public TimeSet wholePeriods(long first, long last) {
    return whole(first, last, query::periodStart, query::periodEnd);
  }

  private static TimeSet whole(
      long first, long last, LongUnaryOperator startOf, LongUnaryOperator endOf) {
    return TimeSet.of(first, last)
        .minus(
            startOf.applyAsLong(first) == first
                ? TimeSet.NONE
                : TimeSet.of(first, endOf.applyAsLong(first)))
        .minus(
            endOf.applyAsLong(last) == last
                ? TimeSet.NONE
                : TimeSet.of(startOf.applyAsLong(last), last));
  }

  /** Returns it with some stale buckets computed anew. */
  public StoredRollup refreshed(TimeSet times, List<StoredObject> objects, long nowNanos) {
    Manifest others = bucketsWithout(times, nowNanos);
    int end = others.runs().size();
    long flushTime = end == 0 ? nowNanos : Math.max(nowNanos, others.runs().getLast().lastFlush());
    return with(
        others.replacing(end, end, new Run(objects, flushTime, flushTime)).keeping(_ -> true),
        stale.minus(times));
  }

  public Manifest bucketsWithout(TimeSet times, long nowNanos) {
    return buckets.hiding(
        times.ranges().stream()
            .map(each -> Cover.of(List.of(), each.first(), each.last()))
            .toList(),
        nowNanos);
  }

  public StoredRollup withBuckets(Manifest others) {
    return with(others, stale);
  }

  private StoredRollup with(Manifest otherBuckets, TimeSet otherStale) {
    return new StoredRollup(
        contents, query, otherBuckets, otherStale, sealedBefore, keptFrom, erasing);
  }

  /**
   * Returns it with the buckets stale that a view has given up but wants again, because its TTL was
   * raised. Sealed ones stay gone, since their rows may be.
   */
  public StoredRollup regainedFrom(long time, Manifest rows) {
    long from = query.bucketStart(Math.max(time, sealedBefore));
    if (from >= keptFrom || isOfMinutes()) {
      return this;
    }
    long first = Math.max(from, Math.min(rows.minTime(), buckets.minTime()));
    return new StoredRollup(contents, query, buckets, stale, sealedBefore, from, erasing)
        .staleAt(TimeSet.of(first, keptFrom - 1));
  }

  /** Gives up the buckets that end before a time. */
  public StoredRollup expiredBefore(long time) {
    long from = Math.max(keptFrom, query.bucketStart(time));
    return new StoredRollup(
        contents, query, buckets, stale.within(from, Long.MAX_VALUE), sealedBefore, from, erasing);
  }

  /** Seals the buckets that end before a time, up to the first stale one. */
  public StoredRollup sealedUpTo(long time) {
    long before = Math.max(sealedBefore, query.bucketStart(Math.min(time, stale.first())));
    return new StoredRollup(contents, query, buckets, stale, before, keptFrom, erasing);
  }

  public StoredRollup staging(List<Cover> covers) {
    return new StoredRollup(contents, query, buckets, stale, sealedBefore, keptFrom, covers);
  }

  /** Returns it after the staged correction, which has changed the rows at some times. */
  StoredRollup corrected(TimeSet changed, long nowNanos) {
    return withBuckets(buckets.hiding(erasing, nowNanos)).staging(List.of()).staleAt(changed);
  }

  static byte[] encode(List<StoredRollup> rollups) {
    ByteSink sink = new ByteSink(rollups.size() * 256);
    for (StoredRollup each : rollups) {
      sink.putUnsigned(each.contents.id());
      putSized(each.contents.query().getBytes(UTF_8), sink);
      sink.putLong(each.contents.firstTime());
      putSized(each.buckets.encode(), sink);
      each.stale.writeTo(sink);
      sink.putLong(each.sealedBefore);
      sink.putLong(each.keptFrom);
      sink.putUnsigned(each.erasing.size());
      each.erasing.forEach(cover -> cover.writeTo(sink));
    }
    return sink.toArray();
  }

  static List<StoredRollup> decode(
      ObjectName manifest, byte[] section, RegionObjects folder, PageCache cache) {
    List<StoredRollup> rollups = new ArrayList<>(0);
    for (ByteSource source = new ByteSource(section, 0); source.position() < section.length; ) {
      var contents =
          new Rollup.Contents(
              source.getCount(), new String(getSized(source), UTF_8), source.getLong());
      rollups.add(
          new StoredRollup(
              contents,
              RollupQuery.of(contents),
              Manifest.decode(manifest, getSized(source), folder, cache),
              TimeSet.readFrom(source),
              source.getLong(),
              source.getLong(),
              Stream.generate(() -> Cover.readFrom(source)).limit(source.getCount()).toList()));
    }
    return rollups;
  }

  private static void putSized(byte[] bytes, ByteSink sink) {
    sink.putSized(bytes, 0, bytes.length);
  }

  private static byte[] getSized(ByteSource source) {
    int length = source.getCount();
    int start = source.skip(length);
    return Arrays.copyOfRange(source.array(), start, start + length);
  }
}
