package io.tallow.gateway.query;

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

/** How long a gateway's requests take, by kind. Use it on its loop. */
public final class Latencies {
  private static final double[] BOUNDS_SECONDS = {
    .001, .0025, .005, .01, .025, .05, .1, .25, .5, 1, 2.5, 5, 10, 60, Double.POSITIVE_INFINITY
  };

  /** A query is any statement that changes nothing. */
  public enum Kind {
    WRITE,
    INSERT,
    QUERY,
    SCHEMA_CHANGE
  }

  private static final class Histogram {
    final long[] counts = new long[BOUNDS_SECONDS.length];
    double sum;
  }

  private final Loop loop;
  private final Map<Kind, Histogram> histograms = new EnumMap<>(Kind.class);

  public Latencies(Loop loop) {
    this.loop = loop;
  }

  /** Counts the time from now until a request ends, in any way. */
  public <T> CompletableFuture<T> time(Kind kind, Supplier<CompletableFuture<T>> request) {
    long start = loop.nanoTime();
    return request.get().whenComplete((_, _) -> count(kind, loop.nanoTime() - start));
  }

  void count(Kind kind, long nanos) {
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
