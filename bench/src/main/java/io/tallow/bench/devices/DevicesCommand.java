package io.tallow.bench.devices;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tallow.bench.load.Clock;
import io.tallow.bench.load.Endpoint;
import io.tallow.bench.load.Gateways;
import io.tallow.bench.load.ProcessUsage;
import io.tallow.check.cluster.LocalCluster;
import io.tallow.client.ClusterFile.Node;
import io.tallow.client.GatewayOptions;
import io.tallow.client.Parallel;
import io.tallow.client.Rows;
import java.io.IOException;
import java.io.PrintWriter;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.LongAdder;
import javax.net.ssl.SSLContext;
import org.HdrHistogram.ConcurrentHistogram;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Runs many devices that each send their own small request, with no collector between. */
@Command(
    name = "devices",
    showDefaultValues = true,
    sortOptions = false,
    description =
        "Has each of many devices send one row a second to a running local cluster, and checks what is stored.")
public final class DevicesCommand implements Callable<Integer> {
  private static final int TENANTS = 10;
  private static final int SHARED_CONNECTIONS = 2_000;
  private static final Duration CLIENT_TIMEOUT = Duration.ofSeconds(30);

  @Option(
      names = "--cluster",
      required = true,
      paramLabel = "DIR",
      description = "The cluster's folder.")
  private Path folder = Path.of("");

  @Option(names = "--devices", description = "How many devices send.")
  private int count = 60_000;

  @Option(names = "--fields", description = "The fields of each row.")
  private int fields = 30;

  @Option(names = "--warm-up", paramLabel = "SECONDS", description = "Load before measuring.")
  private int warmUp = 30;

  @Option(names = "--duration", paramLabel = "SECONDS", description = "Load to measure.")
  private int duration = 30;

  @Option(names = "--on-the-tick", description = "All send at the start of each second.")
  private boolean onTheTick;

  @Option(
      names = "--shared-connections",
      description =
          "Devices share connections, as behind a proxy. Otherwise each needs an open file.")
  private boolean sharedConnections;

  @Mixin private GatewayOptions.Credentials credentials = new GatewayOptions.Credentials();

  private @Nullable SSLContext tls;

  @Override
  public Integer call() throws IOException {
    if (count < TENANTS * Device.FARM_SIZE || fields < 1 || warmUp < 0 || duration < 1) {
      throw new IllegalArgumentException(
          "--devices must be at least "
              + TENANTS * Device.FARM_SIZE
              + ", --fields and --duration at least 1, and --warm-up at least 0");
    }
    try (LocalCluster cluster = LocalCluster.attach(folder);
        Gateways shared = connect(cluster.file().http())) {
      List<URI> urls = cluster.file().http();
      String prefix = "devices_" + Clock.second() + "_";
      for (int tenant = 0; tenant < TENANTS; tenant++) {
        shared.execute("", "CREATE DATABASE " + prefix + tenant);
      }
      List<Device> devices = new ArrayList<>();
      var connections = new Semaphore(sharedConnections ? SHARED_CONNECTIONS : count, true);
      for (int number = 0; number < count; number++) {
        Gateways own =
            sharedConnections ? shared : connect(List.of(urls.get(number % urls.size())));
        devices.add(new Device(number, prefix + tenantOf(number), fields, own, connections));
      }
      var out = new PrintWriter(System.out, true, UTF_8);
      measure(devices, cluster.file().nodes(), out);
      boolean passed = holdsAllRows(shared, prefix, devices, out);
      out.println(passed ? "PASSED" : "FAILED");
      return passed ? 0 : 1;
    }
  }

  private static int tenantOf(int device) {
    return device / Device.FARM_SIZE % TENANTS;
  }

  private Gateways connect(List<URI> urls) throws IOException {
    tls = tls == null ? credentials.tls() : tls;
    List<Endpoint> endpoints = new ArrayList<>();
    for (URI url : urls) {
      endpoints.add(new Endpoint(url, CLIENT_TIMEOUT, credentials.token(), tls));
    }
    return new Gateways(endpoints);
  }

  private void measure(List<Device> devices, List<Node> nodes, PrintWriter out) throws IOException {
    long start = (Clock.second() + 2 + warmUp) * Clock.SECOND;
    var micros = new ConcurrentHistogram(3);
    // It includes rows of the warm-up, if the devices are behind.
    var acknowledged = new LongAdder();
    var phases = new SplittableRandom(1);
    List<Future<Device>> running = new ArrayList<>();
    for (Device device : devices) {
      long phase = onTheTick ? 0 : phases.nextLong(Clock.SECOND);
      running.add(
          Parallel.start(() -> {
            for (int second = -warmUp; second < duration; second++) {
              long took = device.send(start + second * Clock.SECOND + phase);
              acknowledged.add(Clock.now() >= start ? 1 : 0);
              if (second >= 0) {
                micros.recordValue(took);
              }
            }
            return device;
          }));
    }
    Clock.sleepUntil(start);
    Map<String, Double> before = secondsByRole(nodes);
    Parallel.results(running);
    double elapsed = Math.max(duration, Clock.secondsSince(start));
    out.printf(
        Locale.ROOT,
        "%,d writes in %.1f s: p50 %.1f ms, p99 %.1f ms, worst %.1f ms%n",
        acknowledged.sum(),
        elapsed,
        micros.getValueAtPercentile(50) / 1e3,
        micros.getValueAtPercentile(99) / 1e3,
        micros.getMaxValue() / 1e3);
    secondsByRole(nodes)
        .forEach((role, seconds) -> {
          double used = seconds - before.getOrDefault(role, 0.0);
          out.printf(
              Locale.ROOT,
              "%s: %.2f cores, %.0f µs a write%n",
              role,
              used / elapsed,
              used * 1e6 / acknowledged.doubleValue());
        });
  }

  private static Map<String, Double> secondsByRole(List<Node> nodes) {
    Map<String, Double> seconds = new TreeMap<>();
    nodes.forEach(
        node -> seconds.merge(node.role(), ProcessUsage.cpuSeconds(node.pid()), Double::sum));
    return seconds;
  }

  private boolean holdsAllRows(
      Gateways gateways, String prefix, List<Device> devices, PrintWriter out) throws IOException {
    long[] rows = new long[TENANTS];
    long[] sums = new long[TENANTS];
    for (int number = 0; number < count; number++) {
      rows[tenantOf(number)] += warmUp + duration;
      sums[tenantOf(number)] += devices.get(number).sumOfCounts();
    }
    boolean holdsAll = true;
    for (int tenant = 0; tenant < TENANTS; tenant++) {
      Rows stored =
          gateways.execute(
              prefix + tenant, "SELECT count(*), sum(revolutions)::bigint FROM readings");
      if (stored.integer(0, 0) != rows[tenant] || stored.integer(0, 1) != sums[tenant]) {
        out.printf(
            Locale.ROOT,
            "%s%d was sent %d rows with a sum of %d, but holds %s%n",
            prefix,
            tenant,
            rows[tenant],
            sums[tenant],
            stored.rows());
        holdsAll = false;
      }
    }
    return holdsAll;
  }
}
