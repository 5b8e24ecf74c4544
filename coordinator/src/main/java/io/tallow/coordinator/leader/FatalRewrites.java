package io.tallow.coordinator.leader;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Holds back the flushes or the compactions of a region whose owners were lost in the middle of
 * one, so that work which kills a node does not go on to kill the rest. Only this leader knows.
 *
 * <p>A held flush stops writes in the end, and a loss may be chance. So a flush is held for longer
 * than a failover may take only after a trial, at a time of the leader's choosing, was lost too.
 */
final class FatalRewrites {
  private static final Logger LOG = LoggerFactory.getLogger(FatalRewrites.class);

  /** Nodes that crash as they take regions over must not be counted against those regions. */
  private static final Duration SETTLING = Duration.ofSeconds(2);

  private static final Duration FIRST_FLUSH_HOLD = Duration.ofSeconds(16);
  private static final Duration LONGEST_HOLD = Duration.ofHours(1);

  private final Workspace workspace;

  /** Those that have not been committed yet. */
  private final Map<Work, Attempt> attempts = new HashMap<>();

  /** A flush that succeeds says nothing of a compaction, so each has its own count. */
  record Work(long regionId, boolean isFlush) {
    String kind() {
      return isFlush ? "flush" : "compaction";
    }

    Duration holdAfter(int losses) {
      if (losses < 2) {
        return Duration.ZERO;
      }
      Duration growing = FIRST_FLUSH_HOLD.multipliedBy(1L << (2 * Math.min(losses - 2, 8)));
      return isFlush && growing.compareTo(LONGEST_HOLD) < 0 ? growing : LONGEST_HOLD;
    }
  }

  /** The owner that asked last, and whether it was let begin. */
  private record Attempt(long lease, boolean begun, int losses, long heldUntil) {}

  FatalRewrites(Workspace workspace) {
    this.workspace = workspace;
  }

  boolean mayBegin(long leaseId, Work work) {
    long now = workspace.term().nanoTime();
    Attempt last = attempts.get(work);
    if (last == null || (last.begun && workspace.state().leases().findLive(last.lease) != null)) {
      // An owner that has outlived its attempt speaks for the work.
      attempts.put(work, new Attempt(leaseId, true, 0, now));
      return true;
    }
    int losses = last.losses + (last.begun ? 1 : 0);
    long until = last.heldUntil;
    if (last.begun && work.holdAfter(losses).isPositive()) {
      until = now + work.holdAfter(losses).toNanos();
      LOG.warn(
          "region {} gets no {} for {} s: {} owners were lost during one",
          work.regionId,
          work.kind(),
          work.holdAfter(losses).toSeconds(),
          losses);
    }
    if (last.lease != leaseId) {
      until = Math.max(until, now + SETTLING.toNanos());
    }
    attempts.put(work, new Attempt(leaseId, now >= until, losses, until));
    return now >= until;
  }

  void committed(Work work) {
    attempts.remove(work);
  }

  int held() {
    attempts.keySet().removeIf(work -> workspace.state().regions().find(work.regionId) == null);
    long now = workspace.term().nanoTime();
    return (int) attempts.values().stream().filter(attempt -> now < attempt.heldUntil).count();
  }
}
