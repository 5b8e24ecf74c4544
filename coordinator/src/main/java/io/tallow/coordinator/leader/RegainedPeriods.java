package io.tallow.coordinator.leader;

import io.tallow.coordinator.procedures.Context;
import io.tallow.coordinator.procedures.SchemaChanges;
import io.tallow.coordinator.state.Table;
import io.tallow.model.Database;
import io.tallow.model.Rollup;
import io.tallow.model.SchemaChange;
import io.tallow.model.TableSchema;
import io.tallow.model.scan.ViewExpiry;
import io.tallow.wire.Probe;
import java.time.Duration;
import java.util.List;

/**
 * Gives materialized views back the periods that a longer TTL could not, because a node still ran
 * 0.5.0. A leader looks for them once, soon after it knows the time.
 */
final class RegainedPeriods {
  /** Long enough for every node that runs to answer a new leader. */
  private static final Duration WAIT = Duration.ofSeconds(3);

  private final Workspace workspace;
  private long waitingSince;
  private boolean hasLooked;

  RegainedPeriods(Workspace workspace) {
    this.workspace = workspace;
    waitingSince = workspace.term().nanoTime();
  }

  void advance() {
    Context context = workspace.context();
    long now = workspace.term().nanoTime();
    if (context.expiryTime() == Probe.UNKNOWN_TIME) {
      waitingSince = now;
      hasLooked = false;
    } else if (!hasLooked && now - waitingSince > WAIT.toNanos()) {
      hasLooked = true;
      for (Database database : context.catalog().databases()) {
        context.catalog().tablesOf(database.id()).stream()
            .filter(table -> table.visible() && !table.schema().isStaged())
            .map(Table::schema)
            .forEach(table -> regain(database, table));
      }
    }
  }

  private void regain(Database database, TableSchema table) {
    for (Rollup view : table.allRollups()) {
      long completeFrom = workspace.context().expiryIn(database.id()).goneBefore(table);
      if (!new ViewExpiry(table, view).regainingFrom(completeFrom).equals(view)) {
        var change = new SchemaChange.AlterTable(database.name(), view.name(), List.of(), true);
        workspace.executor().submit(SchemaChanges.submission(change, workspace.state()));
      }
    }
  }
}
