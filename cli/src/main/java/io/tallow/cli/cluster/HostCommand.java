package io.tallow.cli.cluster;

import io.tallow.cli.common.ConfigFile;
import io.tallow.cli.common.Units;
import io.tallow.cli.server.NetworkOptions;
import io.tallow.cli.server.NodeKind;
import io.tallow.cli.server.SharedOptions;
import io.tallow.client.Pause;
import io.tallow.wire.Address;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Runs one machine's share of a cluster, and restarts any of its nodes that stops. */
@Command(
    name = "host",
    description = {
      "Start and supervise this machine's nodes, sized to its memory and cores.",
      "It runs a coordinator too if --address is among --coordinators. `tallow cluster status`,"
          + " `restart` and `roll` work on its folder."
    },
    defaultValueProvider = ConfigFile.class,
    sortOptions = false,
    abbreviateSynopsis = true,
    footerHeading = "%nExample:%n",
    footer = {
      "  tallow host --dir /var/lib/tallow --address db1 \\",
      "      --coordinators db1:4100,db2:4100,db3:4100 --credentials /etc/tallow/credentials"
    })
public final class HostCommand implements Callable<Integer> {
  private static final Logger LOG = LoggerFactory.getLogger(HostCommand.class);
  private static final Duration CHECK_PERIOD = Duration.ofMillis(500);

  /** A node that keeps failing is started no more often than this. */
  private static final Duration RESTART_GAP = Duration.ofSeconds(5);

  /** A node that stops this soon after a restart is taken to have failed to start. */
  private static final Duration SHORT_LIFE = Duration.ofSeconds(20);

  private static final int CORES_PER_STORAGE_NODE = 4;

  @Mixin ClusterFolder folder = new ClusterFolder();
  @Mixin NetworkOptions network = new NetworkOptions();

  @Option(
      names = "--storage",
      paramLabel = "N",
      description = "Storage nodes. Default: one for every 4 cores.")
  @Nullable Integer storage;

  @Option(names = "--disk", paramLabel = "N", description = "Disk nodes. Default: 1.")
  @Nullable Integer disks;

  @Option(
      names = "--gateways",
      paramLabel = "N",
      description = "Gateways. The first one's HTTP port is --port. Default: 1.")
  @Nullable Integer gateways;

  @Option(
      names = "--arbiter",
      description =
          "Run the cluster's arbiter here. Give it to one host that shares no rack with a coordinator.")
  boolean arbiter;

  @Option(
      names = "--memory",
      paramLabel = "SIZE",
      converter = Units.ToMegabytes.class,
      description =
          "What all nodes may use together, such as 32g. Default: three quarters of the machine's.")
  @Nullable Long memoryMegabytes;

  @Mixin SharedOptions shared = new SharedOptions();

  @Option(names = ConfigFile.OPTION, paramLabel = "FILE", description = ConfigFile.DESCRIPTION)
  @Nullable Path config;

  private final Map<String, Long> restartedAt = new HashMap<>();
  private boolean stopping;

  /** The layout, for as long as the file cannot take it. */
  private @Nullable Layout unrecorded;

  @Override
  public Integer call() throws IOException {
    shared.check(network.listen());
    shared.nodeCredentials();
    Files.createDirectories(folder.path());
    try (var _ = new Supervisor(folder).become()) {
      Layout layout = start(this::plan, _ -> true, HostCommand::newerOrOwn);
      Runtime.getRuntime().addShutdownHook(new Thread(this::stop));
      LOG.info(
          "supervising {}; their logs are in {}",
          layout.nodes().stream().map(Member::name).toList(),
          folder.path().resolve("logs"));
      HostCache.buildSoon(folder, layout);
      while (true) {
        Pause.sleep(CHECK_PERIOD);
        layout = restartStopped(layout);
        layout.nodes().forEach(node -> NodeLog.rotateIfLarge(folder.log(node)));
      }
    }
  }

  /**
   * The cluster may have turned on what only a later release speaks, and the service may still name
   * this one. An earlier release is one that the operator has left by changing the service.
   */
  private static Release newerOrOwn(Member node) {
    Release release = node.newerOrOwnRelease();
    if (!release.equals(Release.own())) {
      LOG.info("{} stays on the newer {}", node.name(), release.jar());
    }
    return release;
  }

  /** Nodes must run on a full disk too, or nothing could free it. */
  private synchronized Layout start(
      ClusterFolder.Change change, Predicate<Member> chosen, Function<Member, Release> release)
      throws IOException {
    try {
      Layout layout = folder.start(change, chosen, release);
      unrecorded = null;
      return layout;
    } catch (ClusterFolder.Unrecorded failure) {
      if (unrecorded == null) {
        LOG.warn("{}; trying again while the nodes run", failure.getMessage());
      }
      unrecorded = failure.layout;
      return failure.layout;
    }
  }

