package io.tallow.coordinator.procedures;

import io.tallow.coordinator.state.Change;
import io.tallow.coordinator.state.ClusterState;
import io.tallow.coordinator.state.SpentKeys;
import io.tallow.coordinator.state.StatementKeys;
import io.tallow.model.Database;
import io.tallow.model.version.Since;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * The idempotency keys of a checkpoint. A database that is restored under its own name gets them,
 * so that a client's repeat takes no second effect at the new site (S18).
 */
@Since(value = 7, hint = true)
record RestoredKeys(List<SpentKeys.Scoped> spent, List<StatementKeys.Noted> tries) {
  static RestoredKeys of(ClusterState state, List<Database> databases) {
    Set<String> names = databases.stream().map(Database::name).collect(Collectors.toSet());
    return new RestoredKeys(
        databases.stream().flatMap(each -> state.spentKeys().of(each).stream()).toList(),
        state.statementKeys().all().stream()
            .filter(each -> names.contains(each.key().database()))
            .toList());
  }

  /** Takes the ids of the new databases by their names. */
  List<Change> into(Map<String, Long> databases) {
    List<Change> changes = new ArrayList<>();
    for (SpentKeys.Scoped keys : spent) {
      Long id = databases.get(keys.database());
      if (id != null) {
        keys.inheritedBy(id).forEach(key -> changes.add(new Change.KeySpent(key)));
      }
    }
    tries.stream()
        .filter(each -> databases.containsKey(each.key().database()))
        .forEach(each -> changes.add(new Change.StatementTried(each.key(), each.attempt())));
    return changes;
  }
}
