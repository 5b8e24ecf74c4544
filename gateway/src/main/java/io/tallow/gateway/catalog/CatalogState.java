package io.tallow.gateway.catalog;

import io.tallow.model.Database;
import io.tallow.model.TableSchema;
import io.tallow.wire.CatalogDelta;
import io.tallow.wire.NodeIdentity;
import io.tallow.wire.Route;
import io.tallow.wire.Token;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Folds deltas into snapshots, and rebuilds only the databases and tables that they touch. */
final class CatalogState {
  private final Map<Long, Database> databases = new HashMap<>();
  private final Map<Long, TableSchema> tables = new HashMap<>();
  private final Map<Long, Route> routes = new HashMap<>();
  private final Map<String, NodeIdentity> owners = new HashMap<>();
  private final Map<Long, Token> tokens = new HashMap<>();
  private AlertCatalog alerts = AlertCatalog.EMPTY;
  private final Map<Long, Set<Long>> children = new HashMap<>();
  private final Map<Long, TableView> tableViews = new HashMap<>();
  private final Map<Long, DatabaseView> databaseViews = new HashMap<>();

  /** The children of each parent whose split only its owner has told of. */
  private final Map<Long, List<Route>> anticipatedSplits = new HashMap<>();

  @Nullable Route route(long regionId) {
    return routes.get(regionId);
  }

  @Nullable TableView table(long tableId) {
    return tableViews.get(tableId);
  }

  Catalog anticipate(long index, long regionId, List<Route> next) {
    CatalogDelta delta = CatalogDelta.toFill(index, false, 0, 0, null);
    delta.routes().addAll(next);
    if (next.getFirst().regionId() == regionId) {
      return apply(delta);
    }
    delta.removed().add(regionId);
    Catalog split = apply(delta);
    anticipatedSplits.put(regionId, next);
    return split;
  }

  /**
   * The coordinators' word on a parent replaces its owner's. They may not have split it yet, or may
   * have called that off, and a table's routes must never overlap.
   */
  private void forgetAnticipatedSplit(long parentId) {
    List<Route> anticipated = anticipatedSplits.remove(parentId);
    if (anticipated != null) {
      for (Route child : anticipated) {
        forgetAnticipatedSplit(child.regionId());
        remove(child.regionId());
      }
    }
  }

  Catalog apply(CatalogDelta delta) {
    if (!anticipatedSplits.isEmpty()) {
      delta.routes().forEach(route -> forgetAnticipatedSplit(route.regionId()));
      delta.removed().forEach(this::forgetAnticipatedSplit);
    }
    if (delta.complete()) {
      databases.clear();
      tables.clear();
      routes.clear();
      anticipatedSplits.clear();
      tokens.clear();
      children.clear();
      tableViews.clear();
      databaseViews.clear();
    }
    for (Database database : delta.databases()) {
      databases.put(database.id(), database);
      databaseViews.remove(database.id());
    }
    for (TableSchema table : delta.schemas(tables::get)) {
      tables.put(table.id(), table);
      childrenOf(table.databaseId()).add(table.id());
      invalidateTable(table.id());
    }
    for (Route route : delta.routes()) {
      Route before = routes.put(route.regionId(), withSharedOwner(route));
      if (before != null && before.tableId() != route.tableId()) {
        // It was dropped and brought back between two deltas.
        disown(before.tableId(), route.regionId());
        invalidateTable(before.tableId());
      }
      childrenOf(route.tableId()).add(route.regionId());
      invalidateTable(route.tableId());
    }
    delta.tokens().forEach(token -> tokens.put(token.id(), token));
    delta.removed().forEach(this::remove);
    alerts = alerts.after(delta);
    Map<String, Token> byHash = new HashMap<>();
    tokens.values().forEach(token -> byHash.put(token.hash(), token));
    Map<String, DatabaseView> byName = new HashMap<>();
    databases.forEach((id, database) ->
        byName.put(database.name(), databaseViews.computeIfAbsent(id, _ -> viewOf(database))));
    Map<Long, String> names = new HashMap<>();
    databases.forEach((id, database) -> names.put(id, database.name()));
    return new Catalog(
        delta.index(),
        Collections.unmodifiableMap(byName),
        Collections.unmodifiableMap(names),
        Collections.unmodifiableMap(byHash),
        alerts);
  }

  /** Each route arrives with its own copy of its owner, which is larger than the rest of it. */
  private Route withSharedOwner(Route route) {
    NodeIdentity owner = route.owner();
    if (owner == null) {
      return route;
    }
    NodeIdentity shared =
        owners.merge(
            owner.name(),
            owner,
            (known, _) ->
                known.equals(owner) && Objects.equals(known.rack(), owner.rack()) ? known : owner);
    return new Route(route.regionId(), route.tableId(), route.range(), route.epoch(), shared);
  }

  private void remove(long id) {
    Set<Long> orphans = children.remove(id);
    if (orphans != null) {
      orphans.forEach(this::remove);
    }
    invalidateTable(id);
    databases.remove(id);
    tokens.remove(id);
    databaseViews.remove(id);
    TableSchema table = tables.remove(id);
    if (table != null) {
      disown(table.databaseId(), id);
    }
    Route route = routes.remove(id);
    if (route != null) {
      disown(route.tableId(), id);
      invalidateTable(route.tableId());
    }
  }

  private void invalidateTable(long tableId) {
    tableViews.remove(tableId);
    TableSchema table = tables.get(tableId);
    if (table != null) {
      databaseViews.remove(table.databaseId());
    }
  }

  private Set<Long> childrenOf(long parent) {
    return children.computeIfAbsent(parent, _ -> new HashSet<>());
  }

  private void disown(long parent, long child) {
    Set<Long> siblings = children.get(parent);
    if (siblings != null) {
      siblings.remove(child);
    }
  }

  private DatabaseView viewOf(Database database) {
    Map<String, TableView> byName = new HashMap<>();
    for (long tableId : childrenOf(database.id())) {
      TableView table = tableViews.computeIfAbsent(tableId, this::viewOfTable);
      byName.put(table.schema().name(), table);
    }
    return new DatabaseView(database, Collections.unmodifiableMap(byName));
  }

  private TableView viewOfTable(long tableId) {
    return new TableView(
        Objects.requireNonNull(tables.get(tableId)),
        childrenOf(tableId).stream().map(routes::get).map(Objects::requireNonNull).toList());
  }
}
