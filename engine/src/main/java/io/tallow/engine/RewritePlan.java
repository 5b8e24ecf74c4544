package io.tallow.engine;

import io.tallow.engine.object.Manifest;
import io.tallow.engine.object.Primer;
import io.tallow.engine.object.Run;
import io.tallow.engine.object.StoredObject;
import io.tallow.engine.scan.RegionView;
import io.tallow.engine.scan.Tile;
import io.tallow.engine.series.Selection;
import io.tallow.engine.series.TagMatcher;
import io.tallow.engine.series.UnflushedRows;
import io.tallow.model.KeyRange;
import io.tallow.model.TableSchema;
import io.tallow.model.batch.FieldKind;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A flush, a compaction, a new digest, or the new rows of a correction or a rollup.
 *
 * @param manifest the region's when the rewrite begins
 * @param start the first of the runs that it reads
 * @param end the run after those
 * @param memtables what a flush reads
 * @param spared objects of those runs that go into the new run as they are
 */
record RewritePlan(
    Kind kind,
    KeyRange range,
    Manifest manifest,
    int start,
    int end,
    List<UnflushedRows> memtables,
    TableSchema schema,
    long nowNanos,
    Set<StoredObject> spared) {
  /** Rows that are further from their flush than this go into objects of their own. */
  private static final long STRAY_NANOS = TimeUnit.DAYS.toNanos(1);

  /** A larger rewrite might use up the room that full disks have left before it gives any back. */
  private static final long MOST_TRIMMED_BYTES = 16 << 20;

  enum Kind {
    FLUSH,
    COMPACTION,
    DIGEST,
    CORRECTION
  }

  RewritePlan(
      Kind kind,
      KeyRange range,
      Manifest manifest,
      int start,
      int end,
      List<UnflushedRows> memtables,
      TableSchema schema,
      long nowNanos) {
    this(kind, range, manifest, start, end, memtables, schema, nowNanos, Set.of());
  }

  /** Returns the objects that it reads, oldest first. */
  List<StoredObject> input() {
    List<StoredObject> objects =
        new ArrayList<>(kind == Kind.DIGEST ? manifest.digest() : List.of());
    objects.addAll(Run.objectsOf(manifest.runs().subList(start, end)));
    objects.removeAll(spared);
    return objects;
  }

  private long firstFlush() {
    return start < end ? manifest.runs().get(start).firstFlush() : lastFlush();
  }

  long lastFlush() {
    long earlier = end == 0 ? 0 : manifest.runs().get(end - 1).lastFlush();
    return start < end ? earlier : Math.max(nowNanos, earlier);
  }

  boolean onlyDropsObjects() {
    long oldestLive = schema.oldestLiveTime(nowNanos);
    return kind == Kind.COMPACTION
        && start == end
        && manifest.objects().stream().anyMatch(each -> each.extent().maxTime() < oldestLive);
  }

  /** Whether it writes a few objects again without their many expired rows. */
  boolean trimsObjects() {
    long oldestLive = schema.oldestLiveTime(nowNanos);
    return kind == Kind.COMPACTION
        && end - start == 1
        && input().stream().allMatch(each -> ExpiredRoom.isMuchOf(each, oldestLive))
        && input().stream().mapToLong(each -> each.summary().bytes()).sum() <= MOST_TRIMMED_BYTES;
  }

  /** Whether it merges recent rows, which are read often and will be merged again. */
  boolean mergesRecentRows() {
    return kind == Kind.COMPACTION
        && input().stream()
            .anyMatch(each -> each.extent().maxTime() >= nowNanos - CompactionPolicy.HOT_NANOS)
        && input().stream()
            .allMatch(each -> each.extent().minTime() >= nowNanos - 2 * CompactionPolicy.HOT_NANOS);
  }

  /** Returns the region's manifest once these objects have been written. */
  Manifest manifestWith(List<StoredObject> output) {
    Manifest next =
        kind == Kind.DIGEST
            ? manifest.withDigest(output, end)
            : manifest.replacing(
                start,
                end,
                new Run(
                    Stream.concat(spared.stream(), output.stream()).toList(),
                    firstFlush(),
                    lastFlush()));
    long oldestLive = schema.oldestLiveTime(nowNanos);
    return MinuteRollup.expire(next, oldestLive, nowNanos)
        .keeping(extent -> extent.maxTime() >= oldestLive)
        .withPrimer(primerAfterwards());
  }

  /** The last flush's primer lacks the rows of this one, and may count what a compaction drops. */
  private @Nullable Primer primerAfterwards() {
    Primer primer = manifest.primer();
    return primer == null
            || kind == Kind.FLUSH
            || !primer.columnIds().stream().allMatch(id -> keepsColumn(schema, id))
        ? null
        : primer.rightOnlyFrom(schema.oldestLiveTime(nowNanos));
  }

  /** Whether a column has not been dropped. One that is newer than this schema has not. */
  static boolean keepsColumn(TableSchema schema, int id) {
    return id >= schema.nextColumnId()
        || schema.columns().stream().anyMatch(column -> column.id() == id);
  }

  /**
   * Selects the region's rows that have not expired. Those of a device whose clock is years wrong
   * are kept apart, since every object would otherwise span those years, and no time could skip it.
   */
  List<Tile> tiles(BitSet storedFields) {
    RegionView view = new RegionView(range, RegionView.Stamp.NONE, manifest, memtables);
    int[] fields = keptFields(storedFields);
    long[] lastTimes =
        kind == Kind.DIGEST
            ? new long[] {Long.MAX_VALUE}
            : new long[] {firstFlush() - STRAY_NANOS, lastFlush() + STRAY_NANOS, Long.MAX_VALUE};
    List<Tile> tiles = new ArrayList<>();
    long first = schema.oldestLiveTime(nowNanos);
    for (long last : lastTimes) {
      if (last >= first) {
        tiles.add(
            Tile.of(view, input(), new Selection(range, first, last, fields, TagMatcher.ANY)));
        first = last + 1;
      }
    }
    return tiles;
  }

  /** Leaves out dropped columns. One that is newer than this schema is not dropped. */
  private int[] keptFields(BitSet stored) {
    BitSet columnIds = new BitSet();
    schema.columns().forEach(column -> columnIds.set(column.id()));
    return stored.stream()
        .filter(field ->
            columnIds.get(FieldKind.columnId(field))
                || FieldKind.columnId(field) >= schema.nextColumnId())
        .toArray();
  }
}
