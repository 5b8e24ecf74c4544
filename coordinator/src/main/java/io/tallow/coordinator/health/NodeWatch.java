package io.tallow.coordinator.health;

import static io.tallow.coordinator.health.Health.NEVER;

import io.tallow.model.Backoff;
import io.tallow.wire.NodeIdentity;
import io.tallow.wire.Probe;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** The evidence on one node, and what has been made of it. */
final class NodeWatch {
  /** After one death it is short, so that a restarted host is full again before the next goes. */
  private static final Backoff PROBATION =
      Backoff.doubling(Duration.ofSeconds(1), Duration.ofMinutes(10));

  /** Bad service takes seconds to show again, so it starts at 8 s and each spell counts twice. */
  private static final int STRIKES_FOR_BAD_SERVICE = 4;

  private static final int PROBATIONS_UNTIL_FORGIVEN = 32;

  NodeIdentity identity;
  HostWatch host;
  Probe.@Nullable Reply reply;

  /** When the answer to the outstanding probe is due. */
  long dueAt;

  /** From when the node counts as silent: the same, unless it has shown life in another way. */
  long silentFrom;

  /** The same as {@link #dueAt}, by the clock that counts the leader's own pauses too. */
  long dueAtUptime;

  /** By that clock, until when its last answer speaks for it. It may have waited to be read. */
  long vouchedUntil;

  /** When an observer began a try that got no answer. */
  long missedAt = NEVER;

  /** In percent, how much of the last few seconds its loop had work to do. */
  double load;

  /** When its loop last had more work than time. */
  long behindAt = NEVER;

  /** When its own work, or its host's, last explained a late answer. */
  long busyAt = NEVER;

  /** Since when a storage node has said that it cannot reach its disks. */
  long uselessSince = NEVER;

  /** When its rounds to the disks last did not stand out as slow. */
  long nearDisksAt = NEVER;

  /** When the evidence last began to say that it is dead. */
  long deadSince = NEVER;

  /** For how long since then it has kept its lease, although a failover could have finished. */
  long graceUsed;

  /** Until when it keeps its lease, since a failover could lately not have finished. */
  long sparedUntil = NEVER;

  /** Whether its syncs stood out as slow at the last review. */
  boolean hasSlowDisk;

  /** Whether it has restarted, and has been given no clients since. */
  boolean isHeldBack;

  /** Whether it has been found dead, and has not come back. A death counts during probation too. */
  boolean hasDied;

  /** Whether its deputy vouches for it, so that the leader sends it no probes. */
  boolean isDelegated;

  /** Whether it has yet to answer the leader since it was last delegated. */
  boolean isTakenBack;

  /** Whether nothing listens at the node's address. */
  boolean gone;

  /** What the evidence said at the last review. */
  Finding evidence = Finding.HEALTHY;

  /** The same, or probation if that is worse. */
  Finding finding = Finding.HEALTHY;

  private Finding probation = Finding.HEALTHY;
  private long probationUntil = NEVER;
  private int strikes;

  NodeWatch(NodeIdentity identity, HostWatch host) {
    this.identity = identity;
    this.host = host;
  }

  /** Whether an observer has tried it in vain since its last sign of life. */
  boolean isMissed() {
    return missedAt >= silentFrom;
  }

  boolean isDead() {
    return evidence.verdict() == HealthState.DEAD;
  }

  void setEvidence(Finding found, long now) {
    if (found.verdict() == HealthState.DEAD && !isDead()) {
      deadSince = now;
      graceUsed = 0;
    }
    evidence = found;
  }

  Probe.Cores cores() {
    return reply == null || reply.cores() == null ? Probe.Cores.UNKNOWN : reply.cores();
  }

  /** The way back from anything worse than suspicion is a wait, which doubles with each strike. */
  void conclude(Finding found, long now) {
    if (found.verdict().isWorseThan(HealthState.SUSPECT)) {
      boolean dies = found.verdict() == HealthState.DEAD;
      // A slow node is found dead after a short stall, and each further one is the same trouble.
      boolean isSameSpell =
          finding.verdict() == HealthState.SLOW && strikes > STRIKES_FOR_BAD_SERVICE;
      if (now >= probationUntil || (dies && !hasDied && !isSameSpell)) {
        boolean forgiven = now - probationUntil > PROBATIONS_UNTIL_FORGIVEN * probationNanos();
        strikes = forgiven ? 0 : strikes;
        strikes = dies ? strikes + 1 : Math.max(STRIKES_FOR_BAD_SERVICE, strikes + 2);
        probation = new Finding(HealthState.PROBATION, "until lately, " + found.reason());
      }
      hasDied |= dies;
      probationUntil = now + probationNanos();
    }
    finding = now < probationUntil ? found.orWorse(probation) : found;
  }

  /** An operator took it out of use, so what happens to it meanwhile is not held against it. */
  void excuse() {
    probationUntil = NEVER;
  }

  private long probationNanos() {
    return PROBATION.after(Math.max(1, strikes)).toNanos();
  }
}
