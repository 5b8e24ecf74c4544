package io.tallow.cli.cluster;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import io.tallow.cli.server.NodeFolder;
import io.tallow.cli.server.NodeKind;
import io.tallow.client.ClusterFile;
import io.tallow.client.Json;
import io.tallow.client.Pause;
import io.tallow.wire.netty.DurableFiles;
import java.io.IOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Predicate;
import picocli.CommandLine.Option;
import tools.jackson.core.JacksonException;

/** A folder of nodes: {@code cluster.json}, {@code nodes/NAME} and {@code logs/NAME.log}. */
final class ClusterFolder {
  /** A killed process keeps its ports and its lock until the kernel has freed its memory. */
  private static final Duration EXIT_PATIENCE = Duration.ofSeconds(10);

  private static final Duration STOP_GRACE = Duration.ofSeconds(5);
  private static final int LOG_TAIL_BYTES = 64 * 1024;

  @Option(
      names = "--dir",
      required = true,
      paramLabel = "DIR",
      description = "The folder for the nodes' data and logs.")
  Path given = Path.of("");

  /** A change to the layout. */
  interface Change {
    Layout apply(Optional<Layout> current) throws IOException;
  }

  /** The nodes were started, but the layout could not be written, as on a full disk. */
  static final class Unrecorded extends IOException {
    private static final long serialVersionUID = 1;

    final transient Layout layout;

    Unrecorded(Layout layout, IOException cause) {
      super("cannot write " + ClusterFile.NAME + ": " + cause.getMessage(), cause);
      this.layout = layout;
    }
  }

  Path path() {
    return given.toAbsolutePath().normalize();
  }

  Path log(Member node) {
    return path().resolve("logs").resolve(node.name() + ".log");
  }

  Path data(Member node) {
    return path().resolve("nodes").resolve(node.name());
  }

  Layout read() throws IOException {
    return find()
        .orElseThrow(() ->
            new IOException(
                "there is no cluster in " + path() + "; `tallow cluster up` makes one"));
  }

  /**
   * Changes the layout, and starts the chosen nodes unless they run. Other commands wait meanwhile.
   */
  Layout start(Change change, Predicate<Member> chosen) throws IOException {
    return start(change, chosen, _ -> Release.own());
  }

  Layout start(Change change, Predicate<Member> chosen, Function<Member, Release> release)
      throws IOException {
    Files.createDirectories(path().resolve("logs"));
    try (var lock = FileChannel.open(path().resolve("cluster.lock"), CREATE, WRITE)) {
      lock.lock();
      Layout layout = change.apply(find());
      List<Member> nodes = new ArrayList<>(layout.nodes());
      var pace = new GradualStart(layout);
      IOException failure = null;
      try {
        for (Member node : layout.nodes().stream().sorted(Member.START_ORDER).toList()) {
          if (chosen.test(node) && !node.running()) {
            if (pace.mustWait(node.kind())) {
              recordMeanwhile(layout.withNodes(nodes));
            }
            pace.awaitTurn(node.kind());
            try {
              Member started = NodeLauncher.launch(layout, node, release.apply(node), this);
              nodes.set(nodes.indexOf(node), started);
            } catch (IOException own) {
              // A supervisor would otherwise never get past this node.
              failure = Objects.requireNonNullElse(failure, own);
            }
          }
        }
      } finally {
        record(layout.withNodes(nodes));
      }
      if (failure != null) {
        throw failure;
      }
      return layout.withNodes(nodes);
    }
  }

  /**
   * Other programs read the processes' ids from the file, and expect each node there to have one.
   */
  private void recordMeanwhile(Layout layout) {
    try {
      if (layout.nodes().stream().allMatch(node -> node.pid() != 0)) {
        record(layout);
      }
    } catch (Unrecorded _) {
      // The last try reports it.
    }
  }

  private void record(Layout layout) throws Unrecorded {
    String json = Json.MAPPER.writerWithDefaultPrettyPrinter().writeValueAsString(layout);
    try {
      DurableFiles.replace(path().resolve(ClusterFile.NAME), json + "\n");
    } catch (IOException failure) {
      throw new Unrecorded(layout, failure);
    }
  }

  Layout start(Predicate<Member> chosen) throws IOException {
    return start(_ -> read(), chosen);
  }

  /**
   * Like {@link #start(Change, Predicate)}, for a command that then waits for the nodes to answer.
   * Whatever else had their ports would answer in their place.
   */
  Layout startOnFreePorts(Change change, Predicate<Member> chosen) throws IOException {
    return startOnFreePorts(change, chosen, Release.own());
  }

