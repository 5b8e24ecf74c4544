package io.tallow.gateway.ingest;

import io.tallow.gateway.catalog.Catalog;
import io.tallow.wire.Metric;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.ObjLongConsumer;
import org.jspecify.annotations.Nullable;

/** Counts by database what became of writes. Most collectors only log a refusal, and move on. */
public final class IngestCounts {
  private static final class Totals {
    long storedSamples;
    long refusedLines;
    long failedWrites;
  }

  private final Map<String, Totals> totals = new HashMap<>();
  private ObjLongConsumer<String> listener = (_, _) -> {};

  /** Says who hears how many samples each write stored, and in which database. */
  public void tell(ObjLongConsumer<String> ofSamples) {
    listener = ofSamples;
  }

  /** Counts a write. Its outcome is null if it failed. */
  void count(Catalog catalog, String database, @Nullable WriteOutcome outcome) {
    if (!catalog.databases().containsKey(database)) {
      return;
    }
    if (!totals.containsKey(database)) {
      totals.keySet().retainAll(catalog.databases().keySet());
    }
    Totals own = totals.computeIfAbsent(database, _ -> new Totals());
    if (outcome == null) {
      own.failedWrites++;
    } else {
      own.storedSamples += outcome.samples();
      listener.accept(database, outcome.samples());
      own.refusedLines += outcome.refusals().count();
    }
  }

  public List<Metric> metrics() {
    List<Metric> metrics = new ArrayList<>();
    new TreeMap<>(totals)
        .forEach((database, own) -> {
          Map<String, String> labels = Map.of("database", database);
          metrics.add(
              new Metric(
                  "tallow_samples_stored_total",
                  "Samples made durable.",
                  labels,
                  own.storedSamples));
          metrics.add(
              new Metric(
                  "tallow_lines_refused_total", "Lines refused as bad.", labels, own.refusedLines));
          metrics.add(
              new Metric(
                  "tallow_writes_failed_total",
                  "Writes that failed as a whole.",
                  labels,
                  own.failedWrites));
        });
    return metrics;
  }
}
