package io.tallow.coordinator.leader;

import static java.util.Objects.requireNonNull;

import io.tallow.coordinator.consensus.Consensus;
import io.tallow.coordinator.disks.CatchingUp;
import io.tallow.coordinator.disks.LoneSegments;
import io.tallow.coordinator.disks.SecondFailureRisks;
import io.tallow.coordinator.health.Finding;
import io.tallow.coordinator.health.Fitness;
import io.tallow.coordinator.health.HealthState;
import io.tallow.coordinator.health.Liveness;
import io.tallow.coordinator.placement.ArbiterSite;
import io.tallow.coordinator.placement.RackRisks;
import io.tallow.coordinator.procedures.Task;
import io.tallow.coordinator.state.ClusterState;
import io.tallow.coordinator.state.Dropped;
import io.tallow.coordinator.state.Lease;
import io.tallow.coordinator.state.Node;
import io.tallow.coordinator.state.Table;
import io.tallow.model.Database;
import io.tallow.model.ErrorCode;
import io.tallow.model.TallowException;
import io.tallow.procedure.Lock;
import io.tallow.procedure.Procedure;
import io.tallow.procedure.Progress;
import io.tallow.procedure.Result;
import io.tallow.procedure.StepStart;
import io.tallow.wire.AdminRequest;
import io.tallow.wire.Probe;
import io.tallow.wire.Reports;
import io.tallow.wire.Role;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Builds the rows of the system tables from the leader's working state. */
final class Reporter {

  private final Workspace workspace;
  private final ArchiveKeeper archive;
  private final Consensus consensus;
  private final ClusterState state;
  private final Liveness liveness;
  private final Fitness fitness;

  Reporter(Workspace workspace, Consensus consensus, ArchiveKeeper archive) {
    this.archive = archive;
    this.workspace = workspace;
    this.consensus = consensus;
    state = workspace.state();
    liveness = workspace.liveness();
    fitness = workspace.fitness();
  }

  Reports.Nodes nodes() {
    return new Reports.Nodes(
        describe(state.nodes(), soleHolders(), ClosedRegions.reasons(workspace)),
        RackRisks.of(
            workspace.context().domains(), workspace.context().strays(), consensus.arbiterVotes()),
        SecondFailureRisks.of(workspace.context(), consensus.arbiterVotes()),
        workspace.clock().report(),
        archive.report());
  }

  Reports.Nodes gateways() {
    return new Reports.Nodes(
        describe(state.nodes(Role.GATEWAY), Set.of(), Map.of()),
        null,
        null,
        workspace.clock().report(),
        archive.report());
  }

  private List<Reports.Node> describe(
      Collection<Node> nodes, Set<String> soleHolders, Map<String, String> waits) {
    Set<String> complete =
        nodes.stream().filter(this::isComplete).map(Node::name).collect(Collectors.toSet());
    return nodes.stream()
        .sorted(Comparator.comparing(Node::name))
        .map(node ->
            describe(node, soleHolders.contains(node.name()), complete, waits.get(node.name())))
        .toList();
  }

  Reports.DroppedTables droppedTables(@Nullable String database) {
    List<Reports.DroppedTable> rows = new ArrayList<>();
    // Drops are dated by the cluster's time, and readers compare them with now().
    Reports.Clock clock = workspace.clock().report();
    long lag = clock == null || clock.remark() == null ? 0 : clock.lagNanos();
    for (Database candidate : state.catalog().databases()) {
      if (database == null || database.equals(candidate.name())) {
        long window = candidate.options().undropWindow().toNanos();
        for (Table table : state.catalog().droppedOf(candidate.id())) {
          Dropped dropped = requireNonNull(table.dropped());
          long at = dropped.atNanos() + lag;
          long until =
              at
                  + Math.min(
                      dropped.mayBeUndone() ? Long.MAX_VALUE : window, Long.MAX_VALUE - 1 - at);
          rows.add(
              new Reports.DroppedTable(
                  candidate.name(),
                  table.schema().name(),
                  dropped.truncatedFrom() != 0,
                  at,
                  until,
                  state.regions().ofTable(table.id()).size(),
                  dropped.bytes()));
        }
      }
    }
    return new Reports.DroppedTables(rows);
  }

