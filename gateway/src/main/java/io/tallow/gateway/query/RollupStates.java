package io.tallow.gateway.query;

import static java.util.Objects.requireNonNull;

import io.tallow.gateway.catalog.TableView;
import io.tallow.gateway.routing.Router;
import io.tallow.gateway.security.Principal;
import io.tallow.model.Rollup;
import io.tallow.model.RollupProgress;
import io.tallow.wire.Address;
import io.tallow.wire.RegionRequest;
import io.tallow.wire.Route;
import io.tallow.wire.StorageRequest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Asks the storage nodes how far they have got with the materialized views that one client may see.
 */
final class RollupStates {
  private static final Duration LIMIT = Duration.ofMillis(2500);

  /** The share that is filled and the bytes are null unless every region has answered. */
  record RollupState(
      String database,
      String view,
      String table,
      @Nullable Double filled,
      @Nullable Long bytes,
      @Nullable Long failingBucket,
      @Nullable String error) {}

  private record Source(String database, TableView table) {}

  private final Router router;
  private final Principal principal;
  private final Map<Long, List<RollupProgress>> byRegion = new HashMap<>();

  RollupStates(Router router, Principal principal) {
    this.router = router;
    this.principal = principal;
  }

  CompletableFuture<List<RollupState>> read() {
    return router
        .mirror()
        .confirmed()
        .thenCompose(_ -> {
          List<Source> sources = sources();
          return askOwners(sources)
              .handle((_, _) ->
                  sources.stream()
                      .flatMap(source ->
                          source.table.schema().allRollups().stream()
                              .map(rollup -> stateOf(source, rollup)))
                      .sorted(
                          Comparator.comparing(RollupState::database)
                              .thenComparing(RollupState::view))
                      .toList());
        });
  }

  private List<Source> sources() {
    return TableSizes.readableDatabases(router, principal).stream()
        .flatMap(database ->
            database.tables().values().stream()
                .filter(table -> !table.schema().allRollups().isEmpty())
                .map(table -> new Source(database.database().name(), table)))
        .toList();
  }

  private CompletableFuture<?> askOwners(List<Source> sources) {
    Map<Address, List<StorageRequest.Target>> byOwner = new LinkedHashMap<>();
    for (Source source : sources) {
      for (Route route : source.table.routes()) {
        if (route.owner() != null) {
          byOwner
              .computeIfAbsent(route.owner().address(), _ -> new ArrayList<>())
              .add(
                  new StorageRequest.Target(
                      route.regionId(),
                      route.epoch(),
                      route.tableId(),
                      source.table.schema().version()));
        }
      }
    }
    return CompletableFuture.allOf(
        byOwner.entrySet().stream()
            .map(owner ->
                router
                    .call(owner.getKey(), new RegionRequest.ReportRollups(owner.getValue()), LIMIT)
                    .thenAccept(report ->
                        report
                            .regions()
                            .forEach(each -> byRegion.put(each.regionId(), each.rollups()))))
            .toArray(CompletableFuture<?>[]::new));
  }

  private RollupState stateOf(Source source, Rollup rollup) {
    List<RollupProgress> known =
        source.table.routes().stream()
            .flatMap(route -> byRegion.getOrDefault(route.regionId(), List.of()).stream())
            .filter(each -> each.rollupId() == rollup.id())
            .toList();
    boolean isWhole = known.size() == source.table.routes().size();
    long rows = known.stream().mapToLong(RollupProgress::rows).sum();
    double filled =
        1 - (double) known.stream().mapToLong(RollupProgress::staleRows).sum() / Math.max(1, rows);
    long bytes = known.stream().mapToLong(RollupProgress::bytes).sum();
    Optional<RollupProgress> failing =
        known.stream()
            .filter(each -> each.failingBucket() != null)
            .min(Comparator.comparing(each -> requireNonNull(each.failingBucket())));
    return new RollupState(
        source.database,
        rollup.name(),
        source.table.schema().name(),
        isWhole ? filled : null,
        isWhole ? bytes : null,
        failing.map(RollupProgress::failingBucket).orElse(null),
        failing.map(RollupProgress::error).orElse(null));
  }
}
