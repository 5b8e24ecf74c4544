package io.tallow.coordinator.balance;

import io.tallow.coordinator.consensus.Term;
import io.tallow.coordinator.health.Fitness;
import io.tallow.coordinator.procedures.Task;
import io.tallow.coordinator.state.Change;
import io.tallow.coordinator.state.ClusterState;
import io.tallow.coordinator.state.Lease;
import io.tallow.coordinator.state.Region;
import io.tallow.procedure.Executor;
import io.tallow.procedure.Ledger;
import io.tallow.procedure.Submission;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * The one budget for the work that the leader starts unasked: moves, splits and the filling of new
 * heirs. Each adds load before it takes any away. So it may go only to a node that is at ease, and
 * the fewer of those there are, the less of it runs. Failovers need no budget.
 */
public final class RebalanceBudget {
  private static final Duration SHORTEST_PERIOD = Duration.ofMillis(100);
  private static final int LEASES_A_PERIOD = 700;

  /** The requests that waited for it go first. */
  private static final Duration AFTER_A_FAILOVER = Duration.ofSeconds(1);

  private static final int PLACES_ON_A_NODE = 16;
  private static final int PLACES_FOR_EACH_NODE_AT_EASE = 4;
  private static final int FEWEST_PLACES = 32;

  /** More would keep the leader's own loop from failovers. */
  private static final int MOST_PLACES = 2048;

  /** With more steps waiting, the leader itself is behind, and tenants' changes need its time. */
  private static final int LARGEST_BACKLOG = 4;

  /** A move that is stuck must not keep others from starting. */
  private static final long LONGEST_STAY_NANOS = Duration.ofSeconds(15).toNanos();

  private record Cure(long procedure, long target, long since) {}

  final GradualMoves gradualMoves;
  private final Term term;
  private final ClusterState state;
  private final Fitness fitness;
  private final Ledger<Task> ledger;
  private final Executor<Task, Change> executor;
  private final Map<Long, Cure> byRegion = new HashMap<>();

  /** The free places of the leases that have been looked at since the last renewal. */
  private final Map<Long, Integer> freeOn = new HashMap<>();

  private final Map<Long, Long> givenAt = new HashMap<>();

  private final Set<Long> opening = new HashSet<>();
  private int free;

  public RebalanceBudget(
      Term term,
      ClusterState state,
      Fitness fitness,
      Ledger<Task> ledger,
      Executor<Task, Change> executor) {
    this.term = term;
    this.state = state;
    this.fitness = fitness;
    this.ledger = ledger;
    this.executor = executor;
    gradualMoves = new GradualMoves(term, state, fitness, this);
  }

  /**
   * How often counts are renewed, which looks at many leases. The leader never learns when an heir
   * is full.
   */
  Duration period() {
    return SHORTEST_PERIOD.multipliedBy(1 + state.regions().countOwners() / LEASES_A_PERIOD);
  }

  /** Takes stock. A node is not at ease while it opens regions that were not its cures. */
  void renew() {
    byRegion.values().removeIf(cure -> ledger.find(cure.procedure()) == null);
    opening.clear();
    for (Region region : state.regions().opening()) {
      if (!includes(region)) {
        opening.add(region.lease());
      }
    }
    freeOn.clear();
    long atEase =
        state.leases().all().stream()
            .filter(lease -> freeOn(lease.id()) > 0)
            .limit(MOST_PLACES / PLACES_FOR_EACH_NODE_AT_EASE)
            .count();

    free =
        atEase == 0 || fitness.isRecovering(AFTER_A_FAILOVER)
            ? 0
            : Math.clamp(PLACES_FOR_EACH_NODE_AT_EASE * atEase, FEWEST_PLACES, MOST_PLACES);
    if (executor.backlog() > LARGEST_BACKLOG) {
      free = Math.min(free, FEWEST_PLACES);
    }
    long now = term.nanoTime();
    givenAt.values().removeIf(time -> now - time > LONGEST_STAY_NANOS);
    for (Cure cure : byRegion.values()) {
      if (now - cure.since() < LONGEST_STAY_NANOS) {
        take(cure.target());
      }
    }
  }

  /** How many more may start now, in the whole cluster. */
  public int free() {
    return fitness.isRecovering(AFTER_A_FAILOVER) ? 0 : Math.max(0, free);
  }

  /** Whether a cure that gives this lease work may start now. */
  public boolean admits(long lease) {
    return free > 0 && freeOn(lease) > 0;
  }

  private int freeOn(long lease) {
    return freeOn.computeIfAbsent(lease, this::placesOn);
  }

  private int placesOn(long leaseId) {
    Lease lease = state.leases().findLive(leaseId);
    if (lease == null || !fitness.isAtEase(lease) || opening.contains(leaseId)) {
      return 0;
    }
    // A node that has few regions has run little of its code, and must show that it copes.
    return Math.min(1 + state.regions().countOwnedBy(leaseId) / 2, PLACES_ON_A_NODE);
  }

  /** Takes a place on a lease until the next renewal. */
  public void take(long lease) {
    free--;
    freeOn.put(lease, freeOn(lease) - 1);
  }

  /** Starts a procedure, which keeps its place on the target until it ends. */
  void start(long regionId, long target, Submission<Task> submission) {
    byRegion.put(regionId, new Cure(executor.submit(submission), target, term.nanoTime()));
    take(target);
    givenAt.put(target, term.nanoTime());
  }

  /** Such a lease may be busy only because it is still opening and warming what it was given. */
  boolean hasJustGiven(long lease) {
    return givenAt.containsKey(lease);
  }

  /** Whether work on the region is under way or planned. */
  boolean includes(Region region) {
    return isMoving(region) || gradualMoves.includes(region);
  }

  boolean isMoving(Region region) {
    return byRegion.containsKey(region.id());
  }

  int underWay() {
    return byRegion.size();
  }

  /** Whether any work is planned, or is under way and not stuck. */
  boolean isBusy() {
    return !gradualMoves.isEmpty()
        || byRegion.values().stream()
            .anyMatch(cure -> term.nanoTime() - cure.since() < LONGEST_STAY_NANOS);
  }
}
