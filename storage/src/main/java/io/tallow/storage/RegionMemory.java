package io.tallow.storage;

import io.tallow.engine.Engine;
import io.tallow.model.TableSchema;
import io.tallow.wire.CatalogBytes;
import io.tallow.wire.StorageRequest.RegionState;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.Map;

/** Takes what a lease's regions and their schemas hold from the caches. */
final class RegionMemory {
  /** A region without rows takes about this much. */
  static final long BYTES_PER_REGION = 4 << 10;

  private final Engine engine;
  private final Map<Region, TableSchema> charged = new HashMap<>();
  private final IdentityHashMap<TableSchema, Integer> users = new IdentityHashMap<>();

  RegionMemory(Engine engine) {
    this.engine = engine;
  }

  void changed(Region region) {
    TableSchema now = region.state() == RegionState.CLOSED ? null : region.schema();
    TableSchema before = now == null ? charged.remove(region) : charged.put(region, now);
    engine.displaceCaches((now == null ? 0 : use(now)) - (before == null ? 0 : drop(before)));
  }

  private long use(TableSchema schema) {
    boolean isFirst = users.merge(schema, 1, Integer::sum) == 1;
    return BYTES_PER_REGION + (isFirst ? CatalogBytes.of(schema) : 0);
  }

  private long drop(TableSchema schema) {
    boolean wasLast = users.compute(schema, (_, n) -> n == null || n == 1 ? null : n - 1) == null;
    return BYTES_PER_REGION + (wasLast ? CatalogBytes.of(schema) : 0);
  }
}
