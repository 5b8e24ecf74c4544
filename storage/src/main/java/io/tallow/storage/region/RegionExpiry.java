package io.tallow.storage.region;

import io.tallow.engine.RegionStore;
import io.tallow.engine.object.Section;
import io.tallow.model.ProvisionalExpiry;
import io.tallow.model.Rollup;
import io.tallow.model.TableSchema;
import io.tallow.model.scan.Correction;
import io.tallow.model.scan.ScanPlan;
import io.tallow.wire.Probe;
import io.tallow.wire.RegionSpec;
import io.tallow.wire.StorageRequest.ClockDoubt;
import io.tallow.wire.StorageRequest.RegionState;
import io.tallow.wire.node.ConfirmedClock;
import io.tallow.wire.node.SettledClock;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Optional;
import java.util.stream.LongStream;

/**
 * Says from when a region's rows are visible, restorable and kept.
 *
 * <p>Queries see the <em>visible</em> rows. Earlier ones are <em>restorable</em> while the shorter
 * TTL or the leap of the clock that hides them can be taken back, so corrections and new
 * constraints cover them. All those are <em>kept</em>, and rewrites delete only what is not.
 */
public record RegionExpiry(Region region, ConfirmedClock clock) {
  /** Returns a plan without the rows or buckets that it may not see at a time. */
  public ScanPlan limit(ScanPlan plan, long nowNanos) {
    TableSchema table =
        plan.table().withHiddenRows()
            ? restorableAt(clock.settledNanos(window(), false))
            : region.schema();
    return plan.liveAt(plan.table().withOwedRows() ? withOwedRows(table) : table, nowNanos);
  }

  /**
   * A process that has just started cannot rule out a leap before its start. With a view it must,
   * since a correction would show in the buckets of rows that have really expired.
   *
   * <p>Without a view, a rule also covers the rows that a lone host's doubtful clock hides, and
   * those that are kept for a backup. Any other correction passes over them, after which they must
   * stay gone.
   */
  public long restorableFrom(Correction correction, long nowNanos) {
    if (correction instanceof Correction.ByRule rule && rule.mayMissPartners()) {
      return restorableAt(clock.wallNanos()).oldestLiveTime(nowNanos);
    }
    boolean hasNoView = region.schema().allRollups().isEmpty();
    long settled = clock.settledNanos(window(), isInherited() && hasNoView);
    if (hasNoView && correction instanceof Correction.ByRule) {
      settled = Math.min(settled, doubt().map(ClockDoubt::correctedNanos).orElse(settled));
      return Math.min(
          restorableAt(settled).oldestLiveTime(nowNanos),
          keptSchema().oldestLiveTime(clock.wallNanos()));
    }
    TableSchema table = restorableAt(settled);
    return withOwedRows(table).oldestLiveTime(nowNanos);
  }

  /** Beside a view they are left alone, since a change would show in its buckets. */
  private TableSchema withOwedRows(TableSchema table) {
    return table.allRollups().isEmpty() ? new BackupHold(clock).sparingOwedRows(table) : table;
  }

  /** The same, without the rows that only a leap before the start could have hidden. */
  public long surelyRestorableFrom(long nowNanos) {
    return restorableAt(clock.settledNanos(window(), false)).oldestLiveTime(nowNanos);
  }

  /** Returns the schema with the TTLs by which rewrites delete, at {@link #rewriteTime}. */
  public TableSchema keptSchema() {
    long deletable = clock.deletableNanos(region.schema().databaseId());
    long settled = Math.min(clock.settledNanos(window(), isInherited()), deletable);
    TableSchema table =
        withProvenLimit(settled)
            .withEachExpiry(each -> {
              TableSchema kept = each.withTtlAsOf(deletable).keptAt(settled, window());
              return sparingSince(kept, Math.min(settled, provenTime(kept.ttlNanos())));
            });
    return new BackupHold(clock).sparingOwedRows(table);
  }

  /** Keeps the rows under a provisional limit that the leader may yet show again. */
  private TableSchema withProvenLimit(long settled) {
    TableSchema table = region.schema();
    ProvisionalExpiry provisional = table.provisional();
    if (provisional == null || region.purgedLimit() == provisional.limit()) {
      return table;
    }
    return table.withLimitAt(
        provisional.isRefutedAt(clock.agreedNanos())
            ? Probe.UNKNOWN_TIME
            : Math.min(settled, provenTime(provisional.earlierTtlNanos())));
  }

  /** Gives up the rows under a provisional limit too, or returns false if they may be live. */
  public boolean beginPurge() {
    TableSchema table = region.schema();
    long now = clock.agreedNanos();
    if (now == Probe.UNKNOWN_TIME ? table.provisional() != null : table.hasRefutedLimitAt(now)) {
      return false;
    }
    region.purgeBegan();
    return true;
  }

