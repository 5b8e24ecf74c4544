package io.tallow.sql.modify;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tallow.model.Rollup;
import io.tallow.model.TableSchema;
import io.tallow.model.expression.Expression;
import io.tallow.model.expression.ValueType;
import io.tallow.model.scan.Correction;
import io.tallow.model.scan.RollupQuery;
import io.tallow.model.scan.ScanPlan;
import io.tallow.sql.api.Session;
import io.tallow.sql.plan.Plan;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Looks for what a correction changes without counting it: rows that a shorter TTL hides, and the
 * buckets of expired rows. A ROLLBACK must not claim to have undone those changes either.
 */
record UncountedChanges(Session session, TableSchema table, Correction correction) {
  CompletableFuture<Boolean> mayExist() {
    CompletableFuture<Boolean> found = completedFuture(false);
    if (session.backend().mayHideRows(table)) {
      found =
          switch (correction) {
            case Correction.Listed listed -> completedFuture(!listed.edits().isEmpty());
            case Correction.ByRule rule -> matchesExpiredTime(table.withHiddenRows(), rule.where());
          };
    }
    for (Correction.Where where : correction.deleteConditions()) {
      for (Rollup view : table.allRollups()) {
        if (where.scanOf(table).fieldsOfRowFilter().isEmpty()) {
          found =
              found.thenCompose(earlier ->
                  earlier
                      ? completedFuture(true)
                      : matchesExpiredTime(RollupQuery.tableOf(table, view), where));
        }
      }
    }
    // The statement itself reports whatever made a scan fail.
    return found.exceptionally(_ -> true);
  }

  private CompletableFuture<Boolean> matchesExpiredTime(TableSchema read, Correction.Where where) {
    long oldestLive = table.oldestLiveTime(session.backend().expiryNanos());
    if (where.minTime() >= oldestLive) {
      return completedFuture(false);
    }
    var time = new Expression.Column(table.timeColumn().id(), ValueType.of(table.timeColumn()));
    ScanPlan oneRow =
        where
            .scanOf(read)
            .within(where.minTime(), Math.min(where.maxTime(), oldestLive - 1))
            .giving(new ScanPlan.RawRows(List.of(time), List.of(), 1, 1));
    return Edits.rowsOf(session, new Plan.Scan(read, oneRow), List.of(table))
        .thenApply(rows -> !rows.isEmpty());
  }
}
