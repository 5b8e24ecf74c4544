package io.tallow.gateway.ingest;

import io.tallow.gateway.catalog.Catalog;
import io.tallow.gateway.catalog.TableView;
import io.tallow.gateway.routing.Router;
import io.tallow.model.AlterAction;
import io.tallow.model.Reliance;
import io.tallow.model.SchemaChange;
import io.tallow.model.TableSchema;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Lets a table whose TTL was raised take old rows again. Until then {@link
 * TableSchema#expiredBefore} hides those times, because rows that have expired must stay gone. So
 * the regions first delete those rows, and only then is the limit lifted.
 */
final class Backfills {
  private static final Duration PURGE_LIMIT = Duration.ofMinutes(10);

  private final Router router;
  private final Map<Long, CompletableFuture<Catalog>> running = new HashMap<>();

  Backfills(Router router) {
    this.router = router;
  }

  /** Completes when the write is worth planning again. It outlives the write that began it. */
  CompletableFuture<Catalog> prepare(String database, TableSchema table) {
    CompletableFuture<Catalog> known = running.get(table.id());
    if (known != null) {
      return known;
    }
    CompletableFuture<Catalog> started = purgeAndLift(database, table);
    running.put(table.id(), started);
    started.whenComplete((_, _) -> running.remove(table.id()));
    return started;
  }

  private CompletableFuture<Catalog> purgeAndLift(String database, TableSchema table) {
    TableView view = router.mirror().table(table.id());
    if (view == null) {
      return router.mirror().confirmed();
    }
    var lift = new AlterAction.ForgetExpired(table.id(), table.since(Reliance.WRITE), null);
    var change = new SchemaChange.AlterTable(database, table.name(), List.of(lift), true);
    return router
        .purge(table, view.routes(), PURGE_LIMIT)
        .thenCompose(purged ->
            purged
                ? router.changeSchema(change, router.randomKey(), Router.PATIENCE)
                : router.mirror().confirmed());
  }
}
