package io.tallow.coordinator.leader;

import io.tallow.coordinator.consensus.LoopShare;
import io.tallow.coordinator.consensus.Term;
import java.time.Duration;

/**
 * Puts failovers first on the leader's loop. While one is under way, chores get a small share of
 * the loop, and tenants' procedures are admitted only as far as their steps fit in another. Neither
 * ever stops, and a small cluster's work fits in those shares anyway.
 */
final class Priorities {
  private static final int CHORES_PERCENT = 40;

  /** The orders and confirmations that follow a step cost a few times as much as the step. */
  private static final int PERCENT_DURING_A_FAILOVER = 8;

  /** A failover that takes longer is waiting for something other than the loop. */
  private static final Duration LONGEST_PRECEDENCE = Duration.ofSeconds(3);

  final LoopShare chores;
  final LoopShare tenants;

  private final Term term;
  private long failoverUntil;

  Priorities(Term term) {
    this.term = term;
    failoverUntil = term.nanoTime();
    chores = new LoopShare(term, () -> shareOr(CHORES_PERCENT));
    tenants = new LoopShare(term, () -> shareOr(100));
  }

  /** A lease has been revoked, or is about to be. */
  void failoverBegins() {
    failoverUntil = term.nanoTime() + LONGEST_PRECEDENCE.toNanos();
  }

  void failoversEnded() {
    failoverUntil = term.nanoTime();
  }

  private int shareOr(int usualPercent) {
    return term.nanoTime() - failoverUntil < 0 ? PERCENT_DURING_A_FAILOVER : usualPercent;
  }
}
