package io.tallow.coordinator.procedures;

import io.tallow.model.Expiry;
import io.tallow.model.OwedRows;
import io.tallow.model.Rollup;
import io.tallow.model.TableSchema;
import io.tallow.model.TtlCut;
import io.tallow.model.draft.SchemaEditor;
import io.tallow.model.scan.ViewExpiry;
import io.tallow.wire.Probe;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;

/**
 * Carries a table and its views over a change of TTL, so that no deleted row seems to come back.
 *
 * @param latestNanos the latest that it may be by the hosts' clocks. The time to take a shorter TTL
 *     back counts from it.
 * @param backups those that are running, and cover the table
 */
record TtlChange(Expiry expiry, long latestNanos, Supplier<List<OwedRows.Start>> backups)
    implements SchemaEditor.TtlRule {
  static TtlChange of(Context context, TableSchema table, Expiry expiry) {
    return new TtlChange(
        expiry,
        Math.max(expiry.nowNanos(), context.clock().latestNanos()),
        () -> List.copyOf(context.cuts().startsOfBackups(table.databaseId()).values()));
  }

  /** A backup has all of a table's rows from its recorded limit on, whatever the time is now. */
  static TtlChange ofBackup() {
    var never = Expiry.at(Probe.UNKNOWN_TIME, Duration.ZERO);
    return new TtlChange(never, Probe.UNKNOWN_TIME, List::of);
  }

  @Override
  public long completeFrom(TableSchema table) {
    return expiry.goneBefore(table);
  }

  @Override
  public Rollup regaining(TableSchema table, Rollup view) {
    return new ViewExpiry(table, view).regainingFrom(completeFrom(table));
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
    return owing(kept, withLimitsOf(kept, table).withRollups(rollups));
  }

  /** For the kept rows, the TTL changes now, whatever TTLs the emptied table had meanwhile. */
  private TableSchema withLimitsOf(TableSchema kept, TableSchema table) {
    boolean staysInDoubt = kept.isTtlInDoubt() && table.isTtlInDoubt() && table.ttlNanos() != 0;
    TableSchema changed =
        table.ttlNanos() == kept.ttlNanos() || staysInDoubt
            ? kept
            : withTtl(kept, table.ttlNanos());
    return table.withExpiry(table.ttlNanos(), changed.expiredBefore(), changed.ttlCut());
  }

  /** Returns the table under another TTL. Rows that may have been deleted stay gone. */
  @Override
  public TableSchema withTtl(TableSchema table, long ttlNanos) {
    TtlCut cut = expiry.settled(table).ttlCut();
    long keptTtl = cut == null ? table.ttlNanos() : cut.earlierTtlNanos();
    boolean isCut = ttlNanos != 0 && (keptTtl == 0 || ttlNanos < keptTtl);
    return table.withExpiry(
        ttlNanos,
        expiry.goneBefore(table),
        isCut && !expiry.undropWindow().isZero() ? new TtlCut(latestNanos, keptTtl) : null);
  }
}
