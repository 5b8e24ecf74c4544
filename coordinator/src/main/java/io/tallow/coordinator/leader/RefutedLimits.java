package io.tallow.coordinator.leader;

import io.tallow.coordinator.procedures.Context;
import io.tallow.coordinator.procedures.SchemaChanges;
import io.tallow.coordinator.state.Table;
import io.tallow.model.AlterAction;
import io.tallow.model.Database;
import io.tallow.model.ProvisionalExpiry;
import io.tallow.model.Reliance;
import io.tallow.model.SchemaChange;
import io.tallow.model.TableSchema;
import io.tallow.wire.Probe;
import java.time.Duration;
import java.util.List;

/** Lowers a {@link ProvisionalExpiry} once the clock that set it has gone back. */
final class RefutedLimits {
  private static final Duration PERIOD = Duration.ofSeconds(2);

  private final Workspace workspace;
  private long lookedAt;

  RefutedLimits(Workspace workspace) {
    this.workspace = workspace;
    lookedAt = workspace.term().nanoTime();
  }

  void advance() {
    if (workspace.term().nanoTime() - lookedAt < PERIOD.toNanos()) {
      return;
    }
    lookedAt = workspace.term().nanoTime();
    Context context = workspace.context();
    long now = context.timeOfRegions();
    if (now == Probe.UNKNOWN_TIME) {
      return;
    }
    for (Database database : context.catalog().databases()) {
      for (Table table : context.catalog().tablesOf(database.id())) {
        if (table.visible() && table.schema().hasRefutedLimitAt(now)) {
          lower(database, table.schema(), now);
        }
      }
    }
  }

  private void lower(Database database, TableSchema table, long nowNanos) {
    var action =
        new AlterAction.ForgetExpired(
            table.id(), table.since(Reliance.WRITE), table.withLimitAt(nowNanos).expiredBefore());
    var change = new SchemaChange.AlterTable(database.name(), table.name(), List.of(action), true);
    var submission = SchemaChanges.submission(change, workspace.state());
    if (workspace.ledger().unfinished().stream()
        .noneMatch(each ->
            each.type().equals(submission.type()) && each.subject().equals(submission.subject()))) {
      workspace.executor().submit(submission);
    }
  }
}
