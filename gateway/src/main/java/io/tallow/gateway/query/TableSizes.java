package io.tallow.gateway.query;

import io.tallow.gateway.catalog.DatabaseView;
import io.tallow.gateway.catalog.TableView;
import io.tallow.gateway.routing.Router;
import io.tallow.gateway.security.Principal;
import io.tallow.model.ListingFilter;
import io.tallow.sql.api.Backend.Access;
import io.tallow.wire.NodeIdentity;
import io.tallow.wire.Route;
import io.tallow.wire.StorageRequest.Measure;
import io.tallow.wire.StorageRequest.Size;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Asks the storage nodes how large the tables are that one client may see. */
final class TableSizes {
  private static final Duration LIMIT = Duration.ofMillis(2500);

  /** A sum is null unless every region is known, since a part would pass for the whole. */
  record TableSize(
      String database,
      String table,
      int regions,
      @Nullable Long bytes,
      @Nullable Long unflushedBytes,
      @Nullable Long series,
      boolean autoCreate) {}

  private record Owned(long regionId, long epoch) {}

  private final Router router;
  private final Principal principal;
  private final ListingFilter filter;
  private final Map<Owned, Size> sizes = new HashMap<>();

  TableSizes(Router router, Principal principal, ListingFilter filter) {
    this.filter = filter;
    this.router = router;
    this.principal = principal;
  }

  /** By the latest catalog that the gateway has. */
  static List<DatabaseView> readableDatabases(Router router, Principal principal) {
    return router.mirror().current().databases().values().stream()
        .filter(view -> principal.may(view.database().name(), Access.READ))
        .sorted(Comparator.comparing(view -> view.database().name()))
        .toList();
  }

  CompletableFuture<List<TableSize>> read() {
    return router
        .mirror()
        .confirmed()
        .thenCompose(_ -> measure(readableDatabases(router, principal)));
  }

  private CompletableFuture<List<TableSize>> measure(List<DatabaseView> readable) {
    List<DatabaseView> databases =
        readable.stream()
            .filter(view -> filter.admits("database", view.database().name()))
            .toList();
    long databaseId =
        databases.size() == 1
            ? databases.getFirst().database().id()
            : principal.token().databaseId();
    var request = new Measure(databaseId, principal.tenant(null));
    CompletableFuture<?>[] answers =
        databases.stream()
            .flatMap(this::tablesOf)
            .flatMap(table -> table.routes().stream())
            .map(Route::owner)
            .filter(Objects::nonNull)
            .map(NodeIdentity::address)
            .distinct()
            .map(node ->
                router
                    .call(node, request, LIMIT)
                    .thenAccept(found -> found.regions().forEach(this::learn)))
            .toArray(CompletableFuture[]::new);
    return CompletableFuture.allOf(answers)
        .handle(
            (_, _) -> databases.stream().flatMap(database -> sizesOf(database).stream()).toList());
  }

  private void learn(Size size) {
    sizes.put(new Owned(size.regionId(), size.epoch()), size);
  }

  private Stream<TableView> tablesOf(DatabaseView database) {
    return database.tables().values().stream()
        .filter(table ->
            !table.schema().isView() && filter.admits("table_name", table.schema().name()));
  }

  private List<TableSize> sizesOf(DatabaseView database) {
    return tablesOf(database)
        .map(table ->
            new TableSize(
                database.database().name(),
                table.schema().name(),
                table.routes().size(),
                sum(table, size -> size.storedBytes() + size.unflushedBytes()),
                sum(table, Size::unflushedBytes),
                sum(table, Size::series),
                database.database().options().autoCreate()))
        .sorted(Comparator.comparing(TableSize::table))
        .toList();
  }

  private @Nullable Long sum(TableView table, Function<Size, @Nullable Long> figure) {
    long sum = 0;
    for (Route route : table.routes()) {
      Size size = sizes.get(new Owned(route.regionId(), route.epoch()));
      Long part = size == null ? null : figure.apply(size);
      if (part == null) {
        return null;
      }
      sum += part;
    }
    return sum;
  }
}
