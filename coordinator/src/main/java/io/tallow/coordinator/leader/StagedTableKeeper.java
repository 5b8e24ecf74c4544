package io.tallow.coordinator.leader;

import io.tallow.coordinator.procedures.SchemaChanges;
import io.tallow.coordinator.state.Catalog;
import io.tallow.coordinator.state.Table;
import io.tallow.model.SchemaChange;
import io.tallow.wire.Done;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;

/**
 * Drops the staged tables whose gateways have fallen silent. If such a block is still open, its
 * commit finds the table gone and fails, so the time-out can cost work but never a right answer.
 */
final class StagedTableKeeper {
  private static final Duration PERIOD = Duration.ofSeconds(5);
  private static final int SILENT_PERIODS = 12;

  private final Workspace workspace;
  private Map<String, Integer> silentPeriods = new HashMap<>();

  StagedTableKeeper(Workspace workspace) {
    this.workspace = workspace;
  }

  void start() {
    workspace.term().every(PERIOD, this::sweep);
  }

  Done keep(String table) {
    silentPeriods.remove(table);
    return Done.DONE;
  }

  private void sweep() {
    Catalog catalog = workspace.state().catalog();
    Map<String, Integer> counted = new HashMap<>();
    for (Table table : catalog.stagedTables()) {
      String name = table.schema().name();
      int periods = silentPeriods.getOrDefault(name, 0) + 1;
      counted.put(name, periods);
      if (periods % SILENT_PERIODS == 0) {
        String database = catalog.database(table.schema().databaseId()).name();
        var drop = new SchemaChange.DropTable(database, name, true, true, true);
        workspace.executor().submit(SchemaChanges.submission(drop));
      }
    }
    silentPeriods = counted;
  }
}
