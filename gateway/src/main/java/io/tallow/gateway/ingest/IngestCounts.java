package io.tallow.gateway.ingest;

import io.tallow.gateway.catalog.Catalog;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import java.util.TreeMap;

import java.util.concurrent.ConcurrentHashMap;
/** Counts by database what became of writes. Most collectors only log a refusal, and move on. */
public final class IngestCounts {
  /** Counts since the gateway started. A failed write is one that its client should send again. */
  public record Totals(long storedSamples, long refusedLines, long failedWrites) {
    Totals plus(Totals other) {
      return new Totals(
          storedSamples + other.storedSamples,
          refusedLines + other.refusedLines,
          failedWrites + other.failedWrites);
    }
  }

  private final Map<String, Totals> totals = new ConcurrentHashMap<>();

  /** Counts a write. Its outcome is null if it failed. */
  void count(Catalog catalog, String database, @Nullable WriteOutcome outcome) {
    if (!catalog.databases().containsKey(database)) {
      return;
    }
    if (!totals.containsKey(database)) {
      totals.keySet().retainAll(catalog.databases().keySet());
    }
    Totals added =
        outcome == null
            ? new Totals(0, 0, 1)
            : new Totals(outcome.samples(), outcome.refusals().count(), 0);
    totals.merge(database, added, Totals::plus);
  }

  public Map<String, Totals> totals() {
    return new TreeMap<>(totals);
  }
}
