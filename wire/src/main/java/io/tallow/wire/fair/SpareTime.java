package io.tallow.wire.fair;

import io.tallow.wire.runtime.CoreTimes;
import io.tallow.wire.runtime.Loop;
import java.time.Duration;

/**
 * Paces a background task by the processor time that its host has to spare.
 *
 * <p>The measure is crowding: how long the node's loop waits for a core, for each second that it
 * runs. It is near 0 on an idle host, about 1 on a host at its peak, and 3 or more on a host that
 * is behind. Being a ratio, it means the same for one large node as for each of eighty small ones.
 * Use it on the loop.
 */
public final class SpareTime {
  private static final long SAMPLE_NANOS = Duration.ofMillis(250).toNanos();

  /** A loop that has hardly run says little, so it counts as having run for this long. */
  private static final long LEAST_RUN_NANOS = Duration.ofMillis(2).toNanos();

  private static final double REST_AT_PEAK = 8;

  /** These two let a task end even on a host that is always full. */
  private static final double MOST_REST = 50;

  private static final Duration LONGEST_REST = Duration.ofSeconds(5);

  /** At a crowding of 1, work that computes gets this much for each second that the loop runs. */
  private static final double COMPUTING_AT_PEAK = 0.25;

  /** A node without requests counts as a small one with its usual load. */
  private static final double LEAST_USE = 0.05;

  private static final double LEAST_SHARE_FOR_COMPUTING = 0.01;
  private static final Duration LONGEST_REST_FROM_COMPUTING = Duration.ofSeconds(30);

  private final Loop loop;
  private CoreTimes sampled;
  private long sampledAt;
  private double crowding;

  /** The share of the time in which the loop ran. */
  private double use;

  public SpareTime(Loop loop) {
    this.loop = loop;
    sampled = CoreTimes.UNKNOWN;
    sampledAt = loop.nanoTime() - SAMPLE_NANOS;
  }

  public double crowding() {
    if (loop.nanoTime() - sampledAt >= SAMPLE_NANOS) {
      CoreTimes total = loop.coreTimes();
      CoreTimes lately = total.since(sampled);
      crowding = (double) lately.waitedNanos() / Math.max(LEAST_RUN_NANOS, lately.ranNanos());
      use = (double) lately.ranNanos() / (loop.nanoTime() - sampledAt);
      sampled = total;
      sampledAt = loop.nanoTime();
    }
    return crowding;
  }

  /** The share of the time in which the task may work. */
  public double share() {
    return 1 / (1 + Math.min(MOST_REST, REST_AT_PEAK * Math.pow(crowding(), 2)));
  }

  /**
   * How long to rest after keeping a core busy for so long. The {@link #share} would be too much
   * for such work, since eighty nodes on one machine would each take it. So a node gets a part of
   * what it spends on requests, and the sum is the same however many nodes there are.
   */
  public Duration restAfterComputing(long nanos) {
    double room = COMPUTING_AT_PEAK / Math.pow(crowding(), 2);
    double share = Math.clamp(room * Math.clamp(use, LEAST_USE, 1), LEAST_SHARE_FOR_COMPUTING, 1);
    return Duration.ofNanos(
        Math.min(LONGEST_REST_FROM_COMPUTING.toNanos(), (long) (nanos * (1 / share - 1))));
  }

  /** How long to rest after a step that began at this time and has just ended. */
  public Duration restAfter(long beganAt) {
    double nanos = (loop.nanoTime() - beganAt) * (1 / share() - 1);
    return Duration.ofNanos(Math.min(LONGEST_REST.toNanos(), (long) nanos));
  }
}
