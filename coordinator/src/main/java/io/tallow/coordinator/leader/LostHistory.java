package io.tallow.coordinator.leader;

import io.tallow.coordinator.consensus.Term;
import io.tallow.coordinator.disks.Salvage;
import io.tallow.coordinator.procedures.ChangeArchive;
import io.tallow.coordinator.state.Change;
import io.tallow.coordinator.state.ClusterState;
import io.tallow.coordinator.state.Node;
import io.tallow.coordinator.state.Region;
import io.tallow.coordinator.state.Table;
import io.tallow.model.ClusterTime;
import io.tallow.model.Expiry;
import io.tallow.wire.CatalogStamp;
import io.tallow.wire.CoordinatorRequest.FetchDuties;
import io.tallow.wire.RecordedChange;
import io.tallow.wire.Role;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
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

  /** A disk node may be gone for good. */
  private static final Duration PATIENCE = Duration.ofSeconds(30);

  /** Every running disk node calls within this time, also one that the older catalog lacks. */
  private static final Duration TIME_TO_CALL = Duration.ofSeconds(5);

  private static final Duration RETRY_PAUSE = Duration.ofSeconds(1);

  private final Workspace workspace;
  private final Membership membership;
  private final Set<String> callers = new HashSet<>();
  private final long lastChangeNanos;
  private boolean begun;
  private long shown;
  private boolean skipped;

  LostHistory(Workspace workspace, Membership membership) {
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

  /**
   * No one disk node need show the loss, so the first to ask causes a skip whatever it shows.
   * Returns false until that has been made.
   *
   * @param refusal gets the disk nodes that are not fenced, in which case there will be no skip
   */
  boolean skipPast(FetchDuties disk, Consumer<List<String>> refusal) {
    ClusterState state = workspace.state();
    CatalogStamp stamp = disk.stamp();
    if (stamp != null && stamp.bootId() != workspace.config().self().bootId()) {
      shown = Math.max(shown, stamp.index());
    }
    shown = ids(disk).filter(id -> id >= state.nextId()).reduce(shown, Math::max);
    callers.add(disk.disk());
    if (!begun) {
      begun = true;
      salvage(workspace.term().nanoTime(), refusal);
    }
    return skipped;
  }

  private void salvage(long since, Consumer<List<String>> refusal) {
    Term term = workspace.term();
    long waited = term.nanoTime() - since;
    var salvage = new Salvage(term.environment(), workspace.state());
    salvage
        .survey(callers)
        .thenAccept(gaps ->
            term.soon(() -> {
              if (!salvage.unfenced().isEmpty()) {
                refusal.accept(salvage.unfenced());
              } else if (waited < TIME_TO_CALL.toNanos()
                  || (!gaps.isEmpty() && term.nanoTime() - since < PATIENCE.toNanos())) {
                term.schedule(RETRY_PAUSE, () -> salvage(since, refusal));
              } else {
                if (!gaps.isEmpty()) {
                  LOG.warn("going on without what only {} could show", gaps);
                }
                goOn(salvage);
              }
            }));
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
    skipped = true;
  }

  private static LongStream ids(FetchDuties disk) {
    List<Long> regionIds = Objects.requireNonNullElse(disk.regionIds(), List.of());
    return Stream.concat(disk.leases().stream(), regionIds.stream()).mapToLong(Long::longValue);
  }
}
