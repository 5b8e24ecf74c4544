package io.tallow.coordinator.state;

import io.tallow.model.version.Since;
import io.tallow.wire.RegionSpec;
import io.tallow.wire.StorageRequest;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One owner's time with a region.
 *
 * @param changedAt the index at which the owner's orders last changed
 * @param confirmedAt the highest index that this owner has confirmed (S7), or 0
 * @param releasedAt one past the region's last log entry, once its release is confirmed (S8)
 * @param heir the lease that the owner keeps ready to succeed it, or 0. It may have ended since.
 * @param skippedEpochs how many the next tenure leaves out, since lost changes may have used them
 * @param successor the lease that the region is promised to, or 0. It may be serving already (S8).
 * @param children the hidden regions that take its place once it is released. Each has a successor.
 * @param wasHeir whether the owner was the heir of the one before, and so should have the schema
 */
public record Tenure(
    long lease,
    long epoch,
    RegionSpec.Goal goal,
    long changedAt,
    long confirmedAt,
    @Nullable Long releasedAt,
    long heir,
    @Since(4) long skippedEpochs,
    @Since(5) long successor,
    @Since(5) @Nullable List<Long> children,
    @Since(value = 7, hint = true) boolean wasHeir) {
  /**
   * The lease of a hidden region while a split or a restore fills its folder, or it is kept for
   * UNDROP.
   */
  public static final long NO_OWNER = 0;

  /** How far the owner has got. */
  public enum Stage {
    OPENING,
    OPEN,
    RELEASING
  }

  static Tenure begin(long lease, long epoch, long index) {
    return begin(lease, epoch, index, false);
  }

  private static Tenure begin(long lease, long epoch, long index, boolean wasHeir) {
    return new Tenure(lease, epoch, RegionSpec.Goal.SERVE, index, 0, null, 0, 0, 0, null, wasHeir);
  }

  Tenure passedTo(long newLease, long index) {
    return begin(newLease, nextEpoch(), index, heir != 0 && heir == newLease);
  }

  long nextEpoch() {
    return epoch + 1 + skippedEpochs;
  }

  /** Whether the owner is known to follow its current orders. */
  public boolean isConfirmed() {
    return lease == NO_OWNER || confirmedAt >= changedAt;
  }

  /** Whether others may be serving the region's rows already, from its present manifest. */
  public boolean isPromised() {
    return successor != 0 || children != null;
  }

  public Stage stage() {
    if (goal == RegionSpec.Goal.RELEASE) {
      return Stage.RELEASING;
    }
    return confirmedAt > 0 ? Stage.OPEN : Stage.OPENING;
  }

  Tenure order(RegionSpec.Goal newGoal, long index) {
    return new Tenure(
        lease,
        epoch,
        newGoal,
        index,
        confirmedAt,
        releasedAt,
        heir,
        skippedEpochs,
        successor,
        children,
        wasHeir);
  }

  Tenure promisedTo(long next) {
    return new Tenure(
        lease,
        epoch,
        goal,
        changedAt,
        confirmedAt,
        releasedAt,
        heir,
        skippedEpochs,
        next,
        children,
        wasHeir);
  }

  Tenure splittingInto(@Nullable List<Long> regionIds) {
    return new Tenure(
        lease,
        epoch,
        goal,
        changedAt,
        confirmedAt,
        releasedAt,
        heir,
        skippedEpochs,
        successor,
        regionIds,
        wasHeir);
  }

  Tenure naming(long newHeir) {
    return new Tenure(
        lease,
        epoch,
        goal,
        changedAt,
        confirmedAt,
        releasedAt,
        newHeir,
        skippedEpochs,
        successor,
        children,
        wasHeir);
  }

  Tenure skipping(long epochs) {
    return new Tenure(
        lease,
        epoch,
        goal,
        changedAt,
        confirmedAt,
        releasedAt,
        heir,
        epochs,
        successor,
        children,
        wasHeir);
  }

  Tenure confirm(StorageRequest.RegionStatus status) {
    boolean released = status.state() == StorageRequest.RegionState.RELEASED;
    return new Tenure(
        lease,
        epoch,
        goal,
        changedAt,
        status.index(),
        released ? status.endEntry() : null,
        heir,
        skippedEpochs,
        successor,
        children,
        wasHeir);
  }
}
