package io.tallow.wire.fair;

import io.tallow.wire.Metric;
import io.tallow.wire.runtime.CoreGauge;
import io.tallow.wire.runtime.Loop;
import java.time.Duration;
import java.util.EnumMap;
import java.util.Locale;
import java.util.Map;

/**
 * Divides the time that requests leave on a node's host among its {@link Background} work.
 *
 * <p>Such work goes in steps, and rests after each. The rest grows with the square of the host's
 * {@linkplain CoreGauge#crowding crowding}, so an idle host pays nothing, and there is no threshold
 * to oscillate around. Kinds that want time together divide it by their priorities, and each has a
 * floor, so none starves. A step that is long beside a request also {@linkplain #restWithinSteps
 * rests within itself}.
 *
 * <p>Use it on the loop.
 */
public final class BackgroundBudget {
  private static final Duration PERIOD = Duration.ofMillis(250);

  /** A node without requests counts as a small one with its usual load. */
  private static final double LEAST_USE = 0.05;

  private static final double REST_WITHIN_STEPS_AT_PEAK = 4;
  private static final double MOST_REST_WITHIN_STEPS = 6;

  private final Loop loop;
  private final CoreGauge gauge;
  private final Map<Background, Long> wantsTimeUntil = new EnumMap<>(Background.class);
  private double otherLoad;
  private long otherLoadAt;

  // Workers ask about the turns of large scans, and get the share that the last live request found.
  private volatile boolean hasLargeScan;
  private volatile double shareOfScans = 1;
  private volatile long lastLiveAt;

  public BackgroundBudget(Loop loop) {
    this.loop = loop;
    gauge = new CoreGauge(loop, PERIOD);
    otherLoadAt = loop.nanoTime() - PERIOD.toNanos();
  }

  /** Whether the host is below its peak. */
  public boolean hasIdleCores() {
    return gauge.crowding() < 1;
  }

  /** Notes that a kind wants time, and gives the share of the time in which it may work. */
  public double claim(Background kind) {
    wantsTimeUntil.merge(kind, loop.nanoTime() + PERIOD.toNanos(), Math::max);
    return share(kind);
  }

  /** How long to rest after a step of this length. */
  public Duration restAfter(Background kind, long nanos) {
    Duration rest = rest(kind, nanos, share(kind));
    wantsTimeUntil.put(kind, loop.nanoTime() + rest.plus(PERIOD).toNanos());
    return rest;
  }

  /**
   * How many times as long as its turns a long step should rest between them. A thread that always
   * has work gets as much of a core as one that serves requests, and at the peak that is more than
   * they can spare, however long the rest after the step is.
   */
  public double restWithinSteps() {
    return Math.min(
        MOST_REST_WITHIN_STEPS, REST_WITHIN_STEPS_AT_PEAK * Math.pow(gauge.crowding(), 2));
  }

  /** Call it for each write and each narrow scan. */
  public void noteLiveRequest() {
    if (hasLargeScan) {
      hasLargeScan = false;
      shareOfScans = claim(Background.LARGE_SCAN);
      lastLiveAt = loop.nanoTime();
    }
  }

  /**
   * The rest after a large scan's turns. Any thread may ask. There is none unless live requests
   * arrive, since a client waits for the scan, and its parts on the host's other nodes crowd it.
   */
  public Duration restOfLargeScan(long nanos) {
    hasLargeScan = true;
    return loop.nanoTime() - lastLiveAt > PERIOD.toNanos()
        ? Duration.ZERO
        : rest(Background.LARGE_SCAN, nanos, shareOfScans);
  }

  public Metric metric(Background kind) {
    return new Metric(
        "tallow_background_share",
        "The share of the time in which a kind of background work may run",
        Map.of("work", kind.name().toLowerCase(Locale.ROOT)),
        share(kind));
  }

  private static Duration rest(Background kind, long nanos, double share) {
    return Duration.ofNanos(Math.min(kind.longestRest.toNanos(), (long) (nanos * (1 / share - 1))));
  }

  private double share(Background kind) {
    double rest = kind.restAtPeak * Math.pow(crowding(kind), 2) / portion(kind);
    return Math.max(kind.floor, 1 / (1 + rest));
  }

  /**
   * A large scan's own workers make the loop wait. So it answers only for the crowding that the
   * other load would cause alone, which is that of a queue: about 1 if it takes 70% of the cores.
   */
  private double crowding(Background kind) {
    if (kind != Background.LARGE_SCAN) {
      return gauge.crowding();
    }
    if (loop.nanoTime() - otherLoadAt >= PERIOD.toNanos()) {
      otherLoad = loop.loadBesideWorkers();
      otherLoadAt = loop.nanoTime();
    }
    return Math.min(gauge.crowding(), Math.pow(otherLoad, 2) / (1 - Math.pow(otherLoad, 2)));
  }

  private double portion(Background kind) {
    long now = loop.nanoTime();
    double priorities = kind.priority;
    for (Map.Entry<Background, Long> other : wantsTimeUntil.entrySet()) {
      if (other.getKey() != kind && other.getValue() - now > 0) {
        priorities += other.getKey().priority;
      }
    }
    // A compaction keeps a core busy, which eighty nodes on one host must not all do. So each gets
    // a part of what it spends on requests, and the sum is the same however many there are.
    boolean compacts = kind == Background.COMPACTION || kind == Background.EXPIRY;
    double size = compacts ? Math.clamp(gauge.use(), LEAST_USE, 1) : 1;
    return size * kind.priority / priorities;
  }
}