  Reports.Failovers failovers() {
    return new Reports.Failovers(state.failovers(), workspace.wallClockMillis());
  }

  Reports.Procedures procedures(AdminRequest.ListProcedures request) {
    String database = request.database();
    Predicate<Reports.Procedure> matches = matcher(request.matching());
    Predicate<@Nullable String> shown = tenant -> database == null || database.equals(tenant);
    long lastDrop = database == null ? 0 : Tenancies.lastDrop(workspace.ledger(), database);
    List<Reports.Procedure> rows = new ArrayList<>();
    List<Reports.Lock> locks = new ArrayList<>();
    for (Procedure<Task> procedure : workspace.ledger().unfinished()) {
      if (shown.test(procedure.tenant()) && procedure.id() > lastDrop) {
        Progress progress = workspace.executor().progress(procedure);
        rows.add(describe(procedure, progress));
        for (Lock lock : procedure.locks()) {
          String mode = lock.exclusive() ? "exclusive" : "shared";
          locks.add(new Reports.Lock(lock.name(), mode, procedure.id(), progress.holdsLocks()));
        }
      }
    }
    rows.removeIf(matches.negate());
    Stream<Result> results = workspace.ledger().results().stream();
    if (request.after() != 0) {
      results = results.dropWhile(result -> result.id() != request.after()).skip(1);
    }
    results
        .filter(result -> shown.test(result.tenant()) && result.id() > lastDrop)
        .map(Reporter::describe)
        .filter(matches)
        .limit(Math.max(0, request.finishedLimit()))
        .forEach(rows::add);
    List<Reports.Hold> holds =
        workspace.ledger().holds().stream()
            .filter(hold -> hold.tenant() == null || shown.test(hold.tenant()))
            .map(hold -> new Reports.Hold(hold.step(), hold.tenant()))
            .toList();
    return new Reports.Procedures(rows, locks, holds, workspace.wallClockMillis());
  }

  private static Predicate<Reports.Procedure> matcher(@Nullable String text) {
    if (text == null) {
      return _ -> true;
    }
    String wanted = text.toLowerCase(Locale.ROOT);
    return row ->
        String.join(" ", row.type(), row.target(), row.state())
            .toLowerCase(Locale.ROOT)
            .contains(wanted);
  }

  Reports.Procedure procedure(long id) {
    Procedure<Task> procedure = workspace.ledger().find(id);
    if (procedure != null) {
      return describe(procedure, workspace.executor().progress(procedure));
    }
    Result result = workspace.ledger().result(id);
    if (result != null) {
      return describe(result);
    }
    throw new TallowException(
        ErrorCode.UNKNOWN_OBJECT, "procedure " + id + " does not exist, or its result has expired");
  }

  /** How many copies of regions have no disk node at all. */
  long unplacedCopies() {
    long placed =
        state.nodes(Role.DISK).stream()
            .mapToLong(disk -> state.regions().countPlacedOn(disk.name()))
            .sum();
    return Math.max(0, (long) workspace.config().copies() * state.regions().all().size() - placed);
  }

  /** The disk nodes of a region or a log that has too few. They cannot be spared, so are not up. */
  private Set<String> soleHolders() {
    int copies = CatchingUp.copiesWhenHealthy(workspace.context());
    Stream<String> ofRegions =
        unplacedCopies() == 0
            ? Stream.empty()
            : state.regions().all().stream()
                .map(region -> region.contents().disks())
                .filter(disks -> disks.size() < copies)
                .flatMap(List::stream);
    return Stream.concat(ofRegions, LoneSegments.holders(workspace.context(), copies))
        .collect(Collectors.toSet());
  }

  private boolean isComplete(Node node) {
    Probe.Reply reply = liveness.lastReply(node.name());
    return reply != null
        && liveness.isHealthy(node.name())
        && !liveness.isUnheard(node.name())
        && CatchingUp.isDone(workspace.context(), node.name(), reply.disk());
  }

