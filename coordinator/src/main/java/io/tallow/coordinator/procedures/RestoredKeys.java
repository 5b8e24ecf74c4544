package io.tallow.coordinator.procedures;

import io.tallow.coordinator.state.Change;
import io.tallow.coordinator.state.ClusterState;
import io.tallow.coordinator.state.SpentKeys;
import io.tallow.coordinator.state.StatementKeys;
import io.tallow.model.Database;
import io.tallow.model.version.Since;
import io.tallow.procedure.Ledger;
import io.tallow.procedure.Result;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The idempotency keys of a checkpoint. A database that is restored under its own name gets them,
 * so that a client's repeat takes no second effect at the new site (S18).
 */
@Since(value = 7, hint = true)
record RestoredKeys(List<SpentKeys.Scoped> spent, List<StatementKeys.Noted> tries) {
  static RestoredKeys of(ClusterState state, Ledger<Task> ledger, List<Database> databases) {
    Set<String> names = databases.stream().map(Database::name).collect(Collectors.toSet());
    return new RestoredKeys(
        Stream.concat(
                databases.stream().flatMap(each -> state.spentKeys().of(each).stream()),
                ofResults(ledger, names, state.spentKeys().room()))
            .toList(),
        state.statementKeys().all().stream()
            .filter(each -> names.contains(each.key().database()))
            .toList());
  }

  /**
   * A change that only adds spends no key. Only its result stops a repeat, and a restore brings no
   * results, so the latest of their keys count as spent, whether they succeeded or failed. They
   * displace none that were.
   */
  private static Stream<SpentKeys.Scoped> ofResults(
      Ledger<Task> ledger, Set<String> databases, int room) {
    Map<String, List<String>> keys = new TreeMap<>();
    int left = room;
    for (Result result : ledger.results()) {
      String database = result.tenant();
      String key = result.key();
      if (left > 0
          && database != null
          && key != null
          && databases.contains(database)
          && key.startsWith(SpentKeys.textOf(database, ""))
          && !Senders.wasNotAwaited(result)
          && result.id() > ledger.lastSuccess(SchemaChanges.DROP_DATABASE, database)) {
        List<String> own = keys.computeIfAbsent(database, _ -> new ArrayList<>());
        if (own.size() < SpentKeys.MOST_OF_A_DATABASE) {
          own.add(key);
          left--;
        }
      }
    }
    return keys.entrySet().stream()
        .map(each -> SpentKeys.Scoped.ofResults(each.getKey(), each.getValue().reversed()));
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
