package io.tallow.cli.cluster;

import static java.util.stream.Collectors.toSet;

import io.tallow.cli.common.ConfigFile;
import io.tallow.cli.common.Units;
import io.tallow.cli.server.NetworkOptions;
import io.tallow.cli.server.NodeKind;
import io.tallow.cli.server.SharedOptions;
import io.tallow.disk.DiskSettings;
import java.io.File;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.StringJoiner;
import java.util.concurrent.Callable;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.IDefaultValueProvider;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.ArgSpec;
import picocli.CommandLine.Model.OptionSpec;
import picocli.CommandLine.Option;

/** Starts a whole cluster on this machine. */
@Command(
    name = "up",
    description = {
      "Start one process per node, return once they serve, and leave them running.",
      "On an existing folder it starts that cluster with its data, and adds nodes if asked for more."
    },
    defaultValueProvider = UpCommand.SharedVariables.class,
    sortOptions = false,
    abbreviateSynopsis = true,
    footerHeading = "%nExample:%n",
    footer = "  tallow cluster up --dir /tmp/tallow --storage 6 --disk 4 --gateways 2")
final class UpCommand implements Callable<Integer> {
  private static final int NODES_WORTH_OPTIMIZING = 32;

  @Mixin ClusterFolder folder = new ClusterFolder();

  @Option(names = "--storage", paramLabel = "N", description = "Storage nodes. Default: 3.")
  @Nullable Integer storage;

  @Option(names = "--disk", paramLabel = "N", description = "Disk nodes. Default: 3.")
  @Nullable Integer disks;

  @Option(names = "--gateways", paramLabel = "N", description = "Gateways. Default: 1.")
  @Nullable Integer gateways;

  @Option(
      names = "--coordinators",
      paramLabel = "N",
      description = "Coordinators: 1 or 3. Default: 3.")
  @Nullable Integer coordinators;

  @Option(
      names = "--arbiter",
      negatable = true,
      description =
          "A fourth voter beside three coordinators. Default: in a new cluster of four or more hosts, or racks if it has any.")
  @Nullable Boolean arbiter;

  @Option(
      names = "--hosts",
      paramLabel = "N",
      description =
          "Host labels to spread the nodes over. Default: one per disk node, and at least 3.")
  @Nullable Integer hosts;

  @Option(
      names = "--racks",
      paramLabel = "N",
      description = "Rack labels to spread the hosts over. Default: none.")
  @Nullable Integer racks;

  @Option(
      names = "--port",
      paramLabel = "P",
      converter = Units.ToPort.class,
      description = "The first port, and the first gateway's for HTTP. Default: 4000.")
  @Nullable Integer port;

  @Option(
      names = "--memory",
      paramLabel = "SIZE",
      converter = Units.ToMegabytes.class,
      description = "What all nodes may use together, such as 32g. Default: half of the machine's.")
  @Nullable Long memoryMegabytes;

  @Option(
      names = Images.OPTION,
      paramLabel = "DIR",
      description =
          "Start from images of warm JVMs in this folder, and make those that it lacks first. Default: none.")
  @Nullable Path images;

  @Mixin SharedOptions shared = new SharedOptions();

  /**
   * Only the images and the shared options have variables here: TALLOW_COORDINATORS is a list, not
   * a number.
   */
  static final class SharedVariables implements IDefaultValueProvider {
    private final Set<String> shared = SharedOptions.names();

    @Override
    public @Nullable String defaultValue(ArgSpec argument) {
      return argument instanceof OptionSpec option
              && (shared.contains(option.longestName())
                  || option.longestName().equals(Images.OPTION))
          ? System.getenv(ConfigFile.variable(option.longestName()))
          : null;
    }
  }

