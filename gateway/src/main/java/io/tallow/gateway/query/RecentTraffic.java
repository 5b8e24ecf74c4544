package io.tallow.gateway.query;

import io.tallow.wire.GatewayRequest.ListTraffic;
import io.tallow.wire.GatewayRequest.Traffic;
import io.tallow.wire.Token;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** One gateway's requests of the last 15 minutes, by interval, database and kind. */
final class RecentTraffic {
  static final Duration INTERVAL = Duration.ofSeconds(5);
  static final int INTERVALS_KEPT = 180;
  private static final int INTERVALS_A_MINUTE = 12;

  /** About 12 MB. Past it, the oldest intervals keep only their totals over all databases. */
  static final int MOST_TALLIES = 50_000;

  /** Counts what names no database. */
  static final long NO_DATABASE = -1;

  /** The group is a database's id, or an interval's age. */
  record Key(long group, String kind) {
    /** Every request looks one up, and a record's own methods are slow until fully optimized. */
    @Override
    public boolean equals(@Nullable Object other) {
      return other instanceof Key key && group == key.group && kind.equals(key.kind);
    }

    @Override
    public int hashCode() {
      return 31 * Long.hashCode(group) + kind.hashCode();
    }
  }

  private static final class Interval {
    final long number;
    final Map<String, Tally> totals = new HashMap<>();
    Map<Key, Tally> byDatabase = new HashMap<>();
    boolean condensed;

    Interval(long number) {
      this.number = number;
    }

    void condense() {
      byDatabase.forEach(
          (key, tally) -> totals.computeIfAbsent(key.kind(), _ -> new Tally()).add(tally));
      byDatabase = Map.of();
      condensed = true;
    }
  }

  private final LongSupplier clock;
  private final long firstNumber;
  private final Deque<Interval> intervals = new ArrayDeque<>();

  /** The clock is in nanoseconds since 1970, and must not jump. */
  RecentTraffic(LongSupplier clock) {
    this.clock = clock;
    firstNumber = currentNumber();
  }

  long currentNumber() {
    return Math.floorDiv(clock.getAsLong(), INTERVAL.toNanos());
  }

  /** Gives the tally of the current interval. */
  Tally of(long databaseId, String kind) {
    long number = currentNumber();
    if (intervals.isEmpty() || intervals.getFirst().number != number) {
      makeRoom(number);
      intervals.addFirst(new Interval(number));
    }
    return intervals
        .getFirst()
        .byDatabase
        .computeIfAbsent(new Key(databaseId, kind), _ -> new Tally());
  }

  Traffic read(ListTraffic request) {
    boolean ofAll = request.databaseId() == Token.ALL_DATABASES;
    long now = currentNumber();
    long covered =
        Math.min(now - firstNumber, request.byDatabase() ? INTERVALS_A_MINUTE : INTERVALS_KEPT);
    Map<Key, Tally> sums = new HashMap<>();
    for (Interval interval : intervals) {
      long age = now - interval.number;
      if (interval.condensed && (request.byDatabase() || !ofAll)) {
        covered = Math.min(covered, age - 1);
      }
      if (age >= 1 && age <= covered) {
        interval.totals.forEach((kind, tally) -> sum(sums, age, kind).add(tally));
        interval.byDatabase.forEach((key, tally) -> {
          if (ofAll || key.group() == request.databaseId()) {
            sum(sums, request.byDatabase() ? key.group() : age, key.kind()).add(tally);
          }
        });
      }
    }
    return new Traffic(
        (int) covered,
        sums.entrySet().stream()
            .map(sum -> sum.getValue().toLoad(sum.getKey().group(), sum.getKey().kind()))
            .toList());
  }

  static Tally sum(Map<Key, Tally> sums, long group, String kind) {
    return sums.computeIfAbsent(new Key(group, kind), _ -> new Tally());
  }

  private void makeRoom(long number) {
    intervals.removeIf(interval -> number - interval.number > INTERVALS_KEPT);
    int tallies = 0;
    for (Interval interval : intervals) {
      tallies += interval.byDatabase.size();
      if (tallies > MOST_TALLIES && !interval.condensed) {
        interval.condense();
      }
    }
  }
}
