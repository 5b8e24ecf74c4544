package io.tallow.coordinator.replica;

import io.tallow.coordinator.state.Catalog;
import io.tallow.coordinator.state.ClusterState;
import io.tallow.coordinator.state.Region;
import io.tallow.coordinator.state.Table;
import io.tallow.model.Database;
import io.tallow.model.TableSchema;
import io.tallow.wire.CatalogDelta;
import io.tallow.wire.TableRevision;
import io.tallow.wire.Token;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/** Remembers what changed when, so that a gateway is sent only what it has not seen. */
public final class CatalogHistory {
  /** A gateway that is further behind than this many changed entries gets the whole catalog. */
  private static final int CAPACITY = 200_000;

  /** A table's version, with the one before it if that was published in this process's time. */
  private record Publication(long index, TableSchema schema, @Nullable Publication earlier) {}

  private final ClusterState state;
  private final Map<Long, Publication> publications = new HashMap<>();
  private final SequencedMap<Long, Long> lastChangeById = new LinkedHashMap<>();
  private long knownSince;
  private long latest;

  CatalogHistory(ClusterState state) {
    this.state = state;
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
        CatalogDelta.toFill(Math.max(index, state.index()), complete, state.version());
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

  void changed(long id) {
    latest = state.index();
    lastChangeById.putLast(id, latest);
    notePublication(id);
    if (lastChangeById.size() > CAPACITY) {
      knownSince = lastChangeById.pollFirstEntry().getValue();
    }
  }

  private void notePublication(long id) {
    Table table = state.catalog().findTable(id);
    Publication last = publications.remove(id);
    if (table != null) {
      Publication earlier =
          last == null || last.schema().version() == table.schema().version()
              ? null
              : new Publication(last.index(), last.schema(), null);
      publications.put(id, new Publication(latest, table.schema(), earlier));
    }
  }

  private void addTable(CatalogDelta delta, TableSchema schema, long since) {
    Publication last = publications.get(schema.id());
    Publication earlier = last == null ? null : last.earlier();
    if (earlier != null && earlier.index() <= since) {
      delta.revisions().add(TableRevision.between(earlier.schema(), schema));
    } else {
      delta.tables().add(schema);
    }
  }

  private void addEverything(CatalogDelta delta) {
    Catalog catalog = state.catalog();
    delta.databases().addAll(catalog.databases());
    delta.tokens().addAll(catalog.tokens());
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
    if (region != null && !region.hidden()) {
      delta.routes().add(state.route(region));
    } else if (table != null && table.visible()) {
      addTable(delta, table.schema(), since);
    } else if (database != null) {
      delta.databases().add(database);
    } else if (token != null) {
      delta.tokens().add(token);
    } else {
      delta.removed().add(id);
    }
  }
}
