package io.tallow.coordinator.procedures;

import static java.util.Objects.requireNonNull;

import io.tallow.coordinator.state.Change;
import io.tallow.coordinator.state.ClusterState;
import io.tallow.coordinator.state.StatementKeys;
import io.tallow.model.StatementTry;
import io.tallow.procedure.Ledger;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Finds the keyed INSERTs in an archive's entries that began after a hand-over had stopped every
 * lease's writes (S30). They stored nothing, so the next site must let their repeats run.
 *
 * <p>Only 0.6.0 lets such a try take its key, and then notes that it may have stored rows.
 */
public final class RefusedTries {
  private final Set<Long> ids = new HashSet<>();
  private long handOver;

  /** Call it with the changes of each entry, before they are applied. */
  public void note(ClusterState state, Ledger<Task> ledger, List<Change> changes) {
    forgetIfCancelled(state);
    for (Change change : changes) {
      if (change instanceof Change.StatementTried tried
          && tried.attempt().phase() == StatementTry.Phase.BEGUN
          && allLeasesRefuse(state, ledger)) {
        ids.add(tried.attempt().id());
      }
    }
  }

  /** A try that was still running at a cancellation may have stored rows afterwards. */
  private void forgetIfCancelled(ClusterState state) {
    long present =
        state.isHandedOver()
            ? requireNonNull(requireNonNull(state.archive()).handOver()).number()
            : 0;
    if (present != handOver) {
      handOver = present;
      ids.clear();
    }
  }

  private boolean allLeasesRefuse(ClusterState state, Ledger<Task> ledger) {
    return handOver != 0
        && (HandOverSite.isComplete(state)
            || ledger.unfinished().stream()
                .anyMatch(each ->
                    each.step() instanceof HandOverSite.AwaitRound step
                        && step.number() == handOver));
  }

  /** The state's keys, without those of such tries. One of no rows may have succeeded. */
  public List<StatementKeys.Noted> othersOf(ClusterState state) {
    forgetIfCancelled(state);
    return state.statementKeys().all().stream()
        .filter(each ->
            each.attempt().phase() == StatementTry.Phase.SUCCEEDED
                || !ids.contains(each.attempt().id()))
        .toList();
  }
}
