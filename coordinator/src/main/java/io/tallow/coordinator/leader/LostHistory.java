package io.tallow.coordinator.leader;

import io.tallow.coordinator.consensus.Consensus;
import io.tallow.coordinator.consensus.Term;
import io.tallow.coordinator.disks.Salvage;
import io.tallow.coordinator.procedures.Backup;
import io.tallow.coordinator.procedures.ChangeArchive;
import io.tallow.coordinator.procedures.Restore;
import io.tallow.coordinator.procedures.SchemaChanges;
import io.tallow.coordinator.procedures.Task;
import io.tallow.coordinator.state.Change;
import io.tallow.coordinator.state.ClusterState;
import io.tallow.coordinator.state.Node;
import io.tallow.coordinator.state.Region;
import io.tallow.coordinator.state.Table;
import io.tallow.model.ClusterTime;
import io.tallow.model.Expiry;
import io.tallow.procedure.Procedure;
import io.tallow.wire.CatalogStamp;
import io.tallow.wire.CoordinatorRequest.FetchDuties;
import io.tallow.wire.NodeIdentity;
import io.tallow.wire.RecordedChange;
import io.tallow.wire.Role;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Lets a leader go on from an older catalog, once an operator has accepted the loss. Other nodes
 * still remember what was lost, so its ids, indexes, epochs and versions must never be used again.
 */
public final class LostHistory {
  private static final Logger LOG = LoggerFactory.getLogger(LostHistory.class);

  /** Far more changes than fit between two of a disk node's stamps. */
  private static final long MARGIN = 1_000_000;

  /** For a disk node that does not answer. */
  private static final Duration PATIENCE = Duration.ofSeconds(30);

  /** Every running disk node calls within this time, also one that the older catalog lacks. */
  private static final Duration TIME_TO_CALL = Duration.ofSeconds(5);

  private static final Duration RETRY_PAUSE = Duration.ofSeconds(1);

  private final Workspace workspace;
  private final Membership membership;
  private final Acceptance acceptance;
  private final Set<String> callers = new HashSet<>();
  private final long lastChangeNanos;
  private boolean begun;
  private long shown;

  LostHistory(Workspace workspace, Membership membership, Acceptance acceptance) {
    this.acceptance = acceptance;
    this.workspace = workspace;
    this.membership = membership;
    List<RecordedChange> changes = workspace.state().history().all();
    lastChangeNanos = changes.isEmpty() ? 0 : changes.getLast().atNanos();
  }

  /** Ids are used only once they are committed (S1), which shows changes since the last stamp. */
  public static boolean isShownBy(FetchDuties disk, long bootId, long indexAtStart, long nextId) {
    CatalogStamp stamp = disk.stamp();
    return (stamp != null && stamp.bootId() != bootId && stamp.index() > indexAtStart)
        || ids(disk).anyMatch(id -> id >= nextId);
  }

  /** No one disk node need show the loss, so the first to ask begins the salvage. */
  void hear(FetchDuties disk) {
    ClusterState state = workspace.state();
    CatalogStamp stamp = disk.stamp();
    if (stamp != null && stamp.bootId() != workspace.config().self().bootId()) {
      shown = Math.max(shown, stamp.index());
    }
    shown = ids(disk).filter(id -> id >= state.nextId()).reduce(shown, Math::max);
    callers.add(disk.disk());
    if (!begun) {
      begun = true;
      survey(workspace.term().nanoTime());
    }
  }

  private void survey(long since) {
    Term term = workspace.term();
    Duration waited = Duration.ofNanos(term.nanoTime() - since);
    var salvage = new Salvage(term.environment(), workspace.state());
    salvage
        .survey(callers)
        .thenAccept(gaps -> term.soon(() -> judge(salvage, gaps, since, waited)));
  }

  private void judge(Salvage salvage, Set<String> gaps, long since, Duration waited) {
    List<NodeIdentity> silent =
        salvage.silent().stream()
            .filter(disk -> !acceptance.goneDisks().contains(disk.name()))
            .toList();
    boolean isPatient = workspace.term().nanoTime() - since < PATIENCE.toNanos();
    if (!salvage.unfenced().isEmpty()) {
      refuse(
          "have not been restarted from this release, and may take writes that would be lost",
          salvage.unfenced(),
          "Stop all coordinators and disk nodes, and start them again");
    } else if (waited.compareTo(TIME_TO_CALL) < 0
        || (isPatient && !(gaps.isEmpty() && silent.isEmpty()))) {
      workspace.term().schedule(RETRY_PAUSE, () -> survey(since));
    } else if (couldAcknowledgeAWrite(silent)) {
      refuse(
          "do not answer, and may hold the only copies of rows or still take writes",
          silent.stream().map(NodeIdentity::name).toList(),
          "Restart them. If they are stopped for good, write their names into each coordinator's"
              + " file \"%s\". Then start all coordinators again".formatted(Consensus.ACCEPT_LOSS));
    } else {
      List<String> missing =
          Stream.concat(gaps.stream(), salvage.silent().stream().map(NodeIdentity::name)).toList();
      if (!missing.isEmpty()) {
        LOG.warn("going on without what only {} could show", missing);
      }
      goOn(salvage);
    }
  }

