package io.tallow.coordinator.leader;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.tallow.coordinator.state.Change;
import io.tallow.coordinator.state.Region;
import io.tallow.coordinator.state.RewriteTry;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Holds back the flushes or the compactions of a region whose owners were lost in the middle of
 * one, so that work which kills a node does not go on to kill the rest. Each try is noted in the
 * replicated state, since the leader may be lost with the owner.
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

  /** Those that have not been committed yet, by this leader's own clock. */
  private final Map<Work, Attempt> attempts = new HashMap<>();

  /** A flush that succeeds says nothing of a compaction, so each has its own count. */
  record Work(long regionId, boolean isFlush) {
    String kind() {
      return isFlush ? "flush" : "compaction";
    }

    Duration holdAfter(int losses) {
      if (losses < RewriteTry.LOSSES_BEFORE_A_HOLD) {
        return Duration.ZERO;
      }
      Duration growing = FIRST_FLUSH_HOLD.multipliedBy(1L << (2 * Math.min(losses - 2, 8)));
      return isFlush && growing.compareTo(LONGEST_HOLD) < 0 ? growing : LONGEST_HOLD;
    }
  }

  /** The owner that asked last, and whether it was let begin. */
  private record Attempt(long lease, boolean begun, int losses, long heldUntil) {
    boolean isLike(@Nullable Attempt other) {
      return other != null
          && lease == other.lease
          && begun == other.begun
          && losses == other.losses;
    }
  }

  FatalRewrites(Workspace workspace) {
    this.workspace = workspace;
    for (Region region : workspace.state().regions().tried()) {
      recall(new Work(region.id(), true), region.flush());
      recall(new Work(region.id(), false), region.compaction());
    }
  }

  /** A wrong clock can bring the next trial forward, but put it off by one hold at most. */
  private void recall(Work work, @Nullable RewriteTry noted) {
    if (noted != null) {
      long left = noted.heldUntilMillis() - workspace.wallClockMillis();
      long longest = work.holdAfter(noted.losses()).plus(SETTLING).toMillis();
      long until = workspace.term().nanoTime() + MILLISECONDS.toNanos(Math.clamp(left, 0, longest));
      attempts.put(work, new Attempt(noted.lease(), noted.begun(), noted.losses(), until));
    }
  }

  boolean mayBegin(long leaseId, Work work, Consumer<Change> record) {
    long now = workspace.term().nanoTime();
    Attempt last = attempts.get(work);
    if (last == null || (last.begun && workspace.state().leases().findLive(last.lease) != null)) {
      // An owner that has outlived its attempt speaks for the work, unless a move cut that short.
      int losses = last == null || last.lease == leaseId ? 0 : last.losses;
      note(work, new Attempt(leaseId, true, losses, now), record);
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
    boolean begins = now >= until && !(isTrial(work, losses) && hasTrialUnderWay(leaseId));
    note(work, new Attempt(leaseId, begins, losses, until), record);
    return begins;
  }

  private static boolean isTrial(Work work, int losses) {
    return work.isFlush && losses >= RewriteTry.LOSSES_BEFORE_A_HOLD;
  }

  /** Regions that fail over together would otherwise share the blame for ever. */
  private boolean hasTrialUnderWay(long leaseId) {
    return workspace.state().regions().ownedBy(leaseId).stream()
        .anyMatch(region -> {
          var flush = new Work(region.id(), true);
          Attempt other = attempts.get(flush);
          return other != null
              && other.begun
              && other.lease == leaseId
              && isTrial(flush, other.losses);
        });
  }

  private void note(Work work, Attempt next, Consumer<Change> record) {
    Attempt last = attempts.put(work, next);
    if (!next.isLike(last)) {
      long left = NANOSECONDS.toMillis(next.heldUntil - workspace.term().nanoTime());
      var noted =
          new RewriteTry(next.lease, next.begun, next.losses, workspace.wallClockMillis() + left);
      record.accept(new Change.RewriteTried(work.regionId, work.isFlush, noted));
    }
  }

  /** The work has failed or was interrupted, and its owner still runs. */
  void outlived(long leaseId, Work work, Consumer<Change> record) {
    Attempt last = attempts.get(work);
    if (last != null && last.begun && last.lease == leaseId) {
      note(work, new Attempt(leaseId, false, 0, workspace.term().nanoTime()), record);
    }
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
