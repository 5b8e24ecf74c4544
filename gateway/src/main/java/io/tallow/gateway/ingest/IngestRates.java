package io.tallow.gateway.ingest;

import io.tallow.model.Database;
import io.tallow.model.ErrorCode;
import io.tallow.model.TallowException;
import io.tallow.wire.runtime.Loop;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;

/** Holds each database to its quota of samples a second, on this gateway. */
final class IngestRates {
  private static final long SECOND = Duration.ofSeconds(1).toNanos();

  /** Collectors flush every ten seconds, so that much may come at once. */
  private static final long BURST = 10 * SECOND;

  private final Loop loop;

  /** By database: when its samples so far will have been paid for. */
  private final Map<Long, Long> paidAt = new HashMap<>();

  IngestRates(Loop loop) {
    this.loop = loop;
  }

  /** A request is let into debt, so that one larger than the burst is not refused for ever. */
  void charge(Database database, long samples) {
    long rate = database.options().maxSamplesPerSecond();
    if (rate == 0) {
      return;
    }
    long now = loop.nanoTime();
    Long paid = paidAt.get(database.id());
    long debt = paid == null ? 0 : Math.max(0, paid - now);
    if (debt >= BURST) {
      throw new TallowException(
          ErrorCode.OVERLOADED, "the database is over its quota of " + rate + " samples a second");
    }
    if (paid == null) {
      paidAt.values().removeIf(time -> time - now < 0);
    }
    paidAt.put(database.id(), now + debt + samples * SECOND / rate);
  }
}
