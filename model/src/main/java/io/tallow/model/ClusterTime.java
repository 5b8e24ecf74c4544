package io.tallow.model;

import io.tallow.model.version.Since;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The one time by which a cluster's rows, buckets and dropped tables expire (S24).
 *
 * <p>The leader sets it, stores it with each Raft entry and sends it with each probe. In between,
 * every node lets it run on by monotonic time. It remembers its recent leaps forward, since a leap
 * may be a mistake: what a leap hides is deleted only after the undrop window.
 *
 * @param nanos since 1970, or 0 while the time is unknown. Nothing has expired by then.
 * @param untilNanos on one host, it runs no further without new word from the leader
 * @param ranNanos for how long it has run, without its leaps
 * @param leaps oldest first
 * @param hasUnknownPast whether it may have leapt just before it began to run
 */
@Since(value = 6, hint = true)
public record ClusterTime(
    long nanos, long untilNanos, long ranNanos, List<Leap> leaps, boolean hasUnknownPast) {
  public static final ClusterTime UNKNOWN = new ClusterTime(0, 0, 0, List.of(), true);

  public static final long NO_LIMIT = Long.MAX_VALUE;

  private static final long LEAST_LEAP_NANOS = Duration.ofSeconds(1).toNanos();
  private static final long LONGEST_WAIT_FOR_PAST_NANOS = Duration.ofDays(1).toNanos();
  private static final long LEAP_MEMORY_NANOS = Duration.ofDays(30).toNanos();
  private static final int MOST_LEAPS = 8;

  /**
   * A step forward.
   *
   * @param afterNanos its undrop window begins once the time has run for so long
   * @param catchesUp whether it began at a lone host's time, which may have lagged
   */
  @Since(value = 6, hint = true)
  public record Leap(long nanos, long afterNanos, boolean catchesUp) {}

  public static ClusterTime startingAt(long nanos, boolean hasUnknownPast) {
    return new ClusterTime(nanos, NO_LIMIT, 0, List.of(), hasUnknownPast);
  }

  public boolean isKnown() {
    return nanos != 0;
  }

  public long nanosAfter(long elapsedNanos) {
    return Math.min(nanos + elapsedNanos, untilNanos);
  }

  public ClusterTime after(long elapsedNanos) {
    long later = nanosAfter(elapsedNanos);
    return new ClusterTime(later, untilNanos, ranNanos + (later - nanos), leaps, hasUnknownPast);
  }

  public ClusterTime until(long limitNanos) {
    return new ClusterTime(
        Math.min(nanos, limitNanos), limitNanos, ranNanos, leaps, hasUnknownPast);
  }

  /**
   * Begins at a time that is certain, and leaps to a likely one whose window begins a day later.
   */
  public static ClusterTime guessedAt(long certainNanos, long likelyNanos) {
    var leap = new Leap(likelyNanos - certainNanos, LONGEST_WAIT_FOR_PAST_NANOS, false);
    List<Leap> leaps = leap.nanos > 0 ? List.of(leap) : List.of();
    return new ClusterTime(Math.max(certainNanos, likelyNanos), NO_LIMIT, 0, leaps, true);
  }

  /** Returns the time after a step, with no limit. A step back undoes the latest leaps. */
  public ClusterTime movedTo(long otherNanos) {
    long step = otherNanos - nanos;
    List<Leap> next =
        Math.abs(step) < LEAST_LEAP_NANOS ? leaps : step > 0 ? withLeap(step) : without(-step);
    boolean forgets = !next.isEmpty() && ranNanos - next.getFirst().afterNanos > LEAP_MEMORY_NANOS;
    next = forgets ? List.copyOf(next.subList(1, next.size())) : next;
    return new ClusterTime(otherNanos, NO_LIMIT, ranNanos, next, hasUnknownPast);
  }

  /** Says what has expired in a database with this undrop window. */
  public Expiry expiry(Duration undropWindow) {
    long unsettled = 0;
    long caughtUp = 0;
    for (Leap leap : leaps) {
      if (!undropWindow.isZero() && ranNanos - leap.afterNanos < undropWindow.toNanos()) {
        unsettled += leap.nanos;
        caughtUp += leap.catchesUp ? leap.nanos : 0;
      }
    }
    return new Expiry(
        nanos, Math.max(0, nanos - unsettled), Math.max(0, nanos - caughtUp), undropWindow);
  }

  /** Returns the time by which rows may be deleted, which is unknown while its past is. */
  public long deletableNanos(Duration undropWindow) {
    long wait = Math.min(undropWindow.toNanos(), LONGEST_WAIT_FOR_PAST_NANOS);
    return hasUnknownPast && ranNanos < wait ? UNKNOWN.nanos : expiry(undropWindow).settledNanos();
  }

  /** To stay small, it counts one leap as part of the next, which only delays deletion. */
  private List<Leap> withLeap(long step) {
    List<Leap> all = new ArrayList<>(leaps);
    all.add(new Leap(step, ranNanos, untilNanos != NO_LIMIT));
    if (all.size() > MOST_LEAPS) {
      int cheapest =
          IntStream.range(0, MOST_LEAPS)
              .boxed()
              .min(Comparator.comparingDouble(i -> costOfJoining(all.get(i), all.get(i + 1))))
              .orElseThrow();
      Leap earlier = all.remove(cheapest);
      Leap later = all.get(cheapest);
      all.set(
          cheapest,
          new Leap(
              earlier.nanos + later.nanos,
              Math.max(earlier.afterNanos, later.afterNanos),
              earlier.catchesUp || later.catchesUp));
    }
    return List.copyOf(all);
  }

  /** The older a leap is, the fewer windows it still matters to. */
  private double costOfJoining(Leap earlier, Leap later) {
    double age = 1.0 + Math.max(0, ranNanos - earlier.afterNanos);
    return earlier.nanos / age * Math.abs(later.afterNanos - earlier.afterNanos) / age;
  }

  private List<Leap> without(long stepBack) {
    List<Leap> all = new ArrayList<>(leaps);
    long left = stepBack;
    while (left > 0 && !all.isEmpty()) {
      Leap last = all.removeLast();
      if (last.nanos > left) {
        all.add(new Leap(last.nanos - left, last.afterNanos, last.catchesUp));
      }
      left -= last.nanos;
    }
    return List.copyOf(all);
  }
}
