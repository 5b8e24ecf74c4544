package io.tallow.storage.region;

import io.tallow.engine.RegionStore;
import io.tallow.engine.object.Section;
import io.tallow.model.Expiry;
import io.tallow.model.ProvisionalExpiry;
import io.tallow.model.TableSchema;
import io.tallow.model.scan.Correction;
import io.tallow.model.scan.ScanPlan;
import io.tallow.wire.Probe;
import io.tallow.wire.RegionSpec;
import io.tallow.wire.node.ConfirmedClock;
import java.nio.ByteBuffer;
import java.time.Duration;

/**
 * Applies the cluster's {@link Expiry} to a region's scans, corrections and rewrites. Rewrites keep
 * the restorable rows, and those that a backup holds.
 */
public record RegionExpiry(Region region, ConfirmedClock clock) {
  /** Returns a plan without the rows or buckets that it may not see at a time. */
  public ScanPlan limit(ScanPlan plan, long nowNanos) {
    TableSchema table = plan.table().withHiddenRows() ? restorable() : region.schema();
    return plan.liveAt(plan.table().withOwedRows() ? withOwedRows(table) : table, nowNanos);
  }

  /**
   * Returns from when a correction covers hidden rows. Without a view, a rule covers all that are
   * kept. With one, it would show in the buckets of rows that have expired for good.
   */
  public long restorableFrom(Correction correction, long nowNanos) {
    if (correction instanceof Correction.ByRule rule) {
      if (rule.mayMissPartners()) {
        // Its gateway may not have heard of a leap yet.
        return rule.hasReadHiddenRows()
            ? surelyRestorableFrom(nowNanos)
            : clock.expiry(window()).kept(region.schema()).oldestLiveTime(nowNanos);
      }
      if (region.schema().allRollups().isEmpty()) {
        return Math.min(
            surelyRestorableFrom(nowNanos), keptSchema().oldestLiveTime(clock.wallNanos()));
      }
    }
    return withOwedRows(restorable()).oldestLiveTime(nowNanos);
  }

  /** Beside a view they are left alone, since a change would show in its buckets. */
  private TableSchema withOwedRows(TableSchema table) {
    return table.allRollups().isEmpty() ? new BackupHold(clock).sparingOwedRows(table) : table;
  }

  /** The same, without the rows that are kept but cannot be shown again. */
  public long surelyRestorableFrom(long nowNanos) {
    return restorable().oldestLiveTime(nowNanos);
  }

  /** Returns the schema with the TTLs by which rewrites delete, at {@link #rewriteTime}. */
  public TableSchema keptSchema() {
    long held = clock.deletableNanos(region.schema().databaseId());
    long deletable = Math.min(clock.settledNanos(window()), held);
    Expiry expiry = clock.expiry(window()).asOf(deletable);
    long delay = clock.wallNanos() - deletable;
    return new BackupHold(clock)
        .sparingOwedRows(
            withoutDoubtfulLimit()
                .withEachExpiry(
                    each -> Expiry.delayed(expiry.kept(each.withTtlAsOf(held)), delay)));
  }

  /** Returns the schema with the TTLs by which queries hide, at {@link #rewriteTime}. */
  public TableSchema shownSchema() {
    long delay = clock.wallNanos() - clock.agreedNanos();
    return region.schema().withEachExpiry(each -> Expiry.delayed(each, delay));
  }

  /** A pending change may have raised the TTL already, so nothing more expires under a mark. */
  public long rewriteTime() {
    return region.spec().mark() == RegionSpec.Mark.FULL || region.isHeld()
        ? Probe.UNKNOWN_TIME
        : clock.wallNanos();
  }

  /** A cluster that goes back to 0.5.1 loses its stored time, and starts from this one again. */
  public void recordIn(RegionStore.Rewrite rewrite) {
    long time = clock.isOnOneHost() ? clock.agreedNanos() : Probe.UNKNOWN_TIME;
    rewrite.put(
        Section.EXPIRY_TIME,
        time == Probe.UNKNOWN_TIME
            ? new byte[0]
            : ByteBuffer.allocate(Long.BYTES).putLong(time).array());
  }

  /** Tells the clock of the newest row, and of the time by which rows here have expired. */
  void opened() {
    byte[] recorded = region.store().section(Section.EXPIRY_TIME);
    clock.regionHasSeen(
        recorded.length == 0 ? Probe.UNKNOWN_TIME : ByteBuffer.wrap(recorded).getLong(),
        region.store().latestArrival());
  }

  /** Keeps the rows under a limit that the leader is about to lower. */
  private TableSchema withoutDoubtfulLimit() {
    TableSchema table = region.schema();
    ProvisionalExpiry doubt = table.provisional();
    return doubt == null
        ? table
        : table.withExpiry(
            table.ttlNanos(), doubt.limitAt(clock.expiry(window()).nowNanos()), table.ttlCut());
  }

  private TableSchema restorable() {
    return clock.expiry(window()).restorable(region.schema());
  }

  private Duration window() {
    return Duration.ofNanos(region.spec().undropWindowNanos());
  }
}