  Layout startOnFreePorts(Change change, Predicate<Member> chosen, Release release)
      throws IOException {
    return start(
        current -> {
          Layout layout = change.apply(current);
          awaitFreePorts(layout, chosen.and(node -> !node.running()));
          return layout;
        },
        chosen,
        _ -> release);
  }

  static void awaitFreePorts(Layout layout, Predicate<Member> chosen) throws IOException {
    long deadline = System.nanoTime() + EXIT_PATIENCE.toNanos();
    for (Member node : layout.nodes().stream().filter(chosen).toList()) {
      while (!hasFreePorts(layout, node)) {
        if (System.nanoTime() > deadline) {
          throw new IOException(
              "%s cannot start: another cluster or program has its ports, from %s:%d on"
                  .formatted(node.name(), layout.listen(), node.port()));
        }
        Pause.sleep(Duration.ofMillis(100));
      }
    }
  }

  private static boolean hasFreePorts(Layout layout, Member node) {
    try {
      Planner.checkPortsAreFree(List.of(node), layout.listen());
      return true;
    } catch (IOException taken) {
      return false;
    }
  }

  /** The cluster that the nodes' labels name. A new node has none yet. */
  Optional<String> clusterId(Layout layout) {
    for (Member node : layout.nodes()) {
      try {
        Optional<String> id = NodeFolder.clusterIdIn(data(node), node.kind(), node.name());
        if (id.isPresent()) {
          return id;
        }
      } catch (IOException _) {
        // One node's broken disk must not stop the command that replaces it.
      }
    }
    return Optional.empty();
  }

  /** Fails if a process that this folder's records do not know still runs the node. */
  void requireStopped(Member node) throws IOException {
    if (Files.isDirectory(data(node))) {
      NodeFolder.lock(data(node), EXIT_PATIENCE).close();
    }
  }

  /**
   * Stops clients' traffic, then the coordinators, so that they start no failover, then the rest.
   */
  static void stop(List<Member> nodes) throws IOException {
    stopTogether(
        nodes.stream()
            .filter(node -> node.kind() == NodeKind.GATEWAY || node.kind() == NodeKind.COORDINATOR)
            .toList());
    stopTogether(nodes);
  }

  static void stop(Member node) throws IOException {
    stop(List.of(node));
  }

  private static void stopTogether(List<Member> nodes) throws IOException {
    nodes.forEach(node -> node.process().ifPresent(ProcessHandle::destroy));
    long deadline = System.nanoTime() + STOP_GRACE.toNanos();
    Pause.until(
        "the nodes to stop",
        Duration.ofMinutes(1),
        () -> {
          if (System.nanoTime() > deadline) {
            nodes.forEach(node -> node.process().ifPresent(ProcessHandle::destroyForcibly));
          }
          return nodes.stream().noneMatch(Member::running);
        });
  }

  /** Explains why a node is not running, in its own last words. */
  IOException stopped(Member node) {
    List<String> lines;
    try (var log = Files.newByteChannel(log(node))) {
      log.position(Math.max(0, log.size() - LOG_TAIL_BYTES));
      byte[] tail = Channels.newInputStream(log).readNBytes(LOG_TAIL_BYTES);
      lines = new String(tail, StandardCharsets.UTF_8).lines().toList();
    } catch (IOException unreadable) {
      return new IOException(node.name() + " stopped, and its log cannot be read: " + unreadable);
    }
    String last =
        lines.isEmpty() || lines.getLast().contains(" INFO ")
            ? ""
            : ": " + lines.getLast().replaceFirst("^tallow: ", "");
    return new IOException(node.name() + " stopped" + last + " (see " + log(node) + ")");
  }

  /** The layout with the processes that run its nodes now. */
  Layout locate(Layout layout) {
    var processes = new NodeProcesses(this);
    return layout.withNodes(layout.nodes().stream().map(processes::locate).toList());
  }

  /** The nodes of a copied folder are not running, whatever those of the original do. */
  private Optional<Layout> find() throws IOException {
    Path file = path().resolve(ClusterFile.NAME);
    if (!Files.exists(file)) {
      return Optional.empty();
    }
    try {
      return Optional.of(locate(Json.MAPPER.readValue(Files.readAllBytes(file), Layout.class)));
    } catch (JacksonException invalid) {
      throw new IOException(file + " is damaged: " + invalid.getOriginalMessage(), invalid);
    }
  }
}
