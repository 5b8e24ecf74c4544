package io.tallow.coordinator.state;

import io.tallow.model.version.Since;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The tables whose latest mark or version has yet to reach all their owners. One entry here stands
 * for new orders to each of the table's regions.
 */
public final class PendingTables {
  @Since(5)
  public record Pending(long tableId, long orderedAt) {}

  private final Map<Long, Pending> byTable = new LinkedHashMap<>();

  PendingTables(@Nullable List<Pending> image) {
    if (image != null) {
      image.forEach(this::put);
    }
  }

  /** The index of the table's unconfirmed change, or 0 if it has none. */
  public long orderedAt(long tableId) {
    Pending pending = byTable.get(tableId);
    return pending == null ? 0 : pending.orderedAt;
  }

  public List<Long> ids() {
    return List.copyOf(byTable.keySet());
  }

  void put(Pending pending) {
    byTable.put(pending.tableId, pending);
  }

  void remove(long tableId) {
    byTable.remove(tableId);
  }

  @Nullable List<Pending> image() {
    return byTable.isEmpty() ? null : List.copyOf(byTable.values());
  }
}
