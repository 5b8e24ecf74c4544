package io.tallow.coordinator.balance;

import io.tallow.coordinator.consensus.Term;
import io.tallow.coordinator.health.Fitness;
import io.tallow.coordinator.health.HealthState;
import io.tallow.coordinator.health.Liveness;
import io.tallow.coordinator.procedures.Context;
import io.tallow.coordinator.procedures.MoveRegion;
import io.tallow.coordinator.procedures.Task;
import io.tallow.coordinator.state.ClusterState;
import io.tallow.coordinator.state.Lease;
import io.tallow.coordinator.state.Node;
import io.tallow.coordinator.state.Region;
import io.tallow.procedure.Submission;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Moves regions that would be better off elsewhere, the most urgent first, as far as the {@link
 * MoveBudget} allows. These are planned moves, which fail no request.
 */
public final class Relief {
  private static final long FIRST_DEADLINE_NANOS = Duration.ofSeconds(15).toNanos();

  private static final Duration MUTE_OPENING = Duration.ofSeconds(2);

  /** Relays serve a node that is cut off, and a starved one has no time for more. */
  private static final int MOVES_AT_ONCE_WITHOUT_HASTE = 4;

  /** A try may look at every lease, and after a blackout every region may be opening. */
  private static final int MOST_TRIES_A_ROUND = 64;

  private record Opening(long epoch, long since, long deadlineNanos) {}

  /**
   * A lease's time without enough cores. Most such spells pass within seconds, and a region serves
   * nothing while a starved owner releases it. So the owner gives up nothing at first, then an
   * eighth of its regions, and twice that share whenever fresh reports show that it was not enough.
   */
  private record Spell(long since, int regions) {
    static final long STEP_NANOS = Duration.ofSeconds(3).toNanos();
    static final int STEPS = 4;

    int regionsToKeep(long now) {
      long step = Math.min(STEPS, (now - since) / STEP_NANOS);
      return step == 0 ? regions : regions - Math.ceilDiv(regions, 1 << (STEPS - step));
    }
  }

  private final Term term;
  private final Context context;
  private final ClusterState state;
  private final Liveness liveness;
  private final Fitness fitness;
  private final MoveBudget cures;
  private final PlannedMoves planned;
  private final Map<Long, Spell> spells = new HashMap<>();
  private Map<Long, Opening> openings = new HashMap<>();

  public Relief(Term term, Context context, MoveBudget cures, PlannedMoves planned) {
    this.term = term;
    this.context = context;
    this.cures = cures;
    this.planned = planned;
    state = context.state();
    liveness = context.liveness();
    fitness = context.fitness();
  }

  public void start() {
    term.schedule(cures.period(), this::round);
  }

  private void round() {
    start();
    cures.renew();
    context.reservations().retainRegions(cures::isMoving);
    moveUnopened();
    List<Lease> standingAside = fitness.leasesStandingAside();
    spells.keySet().retainAll(standingAside.stream().map(Lease::id).toList());
    // While nodes return from a blackout, only regions that serve nothing are worth a move.
    if (!fitness.isRecovering(Duration.ZERO)) {
      standingAside.forEach(this::relieve);
    }

    if (context.config().autoBalance()) {
      state.regions().homes().forEach(this::handBack);
    }
    planned.advance();
  }

  /**
   * An owner may be unable to open a region, as when it alone cannot reach the region's disks (S4).
   * Its time counts only while it has nothing else to blame, and each owner gets twice as long as
   * the last, so that an opening that is merely slow succeeds in the end. On a full link, its
   * orders may not even have left.
   */
  private void moveUnopened() {
    long now = term.nanoTime();
    Map<Long, Opening> stillOpening = new HashMap<>();
    Set<Long> unrelieved = new HashSet<>();
    int tries = 0;
    for (Region region : state.regions().opening()) {
      Opening last = openings.get(region.id());
      long deadline = last == null ? FIRST_DEADLINE_NANOS : last.deadlineNanos();
      Lease owner = state.leases().get(region.lease());
      if (owner.isLive() && region.awaitsHeldFlush() && !cures.isMoving(region.id())) {
        move(region, largerThan(owner), MoveRegion::unopened);
      }
      if (last == null
          || last.epoch() != region.epoch()
          || !owner.isLive()
          || region.awaitsHeldFlush()
          || (liveness.seemsLinkFull() && !context.stalledOpenings().isStalled(region))
          || fitness.isStrained()) {
        last = new Opening(region.epoch(), now, deadline);
      } else if ((fitness.unexcused(owner.node().name(), now - last.since()) > deadline
              || (deadline == FIRST_DEADLINE_NANOS
                  && isOutpaced(owner, region, now - last.since())))
          && !unrelieved.contains(owner.id())
          && tries++ < MOST_TRIES_A_ROUND) {
        if (move(region, openerFor(region, owner), MoveRegion::unopened)) {
          last = new Opening(region.epoch(), now, 2 * deadline);
        } else {
          unrelieved.add(owner.id());
        }
      }
      stillOpening.put(region.id(), last);
    }
    openings = stillOpening;
  }

