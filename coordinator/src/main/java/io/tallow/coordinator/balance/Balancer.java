package io.tallow.coordinator.balance;

import io.tallow.coordinator.balance.MovePlanner.Carrier;
import io.tallow.coordinator.balance.MovePlanner.Item;
import io.tallow.coordinator.balance.MovePlanner.Move;
import io.tallow.coordinator.consensus.LoopShare;
import io.tallow.coordinator.consensus.Term;
import io.tallow.coordinator.health.Deputies;
import io.tallow.coordinator.health.Fitness;
import io.tallow.coordinator.placement.OwnerChooser;
import io.tallow.coordinator.placement.RegionSizes;
import io.tallow.coordinator.placement.TenantSpread;
import io.tallow.coordinator.procedures.CatalogLimits;
import io.tallow.coordinator.procedures.SplitRegion;
import io.tallow.coordinator.procedures.Task;
import io.tallow.coordinator.state.ClusterState;
import io.tallow.coordinator.state.Lease;
import io.tallow.coordinator.state.Region;
import io.tallow.model.Database;
import io.tallow.procedure.Submission;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Every few seconds, splits the regions that are too much for a node, or else takes work off nodes
 * that have too much, or else evens out the numbers of regions. Uneven work that harms nobody is
 * left alone, since rates waver and every move has a cost.
 */
public final class Balancer {
  private static final Logger LOG = LoggerFactory.getLogger(Balancer.class);
  private static final Duration PERIOD = Duration.ofSeconds(5);

  /** A region that has been moved, or whose split was tried, is left alone for this long. */
  static final Duration REST = Duration.ofMinutes(5);

  private static final int SPLITS_A_ROUND = 4;

  private static final int MOVES_A_ROUND = 512;

  /** How many regions a round considers for each purpose: a few milliseconds of the loop. */
  private static final int REGIONS_A_ROUND = 8192;

  /** Beyond what placement allows a node, or each new table would be followed by moves. */
  private static final int SLACK = OwnerChooser.SLACK + 1;

  private static final double GROWTH = 1.05;

  /** A node with more load gets regions only from one that is saturated. */
  static final int ROOMY = 35;

  private static final double HOT_RATE = 512 << 10;
  private static final long LARGE_BYTES = 4L << 30;

  private final Term term;
  private final LoopShare chores;
  private final ClusterState state;
  private final Fitness fitness;
  private final MoveBudget cures;
  private final PlannedMoves planned;
  private final LoadSurvey survey;

  private final Map<Long, Long> restingUntil = new HashMap<>();
  private final RoundRobin givers = new RoundRobin(REGIONS_A_ROUND);
  private final RoundRobin tenants = new RoundRobin(REGIONS_A_ROUND);
  private Set<Long> saturated = Set.of();
  private int regionsLastRound;
  private boolean splitLastRound;

  public Balancer(
      Term term,
      LoopShare chores,
      ClusterState state,
      Fitness fitness,
      MoveBudget cures,
      PlannedMoves planned,
      Deputies deputies) {
    this.term = term;
    this.chores = chores;
    this.state = state;
    this.fitness = fitness;
    this.cures = cures;
    this.planned = planned;
    survey = new LoadSurvey(term, state, deputies);
  }

  public void start() {
    chores.every(PERIOD, this::round);
  }

  public RegionSizes sizes() {
    return survey::storedBytes;
  }

  /** Keeps a region where it is for a while, as when an operator has just put it there. */
  public void rest(long regionId) {
    restingUntil.put(regionId, term.nanoTime() + REST.toNanos());
  }

  private void round() {
    long now = term.nanoTime();
    restingUntil.values().removeIf(until -> until - now < 0);
    List<Lease> leases =
        state.leases().all().stream()
            .filter(lease -> fitness.canServe(lease) && !state.isDraining(lease))
            .toList();

    if (leases.isEmpty()) {
      return;
    }
    survey.refresh(leases, PERIOD);
    double usualRate = survey.usualRate(leases);
    ToDoubleFunction<Lease> load = loadOf(usualRate);
    Set<Long> saturatedBefore = saturated;
    saturated =
        leases.stream()
            .filter(lease -> load.applyAsDouble(lease) > Fitness.SATURATED)
            .map(Lease::id)
            .collect(Collectors.toSet());
    // New tables fill the emptiest nodes anyway, so moves during a bulk creation would be wasted.
    int regions = state.regions().countOwned();
    boolean growing = regions > GROWTH * regionsLastRound;
    regionsLastRound = regions;
    if (growing || planned.isBusy()) {
      return;
    }
    // So would moves among the survivors of a host that is only restarting, unless one of them has
    // inherited more than it can serve.
    if (fitness.isRecovering(PERIOD.multipliedBy(3))) {
      relieve(leases, saturated, lease -> fitness.load(lease.node().name()), ROOMY);
      return;
    }
    // Splits may all fail, so moves come first after a round of them.
    List<Region> due = dueForSplit(leases, usualRate);
    if (due.isEmpty() || splitLastRound) {
      move(leases, saturatedBefore, load);
    }
    splitLastRound = !due.isEmpty() && !planned.isBusy();
    if (splitLastRound) {
      due.forEach(region -> begin(region.id(), region.lease(), SplitRegion.of(region.id())));
    }
  }

