package io.tallow.coordinator.leader;

import io.tallow.coordinator.consensus.Term;
import io.tallow.coordinator.disks.Salvage;
import io.tallow.coordinator.state.Change;
import io.tallow.coordinator.state.ClusterState;
import io.tallow.coordinator.state.Node;
import io.tallow.wire.CatalogStamp;
import io.tallow.wire.CoordinatorRequest.FetchDuties;
import io.tallow.wire.Role;
import io.tallow.wire.Segment;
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

  /** A disk node may be gone for good. */
  private static final Duration PATIENCE = Duration.ofSeconds(30);

  /** Every running disk node calls within this time, also one that the older catalog lacks. */
  private static final Duration TIME_TO_CALL = Duration.ofSeconds(5);

  private static final Duration RETRY_PAUSE = Duration.ofSeconds(1);

  private final Workspace workspace;
  private final Membership membership;
  private final Set<String> callers = new HashSet<>();
  private boolean begun;
  private long shown;
  private long skippedTo;

  LostHistory(Workspace workspace, Membership membership) {
    this.workspace = workspace;
    this.membership = membership;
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
   */
  boolean skipPast(FetchDuties disk) {
    ClusterState state = workspace.state();
    CatalogStamp stamp = disk.stamp();
    if (stamp != null && stamp.bootId() != workspace.config().self().bootId()) {
      shown = Math.max(shown, stamp.index());
    }
    shown = ids(disk).filter(id -> id >= state.nextId()).reduce(shown, Math::max);
    callers.add(disk.disk());
    if (!begun) {
      begun = true;
      salvage(workspace.term().nanoTime());
    } else if (skippedTo != 0 && shown > skippedTo - MARGIN / 2) {
      skip();
    }
    return skippedTo != 0;
  }

  private void salvage(long since) {
    Term term = workspace.term();
    long waited = term.nanoTime() - since;
    var salvage = new Salvage(term.environment(), workspace.state());
    salvage
        .survey(callers)
        .thenAccept(gaps ->
            term.soon(() -> {
              if (waited < TIME_TO_CALL.toNanos()
                  || (!gaps.isEmpty() && term.nanoTime() - since < PATIENCE.toNanos())) {
                term.schedule(RETRY_PAUSE, () -> salvage(since));
                return;
              }
              if (!gaps.isEmpty()) {
                LOG.warn("going on without what only {} could show", gaps);
              }
              // The folder's own version tells the salvage whether every lost split left notes.
              List<Change> salvaged = salvage.changes();
              raiseVersion(salvaged);
              salvaged.forEach(workspace::change);
              skip();
              // These add hidden columns, which must not take the ids of lost ones.
              salvage.changesOfTables().forEach(workspace::change);
            }));
  }

  /** An earlier version cannot record a skip, and its builds would not keep to one. */
  private void raiseVersion(List<Change> salvaged) {
    // A withdrawal shows that the lost history had turned its version on.
    int needed =
        salvaged.stream().anyMatch(Change.SegmentsSet.class::isInstance)
            ? Segment.WITHDRAWAL_SINCE
            : Change.HistorySkipped.SINCE;
    if (workspace.state().version() < needed) {
      LOG.warn("turning on cluster version {}", needed);
      workspace.change(new Change.VersionRaised(needed));
    }
  }

  private void skip() {
    ClusterState state = workspace.state();
    skippedTo = Math.max(shown, Math.max(state.nextId(), state.index())) + MARGIN;
    workspace.change(new Change.HistorySkipped(skippedTo));
    for (Node owner : List.copyOf(state.nodes(Role.STORAGE))) {
      membership.revoke(owner.lease(), "the coordinator has lost changes");
    }
  }

  private static LongStream ids(FetchDuties disk) {
    List<Long> regionIds = Objects.requireNonNullElse(disk.regionIds(), List.of());
    return Stream.concat(disk.leases().stream(), regionIds.stream()).mapToLong(Long::longValue);
  }
}
