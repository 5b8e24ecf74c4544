package io.tallow.gateway.ingest;

import io.tallow.gateway.catalog.Catalog;
import io.tallow.model.Database;
import io.tallow.model.ErrorCode;
import io.tallow.model.TallowException;
import io.tallow.wire.runtime.Loop;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Holds each database to its quotas of samples a second and of series, on this gateway. */
final class Quotas {
  private static final long SECOND = Duration.ofSeconds(1).toNanos();

  /** Collectors flush every ten seconds, so that much may come at once. */
  private static final long BURST = 10 * SECOND;

  private final Loop loop;

  /** When a database's samples so far will have been paid for. Another rate starts afresh. */
  private record Debt(long rate, long paidAt) {}

  private final Map<Long, Debt> debts = new HashMap<>();

  private final Map<Long, ActiveSeries> series = new HashMap<>();

  Quotas(Loop loop) {
    this.loop = loop;
  }

  /** Gives null for a database whose series are not limited. */
  @Nullable ActiveSeries seriesOf(Catalog catalog, Database database) {
    long quota = database.options().maxSeries();
    ActiveSeries known = series.get(database.id());
    if (quota == (known == null ? 0 : known.quota())) {
      return known;
    }
    series.keySet().retainAll(catalog.databaseNames().keySet());
    return series.compute(database.id(), (_, _) -> quota == 0 ? null : new ActiveSeries(quota));
  }

  /** A request is let into debt, so that one larger than the burst is not refused for ever. */
  void charge(Database database, long samples) {
    long rate = database.options().maxSamplesPerSecond();
    if (rate == 0) {
      return;
    }
    long now = loop.nanoTime();
    Debt known = debts.get(database.id());
    long debt = known == null || known.rate() != rate ? 0 : Math.max(0, known.paidAt() - now);
    if (debt >= BURST) {
      throw new TallowException(
          ErrorCode.OVERLOADED, "the database is over its quota of " + rate + " samples a second");
    }
    if (known == null) {
      debts.values().removeIf(other -> other.paidAt() - now < 0);
    }
    debts.put(database.id(), new Debt(rate, now + debt + samples * SECOND / rate));
  }
}
