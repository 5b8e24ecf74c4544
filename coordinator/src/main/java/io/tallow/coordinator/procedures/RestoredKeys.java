package io.tallow.coordinator.procedures;

import static java.util.Objects.requireNonNull;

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
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The idempotency keys of a checkpoint. A database that is restored under its own name gets them,
 * so that a client's repeat takes no second effect at the new site (S18).
 *
 * @param spent in the checkpoint's databases
 * @param ofDropped in databases that had been dropped. They count only for clients that outlive a
 *     drop.
 */
@Since(value = 7, hint = true)
record RestoredKeys(
    List<SpentKeys.Scoped> spent,
    List<SpentKeys.Scoped> ofDropped,
    List<StatementKeys.Noted> tries) {
  static RestoredKeys of(
      ClusterState state, Ledger<Task> ledger, List<Database> databases, RefusedTries refused) {
    Set<String> names = databases.stream().map(Database::name).collect(Collectors.toSet());
    Predicate<Result> isInPresent =
        result ->
            names.contains(result.tenant())
                && result.id()
                    > ledger.lastSuccess(SchemaChanges.DROP_DATABASE, databaseOf(result));
    List<Result> results = keyedResults(ledger, state.spentKeys().room());
    return new RestoredKeys(
        Stream.concat(
                databases.stream().flatMap(each -> state.spentKeys().of(each).stream()),
                keysOf(results.stream().filter(isInPresent)))
            .toList(),
        Stream.concat(
                state.spentKeys().outside(databases).stream(),
                keysOf(results.stream().filter(isInPresent.negate())))
            .toList(),
        refused.othersOf(state));
  }

  /**
   * A change that only adds spends no key. Only its result stops a repeat, and a restore brings no
   * results, so the latest of their keys count as spent, whether they succeeded or failed. They
   * displace none that were.
   */
  private static List<Result> keyedResults(Ledger<Task> ledger, int room) {
    return ledger.results().stream()
        .filter(result ->
            result.tenant() != null
                && result.key() != null
                && result.key().startsWith(SpentKeys.textOf(databaseOf(result), ""))
                && !Senders.wasNotAwaited(result))
        .limit(room)
        .toList();
  }

  private static Stream<SpentKeys.Scoped> keysOf(Stream<Result> latestFirst) {
    Map<String, List<String>> keys = new TreeMap<>();
    latestFirst.forEach(result -> {
      List<String> own = keys.computeIfAbsent(databaseOf(result), _ -> new ArrayList<>());
      if (own.size() < SpentKeys.MOST_OF_A_DATABASE) {
        own.add(requireNonNull(result.key()));
      }
    });
    return keys.entrySet().stream()
        .map(each -> SpentKeys.Scoped.ofResults(each.getKey(), each.getValue().reversed()));
  }

  private static String databaseOf(Result result) {
    return requireNonNull(result.tenant());
  }

  /**
   * Takes the ids of the new databases by their names, and the names whose dropped databases' keys
   * are wanted too.
   */
  List<Change> into(Map<String, Long> databases, Predicate<String> wanted) {
    List<SpentKeys.Key> keys = new ArrayList<>();
    ofDropped.stream()
        .filter(each -> wanted.test(each.database()))
        .forEach(each -> keys.addAll(each.withoutHeir()));
    for (SpentKeys.Scoped each : spent) {
      Long id = databases.get(each.database());
      if (id != null) {
        keys.addAll(each.inheritedBy(id));
      }
    }
    List<Change> changes = new ArrayList<>();
    keys.forEach(key -> changes.add(new Change.KeySpent(key)));
    for (StatementKeys.Noted each : tries) {
      String name = each.key().usedIn();
      if (wanted.test(name)) {
        StatementKeys.Key key =
            each.key().isOrphaned() || databases.containsKey(name)
                ? each.key()
                : each.key().orphaned();
        changes.add(new Change.StatementTried(key, each.attempt()));
      }
    }
    return changes;
  }
}
