package io.tallow.coordinator.procedures;

import io.tallow.model.OwedRows;
import io.tallow.model.ProvisionalExpiry;
import io.tallow.model.Rollup;
import io.tallow.model.TableSchema;
import io.tallow.model.TtlCut;
import io.tallow.model.draft.SchemaEditor;
import io.tallow.model.scan.ViewExpiry;
import io.tallow.wire.Probe;
import io.tallow.wire.StorageRequest.ClockDoubt;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * What decides which of a table's hidden rows are gone for good.
 *
 * @param latestNanos the latest that it may be by the hosts' clocks. The time to take a shorter TTL
 *     back counts from it.
 * @param provenNanos the regions delete by no later time: see {@link ClockDoubts}
 * @param correctedNanos no row has gone, or missed a correction, by a later time
 * @param isClockSettled false while the clock may have leapt ahead, so that no row may go by it
 * @param canRegain whether there are views whose expired buckets may be computed again
 * @param backups those that are running, and cover the table
 */
record Expiry(
    long nowNanos,
    long latestNanos,
    long provenNanos,
    long correctedNanos,
    Duration undropWindow,
    boolean isClockSettled,
    boolean canRegain,
    Supplier<List<OwedRows.Start>> backups)
    implements SchemaEditor.TtlRule {
  static Expiry of(Context context, TableSchema table, long nowNanos) {
    Duration window = context.catalog().database(table.databaseId()).options().undropWindow();
    var regions = context.regions().ofTable(table.id());
    return new Expiry(
        nowNanos,
        Math.max(nowNanos, context.clock().time().latest()),
        context.clockDoubts().latest(regions, ClockDoubt::provenNanos),
        context.clockDoubts().latest(regions, ClockDoubt::correctedNanos),
        context.state().version() < TtlCut.SINCE ? Duration.ZERO : window,
        context.isClockSettledFor(table.id(), window),
        !table.allRollups().isEmpty(),
        () -> List.copyOf(context.cuts().startsOfBackups(table.databaseId()).values()));
  }

  /** A backup has all of a table's rows from its recorded limit on, whatever the time is now. */
  static Expiry ofBackup() {
    return new Expiry(
        Probe.UNKNOWN_TIME,
        Probe.UNKNOWN_TIME,
        Probe.UNKNOWN_TIME,
        Probe.UNKNOWN_TIME,
        Duration.ZERO,
        true,
        true,
        List::of);
  }

  /** Returns the time before which the table's rows may have been deleted. */
  long goneBefore(TableSchema table) {
    return isClockSettled ? completeFrom(table) : table.expiredBefore();
  }

  @Override
  public long completeFrom(TableSchema table) {
    return table.keptAt(nowNanos, undropWindow).oldestLiveTime(Math.min(nowNanos, correctedNanos));
  }

  @Override
  public Rollup regaining(TableSchema table, Rollup view) {
    return canRegain ? new ViewExpiry(table, view).regainingFrom(completeFrom(table)) : view;
  }

  @Override
  public TableSchema owing(TableSchema old, TableSchema next) {
    boolean neverExpires =
        old.ttlNanos() == 0 && next.ttlNanos() == 0 && old.rollups() == null && old.owed() == null;
    return OwedRows.record(old, next, neverExpires || old.isStaged() ? List.of() : backups.get());
  }

  TableSchema withRegainedPeriods(TableSchema table) {
    return table.withRollups(
        table.allRollups().stream().map(view -> regaining(table, view)).toList());
  }

  /**
   * Returns a table that takes back the regions of {@code kept}, which it had until now. All that
   * says which rows and buckets those regions have goes with them.
   */
  TableSchema withRegionsOf(TableSchema kept, TableSchema table) {
    List<Rollup> rollups = new ArrayList<>();
    for (Rollup rollup : table.allRollups()) {
      rollups.add(
          kept.allRollups().stream()
              .filter(earlier -> earlier.id() == rollup.id())
              .findAny()
              .map(earlier ->
                  rollup
                      .restartedAt(earlier.contents().firstTime())
                      .withExpiry(table, own -> withLimitsOf(earlier.expiryOn(kept), own)))
              .map(view -> regaining(kept, view))
              .orElseGet(() -> rollup.restartedAt(completeFrom(kept))));
    }
    TableSchema limited = table.ttlNanos() == kept.ttlNanos() ? withProvisionalLimit(kept) : kept;
    return owing(kept, withLimitsOf(limited, table).withRollups(rollups));
  }

  /** Closed regions prove no time, and may forget that a correction passed over hidden rows. */
  private TableSchema withProvisionalLimit(TableSchema kept) {
    return kept.withExpiry(kept.ttlNanos(), goneBefore(kept), kept.ttlCut())
        .withProvisional(provisionalFor(kept, Probe.UNKNOWN_TIME));
  }

  /**
   * For the kept rows, the TTL changes now, whatever TTLs the emptied table had meanwhile. The same
   * TTL keeps its limit, since a new one would make a fast clock's expiry final.
   */
  private TableSchema withLimitsOf(TableSchema kept, TableSchema table) {
    TableSchema changed =
        table.ttlNanos() == kept.ttlNanos() ? kept : withTtl(kept, table.ttlNanos());
    return table
        .withExpiry(table.ttlNanos(), changed.expiredBefore(), changed.ttlCut())
        .withProvisional(changed.provisional());
  }

  /** Returns the table under another TTL. Rows that may have been deleted stay gone. */
  @Override
  public TableSchema withTtl(TableSchema table, long ttlNanos) {
    TtlCut cut = table.settledAt(nowNanos, undropWindow).ttlCut();
    long keptTtl = cut == null ? table.ttlNanos() : cut.earlierTtlNanos();
    boolean isCut = ttlNanos != 0 && (keptTtl == 0 || ttlNanos < keptTtl);
    return table
        .withExpiry(
            ttlNanos,
            goneBefore(table),
            isCut && !undropWindow.isZero() ? new TtlCut(latestNanos, keptTtl) : null)
        .withProvisional(provisionalFor(table, Math.min(nowNanos, provenNanos)));
  }

  private @Nullable ProvisionalExpiry provisionalFor(TableSchema table, long proven) {
    long limit = goneBefore(table);
    TableSchema kept = table.withLimitAt(proven).keptAt(nowNanos, undropWindow);
    long lowest = kept.oldestLiveTime(proven);
    if (lowest >= limit) {
      return null;
    }
    var next = new ProvisionalExpiry(limit, nowNanos, kept.ttlNanos(), lowest);
    ProvisionalExpiry earlier = table.provisional();
    return earlier != null && lowest < earlier.limit() ? next.after(earlier) : next;
  }
}
