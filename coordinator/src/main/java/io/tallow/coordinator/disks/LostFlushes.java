package io.tallow.coordinator.disks;

import io.tallow.coordinator.state.Change;
import io.tallow.coordinator.state.ClusterState;
import io.tallow.coordinator.state.Lease;
import io.tallow.coordinator.state.Region;
import io.tallow.coordinator.state.Span;
import io.tallow.coordinator.state.Tenure;
import io.tallow.model.FlushMark;
import io.tallow.model.ObjectName;
import java.util.List;

/**
 * Commits a manifest that a {@link Salvage} has found, so that no entry which it holds is replayed.
 * Deletes and updates are not in the log, so such a replay would undo them.
 */
final class LostFlushes {
  /** The owner's lease is revoked with the salvage, so the region logs nothing more under it. */
  private static final long WHOLE_LOG = Long.MAX_VALUE;

  private LostFlushes() {}

  static List<Change> repeat(
      ClusterState state, Region region, ObjectName manifest, FlushMark mark) {
    if (region.lease() == Tenure.NO_OWNER || manifest.epoch() >= region.epoch()) {
      return List.of(commit(region.id(), region.lease(), region.epoch(), manifest, mark));
    }
    if (!hasJustFailedOver(state, region, manifest, mark)) {
      return List.of(new Change.ManifestCommitted(region.id(), manifest, null));
    }
    // A failover can end before the salvage does. It is made again, after the flush.
    return List.of(
        new Change.RegionFilled(region.id(), manifest, mark.lease(), manifest.epoch()),
        new Change.ManifestCommitted(region.id(), manifest, mark.beforeEntry()),
        new Change.RegionAssigned(region.id(), region.lease()));
  }

  /** For a manifest of the region's own epoch or a later one. */
  static Change commit(long regionId, long lease, long epoch, ObjectName manifest, FlushMark mark) {
    boolean isOwners = mark.lease() == lease && manifest.epoch() == epoch;
    long flushedBefore = lease == Tenure.NO_OWNER ? 0 : isOwners ? mark.beforeEntry() : WHOLE_LOG;
    return new Change.ManifestCommitted(regionId, manifest, flushedBefore);
  }

  private static boolean hasJustFailedOver(
      ClusterState state, Region region, ObjectName manifest, FlushMark mark) {
    List<Span> replay = region.contents().replay();
    return manifest.epoch() + 1 == region.epoch()
        && region.tenure().skippedEpochs() == 0
        && !region.tenure().isPromised()
        && !replay.isEmpty()
        && replay.getLast().lease() == mark.lease()
        && state.leases().get(mark.lease()).phase() == Lease.Phase.SEALED;
  }
}