  @Override
  public Integer call() throws IOException {
    shared.check(NetworkOptions.LOOPBACK);
    List<String> alreadyRunning = new ArrayList<>();
    List<String> onRecord = new ArrayList<>();
    Layout layout;
    try {
      layout =
          folder.startOnFreePorts(
              current -> {
                for (Member node : current.map(Layout::nodes).orElse(List.of())) {
                  onRecord.add(node.name());
                  if (node.running()) {
                    alreadyRunning.add(node.name());
                  }
                }
                Layout planned = plan(current);
                if (current.isPresent()
                    && planned.withRole(NodeKind.ARBITER).size()
                        > current.get().withRole(NodeKind.ARBITER).size()) {
                  requireRunningForArbiter(current.get());
                }
                if (planned.nodes().size() >= NODES_WORTH_OPTIMIZING) {
                  StartCache.installedWith(Release.own(), NodeLauncher.mostUseZgc(planned))
                      .buildIfPossible();
                }
                if (images != null) {
                  new Images(folder, planned, Release.own()).keepIn(images);
                }
                return planned;
              },
              _ -> true);
    } catch (ClusterFolder.Unrecorded failure) {
      // No later command would find a node that the file does not name.
      List<Member> added = allBut(onRecord, failure.layout);
      ClusterFolder.stop(added);
      throw new IOException(failure.getMessage() + whatRuns(failure.layout, added), failure);
    }
    try (var health = new Health(folder, layout)) {
      health.awaitServing(layout.nodes());
    } catch (IOException failure) {
      Optional<String> advice = adviceIfRunning(layout);
      if (advice.isPresent()) {
        // Some tables may serve, and only a running cluster can drop or restore the others.
        throw new IOException(failure.getMessage() + "; " + advice.get(), failure);
      }
      ClusterFolder.stop(allBut(alreadyRunning, layout));
      throw failure;
    }
    System.out.printf("%d nodes are serving from %s%n", layout.nodes().size(), folder.path());
    System.out.println("HTTP:       " + String.join(" ", layout.http()));
    System.out.println("PostgreSQL: " + String.join(" ", layout.postgres()));
    return 0;
  }

  private static List<Member> allBut(List<String> names, Layout layout) {
    return layout.nodes().stream().filter(node -> !names.contains(node.name())).toList();
  }

  private static String whatRuns(Layout layout, List<Member> added) {
    List<String> running =
        layout.nodes().stream().filter(Member::running).map(Member::name).toList();
    if (running.isEmpty()) {
      return "; no node is running";
    }
    return (added.isEmpty() ? "" : "; no node was added")
        + "; these nodes are left running, until `tallow cluster down`: "
        + String.join(", ", running);
  }

  /** Returns nothing unless every node runs and there is a leader. */
  private Optional<String> adviceIfRunning(Layout layout) {
    if (!layout.nodes().stream().allMatch(Member::running)) {
      return Optional.empty();
    }
    var advice = new StringJoiner("; ");
    try (var health = new Health(folder, layout)) {
      ClosedRegions.describe(health.regions())
          .ifPresent(closed ->
              advice.add(
                  closed + " (if their rows are lost, drop those tables and restore a backup)"));
    } catch (IOException noLeader) {
      return Optional.empty();
    }
    for (Member disk : layout.withRole(NodeKind.DISK)) {
      if (new File(disk.dir()).getUsableSpace() < DiskSettings.DEFAULTS.reserveBytes()) {
        advice.add("the disk of " + disk.name() + " is full");
      }
    }
    return Optional.of(advice.add("the nodes are left running").toString());
  }