  /** Disk nodes that run on behind a cut look like stopped ones. */
  private boolean couldAcknowledgeAWrite(List<NodeIdentity> disks) {
    return disks.stream().map(NodeIdentity::host).distinct().count()
        >= workspace.config().fewestCopies();
  }

  private void refuse(String problem, List<String> disks, String remedy) {
    acceptance
        .refusal()
        .accept(
            "the loss is not accepted, since these disk nodes %s: %s. %s"
                .formatted(problem, String.join(", ", disks), remedy));
  }

  private void goOn(Salvage salvage) {
    ClusterState state = workspace.state();
    // The lost history may have turned it on, and stored what earlier releases cannot read.
    int newest = workspace.config().versions().newest();
    if (state.version() < newest) {
      LOG.warn("turning on cluster version {}", newest);
      workspace.change(new Change.VersionRaised(newest));
    }
    ClusterTime time = Objects.requireNonNullElse(workspace.clock().toStore(), ClusterTime.UNKNOWN);
    salvage.changes().forEach(workspace::change);
    workspace.change(
        new Change.HistorySkipped(
            Math.max(shown, Math.max(state.nextId(), state.index())) + MARGIN));
    ChangeArchive.newHistory(workspace.context()).ifPresent(workspace::change);
    endLostProcedures();
    // These add hidden columns, which must not take the ids of lost ones.
    for (Table table :
        state.catalog().tables().stream().filter(t -> !t.schema().isView()).toList()) {
      Expiry expiry =
          time.expiry(
              state.catalog().database(table.schema().databaseId()).options().undropWindow());
      salvage
          .changesOf(table, expiry.asOf(Math.min(lastChangeNanos, expiry.settledNanos())))
          .forEach(workspace::change);
      if (state.regions().ofTable(table.id()).stream().anyMatch(Region::isRefused)) {
        LOG.warn(
            "the disks cannot prove the rows of table {}.{}; restore it from a backup",
            state.catalog().database(table.schema().databaseId()).name(),
            table.schema().name());
      }
    }
    LOG.warn(
        "a longer TTL may have been lost, so no table or materialized view deletes expired rows"
            + " until its TTL is set again");
    for (Node owner : List.copyOf(state.nodes(Role.STORAGE))) {
      membership.revoke(owner.lease(), "the coordinator has lost changes");
    }
    salvage.seals().forEach(workspace::change);
    keepDroppedTables();
    workspace.change(new Change.Salvaged(acceptance.era()));
    workspace.afterCommit(workspace.clock()::forget);
  }

  /**
   * The lost history has finished or undone these, and their clients are long gone. A second run
   * would act on later rows, and on folders that the first has filled. A new table does no harm,
   * and gets the rows that it had.
   */
  private void endLostProcedures() {
    Relocation.setBackupsApart(workspace);
    for (Procedure<Task> procedure : List.copyOf(workspace.ledger().unfinished())) {
      boolean isClients = procedure.tenant() != null || procedure.step() instanceof Restore;
      if (isClients
          && !(procedure.step() instanceof Backup
              || procedure.type().equals(SchemaChanges.CREATE_TABLE))
          && workspace.ledger().find(procedure.id()) != null) {
        workspace.executor().cancel(procedure.id(), "a loss was accepted before it had committed");
      }
    }
  }

  private void keepDroppedTables() {
    for (Table table : List.copyOf(workspace.state().catalog().tables())) {
      if (table.dropped() != null) {
        LOG.warn(
            "an UNDROP may have been lost, so the dropped rows of {}.{} stay until PURGE TABLE",
            workspace.state().catalog().database(table.schema().databaseId()).name(),
            table.schema().name());
        workspace.change(new Change.TableKept(table.schema(), table.dropped().inDoubt()));
      }
    }
  }

  private static LongStream ids(FetchDuties disk) {
    List<Long> regionIds = Objects.requireNonNullElse(disk.regionIds(), List.of());
    return Stream.concat(disk.leases().stream(), regionIds.stream()).mapToLong(Long::longValue);
  }
}
