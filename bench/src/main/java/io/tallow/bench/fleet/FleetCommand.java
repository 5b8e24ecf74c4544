package io.tallow.bench.fleet;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.management.OperatingSystemMXBean;
import io.tallow.bench.load.Cores;
import io.tallow.bench.load.Endpoint;
import io.tallow.bench.load.Gateways;
import io.tallow.check.cluster.ClusterControl;
import io.tallow.check.cluster.ClusterShape;
import io.tallow.check.cluster.LocalCluster;
import io.tallow.check.cluster.SupervisedHosts;
import io.tallow.check.cluster.SupervisedHosts.Site;
import io.tallow.check.faults.PrivateNetwork;
import io.tallow.check.faults.SeparateHosts;
import io.tallow.client.GatewayOptions;
import io.tallow.client.Ports;
import io.tallow.client.ScratchFolder;
import java.io.IOException;
import java.io.PrintWriter;
import java.lang.management.ManagementFactory;
import java.net.URI;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** Runs the reference load. */
@Command(
    name = "fleet",
    showDefaultValues = true,
    sortOptions = false,
    description = "Runs the reference load, checks every answer, and measures blind time.",
    footer = {
      "%nExamples:",
      "  tallow bench fleet --scale 0.05 --fault kill:storage",
      "  tallow bench fleet --fault kill:host,stall:storage --repeat 20",
      "  tallow bench fleet --scale 0.5 --pin 0-7 --peak --fault freeze,surge,blackout",
      "  tallow bench fleet --url http://a:4000,http://b:4000 --shard 0/2 --out 0.json"
    })
public final class FleetCommand implements Callable<Integer> {
  @Mixin private FleetOptions options = new FleetOptions();

  @Option(names = "--out", paramLabel = "FILE", description = "Save the result as JSON.")
  private @Nullable Path resultFile;

  @Option(names = "--url", split = ",", description = "Use these gateways, and start no cluster.")
  private List<URI> urls = new ArrayList<>();

  @Mixin private GatewayOptions.Credentials credentials = new GatewayOptions.Credentials();

  @Option(names = "--cluster", paramLabel = "DIR", description = "Use this running local cluster.")
  private @Nullable Path running;

  @Option(names = "--dir", description = "Start the cluster in this folder, and keep its data.")
  private @Nullable Path folder;

  @Option(names = "--port", description = "The first port. 0 picks free ones.")
  private int port;

  @Option(names = "--storage", description = "Storage nodes to start. By default 80 at scale 1.")
  private @Nullable Integer storage;

  @Option(names = "--disk", description = "Disk nodes to start. By default 8 at scale 1.")
  private @Nullable Integer disks;

  @Option(names = "--gateways", description = "Gateways to start. By default 8 at scale 1.")
  private @Nullable Integer gateways;

  @Option(names = "--hosts", description = "Host labels to use. By default one for each disk node.")
  private @Nullable Integer hosts;

  @Option(
      names = "--build",
      paramLabel = "LAUNCHER",
      description = "Start the cluster with another build's bin/tallow.")
  private @Nullable Path build;

  @Option(
      names = "--pin",
      paramLabel = "CORES",
      description = "Keep the nodes on these cores, such as 0-7. Run the generator on others.")
  private @Nullable String pin;

  @Option(
      names = "--own-cores",
      description = "Divide the cores of --pin among the hosts, and run `tallow host` on each.")
  private boolean ownCores;

  @Option(
      names = "--memory",
      paramLabel = "GB",
      description =
          "What the nodes may use together, with --own-cores or faults of links. By default half of the machine's.")
  private @Nullable Integer gigabytes;

  private Cores cores = Cores.all();

  @Spec private @Nullable CommandSpec spec;