  Layout plan(Optional<Layout> current) throws IOException {
    List<Member> existing = current.map(Layout::nodes).orElse(List.of());
    int firstPort =
        existing.stream()
            .mapToInt(Member::port)
            .min()
            .orElse(Objects.requireNonNullElse(port, 4000));
    if (port != null && port != firstPort) {
      throw new IllegalArgumentException(
          "this cluster's ports start at " + firstPort + ", and cannot change");
    }
    var planner = new Planner(existing, firstPort);
    int diskCount = wanted(planner, NodeKind.DISK, disks, 3);
    int hostCount =
        hosts != null ? hosts : existing.isEmpty() ? Math.max(3, diskCount) : hostsOf(existing);
    int coordinatorCount = wanted(planner, NodeKind.COORDINATOR, coordinators, 3);
    if (hostCount < 1) {
      throw new IllegalArgumentException("--hosts must be at least 1");
    }
    if (existing.isEmpty()
        ? coordinatorCount != 1 && coordinatorCount != 3
        : coordinatorCount != planner.count(NodeKind.COORDINATOR)) {
      throw new IllegalArgumentException("--coordinators must be 1 or 3, and cannot change later");
    }
    IntFunction<String> host = index -> hostName(index % hostCount);
    planner.grow(NodeKind.GATEWAY, wanted(planner, NodeKind.GATEWAY, gateways, 1), "", host);
    planner.grow(NodeKind.COORDINATOR, coordinatorCount, "", host);
    planner.grow(NodeKind.DISK, diskCount, "", host);
    planner.grow(NodeKind.STORAGE, wanted(planner, NodeKind.STORAGE, storage, 3), "", host);
    boolean hasRoom = coordinatorCount == 3 && hostCount >= 4 && rackCount(existing) != 3;
    if (arbiter != null && arbiter && !hasRoom) {
      throw new IllegalArgumentException(
          "an arbiter needs three coordinators, and a fourth host or rack");
    }
    if (arbiter != null && !arbiter && planner.count(NodeKind.ARBITER) > 0) {
      throw new IllegalArgumentException(
          "this cluster has an arbiter, and the coordinators count on its vote");
    }
    if (arbiter != null ? arbiter : hasRoom && existing.isEmpty()) {
      planner.addArbiter(hostName(3));
    }
    spreadOverRacks(planner, existing, hostCount);

    List<Member> nodes = planner.nodes();

    int mostCopies = hostsOf(nodes.stream().filter(node -> node.kind() == NodeKind.DISK).toList());
    List<String> options =
        new ArrayList<>(
            current.map(Layout::options).orElse(List.of("--copies=" + Math.min(3, mostCopies))));
    // A repeated option would otherwise add to what the cluster had before.
    Set<String> given = shared.arguments().stream().map(UpCommand::nameOf).collect(toSet());
    options.removeIf(option -> given.contains(nameOf(option)));
    options.addAll(shared.arguments());
    SharedOptions merged = SharedOptions.parse(options);
    if (merged.copies() > mostCopies) {
      throw new IllegalArgumentException(
          merged.copies() + " copies need disk nodes on as many hosts");
    }
    if (existing.stream().anyMatch(Member::running)
        && merged.copies() != current.orElseThrow().shared().copies()) {
      throw new IllegalArgumentException(
          "running nodes keep their --copies; to change it, run `tallow cluster down` first");
    }
    Planner.checkPortsAreFree(
        nodes.subList(existing.size(), nodes.size()), NetworkOptions.LOOPBACK);
    return new Layout(
        nodes,
        NetworkOptions.LOOPBACK,
        NetworkOptions.LOOPBACK,
        planner.coordinators(NetworkOptions.LOOPBACK),
        memoryMegabytes != null
            ? memoryMegabytes
            : current.map(Layout::memoryMegabytes).orElse(JvmSizing.machineMegabytes() / 2),
        merged.arguments());
  }

  private void spreadOverRacks(Planner planner, List<Member> existing, int hostCount) {
    long count = rackCount(existing);
    if (racks != null && (racks < 0 || racks > hostCount)) {
      throw new IllegalArgumentException("--racks must be from 0 to the " + hostCount + " hosts");
    }
    Map<String, String> byHost = new HashMap<>();
    for (int index = 0; count > 0 && index < Math.max(hostCount, hostsOf(existing)); index++) {
      byHost.put(hostName(index), "rack-" + (index % count + 1));
    }
    planner.setRacks(node -> byHost.get(node.host()));
  }

  private long rackCount(List<Member> existing) {
    return racks != null
        ? racks
        : existing.stream().map(Member::rack).filter(Objects::nonNull).distinct().count();
  }

  private void requireRunningForArbiter(Layout layout) throws IOException {
    if (layout.nodes().stream().noneMatch(Member::running)) {
      throw new IOException("an arbiter joins only a running cluster");
    }
    try (var health = new Health(folder, layout)) {
      health.checkUpgrade();
    }
  }

  private static String hostName(int index) {
    return "host-" + (index + 1);
  }

  private static int wanted(Planner planner, NodeKind kind, @Nullable Integer given, int standard) {
    if (given != null && given < 1) {
      throw new IllegalArgumentException("a cluster needs at least one " + kind + " node");
    }
    return given != null ? given : planner.count(kind) > 0 ? planner.count(kind) : standard;
  }

  private static int hostsOf(List<Member> nodes) {
    return (int) nodes.stream().map(Member::host).distinct().count();
  }

  private static String nameOf(String option) {
    return option.split("=", 2)[0];
  }
}
