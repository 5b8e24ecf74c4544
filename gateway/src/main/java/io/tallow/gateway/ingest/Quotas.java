package io.tallow.gateway.ingest;

import static java.util.Objects.requireNonNull;

import io.tallow.gateway.catalog.Catalog;
import io.tallow.gateway.catalog.DatabaseView;
import io.tallow.model.Database;
import io.tallow.model.ErrorCode;
import io.tallow.model.TallowException;
import io.tallow.model.memory.MemoryBudget;
import io.tallow.wire.runtime.Loop;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Holds each database to its quotas of samples a second and of series, on this gateway. */
final class Quotas {
  private static final long SECOND = Duration.ofSeconds(1).toNanos();

  /** Collectors flush every ten seconds, so that much may come at once. */
  private static final long BURST = 10 * SECOND;

  private static final long TIDY_PERIOD = 60 * SECOND;

  private final Loop loop;
  private final MemoryBudget memory;

  /** When a database's samples so far will have been paid for. Another rate starts afresh. */
  private record Debt(long rate, long paidAt) {}

  private final Map<Long, Debt> debts = new HashMap<>();

  private final Map<Long, ActiveSeries> series = new HashMap<>();

  private final Map<Long, DatabaseView> views = new HashMap<>();
  private long tidiedAt;

  Quotas(Loop loop, long bytesForSeries) {
    this.loop = loop;
    memory =
        new MemoryBudget("a gateway's memory for quotas", bytesForSeries, ErrorCode.LIMIT_EXCEEDED);
  }

  /** Gives null for a database whose series are not limited. */
  @Nullable ActiveSeries seriesOf(Catalog catalog, Database database, long nowNanos) {
    long quota = database.options().maxSeries();
    ActiveSeries known = series.get(database.id());
    if (quota != (known == null ? 0 : known.quota())) {
      forget(database.id());
      known =
          quota == 0 ? null : new ActiveSeries(quota, memory.open(String.valueOf(database.id())));
      if (known != null) {
        series.put(database.id(), known);
      }
    }
    if (known != null) {
      follow(catalog.database(database.name()), known);
    }
    if (known != null && Math.abs(loop.nanoTime() - tidiedAt) >= TIDY_PERIOD) {
      tidy(catalog, nowNanos);
    }
    return known;
  }

  @SuppressWarnings("ReferenceEquality") // A view is replaced whenever its tables change.
  private void follow(DatabaseView view, ActiveSeries counted) {
    if (views.put(view.database().id(), view) != view) {
      counted.tablesChanged(() ->
          LongOpenHashSet.toSet(
              view.tables().values().stream().mapToLong(table -> table.schema().id())));
    }
  }

  /** Databases that are gone or idle must give up their memory, though nobody asks for them. */
  private void tidy(Catalog catalog, long nowNanos) {
    tidiedAt = loop.nanoTime();
    for (long id : List.copyOf(series.keySet())) {
      String name = catalog.databaseNames().get(id);
      ActiveSeries counted = requireNonNull(series.get(id));
      if (name == null
          || catalog.database(name).database().options().maxSeries() != counted.quota()) {
        forget(id);
      } else {
        counted.advanceTo(nowNanos);
      }
    }
  }

  private void forget(long databaseId) {
    views.remove(databaseId);
    ActiveSeries known = series.remove(databaseId);
    if (known != null) {
      known.close();
    }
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
