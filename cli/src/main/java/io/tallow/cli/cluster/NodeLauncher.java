package io.tallow.cli.cluster;

import io.tallow.cli.common.ConfigFile;
import io.tallow.cli.server.NetworkOptions;
import io.tallow.cli.server.NodeKind;
import io.tallow.cli.server.ServerCommand;
import io.tallow.cli.server.SharedOptions;
import io.tallow.client.Pause;
import io.tallow.wire.Address;
import java.io.BufferedReader;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Starts a node as a process that outlives this one. */
final class NodeLauncher {
  /**
   * Starts a command in its own process group, where signals meant for its starter miss it. A
   * session would do that too, but Linux shares the processors equally among sessions, and a
   * gateway would get no more than an idle node's compiler.
   */
  private static final String DETACH = "set -m; \"$@\" </dev/null >>\"$0\" 2>&1 & echo $!";

  private static final List<String> OPTION_VARIABLES =
      Stream.concat(
              Stream.of(ConfigFile.OPTION, NetworkOptions.RACK), SharedOptions.names().stream())
          .map(ConfigFile::variable)
          .toList();

  private NodeLauncher() {}

  static Member launch(Layout layout, Member node, Release release, ClusterFolder cluster)
      throws IOException {
    Path folder = cluster.data(node);
    Path log = cluster.log(node);
    List<String> jvm = jvm(layout, node.kind(), release, cluster);
    List<String> command = new ArrayList<>(jvm);
    command.addAll(arguments(layout, node, folder));

    NodeLog.rotateIfLarge(log);
    List<String> detached = new ArrayList<>(List.of("bash", "-c", DETACH, log.toString()));
    int niceness = JvmSizing.niceness(layout, node.kind());
    if (niceness > 0) {
      detached.addAll(List.of("nice", "-n", Integer.toString(niceness)));
    }
    var builder = new ProcessBuilder(detached).redirectError(Redirect.DISCARD);
    new Images(cluster, layout, release).useIfKept(builder, node, jvm);
    builder.command().addAll(command);
    // The layout alone decides, whichever shell a node is restarted from.
    builder.environment().keySet().removeAll(OPTION_VARIABLES);
    limitArenas(builder);
    long pid = start(builder);
    var started =
        new Member(
            node.name(),
            node.role(),
            node.host(),
            node.rack(),
            pid,
            folder.toString(),
            node.port(),
            command);
    Pause.until(
        node.name() + " to show its command line",
        Duration.ofSeconds(30),
        () -> started.running() || !isStarting(pid));
    return started;
  }

  /** A node's command line, without its arguments. */
  static List<String> jvm(Layout layout, NodeKind kind, Release release, ClusterFolder cluster) {
    List<String> flags = jvmFlags(layout, kind);
    StartCache cache = HostCache.choose(cluster, release, flags.contains(JvmSizing.ZGC));
    flags.addAll(0, cache.flags(kind));
    return release.command(flags);
  }

  /** Otherwise glibc keeps a pool of memory for nearly every thread. */
  static void limitArenas(ProcessBuilder builder) {
    builder.environment().putIfAbsent("MALLOC_ARENA_MAX", "2");
  }

  private static long start(ProcessBuilder detacher) throws IOException {
    try (BufferedReader output = detacher.start().inputReader()) {
      String pid = output.readLine();
      if (pid == null) {
        throw new IOException("bash could not start a node");
      }
      return Long.parseLong(pid);
    }
  }

  /** A process that has ended may linger, but without a command. */
  private static boolean isStarting(long pid) {
    return ProcessHandle.of(pid).flatMap(process -> process.info().command()).isPresent();
  }

  /** The next release must take these, since this one's supervisor will start its nodes. */
  static List<String> arguments(Layout layout, Member node, Path folder) {
    List<String> arguments = new ArrayList<>();
    arguments.addAll(
        List.of(
            "server",
            "--dir=" + folder,
            "--role=" + node.role(),
            "--name=" + node.name(),
            "--host=" + node.host(),
            "--address=" + layout.address(),
            "--listen=" + layout.listen(),
            "--port=" + node.port(),
            "--coordinators="
                + layout.coordinators().stream()
                    .map(Address::toString)
                    .collect(Collectors.joining(","))));
    if (node.rack() != null) {
      arguments.add(NetworkOptions.RACK + "=" + node.rack());
    }
    if (node.kind() == NodeKind.COORDINATOR
        && layout.nodes().stream().anyMatch(other -> !other.host().equals(node.host()))) {
      arguments.add(ServerCommand.ONE_MACHINE);
    }
    arguments.addAll(layout.options());
    return arguments;
  }

  static boolean mostUseZgc(Layout layout) {
    long count =
        layout.nodes().stream()
            .filter(node -> jvmFlags(layout, node.kind()).contains(JvmSizing.ZGC))
            .count();
    return 2 * count >= layout.nodes().size();
  }

  private static List<String> jvmFlags(Layout layout, NodeKind kind) {
    List<String> chosen =
        Stream.of("TALLOW_JAVA_OPTIONS", "TALLOW_" + kind.name() + "_JAVA_OPTIONS")
            .flatMap(
                variable -> Arrays.stream(System.getenv().getOrDefault(variable, "").split("\\s+")))
            .filter(flag -> !flag.isEmpty())
            .toList();
    List<String> flags =
        new ArrayList<>(JvmSizing.flags(layout, kind, Runtime.getRuntime().availableProcessors()));
    // A later flag overrides an earlier one, but two collectors are an error.
    if (chosen.stream().anyMatch(NodeLauncher::picksCollector)) {
      flags.removeIf(NodeLauncher::picksCollector);
    }
    flags.addAll(chosen);
    return flags;
  }

  private static boolean picksCollector(String flag) {
    return flag.matches("-XX:\\+Use\\w+GC");
  }
}
