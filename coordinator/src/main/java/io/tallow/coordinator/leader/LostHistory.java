package io.tallow.coordinator.leader;

import io.tallow.coordinator.state.Change;
import io.tallow.coordinator.state.ClusterState;
import io.tallow.coordinator.state.Node;
import io.tallow.wire.CatalogStamp;
import io.tallow.wire.CoordinatorRequest.FetchDuties;
import io.tallow.wire.Role;
import java.util.List;
import java.util.Objects;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Lets a lone coordinator go on from an older folder, once an operator has accepted the loss. Other
 * nodes still remember what was lost, so its ids, indexes and epochs must never be used again.
 */
public final class LostHistory {
  /** Far more changes than fit between two of a disk node's stamps. */
  private static final long MARGIN = 1_000_000;

  private final Workspace workspace;
  private final Membership membership;
  private final long indexAtStart;
  private boolean skipped;

  LostHistory(Workspace workspace, Membership membership) {
    this.workspace = workspace;
    this.membership = membership;
    indexAtStart = workspace.state().index();
  }

  /** Ids are used only once they are committed (S1), which shows changes since the last stamp. */
  public static boolean isShownBy(FetchDuties disk, long bootId, long indexAtStart, long nextId) {
    CatalogStamp stamp = disk.stamp();
    return (stamp != null && stamp.bootId() != bootId && stamp.index() > indexAtStart)
        || ids(disk).anyMatch(id -> id >= nextId);
  }

  /** Without the operator's acceptance, no request that shows a loss gets this far. */
  void skipIfShownBy(FetchDuties disk) {
    ClusterState state = workspace.state();
    long bootId = workspace.config().self().bootId();
    if (skipped
        || workspace.config().coordinators().size() > 1
        || !isShownBy(disk, bootId, indexAtStart, state.nextId())) {
      return;
    }
    skipped = true;
    if (state.version() >= Change.HistorySkipped.SINCE) {
      CatalogStamp stamp = disk.stamp();
      long highest =
          LongStream.concat(
                  ids(disk), LongStream.of(state.nextId(), stamp == null ? 0 : stamp.index()))
              .reduce(state.index(), Math::max);
      workspace.change(new Change.HistorySkipped(highest + MARGIN));
    }
    for (Node owner : List.copyOf(state.nodes(Role.STORAGE))) {
      membership.revoke(owner.lease(), "the coordinator has lost changes");
    }
  }

  private static LongStream ids(FetchDuties disk) {
    List<Long> regionIds = Objects.requireNonNullElse(disk.regionIds(), List.of());
    return Stream.concat(disk.leases().stream(), regionIds.stream()).mapToLong(Long::longValue);
  }
}
