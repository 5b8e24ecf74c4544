package io.tallow.simulation;

import io.tallow.coordinator.replica.Committed;
import io.tallow.coordinator.state.Lease;
import io.tallow.coordinator.state.Region;
import io.tallow.model.TableSchema;
import io.tallow.procedure.Ledger;
import io.tallow.wire.CatalogDelta;
import io.tallow.wire.Route;
import io.tallow.wire.simulated.World;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;

/** The true history of the visible catalog: what committed, and when. */
final class CommittedCatalog {
  /**
   * One version of a table, or its end.
   *
   * @param generation counts the truncations so far
   */
  record Version(long committedAt, TableSchema schema, int generation, boolean dropped) {}

  private final World world;
  private final Invariant.Violations violations;
  private final Map<Long, List<Version>> versions = new TreeMap<>();
  private final Map<Long, Route> routes = new TreeMap<>();
  private final Map<Long, NavigableMap<Long, Long>> epochStarts = new HashMap<>();
  private final NavigableSet<Long> limitsPublishedAt = new TreeSet<>();
  private final Set<Long> promisedHalves = new HashSet<>();
  private long index;

  CommittedCatalog(World world, Invariant.Violations violations) {
    this.world = world;
    this.violations = violations;
  }

  long index() {
    return index;
  }

  List<TableSchema> liveTables() {
    return versions.values().stream()
        .map(List::getLast)
        .filter(last -> !last.dropped())
        .map(Version::schema)
        .filter(table -> !table.isView())
        .toList();
  }

  List<Route> routes() {
    return List.copyOf(routes.values());
  }

  Stream<TableSchema> everySchema() {
    return versions.values().stream().flatMap(List::stream).map(Version::schema);
  }

  /** Returns the version that was current at this time, or else the first. */
  Version at(long tableId, long time) {
    List<Version> history = versions.get(tableId);
    return history.reversed().stream()
        .filter(v -> v.committedAt() < time)
        .findFirst()
        .orElse(history.getFirst());
  }

  int generationOf(TableSchema schema) {
    return versions.get(schema.id()).stream()
        .filter(v -> v.schema().version() == schema.version())
        .findFirst()
        .orElseThrow()
        .generation();
  }

  /** Returns when this epoch of a region was over, or {@code Long.MAX_VALUE}. */
  long endOfEpoch(long regionId, long epoch) {
    // The child of an abandoned split serves before the catalog shows it.
    if (!epochStarts.containsKey(regionId)) {
      return promisedHalves.contains(regionId) ? Long.MAX_VALUE : Long.MIN_VALUE;
    }
    Map.Entry<Long, Long> next = epochStarts.get(regionId).higherEntry(epoch);
    return next == null ? Long.MAX_VALUE : next.getValue();
  }

  void noteProcedures(Committed committed) {
    promisedHalves.clear();
    for (Lease lease : committed.cluster().leases().all()) {
      for (Region promised : committed.cluster().regions().promisedTo(lease.id())) {
        if (promised.hidden()) {
          promisedHalves.add(promised.id());
        }
      }
    }
    Ledger<?> ledger = committed.ledger();
    if (ledger.unfinished().stream().noneMatch(each -> each.type().equals("alter_database"))) {
      limitsPublishedAt.add(world.nanoTime());
    }
  }

  /** Whether the change of limits that made this version was still unfinished at this time. */
  boolean wasPublishing(Version version, long time) {
    Long end = limitsPublishedAt.ceiling(version.committedAt());
    return end == null || time <= end;
  }

  void apply(CatalogDelta delta) {
    if (delta.index() <= index) {
      return;
    }
    index = delta.index();
    Set<Long> removed = new TreeSet<>(delta.removed());
    if (delta.complete()) {
      removed.addAll(routes.keySet());
      liveTables().forEach(table -> removed.add(table.id()));
      delta.routes().forEach(route -> removed.remove(route.regionId()));
      delta.tables().forEach(table -> removed.remove(table.id()));
    }
    delta
        .schemas(id -> versions.get(id).getLast().schema())
        .forEach(table -> addVersion(table, removed));
    delta.routes().forEach(this::addRoute);
    for (TableSchema table : liveTables()) {
      if (removed.contains(table.id()) || removed.contains(table.databaseId())) {
        List<Version> history = versions.get(table.id());
        history.add(new Version(world.nanoTime(), table, history.getLast().generation(), true));
        routesOf(table.id()).forEach(route -> removed.add(route.regionId()));
      }
    }
    for (long id : removed) {
      if (routes.remove(id) != null) {
        epochStarts.get(id).put(Long.MAX_VALUE, world.nanoTime());
      }
    }
    liveTables().forEach(this::checkTiling);
  }

  private List<Route> routesOf(long tableId) {
    return routes.values().stream()
        .filter(route -> route.tableId() == tableId)
        .sorted(Comparator.comparingLong(route -> route.range().first()))
        .toList();
  }

  private void addVersion(TableSchema schema, Set<Long> removed) {
    List<Version> history = versions.computeIfAbsent(schema.id(), _ -> new ArrayList<>());
    int generation = 0;
    if (!history.isEmpty()) {
      Version last = history.getLast();
      if (last.schema().equals(schema)) {
        return;
      }
      violations.check(
          Invariant.MONOTONIC_CATALOG,
          !last.dropped() && schema.version() == last.schema().version() + 1,
          () -> schema + " follows " + last);
      // A split also replaces regions, but never with a new version.
      boolean truncated =
          schema.columns().equals(last.schema().columns())
              && schema.name().equals(last.schema().name())
              && schema.ttlNanos() == last.schema().ttlNanos()
              && routesOf(schema.id()).stream()
                  .allMatch(route -> removed.contains(route.regionId()));
      generation = last.generation() + (truncated ? 1 : 0);
    }
    history.add(new Version(world.nanoTime(), schema, generation, false));
  }

  private void addRoute(Route route) {
    Route before = routes.put(route.regionId(), route);
    violations.check(
        Invariant.MONOTONIC_CATALOG,
        before == null
            || route.epoch() > before.epoch()
            || (route.epoch() == before.epoch()
                && (route.owner() == null
                    || before.owner() == null
                    || route.owner().equals(before.owner()))),
        () -> route + " follows " + before);
    epochStarts
        .computeIfAbsent(route.regionId(), _ -> new TreeMap<>())
        .putIfAbsent(route.epoch(), world.nanoTime());
  }

  private void checkTiling(TableSchema table) {
    List<Route> regions = routesOf(table.id());
    long next = Long.MIN_VALUE;
    boolean tiles = !regions.isEmpty();
    for (Route region : regions) {
      tiles &= region.range().first() == next;
      next = region.range().last() + 1;
    }
    violations.check(
        Invariant.REGIONS_TILE_KEYS, tiles && next == Long.MIN_VALUE, regions::toString);
  }
}
