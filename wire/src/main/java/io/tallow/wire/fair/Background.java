package io.tallow.wire.fair;

import java.time.Duration;

/** The kinds of work that share a node's {@link BackgroundBudget}, with the terms of each. */
public enum Background {
  /**
   * Flushes that only the rows' age calls for. Writes may wait for the others, so those are free.
   */
  FLUSH(2, 0.5, 0.15, Duration.ofSeconds(30)),

  /** It gives way soonest, since it wants every core at once. */
  LARGE_SCAN(2, 100, 0.2, Duration.ofMillis(250)),

  HEIR(2, 8, 0.02, Duration.ofSeconds(5)),
  REPAIR(2, 8, 0.02, Duration.ofSeconds(10)),
  /** Copies to and from an archive. Its floor keeps the rounds in time on a full host. */
  ARCHIVE(2, 2, 0.25, Duration.ofSeconds(1)),
  WARMING(1, 8, 0.02, Duration.ofSeconds(5)),

  /** Compactions that give the room of expired rows back, for which an operator may be waiting. */
  EXPIRY(2, 4, 0.1, Duration.ofSeconds(3)),

  /** With the steps of materialized views. */
  COMPACTION(1, 4, 0.01, Duration.ofSeconds(30));

  /** Its part of the budget, beside the other kinds that want some. */
  final int priority;

  /** Its rest for each second of work, if it is alone and its host is at its peak. */
  final double restAtPeak;

  /** The share of the time that it gets however full the host is. */
  final double floor;

  /** The load that called for a rest may be gone by then. */
  public final Duration longestRest;

  Background(int priority, double restAtPeak, double floor, Duration longestRest) {
    this.priority = priority;
    this.restAtPeak = restAtPeak;
    this.floor = floor;
    this.longestRest = longestRest;
  }
}
