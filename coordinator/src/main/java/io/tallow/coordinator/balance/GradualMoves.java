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
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;

/**
 * Starts the moves that can wait, at a pace that each target keeps up with.
 *
 * <p>A region serves nothing while its new owner opens it, and regions that open together on a cold
 * or busy node all take as long as the last. So a target begins with one move at a time. Each quick
 * opening lets it take one more at once, and each slow one halves that number. Moves from a
 * saturated owner cannot wait, and only the budget limits them.
 */
final class GradualMoves {
  private static final long QUICK_OPENING_NANOS = Duration.ofMillis(150).toNanos();

  /** If a target has taken nothing for this long, the reasons for its moves may have gone. */
  private static final long LONGEST_WAIT_NANOS = Duration.ofSeconds(5).toNanos();

  private static final int AT_ONCE_ON_TIGHT_CORES = 8;
  private static final double UNEVEN_SHARE = 0.75;

  private record Planned(long regionId, long epoch, boolean isReturn) {}

  private final Term term;
  private final ClusterState state;
  private final Fitness fitness;
  private final RebalanceBudget budget;
  private final Map<Long, Target> targets = new LinkedHashMap<>();
  private final Set<Long> waitingRegions = new HashSet<>();

  GradualMoves(Term term, ClusterState state, Fitness fitness, RebalanceBudget budget) {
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

  boolean includes(Region region) {
    return waitingRegions.contains(region.id());
  }

  boolean isEmpty() {
    return waitingRegions.isEmpty();
  }

  /** Call it after each renewal of the budget, once more urgent work has had its share. */
  void advance() {
    for (var each = targets.values().iterator(); each.hasNext(); ) {
      Target target = each.next();
      target.noteOpenings();
      target.startMoves();
      if (target.waitingByOwner.isEmpty() && target.moving.isEmpty()) {
        each.remove();
      }
    }
  }

  private final class Target {
    final long leaseId;
    final Map<Long, Queue<Planned>> waitingByOwner = new LinkedHashMap<>();
    final Set<Long> moving = new LinkedHashSet<>();
    final Map<Long, Long> openingSince = new HashMap<>();
    long lastStart = term.nanoTime();
    long lastLook = lastStart;
    int atOnce = 1;

    Target(long leaseId) {
      this.leaseId = leaseId;
    }

    void noteOpenings() {
      long now = term.nanoTime();
      for (var each = moving.iterator(); each.hasNext(); ) {
        long id = each.next();
        Region region = state.regions().find(id);
        if (region == null || !budget.isMoving(region)) {
          each.remove();
          Long since = openingSince.remove(id);
          boolean wasQuick = since == null || lastLook - since < QUICK_OPENING_NANOS;
          atOnce = wasQuick ? atOnce + 1 : Math.ceilDiv(Math.min(atOnce, moving.size() + 1), 2);
        } else if (region.lease() == leaseId) {
          openingSince.putIfAbsent(id, now);
        }
      }
      lastLook = now;
    }

    void startMoves() {
      Lease lease = state.leases().findLive(leaseId);
      while (lease != null && !waitingByOwner.isEmpty() && hasBudget()) {
        long owner =
            Collections.max(
                waitingByOwner.keySet(), Comparator.comparingInt(state.regions()::countOwnedBy));
        if (moving.size() >= atOnce && !needsRelief(owner)) {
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

    boolean needsRelief(long owner) {
      return state.leases().findLive(owner) != null
          && fitness.load(nodeOf(owner)) > Fitness.SATURATED;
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
          && !budget.includes(region)
          && (!move.isReturn() || isWorthReturning(region, leaseId))) {
        String direction = move.isReturn() ? "back to" : "to";
        budget.start(region.id(), leaseId, MoveRegion.unflushed(region, direction, node));
        moving.add(region.id());
        lastStart = term.nanoTime();
      }
    }

    boolean hasBudget() {
      return budget.admits(leaseId)
          && !(fitness.areCoresTight() && budget.underWay() >= AT_ONCE_ON_TIGHT_CORES);
    }
  }
}
