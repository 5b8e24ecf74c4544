package io.tallow.model;

import io.tallow.model.version.Since;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.Predicate;

/**
 * The rows or buckets that were live when a running backup began. A TTL tells which those are only
 * until it changes, so the first change records them in the schema.
 *
 * @param rollupId the materialized view whose buckets are meant, or {@link #TABLE}
 * @param from the oldest time that was live
 */
@Since(value = 5, hint = true)
public record OwedRows(Start backup, int rollupId, long from) {
  private static final int TABLE = -1;

  /** Names a backup by its start, on the leader's clock and on the one by which rows expire. */
  @Since(value = 5, hint = true)
  public record Start(long wallMillis, long expiryNanos) {}

  /**
   * Returns {@code next}, which takes over the rows of {@code old}, with what it owes these
   * backups.
   */
  public static TableSchema record(TableSchema old, TableSchema next, List<Start> backups) {
    List<OwedRows> owed = new ArrayList<>(old.allOwed());
    owed.removeIf(each -> !backups.contains(each.backup));
    for (Start backup : backups) {
      note(owed, backup, TABLE, old, next);
      for (Rollup before : old.allRollups()) {
        next.allRollups().stream()
            .filter(after -> after.id() == before.id())
            .forEach(after ->
                note(owed, backup, after.id(), before.expiryOn(old), after.expiryOn(next)));
      }
    }
    return next.withOwed(owed);
  }

  private static void note(
      List<OwedRows> owed, Start backup, int rollupId, TableSchema old, TableSchema next) {
    if ((next.ttlNanos() != old.ttlNanos() || next.expiredBefore() > old.expiredBefore())
        && owed.stream()
            .noneMatch(each -> each.backup.equals(backup) && each.rollupId == rollupId)) {
      owed.add(new OwedRows(backup, rollupId, old.oldestLiveTime(backup.expiryNanos)));
    }
  }

  /** Changes each expiry that owes these backups something, given the oldest time that it owes. */
  public static TableSchema withEachOwing(
      TableSchema table,
      Predicate<Start> backups,
      BiFunction<TableSchema, Long, TableSchema> change) {
    TableSchema changed = table;
    for (OwedRows owed : table.allOwed()) {
      if (backups.test(owed.backup)) {
        changed = owed.apply(changed, change);
      }
    }
    return changed;
  }

  private TableSchema apply(TableSchema table, BiFunction<TableSchema, Long, TableSchema> change) {
    return rollupId == TABLE
        ? change.apply(table, from)
        : table.withRollups(
            table.allRollups().stream()
                .map(view ->
                    view.id() == rollupId
                        ? view.withExpiry(table, own -> change.apply(own, from))
                        : view)
                .toList());
  }
}
