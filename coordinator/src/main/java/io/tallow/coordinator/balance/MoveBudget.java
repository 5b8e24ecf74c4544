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
import io.tallow.wire.Metric;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/**
 * The one budget for the work that the leader starts unasked: moves, splits and the filling of new
 * heirs. Each adds load before it takes any away. So it may go only to a node that is at ease, and
 * the fewer of those there are, the less of it runs. Failovers need no budget.
 *
 * <p>A {@link Cure} takes one of the cluster's {@link Places}, and one on its target. A move that
 * can wait also needs its {@linkplain #hasTurn turn} there.
 */
public final class MoveBudget {
  private static final Duration SHORTEST_PERIOD = Duration.ofMillis(100);
  private static final int LEASES_A_PERIOD = 700;

  /** The requests that waited for it go first. */
  private static final Duration AFTER_A_FAILOVER = Duration.ofSeconds(1);

  /** A takeover that lasts longer is stuck, and may need a cure itself. */
  private static final Duration LONGEST_TAKEOVER = Duration.ofSeconds(5);

  private static final int PLACES_ON_A_NODE = 16;
  private static final int PLACES_FOR_EACH_NODE_AT_EASE = 4;
  private static final int FEWEST_PLACES = 32;

  /** More would keep the leader's own loop from failovers. */
  private static final int MOST_PLACES = 2048;

  /** With more steps waiting, the leader itself is behind, and tenants' changes need its time. */
  private static final int LARGEST_BACKLOG = 4;

  /** A move that is stuck must not keep others from starting. */
  private static final long LONGEST_STAY_NANOS = Duration.ofSeconds(15).toNanos();

  private static final long QUICK_OPENING_NANOS = Duration.ofMillis(150).toNanos();
  private static final int AT_ONCE_ON_TIGHT_CORES = 8;

  private record UnderWay(Cure kind, long procedure, long target, long since) {}

  /** The moves that a target has been given in turn. It is forgotten when they stop coming. */
  private static final class Intake {
    final Map<Long, Long> openingSince = new HashMap<>();
    int moving;
    int atOnce = 1;
    boolean isWanted;
  }

  private final Term term;
  private final ClusterState state;
  private final Fitness fitness;
  private final Ledger<Task> ledger;
  private final Executor<Task, Change> executor;
  private final Map<Long, UnderWay> byRegion = new LinkedHashMap<>();
  private final Map<Long, Intake> intakes = new HashMap<>();

  /** The free places of the leases that have been looked at since the last renewal. */
  private final Map<Long, Integer> freeOn = new HashMap<>();

  private final Map<Long, Long> givenAt = new HashMap<>();
  private final Map<Long, Long> overloadedAt = new HashMap<>();

  private final Set<Long> opening = new HashSet<>();
  private final Set<String> replayingHosts = new HashSet<>();
  private Places places = new Places(0);
  private long renewedAt;
  private boolean mostAreDone;
  private boolean isForRescuesOnly;

  /** New heirs read from the same disks as a takeover and its first queries. */
  private long quietUntil = Long.MIN_VALUE;

  public MoveBudget(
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
    long now = term.nanoTime();
    intakes.values().removeIf(intake -> intake.moving == 0 && !intake.isWanted);
    intakes.values().forEach(intake -> intake.isWanted = false);
    byRegion.entrySet().removeIf(each -> !follow(each.getKey(), each.getValue()));
    renewedAt = now;
    opening.clear();
    replayingHosts.clear();
    for (Region region : state.regions().opening()) {
      if (!isMoving(region.id())) {
        opening.add(region.lease());
        if (region.isReplaying()) {
          replayingHosts.add(hostOf(region.lease()));
        }
      }
    }
    if (!replayingHosts.isEmpty() && fitness.isRecovering(LONGEST_TAKEOVER)) {
      quietUntil = now + AFTER_A_FAILOVER.toNanos();
    }
    long live = state.leases().all().stream().filter(Lease::isLive).count();
    mostAreDone = 4 * (live - opening.size()) >= 3 * fitness.countStorageNodesInUse();
    isForRescuesOnly = mustWait(Cure.BALANCE);
    freeOn.clear();
    long atEase =
        state.leases().all().stream()
            .filter(lease -> freeOn(lease.id()) > 0)
            .limit(MOST_PLACES / PLACES_FOR_EACH_NODE_AT_EASE)
            .count();
    int total =
        atEase == 0 || mustWait(Cure.RESCUE)
            ? 0
            : Math.clamp(PLACES_FOR_EACH_NODE_AT_EASE * atEase, FEWEST_PLACES, MOST_PLACES);
    places =
        new Places(executor.backlog() > LARGEST_BACKLOG ? Math.min(total, FEWEST_PLACES) : total);
    givenAt.values().removeIf(time -> now - time > LONGEST_STAY_NANOS);
    overloadedAt.values().removeIf(time -> now - time > Balancer.REST.toNanos());
    for (UnderWay cure : byRegion.values()) {
      if (now - cure.since() < LONGEST_STAY_NANOS) {
        take(cure.kind(), cure.target());
      }
    }
  }

