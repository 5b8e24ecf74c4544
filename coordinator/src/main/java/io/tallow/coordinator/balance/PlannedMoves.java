package io.tallow.coordinator.balance;

import io.tallow.coordinator.consensus.Term;
import io.tallow.coordinator.health.Fitness;
import io.tallow.coordinator.procedures.MoveRegion;
import io.tallow.coordinator.state.ClusterState;
import io.tallow.coordinator.state.Lease;
import io.tallow.coordinator.state.Region;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;

/** The moves that can wait, until the {@link MoveBudget} gives each its turn. */
public final class PlannedMoves {
  /** If a target has taken nothing for this long, the reasons for its moves may have gone. */
  private static final long LONGEST_WAIT_NANOS = Duration.ofSeconds(5).toNanos();

  private static final double UNEVEN_SHARE = 0.75;

  private record Planned(long regionId, long epoch, boolean isReturn) {}

  private final Term term;
  private final ClusterState state;
  private final Fitness fitness;
  private final MoveBudget budget;
  private final Map<Long, Target> targets = new LinkedHashMap<>();
  private final Set<Long> waitingRegions = new HashSet<>();

  public PlannedMoves(Term term, ClusterState state, Fitness fitness, MoveBudget budget) {
    this.term = term;
    this.state = state;
    this.fitness = fitness;
    this.budget = budget;
  }

  void add(Region region, long lease) {
    plan(region, lease, false);
  }

  void addReturn(Region region, long home) {
    if (isWorthReturning(region, home)) {
      plan(region, home, true);
    }
  }

  /**
   * Each move costs a busy node's clients time, so such a node takes one only to even things out.
   */
  private boolean isWorthReturning(Region region, long home) {
    return fitness.load(nodeOf(home)) < Balancer.ROOMY
        || state.regions().countOwnedBy(home) + 1
            < UNEVEN_SHARE * state.regions().countOwnedBy(region.lease());
  }

  private String nodeOf(long lease) {
    return state.leases().get(lease).node().name();
  }

  private void plan(Region region, long lease, boolean isReturn) {
    if (waitingRegions.add(region.id())) {
      targets
          .computeIfAbsent(lease, Target::new)
          .waitingByOwner
          .computeIfAbsent(region.lease(), _ -> new ArrayDeque<>())
          .add(new Planned(region.id(), region.epoch(), isReturn));
    }
  }

  /** Whether work on the region is planned or under way. */
  boolean includes(Region region) {
    return waitingRegions.contains(region.id()) || budget.isMoving(region.id());
  }

  /** Whether any work is planned, or is under way and not stuck. */
  boolean isBusy() {
    return !waitingRegions.isEmpty() || budget.isBusy();
  }

  /** Call it after each renewal of the budget, once more urgent work has had its share. */
  void advance() {
    targets.values().forEach(Target::startMoves);
    targets.values().removeIf(target -> target.waitingByOwner.isEmpty());
  }

  private final class Target {
    final long leaseId;
    final Map<Long, Queue<Planned>> waitingByOwner = new LinkedHashMap<>();
    long lastStart = term.nanoTime();

    Target(long leaseId) {
      this.leaseId = leaseId;
    }

    void startMoves() {
      Lease lease = state.leases().findLive(leaseId);
      while (lease != null && !waitingByOwner.isEmpty()) {
        long owner =
            Collections.max(
                waitingByOwner.keySet(), Comparator.comparingInt(state.regions()::countOwnedBy));
        if (!budget.hasTurn(owner, leaseId)) {
          break;
        }
        startIfStillWanted(takeFrom(owner), lease.node().name());
      }
      if (lease == null || term.nanoTime() - lastStart > LONGEST_WAIT_NANOS) {
        for (Queue<Planned> dropped : waitingByOwner.values()) {
          dropped.forEach(move -> waitingRegions.remove(move.regionId()));
        }
        waitingByOwner.clear();
      }
    }

    Planned takeFrom(long owner) {
      Queue<Planned> waiting = Objects.requireNonNull(waitingByOwner.get(owner));
      Planned next = waiting.remove();
      if (waiting.isEmpty()) {
        waitingByOwner.remove(owner);
      }
      waitingRegions.remove(next.regionId());
      return next;
    }

    void startIfStillWanted(Planned move, String node) {
      Region region = state.regions().find(move.regionId());
      if (region != null
          && region.epoch() == move.epoch()
          && !includes(region)
          && (!move.isReturn() || isWorthReturning(region, leaseId))) {
        String direction = move.isReturn() ? "back to" : "to";
        budget.start(
            Cure.BALANCE, region.id(), leaseId, MoveRegion.unflushed(region, direction, node));
        lastStart = term.nanoTime();
      }
    }
  }
}
