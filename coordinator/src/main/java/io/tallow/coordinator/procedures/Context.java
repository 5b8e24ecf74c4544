package io.tallow.coordinator.procedures;

import io.tallow.coordinator.CoordinatorConfig;
import io.tallow.coordinator.consensus.Consensus;
import io.tallow.coordinator.health.AbsentHosts;
import io.tallow.coordinator.health.Fitness;
import io.tallow.coordinator.health.Liveness;
import io.tallow.coordinator.placement.DiskChooser;
import io.tallow.coordinator.placement.FailureDomains;
import io.tallow.coordinator.placement.Heirs;
import io.tallow.coordinator.placement.OwnerChooser;
import io.tallow.coordinator.placement.RegionSizes;
import io.tallow.coordinator.placement.Strays;
import io.tallow.coordinator.state.Catalog;
import io.tallow.coordinator.state.Change;
import io.tallow.coordinator.state.ClusterState;
import io.tallow.coordinator.state.Lease;
import io.tallow.coordinator.state.Node;
import io.tallow.coordinator.state.Region;
import io.tallow.coordinator.state.Regions;
import io.tallow.coordinator.time.ClusterClock;
import io.tallow.model.Expiry;
import io.tallow.model.TallowException;
import io.tallow.procedure.Failure;
import io.tallow.procedure.Ledger;
import io.tallow.procedure.Outcome;
import io.tallow.procedure.Procedure;
import io.tallow.procedure.Result;
import io.tallow.procedure.Submission;
import io.tallow.wire.LeaderTime;
import io.tallow.wire.NodeIdentity;
import io.tallow.wire.Role;
import io.tallow.wire.Segment;
import io.tallow.wire.runtime.Environment;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** What a step may read, and the outcomes that it can return. */
public final class Context {
  /** Signalled when {@link #cutThrough} may have a time that it had not. */
  public static final Object CUTS = "cuts";

  private final ClusterState state;
  private final Liveness liveness;
  private final Fitness fitness;
  private final ClusterClock clock;
  private final CoordinatorConfig config;
  private final Environment environment;
  private final Heirs heirs;
  private final FolderCalls folders = new FolderCalls(this);
  private final BackupCuts cuts;
  private final CheckpointCopies checkpoints;
  private final RestoreReads restores = new RestoreReads(this);
  private final RecentDrafts drafts = new RecentDrafts();
  private final BlockTries blockTries = new BlockTries();
  private final FailureDomains domains;
  private final Strays strays;
  private final AbsentHosts absentHosts;
  private final FreedNames freedNames;
  private final StalledOpenings stalledOpenings;
  private final Reservations reservations = new Reservations();
  private final Ledger<Task> ledger;
  private RegionSizes sizes = RegionSizes.UNKNOWN;
  private @Nullable ArchiveFacts archived;
  private Function<Collection<Long>, @Nullable LeaderTime> sharedTime = _ -> null;
  private BooleanSupplier arbiterVotes = () -> true;

  public Context(
      ClusterState state,
      Ledger<Task> ledger,
      Liveness liveness,
      Fitness fitness,
      ClusterClock clock,
      CoordinatorConfig config,
      Environment environment) {
    this.cuts = new BackupCuts(this, ledger);
    this.checkpoints = new CheckpointCopies(this, ledger);
    this.state = state;
    this.ledger = ledger;
    this.liveness = liveness;
    this.fitness = fitness;
    this.clock = clock;
    this.config = config;
    this.environment = environment;
    this.heirs = new Heirs(state, fitness);
    this.domains = new FailureDomains(state, config.copies());
    this.strays = new Strays(domains);
    this.absentHosts = new AbsentHosts(environment.loop(), state, liveness);
    this.freedNames = new FreedNames(state);
    this.stalledOpenings = new StalledOpenings(environment.loop());
  }

  /** The leader's working state: all that is committed, and all that is on its way to be. */
  public ClusterState state() {
    return state;
  }

  public RegionSizes sizes() {
    return sizes;
  }

  /** It votes as soon as the log names it, committed or not. */
  public boolean arbiterVotes() {
    return arbiterVotes.getAsBoolean();
  }

  public void takeVotersFrom(Consensus consensus) {
    arbiterVotes = consensus::arbiterVotes;
  }

  public void takeSizesFrom(RegionSizes survey) {
    sizes = survey;
  }

