package io.tallow.gateway.query;

import io.tallow.gateway.catalog.CatalogMirror;
import io.tallow.gateway.catalog.DatabaseView;
import io.tallow.gateway.ingest.WriteOutcome;
import io.tallow.gateway.routing.Router;
import io.tallow.wire.Metric;
import io.tallow.wire.runtime.Loop;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** How long a gateway's requests take, by kind, and its recent traffic. Use it on its loop. */
public final class Latencies {
  private static final double[] BOUNDS_SECONDS = {
    .001, .0025, .005, .01, .025, .05, .1, .25, .5, 1, 2.5, 5, 10, 60, Double.POSITIVE_INFINITY
  };

  /** A query is any statement that changes nothing. */
  public enum Kind {
    WRITE("write"),
    INSERT("write"),
    QUERY("query"),
    SCHEMA_CHANGE("schema_change");

    static final List<String> TRAFFIC =
        Arrays.stream(values()).map(kind -> kind.traffic).distinct().toList();

    /** What {@code system.traffic} counts it as. */
    final String traffic;

    Kind(String traffic) {
      this.traffic = traffic;
    }
  }

  private static final class Histogram {
    final long[] counts = new long[BOUNDS_SECONDS.length];
    double sum;
  }

  private final Loop loop;
  private final Map<Kind, Histogram> histograms = new EnumMap<>(Kind.class);
  private final CatalogMirror mirror;
  private final RecentTraffic recent;

  public Latencies(Router router) {
    loop = router.loop();
    mirror = router.mirror();
    long offset = loop.wallNanos() - loop.nanoTime();
    recent = new RecentTraffic(() -> loop.nanoTime() + offset);
  }

  /** Counts the time from now until a write ends, in any way. */
  public CompletableFuture<WriteOutcome> timeWrite(
      String database, Supplier<CompletableFuture<WriteOutcome>> write) {
    long start = loop.nanoTime();
    return write
        .get()
        .whenComplete((outcome, failure) -> {
          long nanos = loop.nanoTime() - start;
          count(Kind.WRITE, nanos);
          tally(database, Kind.WRITE)
              .count(nanos, failure != null || outcome.refusals().count() > 0);
        });
  }

  public void stored(String database, long samples) {
    tally(database, Kind.WRITE).countSamples(samples);
  }

  void ended(RunningStatement statement) {
    count(statement.kind(), statement.workedNanos());
    boolean keepsHistory =
        statement.origin().principal().isOfAlerts() && statement.kind() != Kind.QUERY;
    if (!statement.isMonitoring() && !keepsHistory) {
      tally(statement.origin().database(), statement.kind())
          .count(statement.workedNanos(), !statement.hasSucceeded());
    }
  }

  RecentTraffic recent() {
    return recent;
  }

  /** By id, since a name may later be another tenant's. */
  private Tally tally(@Nullable String database, Kind kind) {
    DatabaseView view = database == null ? null : mirror.current().databases().get(database);
    return recent.of(view == null ? RecentTraffic.NO_DATABASE : view.database().id(), kind.traffic);
  }

  private void count(Kind kind, long nanos) {
    Histogram histogram = histograms.computeIfAbsent(kind, _ -> new Histogram());
    int found = Arrays.binarySearch(BOUNDS_SECONDS, nanos / 1e9);
    histogram.counts[found < 0 ? -found - 1 : found]++;
    histogram.sum += nanos / 1e9;
  }

  public List<Metric> metrics() {
    List<Metric> metrics = new ArrayList<>();
    for (Kind kind : Kind.values()) {
      Histogram histogram = histograms.getOrDefault(kind, new Histogram());
      metrics.add(
          new Metric(
              "tallow_request_seconds",
              "Time that requests took, without that of sending them and of reading their results",
              Map.of("kind", kind.name().toLowerCase(Locale.ROOT)),
              histogram.sum,
              IntStream.range(0, BOUNDS_SECONDS.length)
                  .mapToObj(i -> new Metric.Bucket(BOUNDS_SECONDS[i], histogram.counts[i]))
                  .toList()));
    }
    return metrics;
  }
}