  /** A disk node deletes a region's folder only once the region's new disks have all of it. */
  private boolean holdsCopies(Node node, Probe.@Nullable Reply reply) {
    return node.role() == Role.DISK
        && (reply == null
            || reply.disk() == null
            || reply.disk().regionFolders() > 0
            || LoneSegments.hasLogs(workspace.context(), node.name()));
  }

  private Reports.Node describe(
      Node node, boolean soleHolder, Set<String> complete, @Nullable String wait) {
    Lease lease = state.leases().findLive(node.lease());
    int regions =
        lease != null
            ? state.regions().countOwnedBy(lease.id())
            : state.regions().countPlacedOn(node.name());
    Finding finding = liveness.finding(node.name());
    String illness = finding.verdict() == HealthState.HEALTHY ? null : finding.reason();
    return new Reports.Node(
        node.name(),
        node.role(),
        node.identity().host(),
        node.identity().address(),
        stateOf(node, lease, regions, soleHolder),
        node.name().equals(workspace.config().self().name()),
        regions,
        lease == null ? 0 : lease.id(),
        liveness.silence(node.name()).toMillis(),
        node.role() == Role.DISK ? missingCopies(node.name(), regions) : 0,
        finding.verdict().label(),
        wait == null ? illness : illness == null ? wait : illness + "; " + wait,
        node.identity().rack(),
        complete.contains(node.name()),
        LoneSegments.logsDependingOn(workspace.context(), node.name(), complete));
  }

  private int missingCopies(String disk, int regions) {
    Probe.Reply reply = liveness.lastReply(disk);
    if (!liveness.isUp(disk)) {
      return regions;
    }
    return reply == null || reply.disk() == null ? 0 : reply.disk().missingCopies();
  }

  private String stateOf(Node node, @Nullable Lease lease, int regions, boolean soleHolder) {
    Probe.Reply reply = liveness.lastReply(node.name());
    if (!liveness.isUp(node.name()) || (node.role() == Role.STORAGE && lease == null)) {
      return "down";
    }
    if (node.draining()) {
      return regions == 0 && !holdsCopies(node, reply) ? "drained" : "draining";
    }
    if ((reply != null && !reply.healthy())
        || liveness.finding(node.name()).verdict().isImpaired()) {
      return "unhealthy";
    }
    boolean caughtUp =
        reply != null
            && !liveness.isUnheard(node.name())
            && switch (node.role()) {
              case COORDINATOR -> isCaughtUpVoter(node);
              case ARBITER -> isCaughtUpVoter(node) || arbiterStandsBy();
              case STORAGE -> lease != null && fitness.canServe(lease);
              case DISK ->
                  CatchingUp.isDone(workspace.context(), node.name(), reply.disk()) && !soleHolder;
              case GATEWAY -> true;
            };
    return caughtUp ? "up" : "catching_up";
  }

  private boolean isCaughtUpVoter(Node node) {
    return consensus.members().contains(new Consensus.Member(node.name(), true));
  }

  private boolean arbiterStandsBy() {
    return !consensus.arbiterVotes() && !ArbiterSite.isWellPlaced(workspace.context().domains());
  }

  private static Reports.Procedure describe(Procedure<Task> procedure, Progress progress) {
    return new Reports.Procedure(
        procedure.id(),
        procedure.type(),
        procedure.tenant(),
        procedure.subject(),
        progress.status().name().toLowerCase(Locale.ROOT),
        procedure.step().name(),
        progress.waitingFor(),
        progress.error(),
        procedure.parent(),
        steps(procedure.history()),
        0);
  }

  private static Reports.Procedure describe(Result result) {
    return new Reports.Procedure(
        result.id(),
        result.type(),
        result.tenant(),
        result.subject(),
        result.status().name().toLowerCase(Locale.ROOT),
        result.history().getLast().step(),
        null,
        result.failure() == null ? null : result.failure().message(),
        Procedure.NO_PARENT,
        steps(result.history()),
        result.finishedAtMillis());
  }

  private static List<Reports.Step> steps(List<StepStart> history) {
    return history.stream().map(start -> new Reports.Step(start.step(), start.atMillis())).toList();
  }
}
