package io.tallow.bench.fleet;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.management.OperatingSystemMXBean;
import io.tallow.bench.load.Cores;
import io.tallow.bench.load.Endpoint;
import io.tallow.bench.load.Gateways;
import io.tallow.check.cluster.ClusterControl;
import io.tallow.check.cluster.ClusterShape;
import io.tallow.check.cluster.LocalCluster;
import io.tallow.check.faults.PrivateNetwork;
import io.tallow.check.faults.SeparateHosts;
import io.tallow.client.GatewayOptions;
import io.tallow.client.ScratchFolder;
import java.io.IOException;
import java.io.PrintWriter;
import java.lang.management.ManagementFactory;
import java.net.URI;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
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
    boolean separate = options.faults.stream().anyMatch(fault -> fault.action().strikesLinks());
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
        ClusterControl cluster = separate ? separateHosts(scratch.path()) : cluster()) {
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

  private SeparateHosts separateHosts(Path scratch) throws IOException {
    long megabytes =
        ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize() >> 20;
    return new SeparateHosts(
        shape(),
        Objects.requireNonNullElse(folder, scratch),
        megabytes / 2,
        cores.prefix(),
        cores.count());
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
