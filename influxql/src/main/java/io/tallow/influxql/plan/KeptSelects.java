package io.tallow.influxql.plan;

import io.tallow.influxql.syntax.Statement.Select;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * A gateway's recent plans. A dashboard repeats its statements with other times and devices, and
 * planning one would add a third to the time of a small query. Safe for many threads.
 */
public final class KeptSelects {
  private static final long CAPACITY_BYTES = 16 << 20;

  /** The statement has no WHERE. */
  record Key(long tableId, Select statement) {}

  private record Entry(KeptSelect plan, long bytes) {}

  /** The least recently used comes first. */
  private final SequencedMap<Key, Entry> entries = new LinkedHashMap<>(16, 0.75f, true);

  private long bytes;

  synchronized @Nullable KeptSelect find(Key key) {
    Entry entry = entries.get(key);
    return entry == null ? null : entry.plan();
  }

  synchronized void keep(Key key, KeptSelect plan) {
    Entry entry = new Entry(plan, plan.bytes());
    if (entry.bytes() > CAPACITY_BYTES / 16) {
      return;
    }
    Entry replaced = entries.put(key, entry);
    bytes += entry.bytes() - (replaced == null ? 0 : replaced.bytes());
    while (bytes > CAPACITY_BYTES) {
      bytes -= entries.pollFirstEntry().getValue().bytes();
    }
  }
}
