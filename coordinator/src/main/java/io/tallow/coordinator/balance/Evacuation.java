package io.tallow.coordinator.balance;

import io.tallow.coordinator.consensus.Term;
import io.tallow.coordinator.health.Liveness;
import io.tallow.coordinator.health.Verdict;
import io.tallow.coordinator.procedures.MoveRegion;
import io.tallow.coordinator.state.ClusterState;
import io.tallow.coordinator.state.Lease;
import io.tallow.coordinator.state.Region;
import java.time.Duration;
import java.util.List;

/** Empties storage nodes that are slow or cut off, by planned moves, which fail no request. */
public final class Evacuation {
  private static final Duration PERIOD = Duration.ofMillis(200);

  /**
   * For each node. A whole host's regions at once would keep their next owners busy for seconds.
   */
  private static final int MOVES_AT_ONCE = 32;

  /** Relays serve a node that is cut off as well as ever, so there is no hurry. */
  private static final int MOVES_AT_ONCE_AROUND_A_CUT = 4;

  private final Term term;
  private final ClusterState state;
  private final Liveness liveness;
  private final WorkUnderWay moves;

  public Evacuation(Term term, ClusterState state, Liveness liveness, WorkUnderWay moves) {
    this.term = term;
    this.state = state;
    this.liveness = liveness;
    this.moves = moves;
  }

  public void start() {
    term.every(PERIOD, this::check);
  }

  private void check() {
    moves.forgetFinished();
    List<Lease> impaired =
        state.leases().all().stream()
            .filter(lease -> lease.isLive() && liveness.shouldStandAside(lease.node().name()))
            .toList();
    if (!impaired.isEmpty() && state.leases().all().stream().anyMatch(this::isRefuge)) {
      impaired.forEach(this::empty);
    }
  }

  private boolean isRefuge(Lease lease) {
    return liveness.canServe(lease)
        && liveness.isTrusted(lease.node().name())
        && !state.isDraining(lease);
  }

  private void empty(Lease lease) {
    List<Region> regions = state.regions().ownedBy(lease.id());
    long moving = regions.stream().filter(r -> moves.includes(r.id())).count();
    boolean cut = liveness.finding(lease.node().name()).verdict() == Verdict.CUT_OFF;
    regions.stream()
        .filter(region -> !region.hidden() && !moves.includes(region.id()))
        .limit(Math.max(0, (cut ? MOVES_AT_ONCE_AROUND_A_CUT : MOVES_AT_ONCE) - moving))
        .toList()
        .forEach(r -> moves.start(r.id(), MoveRegion.evacuating(r)));
  }
}
