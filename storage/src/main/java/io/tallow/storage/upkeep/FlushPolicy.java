package io.tallow.storage.upkeep;

import io.tallow.engine.Engine;
import io.tallow.storage.config.StorageConfig;
import io.tallow.storage.region.LogPosition;
import io.tallow.storage.region.LogTail;
import io.tallow.storage.region.Region;
import io.tallow.storage.region.Regions;
import io.tallow.storage.region.Services;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.Collection;

/** Weighs large blocks, which need late flushes, against memory, log space and replay time. */
final class FlushPolicy {
  /** A log that is longer than this makes its regions flush sooner, to keep failovers short. */
  private static final double SHORT_LOG_BYTES = 64 << 20;

  /** Several narrow rows. With fewer, a flush writes little but the series' tags. */
  private static final long LOG_BYTES_PER_SERIES = 256;

  private static final double LEAST_SHARE_OF_AGE = 1 / 12.0;
  private static final double INHERITED_SHARE_OF_AGE = 1 / 6.0;

  /** A node with few regions may still flush them all in a small part of the flush age. */
  private static final int LEAST_FLUSHES_PER_AGE = 120;

  private final StorageConfig config;
  private final Regions regions;
  private final Engine engine;
  private final Long2LongOpenHashMap bytesByDatabase = new Long2LongOpenHashMap();
  private double shareOfAge = 1;

  FlushPolicy(Services services, Regions regions) {
    this.config = services.config();
    this.engine = services.engine();
    this.regions = regions;
  }

  void logIsNeededFrom(LogPosition first) {
    double logBytes = (double) (regions.logEnd().offset() - first.offset());
    shareOfAge = Math.clamp(Math.pow(SHORT_LOG_BYTES / logBytes, 2), LEAST_SHARE_OF_AGE, 1);
  }

  /** Takes all regions that have unflushed rows. */
  void weigh(Collection<Region> dirty) {
    bytesByDatabase.clear();
    dirty.forEach(region -> grew(region, region.unflushedBytes()));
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

  /** Returns true if memory is short, or the region's tail is long or pins a long log. */
  boolean isUrgent(Region region) {
    LogTail tail = region.tail();
    long budget = config.unflushedLimit() / 2;
    LogPosition first = tail.firstNeeded();
    return engine.unflushedBytes() > budget
        || (tail.bytes() > config.flushBytes()
            && tail.bytes() > region.store().activeSeries() * LOG_BYTES_PER_SERIES)
        || (first != null && regions.logEnd().offset() - first.offset() > budget);
  }

  /** The time between flushes that lets a node do half as many again as age calls for. */
  long gapNanos(int dirtyRegions) {
    double flushes = Math.max(LEAST_FLUSHES_PER_AGE, 1.5 * dirtyRegions);
    return (long) (config.flushAge().toNanos() * shareOfAge / flushes);
  }

  boolean isDue(Region region, double dirtyNanos) {
    LogTail tail = region.tail();
    double share = tail.isInherited() ? Math.min(shareOfAge, INHERITED_SHARE_OF_AGE) : shareOfAge;
    return isUrgent(region) || dirtyNanos > config.flushAge().toNanos() * share;
  }
}
