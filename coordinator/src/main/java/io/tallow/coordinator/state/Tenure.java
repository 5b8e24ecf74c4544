package io.tallow.coordinator.state;

import io.tallow.wire.RegionSpec;
import io.tallow.wire.StorageRequest;
import org.jspecify.annotations.Nullable;

/**
 * One owner's time with a region.
 *
 * @param changedAt the index at which the owner's orders last changed
 * @param confirmedAt the highest index that this owner has confirmed (S7), or 0
 * @param releasedAt one past the region's last log entry, once its release is confirmed (S8)
 * @param heir the lease that the owner keeps ready to succeed it, or 0. It may have ended since.
 */
public record Tenure(
    long lease,
    long epoch,
    RegionSpec.Goal goal,
    long changedAt,
    long confirmedAt,
    @Nullable Long releasedAt,
    long heir) {
  /**
   * The lease of a hidden region while a split or a restore fills its folder, or it is kept for
   * UNDROP.
   */
  public static final long NO_OWNER = 0;

  static Tenure begin(long lease, long epoch, long index) {
    return new Tenure(lease, epoch, RegionSpec.Goal.SERVE, index, 0, null, 0);
  }

  /** Whether the owner is known to follow its current orders. */
  public boolean isConfirmed() {
    return lease == NO_OWNER || confirmedAt >= changedAt;
  }

  Tenure order(RegionSpec.Goal newGoal, long index) {
    return new Tenure(lease, epoch, newGoal, index, confirmedAt, releasedAt, heir);
  }

  Tenure naming(long newHeir) {
    return new Tenure(lease, epoch, goal, changedAt, confirmedAt, releasedAt, newHeir);
  }

  Tenure confirm(StorageRequest.RegionStatus status) {
    boolean released = status.state() == StorageRequest.RegionState.RELEASED;
    return new Tenure(
        lease, epoch, goal, changedAt, status.index(), released ? status.endEntry() : null, heir);
  }
}