  private synchronized Layout current() throws IOException {
    return unrecorded != null ? folder.locate(unrecorded) : folder.read();
  }

  Layout plan(Optional<Layout> current) throws IOException {
    List<Address> coordinators = network.coordinators();
    List<Member> existing = withoutMoved(current.map(Layout::nodes).orElse(List.of()));
    var planner = new Planner(existing, network.port());
    if (planner.count(NodeKind.COORDINATOR) == 0) {
      for (int position = 0; position < coordinators.size(); position++) {
        if (coordinators.get(position).host().equals(network.address())) {
          planner.add(
              NodeKind.coordinatorName(position),
              NodeKind.COORDINATOR,
              network.host(),
              coordinators.get(position).port());
        }
      }
    }
    int standardStorage =
        Math.ceilDiv(Runtime.getRuntime().availableProcessors(), CORES_PER_STORAGE_NODE);
    grow(planner, NodeKind.GATEWAY, gateways, existing.isEmpty() ? 1 : 0);
    grow(planner, NodeKind.DISK, disks, existing.isEmpty() ? 1 : 0);
    grow(planner, NodeKind.STORAGE, storage, existing.isEmpty() ? standardStorage : 0);
    if (arbiter) {
      if (coordinators.size() != 3 || planner.count(NodeKind.COORDINATOR) > 0) {
        throw new IllegalArgumentException(
            "--arbiter needs three coordinators, all on other hosts");
      }
      planner.addArbiter(network.host());
    }
    planner.setHost(network.host());
    planner.setRacks(_ -> network.rack());
    List<Member> nodes = planner.nodes();
    Planner.checkPortsAreFree(nodes.subList(existing.size(), nodes.size()), network.listen());
    // Nodes outlive a supervisor that was killed, and would make one machine count as two hosts.
    ClusterFolder.stop(
        existing.stream().filter(node -> !node.host().equals(network.host())).toList());
    long memory = Objects.requireNonNullElse(memoryMegabytes, JvmSizing.machineMegabytes() * 3 / 4);
    return new Layout(
        nodes, network.address(), network.listen(), coordinators, memory, shared.arguments());
  }

  /** A coordinator that the list puts elsewhere would refuse to start here, again and again. */
  private List<Member> withoutMoved(List<Member> nodes) throws IOException {
    Predicate<Member> hasMoved =
        node ->
            node.kind() == NodeKind.COORDINATOR
                && !network.coordinators().contains(new Address(network.address(), node.port()));
    List<Member> moved = nodes.stream().filter(hasMoved).toList();
    moved.forEach(node ->
        LOG.warn("{} no longer runs here, since --coordinators lacks its address", node.name()));
    ClusterFolder.stop(moved);
    return nodes.stream().filter(hasMoved.negate()).toList();
  }

  private void grow(Planner planner, NodeKind kind, @Nullable Integer given, int standard) {
    int wanted = given != null ? given : Math.max(standard, planner.count(kind));
    planner.grow(kind, wanted, network.host() + "-", _ -> network.host());
  }

  private synchronized Layout restartStopped(Layout known) throws IOException {
    if (!stopping && unrecorded != null) {
      start(_ -> current(), _ -> false, HostCommand::newerOrOwn);
    }
    if (stopping || known.nodes().stream().allMatch(Member::running)) {
      return known;
    }
    // A command of an earlier release may have started it already, so the file has the last word.
    Layout layout = current();
    long now = System.nanoTime();
    // Of the nodes that are due. They start in one go, so that the order of need holds.
    Map<String, Boolean> failedToStart = new HashMap<>();
    for (Member node : layout.nodes()) {
      Long last = restartedAt.get(node.name());
      if (!node.running() && (last == null || now - last > RESTART_GAP.toNanos())) {
        restartedAt.put(node.name(), now);
        LOG.warn("{}; starting it again", folder.stopped(node).getMessage());
        failedToStart.put(node.name(), last != null && now - last < SHORT_LIFE.toNanos());
      }
    }
    if (!failedToStart.isEmpty()) {
      try {
        return start(
            _ -> current(),
            node -> failedToStart.containsKey(node.name()),
            node -> afterStop(node, failedToStart.getOrDefault(node.name(), false)));
      } catch (IOException failure) {
        LOG.error("cannot start all of {}: {}", failedToStart.keySet(), failure.toString());
      }
    }
    return layout;
  }

  private synchronized void stop() {
    stopping = true;
    try {
      ClusterFolder.stop(current().nodes());
    } catch (IOException failure) {
      LOG.error("cannot stop the nodes: {}", failure.toString());
    }
  }

  /** A coordinator that is too old for its state stops by itself, and may leave nobody to ask. */
  private static Release afterStop(Member stopped, boolean failedToStart) {
    return failedToStart && stopped.wentBack()
        ? stopped.newerOrOwnRelease()
        : Release.of(stopped.command()).orElseGet(Release::own);
  }
}
