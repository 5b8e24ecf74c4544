package io.tallow.coordinator.procedures;

import io.tallow.coordinator.state.Change;
import io.tallow.coordinator.state.ClusterState;
import io.tallow.coordinator.state.Table;
import io.tallow.model.Column;
import io.tallow.model.Reliance;
import io.tallow.model.TableSchema;
import io.tallow.wire.TableRevision;
import java.util.Arrays;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * When the name of a table or a column was last dropped or renamed away. It may err on the late
 * side: names share slots, and a new leader assumes that all have just been freed.
 */
public final class FreedNames {
  private static final int SLOTS = 1 << 14;

  private final ClusterState state;
  private final long[] indexes = new long[SLOTS];

  FreedNames(ClusterState state) {
    this.state = state;
    Arrays.fill(indexes, state.index());
  }

  /** Call it just before the change is applied. */
  public void note(Change change) {
    if (change instanceof Change.TableRemoved(long tableId)) {
      Table table = state.catalog().findTable(tableId);
      if (table != null && table.visible()) {
        free(table.schema(), null);
      }
    } else if (change instanceof Change.TableAltered(TableSchema next)) {
      TableSchema old = state.catalog().table(next.id()).schema();
      if (!old.name().equals(next.name())) {
        free(old, null);
      }
      if (!next.holds(old, Reliance.BEGUN_READ, null)) {
        TableRevision revision = TableRevision.between(old, next);
        Set<String> kept =
            revision.outline().columns().stream().map(Column::name).collect(Collectors.toSet());
        old
            .columns()
            .subList(revision.keptFirst(), old.columns().size() - revision.keptLast())
            .stream()
            .filter(column -> !kept.contains(column.name()))
            .forEach(column -> free(old, column.name()));
      }
    }
  }

  /** The column is null for the table itself. */
  boolean isFreedAfter(long index, long databaseId, String table, @Nullable String column) {
    return indexes[slot(databaseId, table, column)] > index;
  }

  private void free(TableSchema table, @Nullable String column) {
    indexes[slot(table.databaseId(), table.name(), column)] = state.index() + 1;
  }

  private static int slot(long databaseId, String table, @Nullable String column) {
    return Math.floorMod(Objects.hash(databaseId, table, column), SLOTS);
  }
}
