package io.tallow.coordinator.state;

/**
 * The latest try of a region's flush or compaction, until such work is committed.
 *
 * @param lease the owner that asked last
 * @param begun whether it was let begin
 * @param losses how many owners in a row were lost during that work
 * @param heldUntilMillis by the wall clock of the leader that noted it
 */
public record RewriteTry(long lease, boolean begun, int losses, long heldUntilMillis) {
  /** One loss may be chance. */
  public static final int LOSSES_BEFORE_A_HOLD = 2;
}