  /** The moment of the latest round that the archive is known to have published, or 0. */
  ArchiveFacts archived() {
    return Objects.requireNonNull(archived);
  }

  public void takeArchivedFrom(ArchiveFacts keeper) {
    archived = keeper;
  }

  /** The present time, if a checkpoint can cut the logs of these leases at it (S26). */
  @Nullable LeaderTime cutThrough(Collection<Long> leases) {
    return sharedTime.apply(leases);
  }

  public void takeCutsFrom(Function<Collection<Long>, @Nullable LeaderTime> source) {
    sharedTime = source;
  }

  Collection<Procedure<Task>> unfinished() {
    return ledger.unfinished();
  }

  @Nullable Result resultOf(long procedureId) {
    return ledger.result(procedureId);
  }

  public AbsentHosts absentHosts() {
    return absentHosts;
  }

  public Catalog catalog() {
    return state.catalog();
  }

  public CatalogRoom room() {
    return new CatalogRoom(state, config);
  }

  public Regions regions() {
    return state.regions();
  }

  public Liveness liveness() {
    return liveness;
  }

  public Fitness fitness() {
    return fitness;
  }

  public ClusterClock clock() {
    return clock;
  }

  public CoordinatorConfig config() {
    return config;
  }

  /** Safe to use, since followers replay a step's changes and never its code. */
  public RandomGenerator random() {
    return environment.loop().random();
  }

  public long wallNanos() {
    return environment.loop().wallNanos();
  }

  /** The time by which rows may expire, or {@code Probe.UNKNOWN_TIME}. */
  public long expiryTime() {
    return clock.time().nanos();
  }

  /** What has expired in a database. While the time is unknown, nothing has. */
  public Expiry expiryIn(long databaseId) {
    return clock.time().expiry(catalog().database(databaseId).options().undropWindow());
  }

  /** Prepares to place regions on any storage nodes, or returns null if none is usable. */
  public @Nullable OwnerChooser owners(int count) {
    return owners(_ -> true, count);
  }

  public @Nullable OwnerChooser owners(Predicate<Lease> wanted, int count) {
    return OwnerChooser.among(state, fitness, wanted, count);
  }

  public FailureDomains domains() {
    return domains;
  }

  public FreedNames freedNames() {
    return freedNames;
  }

  public Reservations reservations() {
    return reservations;
  }

  public StalledOpenings stalledOpenings() {
    return stalledOpenings;
  }

  public Strays strays() {
    return strays;
  }

  /** Prepares to give regions disk nodes, and evens out their number on each. */
  public DiskChooser disks(Predicate<Node> able) {
    return new DiskChooser(domains, able, state.regions()::countPlacedOn, random());
  }

  /**
   * A disk node that would not fail together with any replica, if there is one. A full one will do,
   * since a failover's copy may use its reserve.
   */
  List<NodeIdentity> spareFor(Segment segment) {
    int cell = state.cellOf(segment.replicas().getFirst().name());
    List<Node> good =
        state.sites().inCell(cell, Role.DISK).stream()
            .filter(disk -> fitness.isUsable(disk) && fitness.isTrusted(disk.name()))
            .toList();
    List<NodeIdentity> near = apartFrom(segment, good);
    List<NodeIdentity> best = near.isEmpty() ? apartFrom(segment, fitness.bestDisks()) : near;
    List<NodeIdentity> apart = best.isEmpty() ? apartFrom(segment, fitness.disksFullOrNot()) : best;
    // Logs that are sealed together must not all be copied to one disk.
    return apart.isEmpty() ? apart : List.of(apart.get(random().nextInt(apart.size())));
  }

  private List<NodeIdentity> apartFrom(Segment segment, List<Node> disks) {
    return disks.stream()
        .map(Node::identity)
        .filter(disk -> domains.isApartFromAll(disk, segment.replicas()))
        .toList();
  }

  Environment environment() {
    return environment;
  }

  FolderCalls folders() {
    return folders;
  }

  public BlockTries blockTries() {
    return blockTries;
  }

  RecentDrafts drafts() {
    return drafts;
  }

  CheckpointCopies checkpoints() {
    return checkpoints;
  }

  RestoreReads restores() {
    return restores;
  }

  BackupCuts cuts() {
    return cuts;
  }

  public Heirs heirs() {
    return heirs;
  }

  public Outcome<Task, Change> next(Task step, Change... changes) {
    return next(step, List.of(changes));
  }

