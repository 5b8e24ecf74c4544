package io.tallow.gateway.ingest;

import io.tallow.gateway.routing.RegionBatch;
import io.tallow.model.TableSchema;
import io.tallow.wire.runtime.Loop;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The times that owners have lately refused, because a materialized view has sealed them (S22).
 * This gateway then refuses such rows itself, so that they do not hold back the rest of a batch.
 */
final class ClosedTimes {
  /** An owner also closes times that it has yet to seal, and those can open again. */
  private static final Duration MEMORY = Duration.ofMinutes(10);

  private record Closed(long version, long before) {}

  private final Loop loop;
  private final Map<Long, Closed> byTable = new ConcurrentHashMap<>();

  ClosedTimes(Loop loop) {
    this.loop = loop;
  }

  void note(RegionBatch batch, long before) {
    long id = batch.tableId();
    if (!byTable.containsKey(id)) {
      loop.schedule(MEMORY, () -> byTable.remove(id));
    }
    byTable.merge(
        id,
        new Closed(batch.version(), before),
        (old, next) -> old.version == next.version && old.before > next.before ? old : next);
  }

  /** Any thread may ask. */
  long before(TableSchema table) {
    Closed closed = byTable.get(table.id());
    return closed != null && closed.version == table.version() ? closed.before : Long.MIN_VALUE;
  }
}