  @Override
  public Integer call() throws IOException, InterruptedException {
    options.fleet(); // Refuses bad options before anything starts.
    if (!urls.isEmpty() && !options.faults.stream().allMatch(fault -> fault.action().isLoad())) {
      throw new IllegalArgumentException(
          "--fault needs a local cluster. With --url, give --outside-faults, make the faults yourself,"
              + " and pass their times to `tallow bench report`");
    }
    if (!urls.isEmpty() && options.counts) {
      throw new IllegalArgumentException("--counts needs a local cluster");
    }
    if (!urls.isEmpty()) {
      return run(urls, null);
    }
    if (pin != null) {
      cores = Cores.parse(pin);
      options.cores = cores.count();
    }
    if (ownCores && (pin == null || running != null)) {
      throw new IllegalArgumentException("--own-cores needs --pin, and a cluster of its own");
    }
    boolean separate = options.faults.stream().anyMatch(fault -> fault.action().strikesLinks());
    if (gigabytes != null && (gigabytes < 1 || !(ownCores || separate))) {
      throw new IllegalArgumentException(
          "--memory must be at least 1, and goes only with --own-cores or faults of links");
    }
    if (separate && !PrivateNetwork.isEntered()) {
      if (running != null || !PrivateNetwork.isAvailable()) {
        throw new IllegalArgumentException(
            "faults of links need a cluster of their own, network namespaces, ip and nft");
      }
      return PrivateNetwork.repeatInside(Objects.requireNonNull(spec));
    }
    if (build != null) {
      System.setProperty("tallow.launcher", build.toAbsolutePath().toString());
    }
    try (var scratch = new ScratchFolder("tallow-hosts");
        ClusterControl cluster =
            separate || ownCores
                ? hosts(Objects.requireNonNullElse(folder, scratch.path()), separate)
                : cluster()) {
      return run(cluster.file().http(), cluster);
    }
  }

  private int run(List<URI> addresses, @Nullable ClusterControl cluster) throws IOException {
    var out = new PrintWriter(System.out, true, UTF_8);
    var endpoints = new ArrayList<Endpoint>();
    for (URI url : addresses) {
      endpoints.add(
          new Endpoint(url, FleetRun.CLIENT_TIMEOUT, credentials.token(), credentials.tls()));
    }
    endpoints.getFirst().get("/ping"); // A wrong URL fails here, and not after many retries.
    try (var all = new Gateways(endpoints);
        var run = new FleetRun(options, all, cluster, out)) {
      run.start();
      run.measureSteadyLoad();
      run.disturb();
      FleetResult result = run.finish();
      if (resultFile != null) {
        result.write(resultFile);
      }
      var report = new FleetReport(List.of(result), List.of());
      report.print(out);
      return report.passed() ? 0 : 1;
    }
  }

  private LocalCluster cluster() throws IOException {
    if (running != null) {
      return LocalCluster.attach(running, cores.prefix());
    }
    return folder == null
        ? LocalCluster.start(shape(), port, cores.prefix())
        : LocalCluster.start(shape(), folder, port, cores.prefix());
  }

  private SupervisedHosts hosts(Path where, boolean separate) throws IOException {
    ClusterShape shape = shape();
    long machine =
        ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize() >> 20;
    long megabytes = gigabytes == null ? machine / 2 : gigabytes * 1024L;
    List<List<String>> prefixes = prefixes(shape.hosts());
    if (separate) {
      return new SeparateHosts(shape, where, megabytes, prefixes);
    }
    // All of 127/8 leads to this machine, so every host can have the same ports.
    List<Site> sites =
        IntStream.range(0, shape.hosts())
            .mapToObj(slot -> new Site("127.0.0." + (slot + 1), prefixes.get(slot)))
            .toList();
    int first = port != 0 ? port : Ports.freeRange(SupervisedHosts.PORTS);
    return new SupervisedHosts(shape, where, first, megabytes, sites);
  }

  /** For each host, the words before its commands. */
  private List<List<String>> prefixes(int hostCount) {
    if (ownCores) {
      return Cores.divide(Objects.requireNonNull(pin), hostCount).stream()
          .map(Cores::prefix)
          .toList();
    }
    // A supervisor sizes its nodes for the cores that it sees.
    var shared = new ArrayList<>(cores.prefix());
    shared.add("env");
    shared.add(
        "JDK_JAVA_OPTIONS=-XX:ActiveProcessorCount=" + Math.max(2, cores.count() / hostCount));
    return Collections.nCopies(hostCount, shared);
  }

  private ClusterShape shape() {
    int diskNodes = scaled(disks, 8, 4);
    return new ClusterShape(
        3,
        diskNodes,
        scaled(storage, 80, 3),
        scaled(gateways, 8, 2),
        Objects.requireNonNullElse(hosts, diskNodes));
  }

  private int scaled(@Nullable Integer given, int atScaleOne, int least) {
    return given != null ? given : (int) Math.max(least, Math.round(atScaleOne * options.scale));
  }
}
