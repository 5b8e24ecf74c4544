package io.tallow.coordinator.health;

import io.tallow.model.Backoff;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * The state machine of one node or one host. It follows the evidence, except that the way back from
 * slow, cut off or dead leads through probation: a wait, and then a trial.
 */
final class Standing {
  private static final int LONGEST_WAIT_FACTOR = 128;

  private final Timings timings;
  private Finding finding = Finding.HEALTHY;
  private long since;

  /** What the node shows while the evidence is good, until it has passed its trial. */
  private @Nullable Finding probation;

  private long convictedAt;
  private long untriedAt;
  private int convictions;

  Standing(Timings timings) {
    this.timings = timings;
  }

  Finding finding() {
    return finding;
  }

  Verdict verdict() {
    return finding.verdict();
  }

  /** When the present verdict began. */
  long since() {
    return since;
  }

  /**
   * Takes in what the evidence says now.
   *
   * @param untried whether it still has to be given a trial region
   */
  void advance(Finding evidence, boolean untried, long now) {
    if (evidence.verdict().isWorseThan(Verdict.SUSPECT)) {
      convict(evidence, now);
    } else if (evidence.verdict() == Verdict.SUSPECT || untried || !hasWaited(now)) {
      untriedAt = now;
    } else if (now - untriedAt >= timings.trial()) {
      probation = null;
    }
    Finding next = probation == null ? evidence : evidence.orWorse(probation);
    if (next.verdict() != finding.verdict()) {
      since = now;
    }
    finding = next;
  }

  /** Whether the time in which it gets no region at all is over. */
  boolean hasWaited(long now) {
    if (probation == null) {
      return true;
    }
    Duration first = Duration.ofNanos(timings.probation());
    Backoff waits = Backoff.doubling(first, first.multipliedBy(LONGEST_WAIT_FACTOR));
    return now - convictedAt >= waits.after(convictions).toNanos();
  }

  /** An operator took it out of use, so what happens to it meanwhile is not held against it. */
  void excuse() {
    probation = null;
    convictions = 0;
  }

  private void convict(Finding evidence, long now) {
    if (!finding.verdict().isWorseThan(Verdict.SUSPECT) || probation == null) {
      // One fault can show twice, as when a node that was given up wakes and loses its lease.
      boolean relapse = hasWaited(now);
      boolean forgiven = now - convictedAt > timings.forgiveness();
      convictions = forgiven ? 1 : convictions + (relapse ? 1 : 0);
      probation = new Finding(Verdict.PROBATION, "until lately, " + evidence.reason());
    }
    convictedAt = now;
    untriedAt = now;
  }
}