  /** Notes how long a move's target takes to open the region. Returns false once a cure is over. */
  private boolean follow(long regionId, UnderWay cure) {
    boolean goesOn = ledger.find(cure.procedure()) != null;
    Intake intake = cure.kind() == Cure.BALANCE ? intakes.get(cure.target()) : null;
    Region region = state.regions().find(regionId);
    if (intake != null && !goesOn) {
      Long since = intake.openingSince.remove(regionId);
      boolean wasQuick = since == null || renewedAt - since < QUICK_OPENING_NANOS;
      intake.atOnce =
          wasQuick ? intake.atOnce + 1 : Math.ceilDiv(Math.min(intake.atOnce, intake.moving), 2);
      intake.moving--;
    } else if (intake != null && region != null && region.lease() == cure.target()) {
      intake.openingSince.putIfAbsent(regionId, term.nanoTime());
    }
    return goesOn;
  }

  /** How many more may start now, in the whole cluster. */
  public int free(Cure kind) {
    return mustWait(kind) ? 0 : freeUnlessQuiet(kind);
  }

  /** The last nodes may take a minute to return from a blackout, and the others can help sooner. */
  private boolean mustWait(Cure kind) {
    return (kind == Cure.RESCUE && mostAreDone)
        ? fitness.hasLostALease(AFTER_A_FAILOVER)
        : fitness.isRecovering(AFTER_A_FAILOVER);
  }

  /** Whether three quarters of the storage nodes have a lease, and no region left to open. */
  boolean areMostDone() {
    return mostAreDone;
  }

  /**
   * Whether a node on this lease's host is still replaying logs, which takes all of a small host.
   */
  boolean isHostReplaying(long lease) {
    return replayingHosts.contains(hostOf(lease));
  }

  private String hostOf(long lease) {
    return state.leases().get(lease).node().host();
  }

  private int freeUnlessQuiet(Cure kind) {
    boolean isQuiet =
        (kind == Cure.HEIR && renewedAt < quietUntil) || (kind != Cure.RESCUE && isForRescuesOnly);
    return isQuiet ? 0 : places.freeFor(kind);
  }

  /** Whether a cure that gives this lease work may start now. */
  public boolean admits(Cure kind, long lease) {
    return freeUnlessQuiet(kind) > 0 && freeOn(lease) > 0;
  }

  /**
   * Whether a move that can wait may start now. A region serves nothing while its new owner opens
   * it, and regions that open together on a cold or busy node all take as long as the last. So a
   * target begins with one move at a time. Each quick opening lets it take one more at once, and
   * each slow one halves that number. Moves from a saturated owner do not wait for that.
   */
  boolean hasTurn(long owner, long target) {
    Intake intake = intakeOf(target);
    intake.isWanted = true;
    return admits(Cure.BALANCE, target)
        && !(fitness.areCoresTight() && byRegion.size() >= AT_ONCE_ON_TIGHT_CORES)
        && (intake.moving < intake.atOnce || isSaturated(owner));
  }

  private Intake intakeOf(long target) {
    return intakes.computeIfAbsent(target, _ -> new Intake());
  }

  private boolean isSaturated(long leaseId) {
    Lease lease = state.leases().findLive(leaseId);
    return lease != null && fitness.load(lease.node().name()) > Fitness.SATURATED;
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
  public void take(Cure kind, long lease) {
    places.take(kind);
    freeOn.put(lease, freeOn(lease) - 1);
  }

  /** Starts a procedure, which keeps its place on the target until it ends. */
  void start(Cure kind, long regionId, long target, Submission<Task> submission) {
    byRegion.put(
        regionId, new UnderWay(kind, executor.submit(submission), target, term.nanoTime()));
    take(kind, target);
    if (kind == Cure.BALANCE) {
      intakeOf(target).moving++;
    }
    givenAt.put(target, term.nanoTime());
  }

  /** Such a lease may be busy only because it is still opening and warming what it was given. */
  boolean hasJustGiven(long lease) {
    return givenAt.containsKey(lease);
  }

  /** The lease has too little time for its regions. */
  void noteOverloaded(long lease) {
    overloadedAt.put(lease, term.nanoTime());
  }

  /** Such a lease gets regions only from one that is worse off, or its cure would be undone. */
  boolean wasOverloaded(long lease) {
    return overloadedAt.containsKey(lease);
  }

  boolean isMoving(long regionId) {
    return byRegion.containsKey(regionId);
  }

  /** Whether any cure is under way and not stuck. */
  boolean isBusy() {
    return byRegion.values().stream()
        .anyMatch(cure -> term.nanoTime() - cure.since() < LONGEST_STAY_NANOS);
  }

  public List<Metric> metrics() {
    return Stream.of(Cure.values())
        .map(kind ->
            new Metric(
                "tallow_move_budget_free",
                "How many more moves, splits or new heirs of a kind may start now",
                Map.of("work", kind.name().toLowerCase(Locale.ROOT)),
                free(kind)))
        .toList();
  }
}
