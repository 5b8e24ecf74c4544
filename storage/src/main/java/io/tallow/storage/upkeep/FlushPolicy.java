package io.tallow.storage.upkeep;

import io.tallow.engine.Engine;
import io.tallow.storage.config.StorageConfig;
import io.tallow.storage.region.LogPosition;
import io.tallow.storage.region.LogTail;
import io.tallow.storage.region.Region;
import io.tallow.storage.region.Regions;
import io.tallow.storage.region.Services;
import io.tallow.wire.LogPressure;
import io.tallow.wire.runtime.Loop;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.Arrays;
import java.util.Collection;
import java.util.function.Supplier;

/** Weighs large blocks, which need late flushes, against memory, log space and replay time. */
final class FlushPolicy {
  /** A failover replays the regions' tails. Past this sum, the longest ones flush early. */
  private static final long MOST_TAIL_BYTES = 48 << 20;

  /**
   * In a burst, most regions keep old journal files. While disks have room, they wait this long.
   */
  private static final double PINNING_SHARE_OF_AGE = 1 / 4.0;

  /** Several narrow rows. With fewer, a flush writes little but the series' tags. */
  private static final long LOG_BYTES_PER_SERIES = 256;

  /** Even an early flush waits this long, or a heavy load would make tiny objects. */
  private static final double LEAST_SHARE_OF_AGE = 1 / 12.0;

  private static final double INHERITED_SHARE_OF_AGE = 1 / 6.0;

  /** On idle cores, a node with few regions flushes them all in a small part of the flush age. */
  private static final int LEAST_FLUSHES_PER_AGE = 120;

  private final Loop loop;
  private final StorageConfig config;
  private final Regions regions;
  private final Engine engine;
  private final Supplier<LogPressure> pressure;
  private final Long2LongOpenHashMap bytesByDatabase = new Long2LongOpenHashMap();
  private long longTailBytes = Long.MAX_VALUE;

  FlushPolicy(Services services, Regions regions, Supplier<LogPressure> pressure) {
    this.loop = services.loop();
    this.config = services.config();
    this.engine = services.engine();
    this.regions = regions;
    this.pressure = pressure;
  }

  /** Takes all regions that have unflushed rows. */
  void weigh(Collection<Region> dirty) {
    bytesByDatabase.clear();
    dirty.forEach(region -> grew(region, region.unflushedBytes()));
    longTailBytes =
        shortestToFlush(dirty.stream().mapToLong(region -> region.tail().bytes()).toArray());
  }

  /** Flushing the tails of at least this length leaves the others within their limit. */
  private static long shortestToFlush(long[] tails) {
    Arrays.sort(tails);
    long sum = 0;
    for (long tail : tails) {
      sum += tail;
      if (sum > io.tallow.model.K.d("tail.mb",48) * (1 << 20)) {
        return tail;
      }
    }
    return Long.MAX_VALUE;
  }

  void grew(Region region, long bytes) {
    bytesByDatabase.addTo(region.schema().databaseId(), bytes);
  }

  /**
   * Near the limit only small regions may grow, and the last eighth is for small databases. An
   * overload so stays with its table, or at worst with its tenant.
   */
  boolean hasRoomFor(Region region) {
    long bytes = engine.memtableBytes();
    long eighth = config.unflushedLimit() / 8;
    return bytes < 6 * eighth
        || (bytes < 7 * eighth && region.unflushedBytes() < 8 * eighth / regions.all().size())
        || (bytes < 8 * eighth && bytesByDatabase.get(region.schema().databaseId()) < eighth);
  }

  /** A slow query keeps rows that have since been flushed. It gives way before writes have to. */
  void reclaimFlushedRows() {
    long eighth = config.unflushedLimit() / 8;
    long bytes = engine.memtableBytes();
    if (bytes >= 5 * eighth && bytes - engine.unflushedBytes() >= eighth) {
      engine.stopLingeringScans();
    }
  }

  /**
   * Returns true if memory or disk space is short, or the region's tail is long or pins a long log.
   */
  boolean isUrgent(Region region) {
    LogTail tail = region.tail();
    long budget = (long) (config.unflushedLimit() * io.tallow.model.K.d("urgent",.5));
    return engine.unflushedBytes() > budget
        || (tail.bytes() > config.flushBytes()
            && tail.bytes() > region.store().activeSeries() * LOG_BYTES_PER_SERIES)
        || pinsTooMuch(region);
  }

  /** Disks cannot name an inherited tail, which lies in another log and keeps all of that log. */
  private boolean takesScarceRoom(Region region) {
    long urgentBefore = pressure.get().urgentBefore();
    return urgentBefore > 0
        && (region.tail().isInherited() || needsEntryBefore(region, urgentBefore));
  }

  private boolean pinsTooMuch(Region region) {
    return takesScarceRoom(region) || pinnedBytes(region) > config.unflushedLimit() / 2;
  }

  /**
   * Whether the log's trimming waits for this flush. Such a flush goes first, or a small region
   * would never get its turn while memory is short.
   */
  boolean holdsUpTrimming(Region region, long dirtyNanos) {
    return takesScarceRoom(region) || isLate(region, dirtyNanos);
  }

  /** Only the regions that make the log costly flush early. The others keep their usual age. */
  private double shareOfAge(Region region) {
    if (region.tail().bytes() >= longTailBytes) {
      return LEAST_SHARE_OF_AGE;
    }
    return shareOfAgeForDisks(region);
  }

  private double shareOfAgeForDisks(Region region) {
    return needsEntryBefore(region, pressure.get().oldBefore()) ? PINNING_SHARE_OF_AGE : 1;
  }

  private static boolean needsEntryBefore(Region region, long entry) {
    LogPosition first = region.tail().firstNeeded();
    return first != null && first.entry() < entry;
  }

  private long pinnedBytes(Region region) {
    LogPosition first = region.tail().firstNeeded();
    return first == null ? 0 : regions.logEnd().offset() - first.offset();
  }

  /** The time between flushes at full speed, which is half as many again as age calls for. */
  long gapNanos(Region flushed, int dirtyRegions, boolean hasIdleCores) {
    double flushes = Math.max(hasIdleCores ? LEAST_FLUSHES_PER_AGE : 1, 1.5 * dirtyRegions);
    return (long) (config.flushAge().toNanos() * shareOfAge(flushed) / flushes);
  }

  /** Past the most that any region waits by choice. A disk frees no journal file that it needs. */
  boolean isLate(Region region, long dirtyNanos) {
    double share = shareOfAgeForDisks(region);
    if (region.tail().isInherited() && hasNotFlushedForLong(region)) {
      share = Math.min(share, INHERITED_SHARE_OF_AGE);
    }
    return dirtyNanos > longestWait(share);
  }

  /**
   * Inherited rows may date from just after the last flush. If each owner counted from its own
   * start, hosts that restart in turn on busy cores would keep every log.
   */
  private boolean hasNotFlushedForLong(Region region) {
    return region.store().latestArrival() < loop.wallNanos() - longestWait(1);
  }

  private long longestWait(double shareOfAge) {
    return (long) (config.flushAge().toNanos() * shareOfAge * Housekeeper.MOST_JITTER);
  }

  /** {@code patience} is about 1, and keeps regions from falling due together. */
  boolean isDue(Region region, long dirtyNanos, double patience) {
    double usual = region.tail().isInherited() ? io.tallow.model.K.d("inherited.age",INHERITED_SHARE_OF_AGE) : 1;
    double share = patience * Math.min(usual, shareOfAge(region));
    return isUrgent(region) || dirtyNanos > config.flushAge().toNanos() * share;
  }
}
