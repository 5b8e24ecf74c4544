package io.tallow.bench.fleet;

import io.tallow.bench.fleet.FleetResult.Cost;
import io.tallow.bench.fleet.Timeline.Count;
import io.tallow.bench.load.Clock;
import io.tallow.bench.load.Endpoint;
import io.tallow.bench.load.ProcessUsage;
import io.tallow.check.cluster.ClusterControl;
import io.tallow.client.Parallel;
import io.tallow.client.Pause;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Counts what a local cluster spends on each write and each query. Nodes cannot tell whom a wake-up
 * or a sync served, so it takes the queries away, then the writes, and compares.
 */
record CostMeter(Load load, WriteLoad writes, QueryLoad queries, ClusterControl cluster) {
  private static final Duration SETTLING = Duration.ofSeconds(2);
  private static final Map<String, String> METRICS =
      Map.of(
          "tallow_messages_total", "messages",
          "tallow_disk_syncs_total", "syncs",
          "tallow_timers_total", "timers",
          "tallow_allocated_bytes_total", "allocated bytes");

  /** Where a count comes from: a node, or one of its threads. */
  private record Counter(String name, String source) {}

  /** Ends the writes and the queries. A build that lacks a counter has no row for it. */
  List<Cost> measure(int seconds) throws IOException {
    read(); // A node's first scrape loads classes.
    Map<String, Double> all = rates(seconds);
    queries.multiplyBy(0);
    Map<String, Double> writing = rates(seconds);
    writes.finish();
    Map<String, Double> idle = rates(seconds);
    double writeRate = load.collectors.size();
    double queryRate = all.getOrDefault(Count.QUERIES.name(), 0.0);
    return idle.keySet().stream()
        .filter(name -> !name.equals(Count.QUERIES.name()))
        .map(name -> {
          double both = all.getOrDefault(name, Double.NaN);
          double written = writing.getOrDefault(name, Double.NaN);
          double least = idle.getOrDefault(name, Double.NaN);
          return new Cost(
              name, (written - least) / writeRate, (both - written) / queryRate, least, both);
        })
        .toList();
  }

  private Map<String, Double> rates(int seconds) throws IOException {
    Pause.sleep(SETTLING);
    long start = Clock.now();
    Map<Counter, Double> before = read();
    Clock.sleepUntil(start + seconds * Clock.SECOND);
    double elapsed = Clock.secondsSince(start);
    var rates = new TreeMap<String, Double>();
    read()
        .forEach((counter, total) ->
            rates.merge(
                counter.name(),
                (total - before.getOrDefault(counter, 0.0)) / elapsed,
                Double::sum));
    return rates;
  }

  private Map<Counter, Double> read() throws IOException {
    var totals = new ConcurrentHashMap<Counter, Double>();
    totals.put(
        new Counter(Count.QUERIES.name(), ""),
        (double) load.measurements.timeline.total(Count.QUERIES));
    for (var node : cluster.file().nodes()) {
      double millis = 1e3 * ProcessUsage.cpuSeconds(node.pid());
      totals.put(new Counter("processor ms", node.name()), millis);
      totals.put(new Counter("processor ms, " + node.role(), node.name()), millis);
      ProcessUsage.sleepsByThread(node.pid())
          .forEach(
              (thread, sleeps) -> totals.put(new Counter("wake-ups", thread), (double) sleeps));
    }
    Parallel.forEach(
        new ClusterView(load).addresses(),
        8,
        address -> {
          try (var node = new Endpoint(URI.create("http://" + address), FleetRun.CLIENT_TIMEOUT)) {
            node.get("/metrics")
                .orThrow()
                .text()
                .lines()
                .forEach(line -> {
                  String name = METRICS.get(line.split("[{ ]", 2)[0]);
                  if (name != null) {
                    totals.merge(
                        new Counter(name, address),
                        Double.parseDouble(line.substring(line.lastIndexOf(' '))),
                        Double::sum);
                  }
                });
          }
        });
    return totals;
  }
}
