package io.tallow.gateway.query;

import io.tallow.gateway.catalog.TableView;
import io.tallow.model.TableSchema;
import io.tallow.wire.Route;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * The tables that one statement has begun to read. A change to a database's limits gives each a new
 * version with the same rows and columns, and must not end a result half-way.
 */
final class ScannedTables {

  private record Scanned(long plannedVersion, TableView latest) {}

  private final Map<Long, Scanned> byId = new HashMap<>();

  /** Notes that regions have answered a scan at this view. */
  void answered(TableSchema planned, TableView view) {
    byId.put(planned.id(), new Scanned(planned.version(), view));
  }

  /** Whether a scan that was answered before means the same at this view. */
  boolean goesOnAt(TableSchema planned, TableView view) {
    Scanned known = byId.get(planned.id());
    return known != null
        && known.plannedVersion() == planned.version()
        && (known.latest().schema().version() == view.schema().version()
            || isRenumbered(known.latest(), view));
  }

  private static boolean isRenumbered(TableView earlier, TableView later) {
    TableSchema old = earlier.schema();
    TableSchema next = later.schema();
    // A change of a view leaves additiveSince alone, and a truncation replaces every region.
    Set<Long> regions = earlier.routes().stream().map(Route::regionId).collect(Collectors.toSet());
    return next.version() == old.version() + 1
        && next.additiveSince() == next.version()
        && next.name().equals(old.name())
        && next.columns().equals(old.columns())
        && next.ttlNanos() == old.ttlNanos()
        && next.expiredBefore() == old.expiredBefore()
        && later.routes().stream().map(Route::regionId).anyMatch(regions::contains);
  }
}
