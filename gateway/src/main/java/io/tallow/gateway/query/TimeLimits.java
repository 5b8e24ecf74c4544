package io.tallow.gateway.query;

import static java.util.concurrent.CompletableFuture.failedFuture;

import io.tallow.gateway.catalog.DatabaseView;
import io.tallow.gateway.catalog.TableView;
import io.tallow.gateway.routing.Router;
import io.tallow.gateway.security.Principal;
import io.tallow.model.Database;
import io.tallow.model.ListingFilter;
import io.tallow.model.Rollup;
import io.tallow.model.TableSchema;
import io.tallow.model.scan.ViewExpiry;
import io.tallow.sql.catalog.Replanning;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Lists the times that tables refuse for reasons other than their TTL.
 *
 * <p>An import asks about one table, and must go on while the coordinators are away. Any change of
 * these limits gives the table a new version, so one of its regions can confirm them (S5).
 *
 * @param confirmation has a region confirm a table's version
 */
record TimeLimits(
    Router router,
    Principal principal,
    ListingFilter filter,
    Function<TableSchema, CompletableFuture<?>> confirmation) {
  record Limits(
      String database, String table, @Nullable Long closedBefore, @Nullable Long closedAfter) {}

  CompletableFuture<List<Limits>> read() {
    TableSchema only =
        namesOne("database") && namesOne("table_name")
            ? databases().flatMap(this::tablesOf).findAny().orElse(null)
            : null;
    if (only == null) {
      return listedByCoordinators();
    }
    return confirmation
        .apply(only)
        .thenApply(_ -> list())
        .exceptionallyCompose(failure ->
            Replanning.isStale(failure) ? listedByCoordinators() : failedFuture(failure));
  }

  private CompletableFuture<List<Limits>> listedByCoordinators() {
    return router.mirror().confirmed().thenApply(_ -> list());
  }

  private boolean namesOne(String column) {
    List<String> values = filter.valuesOf(column);
    return values != null && values.size() == 1;
  }

  private Stream<DatabaseView> databases() {
    return TableSizes.readableDatabases(router, principal).stream()
        .filter(view -> filter.admits("database", view.database().name()));
  }

  private Stream<TableSchema> tablesOf(DatabaseView database) {
    return database.tables().values().stream()
        .map(TableView::schema)
        .filter(table -> !table.isView() && filter.admits("table_name", table.name()))
        .sorted(Comparator.comparing(TableSchema::name));
  }

  private List<Limits> list() {
    return databases()
        .flatMap(view -> tablesOf(view).map(table -> limitsOf(view.database(), table)))
        .toList();
  }

  private Limits limitsOf(Database database, TableSchema table) {
    long before = Long.MIN_VALUE;
    for (Rollup view : table.allRollups()) {
      long missed = new ViewExpiry(table, view).missesBefore(router.expiryNanos());
      before = Math.max(before, Math.max(table.expiredBefore(), missed));
    }
    long latest = database.options().latestTime(router.presentNanos());
    return new Limits(
        database.name(),
        table.name(),
        before == Long.MIN_VALUE ? null : before,
        latest == Long.MAX_VALUE ? null : latest);
  }
}
