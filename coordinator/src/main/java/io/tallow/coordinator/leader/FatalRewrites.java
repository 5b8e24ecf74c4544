package io.tallow.coordinator.leader;

import io.tallow.coordinator.state.Tenure;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Holds back the flushes or the compactions of a region once two of its owners were lost in the
 * middle of one, so that work which kills a node does not go on to kill the rest. Only this leader
 * knows.
 */
final class FatalRewrites {
  private static final Logger LOG = LoggerFactory.getLogger(FatalRewrites.class);
  private static final int MOST_LOSSES = 2;

  /** Then one more owner may try. */
  private static final Duration HOLD = Duration.ofHours(1);

  private final Workspace workspace;

  /** Those that have not been committed yet. */
  private final Map<Work, Attempt> attempts = new HashMap<>();

  /** A flush that succeeds says nothing of a compaction, so each has its own count. */
  record Work(long regionId, boolean isFlush) {
    String kind() {
      return isFlush ? "flush" : "compaction";
    }
  }

  private record Attempt(long lease, int losses, long heldUntil) {}

  FatalRewrites(Workspace workspace) {
    this.workspace = workspace;
  }

  boolean mayBegin(long leaseId, Work work) {
    Attempt last = attempts.getOrDefault(work, new Attempt(leaseId, 0, Long.MIN_VALUE));
    if (isHeld(last)) {
      return false;
    }
    boolean wasLost =
        last.lease != Tenure.NO_OWNER
            && last.lease != leaseId
            && workspace.state().leases().findLive(last.lease) == null;
    int losses = last.losses + (wasLost ? 1 : 0);
    if (!wasLost || losses < MOST_LOSSES) {
      attempts.put(work, new Attempt(leaseId, losses, Long.MIN_VALUE));
      return true;
    }
    LOG.warn(
        "region {} gets no {} for {} minutes: {} owners were lost during one",
        work.regionId,
        work.kind(),
        HOLD.toMinutes(),
        losses);
    attempts.put(
        work, new Attempt(Tenure.NO_OWNER, losses, workspace.term().nanoTime() + HOLD.toNanos()));
    return false;
  }

  private boolean isHeld(Attempt attempt) {
    return workspace.term().nanoTime() < attempt.heldUntil;
  }

  void committed(Work work) {
    attempts.remove(work);
  }

  int held() {
    attempts.keySet().removeIf(work -> workspace.state().regions().find(work.regionId) == null);
    return (int) attempts.values().stream().filter(this::isHeld).count();
  }
}
