package io.tallow.sql;

import io.tallow.model.Reliance;
import io.tallow.model.TableSchema;
import io.tallow.sql.api.Backend;
import io.tallow.sql.bind.Targets;
import io.tallow.sql.catalog.Replanning;
import java.util.List;
import java.util.Set;

/** The tables that an INSERT has read its rows from, and its own table, as they all were then. */
public record Sources(List<TableSchema> read, Targets targets) {
  /**
   * Rows from before one truncation must not be stored after a later one. Call it each time that
   * the write is planned, since a region then confirms the catalog that it went by (S5).
   */
  void requireStorable(Backend backend) {
    if (read.stream().anyMatch(table -> backend.readingAlike(table) == null)
        && !couldHaveBeenStoredAtOnce(backend)) {
      throw Replanning.tableChanged();
    }
  }

  private boolean couldHaveBeenStoredAtOnce(Backend backend) {
    TableSchema now = backend.presentVersionOf(targets.table());
    return now != null
        && now.holds(targets.table().version(), Reliance.ROWS, null)
        && Set.copyOf(now.columns()).containsAll(targets.columns());
  }
}