  /**
   * A region that is busier than the average node cannot be balanced by moving it. Only writes
   * count, since a query of the whole table would reach both halves.
   */
  private List<Region> dueForSplit(List<Lease> leases, double usualRate) {
    double hot = leases.size() == 1 ? Double.MAX_VALUE : Math.max(HOT_RATE, usualRate);
    return leases.stream()
        .filter(lease -> cures.admits(Cure.SPLIT, lease.id()))
        .filter(l ->
            survey.of(l).highestWriteRate() > hot || survey.of(l).mostStoredBytes() > LARGE_BYTES)
        .flatMap(lease -> state.regions().ownedBy(lease.id()).stream())
        .filter(
            region -> survey.writeRate(region) > hot || survey.storedBytes(region) > LARGE_BYTES)
        .filter(region -> isMovable(region) && region.range().first() < region.range().last())
        .filter(region -> state.regions().countOfTable(region.tableId()) < CatalogLimits.REGIONS)
        .limit(SPLITS_A_ROUND)
        .toList();
  }

  /** Work can also be too much for a node's workers and disks, which its loop does not show. */
  private ToDoubleFunction<Lease> loadOf(double usualRate) {
    double tooMuch = Math.max(HOT_RATE, 2 * usualRate);
    return lease ->
        Math.max(
            fitness.load(lease.node().name()),
            Fitness.SATURATED * survey.of(lease).rate() / tooMuch);
  }

  /** Moves regions from saturated nodes to those with less load than a bound, if it can. */
  private boolean relieve(
      List<Lease> leases, Set<Long> mayGive, ToDoubleFunction<Lease> load, double bound) {
    List<Carrier> byWork =
        leases.stream()
            .map(lease ->
                byWork(lease, mayGive.contains(lease.id()), load.applyAsDouble(lease), bound))
            .toList();
    List<Move> moves =
        MovePlanner.plan(byWork, 0, mostMoves(), new TenantSpread(state.regions()), List.of());
    moves.forEach(move -> cures.noteOverloaded(state.regions().get(move.regionId()).lease()));
    start(moves, "off saturated nodes");
    return !moves.isEmpty();
  }

  private int mostMoves() {
    return Math.min(MOVES_A_ROUND, cures.free(Cure.BALANCE));
  }

  /** A flush can saturate a small host for seconds, so relief waits for a second such round. */
  private void move(List<Lease> leases, Set<Long> saturatedBefore, ToDoubleFunction<Lease> load) {
    if (!relieve(leases, saturatedBefore, load, Double.MAX_VALUE)) {
      Set<Long> due =
          givers.next(leases, lease -> state.regions().countOwnedBy(lease.id())).stream()
              .map(Lease::id)
              .collect(Collectors.toSet());
      List<Carrier> byCount =
          leases.stream()
              .map(l -> byCount(l, due.contains(l.id()), load.applyAsDouble(l)))
              .toList();
      TenantSpread spread = new TenantSpread(state.regions());
      start(
          MovePlanner.plan(byCount, SLACK, mostMoves(), spread, tenantsToGather(spread)),
          "to even out their numbers or gather a tenant");
    }
  }

  private void start(List<Move> moves, String purpose) {
    if (!moves.isEmpty()) {
      LOG.info("moving {} regions {}", moves.size(), purpose);
    }
    for (Move move : moves) {
      rest(move.regionId());
      planned.add(state.regions().get(move.regionId()), move.target());
    }
  }

  private List<Long> tenantsToGather(TenantSpread spread) {
    return tenants.next(
        state.catalog().databases().stream().map(Database::id).toList(),
        tenant ->
            spread.excess(tenant) == 0
                ? spread.leases(tenant).size()
                : spread.leases(tenant).stream().mapToInt(state.regions()::countOwnedBy).sum());
  }

  private Carrier byWork(Lease lease, boolean mayGive, double load, double bound) {
    double rate = survey.of(lease).rate();
    boolean gives =
        mayGive && load > Fitness.SATURATED && rate > 0 && !cures.hasJustGiven(lease.id());
    boolean receives = cures.admits(Cure.BALANCE, lease.id()) && load < bound;
    return carrier(lease, gives, receives, load, region -> load * survey.rate(region) / rate);
  }

  private Carrier byCount(Lease lease, boolean mayGive, double load) {
    int regions = state.regions().countOwnedBy(lease.id());
    boolean receives =
        cures.admits(Cure.BALANCE, lease.id()) && load < ROOMY && !cures.wasOverloaded(lease.id());
    return carrier(lease, mayGive, receives, regions, _ -> 1);
  }

  private Carrier carrier(
      Lease lease,
      boolean mayGive,
      boolean mayReceive,
      double weight,
      ToDoubleFunction<Region> weigh) {
    return new Carrier(
        lease.id(),
        state.cellOf(lease.node().name()),
        mayGive,
        mayReceive,
        weight,
        () ->
            state.regions().ownedBy(lease.id()).stream()
                // Those that a failover brought here will move again anyway, so they go first.
                .sorted(Comparator.comparing(region -> region.home() == null))
                .map(r -> new Item(r.id(), r.group(), weigh.applyAsDouble(r), isMovable(r)))
                .filter(item -> item.weight() > 0)
                .toList());
  }

  private boolean isMovable(Region region) {
    return isSettled(region) && !planned.includes(region) && !restingUntil.containsKey(region.id());
  }

  /** A region that cannot flush might not open on a node with less memory. */
  static boolean isSettled(Region region) {
    return !region.hidden() && region.tenure().isConfirmed() && !region.isFlushHeld();
  }

  private void begin(long regionId, long target, Submission<Task> submission) {
    rest(regionId);
    cures.start(Cure.SPLIT, regionId, target, submission);
  }
}