  /**
   * A lone host cannot tell a clock that is ahead from a long time switched off. It goes by the
   * newest row that the region had when it opened, and by the time that it has run since. Once that
   * is a whole TTL, those rows have expired whatever the clock says.
   */
  private long provenTime(long ttlNanos) {
    long running = clock.runningNanos();
    long newest = region.newestAtOpening();
    return !clock.isOnOneHost()
            || window().isZero()
            || !isInherited()
            || newest == Long.MIN_VALUE
            || running > ttlNanos
        ? Long.MAX_VALUE
        : Math.clamp(newest, 0, Long.MAX_VALUE - running) + running;
  }

  /**
   * If a lone host's clock is or was far ahead of the proven time, returns the times by which a
   * change of TTL or a new view should go instead.
   */
  Optional<ClockDoubt> doubt() {
    boolean mayBeAhead = isInherited() && !window().isZero();
    boolean wasSetBack =
        clock.leadersNanos() - clock.wallNanos() > ProvisionalExpiry.LEAST_SETBACK.toNanos();
    if (!clock.isOnOneHost()
        || !(mayBeAhead || wasSetBack)
        || region.state() != RegionState.SERVING) {
      return Optional.empty();
    }
    long recent =
        (wasSetBack ? clock.leadersNanos() : clock.wallNanos()) - SettledClock.delayFor(window());
    long byRows = mayBeAhead ? provenTimeOfStoredRows() : Long.MAX_VALUE;
    long corrected = Math.max(expiredBy(), Math.min(byRows, clock.wallNanos()));
    long proven = Math.min(byRows, corrected);
    return proven < recent
        ? Optional.of(
            new ClockDoubt(
                region.spec().regionId(), proven, corrected < recent ? corrected : Long.MAX_VALUE))
        : Optional.empty();
  }

  /** Has a rewrite's manifest tell a later process which of its expired rows are still whole. */
  public void recordIn(RegionStore.Rewrite rewrite) {
    long time = clock.isOnOneHost() ? expiredBy() : Long.MAX_VALUE;
    rewrite.put(
        Section.EXPIRY_TIME,
        time == Long.MAX_VALUE
            ? new byte[0]
            : ByteBuffer.allocate(Long.BYTES).putLong(Math.max(1, time)).array());
  }

  /** Returns the latest clock time by which rows may have been deleted or left uncorrected. */
  private long expiredBy() {
    byte[] section = region.store().section(Section.EXPIRY_TIME);
    if (section.length == 0 && region.folder().manifest() != null) {
      return clock.wallNanos() == Probe.UNKNOWN_TIME ? Long.MAX_VALUE : clock.wallNanos();
    }
    long recorded = section.length == 0 ? Probe.UNKNOWN_TIME : ByteBuffer.wrap(section).getLong();
    long deleting = Math.min(clock.settledNanos(window(), isInherited()), provenTimeOfStoredRows());
    return Math.max(recorded, Math.max(deleting, region.passedOverAt()));
  }

  /** A region that opened empty goes by the clock, which matters only once it has expired rows. */
  private long provenTimeOfStoredRows() {
    if (isInherited()
        && region.newestAtOpening() == Long.MIN_VALUE
        && region.store().oldestStoredTime() >= region.schema().oldestLiveTime(clock.wallNanos())) {
      return Probe.UNKNOWN_TIME;
    }
    TableSchema kept =
        region.schema().withEachExpiry(each -> each.keptAt(clock.wallNanos(), window()));
    return provenTime(
        LongStream.concat(
                LongStream.of(kept.ttlNanos()),
                kept.allRollups().stream().mapToLong(Rollup::ttlNanos))
            .filter(ttl -> ttl != 0)
            .min()
            .orElse(Long.MAX_VALUE));
  }

  /** A pending change may have raised the TTL already, so nothing more expires under a mark. */
  public long rewriteTime() {
    return region.spec().mark() == RegionSpec.Mark.FULL || region.isHeld()
        ? Probe.UNKNOWN_TIME
        : clock.wallNanos();
  }

  /** Returns the table with a TTL that now spares all that was kept at an earlier time. */
  private TableSchema restorableAt(long earlier) {
    region.passOverRowsExpiredAt(earlier);
    return sparingSince(region.schema().keptAt(earlier, window()), earlier);
  }

  private TableSchema sparingSince(TableSchema kept, long earlier) {
    long lag = Math.clamp(clock.wallNanos() - earlier, 0, Long.MAX_VALUE - kept.ttlNanos());
    return kept.ttlNanos() == 0
        ? kept
        : kept.withExpiry(kept.ttlNanos() + lag, kept.expiredBefore());
  }

  private Duration window() {
    return Duration.ofNanos(region.spec().undropWindowNanos());
  }

  private boolean isInherited() {
    return region.spec().epoch() > 1;
  }
}
