package io.tallow.coordinator.replica;

import io.tallow.coordinator.state.Catalog;
import io.tallow.coordinator.state.ClusterState;
import io.tallow.coordinator.state.Region;
import io.tallow.coordinator.state.Table;
import io.tallow.model.Alert;
import io.tallow.model.Database;
import io.tallow.model.TableSchema;
import io.tallow.wire.Address;
import io.tallow.wire.CatalogDelta;
import io.tallow.wire.Role;
import io.tallow.wire.TableRevision;
import io.tallow.wire.Token;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/** Remembers what changed when, so that a gateway is sent only what it has not seen. */
public final class CatalogHistory {
  /** A gateway that is further behind than this many changed entries gets the whole catalog. */
  private static final int CAPACITY = 200_000;

  private final ClusterState state;
  private final SequencedMap<Long, Long> lastChangeById = new LinkedHashMap<>();

  /** For tables. A gateway that has seen this has the version before the last. */
  private final Map<Long, Long> changeBeforeLastById = new HashMap<>();

  private long knownSince;
  private long latest;

  CatalogHistory(ClusterState state) {
    this.state = state;
    beginHere();
  }

  /** Every gateway that is behind gets the whole catalog. */
  void beginHere() {
    knownSince = state.index();
    latest = state.index();
  }

  /** The index of the last change that gateways can see. */
  public long latest() {
    return latest;
  }

  /** Whether a gateway at this index can be sent less than the whole catalog. */
  public boolean reaches(long index) {
    return index > 0 && index >= knownSince;
  }

  public CatalogDelta since(long index) {
    boolean complete = !reaches(index);
    CatalogDelta delta =
        CatalogDelta.toFill(
            Math.max(index, state.index()),
            complete,
            state.version(),
            RowRoom.of(state),
            complete ? gateways() : null,
            complete || lastChangeById.getOrDefault(ClusterState.EVALUATORS_ID, 0L) > index
                ? evaluators()
                : null);
    if (complete) {
      addEverything(delta);
      return delta;
    }
    for (Map.Entry<Long, Long> change : lastChangeById.sequencedEntrySet().reversed()) {
      if (change.getValue() <= index) {
        break;
      }
      add(delta, change.getKey(), index);
    }
    return delta;
  }

  private List<Address> gateways() {
    return state.nodes(Role.GATEWAY).stream().map(node -> node.identity().address()).toList();
  }

  /** A site that has handed over gets no more rows, and would resolve the next site's alarms. */
  private @Nullable List<CatalogDelta.Evaluator> evaluators() {
    if (state.isHandedOver() && !state.catalog().alerts().isEmpty()) {
      return List.of();
    }
    return state.catalog().alerts().isEmpty()
        ? null
        : state.nodes(Role.GATEWAY).stream()
            .map(node -> CatalogDelta.Evaluator.of(node.identity()))
            .toList();
  }

  void changed(long id) {
    latest = state.index();
    Long before = lastChangeById.putLast(id, latest);
    if (before != null && state.catalog().findTable(id) != null) {
      changeBeforeLastById.put(id, before);
    } else {
      changeBeforeLastById.remove(id);
    }
    if (lastChangeById.size() > CAPACITY) {
      knownSince = lastChangeById.pollFirstEntry().getValue();
    }
  }

  private void addTable(CatalogDelta delta, TableSchema schema, long since) {
    TableRevision revision = state.catalog().lastRevision(schema.id());
    if (revision != null && changeBeforeLastById.getOrDefault(schema.id(), 0L) <= since) {
      delta.revisions().add(revision);
    } else {
      delta.tables().add(schema);
    }
  }

  private void addEverything(CatalogDelta delta) {
    Catalog catalog = state.catalog();
    delta.databases().addAll(catalog.databases());
    delta.tokens().addAll(catalog.tokens());
    delta.alerts().addAll(catalog.alerts());
    catalog.tables().stream().filter(Table::visible).forEach(t -> delta.tables().add(t.schema()));
    state.regions().all().stream()
        .filter(region -> !region.hidden())
        .forEach(region -> delta.routes().add(state.route(region)));
  }

  private void add(CatalogDelta delta, long id, long since) {
    Catalog catalog = state.catalog();
    Region region = state.regions().find(id);
    Table table = catalog.findTable(id);
    Database database = catalog.findDatabase(id);
    Token token = catalog.findToken(id);
    Alert alert = catalog.findAlert(id);
    if (region != null && !region.hidden()) {
      delta.routes().add(state.route(region));
    } else if (table != null && table.visible()) {
      addTable(delta, table.schema(), since);
    } else if (database != null) {
      delta.databases().add(database);
    } else if (token != null) {
      delta.tokens().add(token);
    } else if (alert != null) {
      delta.alerts().add(alert);
    } else if (id != ClusterState.EVALUATORS_ID) {
      delta.removed().add(id);
    }
  }
}
