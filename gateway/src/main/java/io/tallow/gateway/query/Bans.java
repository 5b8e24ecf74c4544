package io.tallow.gateway.query;

import io.tallow.model.ErrorCode;
import io.tallow.model.TallowException;
import io.tallow.wire.Metric;
import io.tallow.wire.runtime.Loop;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * The queries that the {@link PoisonQueryGuard} refuses. Two deaths can be chance, so a ban lapses,
 * and the next lasts four times as long unless the query has succeeded since. Use it on its loop.
 */
final class Bans {
  private static final Duration FIRST = Duration.ofMinutes(1);
  private static final Duration LONGEST = Duration.ofDays(1);
  private static final int MOST_REMEMBERED = 10_000;

  private record Ban(String reason, long since, long nanos) {}

  private final Loop loop;
  private final SequencedMap<String, Ban> bans = new LinkedHashMap<>();
  private long count;

  Bans(Loop loop) {
    this.loop = loop;
  }

  /** Gives the error for a query that is banned now. */
  @Nullable TallowException refusalOf(Origin query) {
    Ban ban = bans.isEmpty() ? null : bans.get(query.hash());
    if (ban == null || nanosLeft(ban) <= 0) {
      return null;
    }
    long seconds = Math.ceilDiv(nanosLeft(ban), 1_000_000_000);
    return new TallowException(
        ErrorCode.UNAVAILABLE, ban.reason() + ", so it is refused for another " + seconds + " s");
  }

  /** Whether the query was ever banned, and has not succeeded since. */
  boolean knows(String hash) {
    return bans.containsKey(hash);
  }

  void add(String hash, String reason) {
    Ban last = bans.get(hash);
    if (last == null || nanosLeft(last) <= 0) {
      long nanos = last == null ? FIRST.toNanos() : Math.min(4 * last.nanos(), LONGEST.toNanos());
      bans.putLast(hash, new Ban(reason, loop.nanoTime(), nanos));
      count++;
    }
    if (bans.size() > MOST_REMEMBERED) {
      bans.pollFirstEntry();
    }
  }

  void succeeded(Origin query) {
    if (!bans.isEmpty()) {
      bans.computeIfPresent(query.hash(), (_, ban) -> nanosLeft(ban) > 0 ? ban : null);
    }
    // While any is known, every statement has to be hashed.
    while (!bans.isEmpty() && -nanosLeft(bans.firstEntry().getValue()) > LONGEST.toNanos()) {
      bans.pollFirstEntry();
    }
  }

  private long nanosLeft(Ban ban) {
    return ban.nanos() - (loop.nanoTime() - ban.since());
  }

  Metric metric() {
    return Metric.of(
        "tallow_queries_refused_total",
        "Queries that were refused for a while, since nodes died as they ran",
        (double) count);
  }
}
