package io.tallow.storage.upkeep;

import static io.tallow.storage.config.StorageConfig.BYTES_PER_REGION;

import io.tallow.engine.Engine;
import io.tallow.model.TableSchema;
import io.tallow.storage.region.Region;
import io.tallow.wire.CatalogBytes;
import io.tallow.wire.StorageRequest.RegionState;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.Map;

/** Takes what a lease's regions and their schemas hold from the caches. */
public final class RegionMemory {
  private final Engine engine;
  private final Map<Region, TableSchema> charged = new HashMap<>();
  private final IdentityHashMap<TableSchema, Integer> users = new IdentityHashMap<>();

  public RegionMemory(Engine engine) {
    this.engine = engine;
  }

  public void changed(Region region) {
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