  public Outcome<Task, Change> next(Task step, List<Change> changes) {
    return new Outcome.Next<>(changes, step, List.of());
  }

  /** Starts the children, and goes on at the step once they have all finished, however. */
  public Outcome<Task, Change> after(List<Submission<Task>> children, Task step) {
    return new Outcome.Next<>(List.of(), step, children);
  }

  public Outcome<Task, Change> done(Change... changes) {
    return done(List.of(changes));
  }

  public Outcome<Task, Change> done(List<Change> changes) {
    return new Outcome.Done<>(changes);
  }

  /** Runs the step again when the region or lease with this id changes, and on a timer. */
  public Outcome<Task, Change> waitOn(long id, String reason) {
    return new Outcome.Wait<>(id, reason);
  }

  /** Runs the step again when a node becomes usable, and on a timer. */
  public Outcome<Task, Change> waitForNodes(String reason) {
    return new Outcome.Wait<>(Fitness.CAPACITY, reason);
  }

  public Outcome<Task, Change> waitForTime() {
    return waitForNodes("the clock of a second host, or on one host the times of its rows");
  }

  /**
   * Yields {@code then} once the current owner of each region has confirmed its orders (S7). If an
   * owner has died, this waits for the next, whose orders say the same.
   */
  public Outcome<Task, Change> whenConfirmed(
      List<Region> regions, Supplier<Outcome<Task, Change>> then) {
    for (Region region : regions) {
      if (!region.tenure().isConfirmed()) {
        Lease lease = state.leases().get(region.lease());
        String node = lease.node().name();
        String where = lease.isLive() ? " on " + node : " (failing over from " + node + ")";
        return waitOn(region.id(), "region " + region.id() + where);
      }
      if (state.awaitsTable(region)) {
        return waitForOwnersOf(region.tableId());
      }
    }
    return then.get();
  }

  Outcome<Task, Change> waitForOwnersOf(long tableId) {
    return waitOn(tableId, "the owners of table " + catalog().table(tableId).schema().name());
  }

  /**
   * Like {@link #whenConfirmed}, for a step that needs no region to serve, so long as none serves
   * by older orders.
   */
  Outcome<Task, Change> whenInformed(List<Region> regions, Supplier<Outcome<Task, Change>> then) {
    return whenConfirmed(
        regions.stream().filter(region -> !stalledOpenings.hasOrders(region)).toList(), then);
  }

  /**
   * Talks to other nodes once the checkpoint has committed, and goes on with their reply, for which
   * {@code then} must read the state afresh. A refusal of the request itself fails the procedure.
   * After any other failure the step runs again.
   */
  public <R> Outcome<Task, Change> call(
      String reason,
      Function<Environment, CompletableFuture<R>> call,
      Function<R, Outcome<Task, Change>> then) {
    return new Outcome.Call<>(
        reason,
        () ->
            call.apply(environment)
                .<Supplier<Outcome<Task, Change>>>thenApply(
                    reply -> () -> attempt(() -> then.apply(reply)))
                .exceptionallyCompose(Context::failIfRefused));
  }

  /** Makes several calls at once, and goes on with all their replies, in order. */
  public <R> Outcome<Task, Change> callAll(
      String reason,
      List<Function<Environment, CompletableFuture<R>>> calls,
      Function<List<R>, Outcome<Task, Change>> then) {
    return call(
        reason,
        io -> {
          List<CompletableFuture<R>> replies = calls.stream().map(call -> call.apply(io)).toList();
          return CompletableFuture.allOf(replies.toArray(CompletableFuture<?>[]::new))
              .thenApply(_ -> replies.stream().map(CompletableFuture::join).toList());
        },
        then);
  }

  /** Runs part of a step, and turns a coded error into the procedure's failure. */
  public Outcome<Task, Change> attempt(Supplier<Outcome<Task, Change>> step) {
    try {
      return step.get();
    } catch (TallowException refusal) {
      return failure(refusal);
    }
  }

  private static CompletableFuture<Supplier<Outcome<Task, Change>>> failIfRefused(Throwable cause) {
    TallowException error = TallowException.of(cause);
    return error.code().httpStatus() < 500
        ? CompletableFuture.completedFuture(() -> failure(error))
        : CompletableFuture.failedFuture(cause);
  }

  private static Outcome<Task, Change> failure(TallowException error) {
    return new Outcome.Fail<>(new Failure(error.code().name(), error.getMessage()));
  }
}
