package io.tallow.sql.api;

import static java.util.Objects.requireNonNull;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** The staged tables of one block, with the first and the last of its writes to each. */
final class StagedTables {
  private record Staged(StagingLease lease, long firstWrite, long lastWrite) {}

  private final Map<String, Staged> byName = new LinkedHashMap<>();
  private long writes;

  long writes() {
    return writes;
  }

  /** Call it before a write that needs a new staged table. Returns that table's name. */
  String begin(StagingLease lease) {
    writes++;
    byName.put(lease.name(), new Staged(lease, writes, writes));
    return lease.name();
  }

  /** Call it before each later write. */
  void noteWrite(String name) {
    Staged known = requireNonNull(byName.get(name));
    byName.put(name, new Staged(known.lease(), known.firstWrite(), ++writes));
  }

  /** Writes can be taken back only by dropping their whole table. */
  boolean rollBackTo(long earlierWrites) {
    List<Staged> written =
        byName.values().stream().filter(table -> table.lastWrite() > earlierWrites).toList();
    if (written.stream().anyMatch(table -> table.firstWrite() <= earlierWrites)) {
      return false;
    }
    byName.values().removeAll(written);
    written.forEach(table -> table.lease().close());
    return true;
  }

  /** Forgets all tables, and returns what ends their leases. */
  Runnable handOver() {
    List<Staged> all = List.copyOf(byName.values());
    byName.clear();
    return () -> all.forEach(table -> table.lease().close());
  }
}