  /**
   * A node as large as the one that left a log opens its regions without a flush. It has usually
   * just restarted, so the budget would keep it idle, while the region serves nothing. For the same
   * reason a draining one will do, if no other is as large.
   */
  private @Nullable Long largerThan(Lease owner) {
    return state.leases().all().stream()
        .filter(lease -> lease.isLive() && state.memoryOf(lease) > state.memoryOf(owner))
        .filter(lease -> fitness.canServe(lease) && state.roomOf(lease) > 0)
        .max(
            Comparator.comparingInt(state::memoryOf)
                .thenComparing(lease -> !state.isDraining(lease)))
        .map(Lease::id)
        .orElse(null);
  }

  /** An owner without cores can take a minute over what a node that is done opens in a second. */
  private boolean isOutpaced(Lease owner, Region region, long waitedNanos) {
    String node = owner.node().name();
    // One that is too starved to answer cannot report that, and takes seconds over a release too.
    boolean isMute =
        waitedNanos > MUTE_OPENING.toNanos()
            && fitness.isCold(node)
            && liveness.silence(node).compareTo(MUTE_OPENING) > 0;
    return cures.areMostDone()
        && (isMute || (context.stalledOpenings().isStalled(region) && fitness.lacksCores(node)));
  }

  /**
   * No client is served meanwhile, so any free place in the cell beats waiting for the best. Hosts
   * that have finished their own openings come first.
   */
  private @Nullable Long openerFor(Region region, Lease owner) {
    Long best = nextOwner(region);
    if ((best != null && !cures.isHostReplaying(best)) || cures.free(Cure.RESCUE) == 0) {
      return best;
    }
    Long rested = freeInCell(region, owner, lease -> !cures.isHostReplaying(lease.id()));
    return rested != null ? rested : best != null ? best : freeInCell(region, owner, _ -> true);
  }

  private @Nullable Long freeInCell(Region region, Lease owner, Predicate<Lease> wanted) {
    int cell = state.cellOf(owner.node().name());
    Map<Long, Long> other =
        context
            .heirs()
            .choose(
                List.of(region),
                lease ->
                    lease.id() != owner.id()
                        && state.cellOf(lease.node().name()) == cell
                        && cures.admits(Cure.RESCUE, lease.id())
                        && wanted.test(lease));
    return other == null ? null : other.get(region.id());
  }

  private void relieve(Lease lease) {
    List<Region> regions = state.regions().ownedBy(lease.id());
    long moving = regions.stream().filter(planned::includes).count();
    HealthState verdict = liveness.finding(lease.node().name()).verdict();
    long atOnce = verdict == HealthState.SLOW ? regions.size() : MOVES_AT_ONCE_WITHOUT_HASTE;
    if (verdict == HealthState.STARVED) {
      long now = term.nanoTime();
      Spell spell = spells.computeIfAbsent(lease.id(), _ -> new Spell(now, regions.size()));
      atOnce = Math.min(atOnce, regions.size() - spell.regionsToKeep(now));
      cures.noteOverloaded(lease.id());
    }
    for (Region region : byGroup(regions)) {
      if (moving < atOnce
          && !region.hidden()
          && !planned.includes(region)
          && move(region, nextOwner(region), MoveRegion::evacuating)) {
        moving++;
      }
    }
  }

  /** Gives a node that has returned the regions that its failover took. */
  private void handBack(String name) {
    Node node = state.findNode(name);
    Lease home = node == null ? null : state.leases().findLive(node.lease());
    if (home == null || !cures.admits(Cure.BALANCE, home.id()) || cures.wasOverloaded(home.id())) {
      return;
    }
    int room = state.roomOf(home);
    for (Region region : byGroup(state.regions().awayFrom(name))) {
      if (planned.includes(region)) {
        room--;
      } else if (room > 0 && Balancer.isSettled(region)) {
        room--;
        planned.addReturn(region, home.id());
      }
    }
  }

  /** Returns null if the region's next owner would not be better off, or the budget is spent. */
  private @Nullable Long nextOwner(Region region) {
    Long target = cures.free(Cure.RESCUE) == 0 ? null : MoveRegion.nextOwner(context, region);
    return target != null && cures.admits(Cure.RESCUE, target) ? target : null;
  }

  private boolean move(
      Region region, @Nullable Long target, Function<Region, Submission<Task>> how) {
    if (target != null) {
      context.reservations().add(region, target);
      cures.start(Cure.RESCUE, region.id(), target, how.apply(region));
    }
    return target != null;
  }

  /** Regions that one request touches should leave together. */
  private static List<Region> byGroup(List<Region> regions) {
    return regions.stream()
        .sorted(
            Comparator.comparingLong(Region::databaseId)
                .thenComparingLong(region -> region.group().firstKey()))
        .toList();
  }
}
