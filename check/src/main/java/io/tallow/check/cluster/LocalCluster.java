package io.tallow.check.cluster;

import io.tallow.client.ClusterFile;
import io.tallow.client.ClusterFile.Node;
import io.tallow.client.Folders;
import io.tallow.client.Pause;
import io.tallow.client.Ports;
import io.tallow.client.Programs;
import io.tallow.client.TallowClient;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * A cluster of processes on this machine, driven through {@code tallow cluster} and signals. One
 * that was started here ends with {@link #close} or with this JVM, whichever comes first.
 */
public final class LocalCluster implements ClusterControl {
  private static final int PORTS_PER_NODE = 4;

  private final Path folder;
  private final Ownership ownership;
  private final List<String> prefix;
  private final Thread cleanUp = new Thread(this::cleanUpAtExit);

  private enum Ownership {
    NOTHING,
    PROCESSES,
    PROCESSES_AND_FOLDER
  }

  private LocalCluster(Path folder, Ownership ownership, List<String> prefix) {
    this.prefix = prefix;
    this.folder = folder.toAbsolutePath();
    this.ownership = ownership;
  }

  /** Starts a cluster on free ports, in a temporary folder that is deleted at the end. */
  public static LocalCluster start(ClusterShape shape) throws IOException {
    return start(shape, 0, List.of());
  }

  /** As above, from a given port unless that is 0, and with every node run under a prefix. */
  public static LocalCluster start(ClusterShape shape, int port, List<String> prefix)
      throws IOException {
    Path folder = Files.createTempDirectory("tallow-cluster");
    return new LocalCluster(folder, Ownership.PROCESSES_AND_FOLDER, prefix).launch(shape, port);
  }

  /** Starts a cluster in a folder that is kept. Port 0 picks free ports. */
  public static LocalCluster start(ClusterShape shape, Path folder, int port) throws IOException {
    return start(shape, folder, port, List.of());
  }

  /** As above, with every node run under a prefix such as {@code taskset -c 0-3}. */
  public static LocalCluster start(ClusterShape shape, Path folder, int port, List<String> prefix)
      throws IOException {
    return new LocalCluster(folder, Ownership.PROCESSES, prefix).launch(shape, port);
  }

  /** A handle on a cluster that someone else started. Closing it leaves the cluster running. */
  public static LocalCluster attach(Path folder) {
    return attach(folder, List.of());
  }

  /** As above. Nodes that it starts again run under the prefix. */
  public static LocalCluster attach(Path folder, List<String> prefix) {
    return new LocalCluster(folder, Ownership.NOTHING, prefix);
  }

  public Path folder() {
    return folder;
  }

  @Override
  public ClusterFile file() throws IOException {
    return ClusterFile.read(folder);
  }

  /** One client for each gateway. */
  public List<TallowClient> clients() throws IOException {
    return file().http().stream().map(TallowClient::new).toList();
  }

  public TallowClient client() throws IOException {
    return clients().getFirst();
  }

  public boolean isAlive(String name) throws IOException {
    return process(file().node(name)).isPresent();
  }

  /** Kills the nodes at once with SIGKILL, and returns when they are gone. */
  public void kill(String... names) throws IOException {
    kill(nodes(names));
  }

  private void kill(Collection<Node> nodes) throws IOException {
    nodes.forEach(node -> process(node).ifPresent(ProcessHandle::destroyForcibly));
    Pause.until(
        "killed nodes to end",
        Duration.ofSeconds(60),
        () -> nodes.stream().allMatch(node -> process(node).isEmpty()));
  }

  public void pause(String... names) throws IOException {
    signal("STOP", names);
  }

  public void resume(String... names) throws IOException {
    signal("CONT", names);
  }

  @Override
  public void restart(String name) throws IOException {
    run("restart", name);
  }

  @Override
  public void blackOut() throws IOException {
    kill(file().nodes());
  }

  /** Stops every node and keeps the data. */
  public void down() throws IOException {
    run("down");
  }

  /** Starts the stopped cluster again with its data. */
  @Override
  public void up() throws IOException {
    run("up");
  }

  @Override
  public String run(String... arguments) throws IOException {
    return Programs.run(command(List.of(arguments)));
  }

  @Override
  public void close() throws IOException {
    end();
    Runtime.getRuntime().removeShutdownHook(cleanUp);
  }

  private LocalCluster launch(ClusterShape shape, int port) throws IOException {
    Runtime.getRuntime().addShutdownHook(cleanUp);
    try {
      int first = port != 0 ? port : Ports.freeRange(PORTS_PER_NODE * shape.nodes());
      var arguments = new ArrayList<>(List.of("up", "--port=" + first));
      arguments.addAll(shape.arguments());
      Programs.run(command(arguments));
      return this;
    } catch (IOException | RuntimeException failure) {
      close();
      throw failure;
    }
  }

  private List<String> command(List<String> arguments) {
    var all = new ArrayList<>(List.of("cluster"));
    all.addAll(arguments);
    all.add("--dir=" + folder);
    return Stream.concat(prefix.stream(), Programs.tallow(all).stream()).toList();
  }

  private List<Node> nodes(String... names) throws IOException {
    return List.of(names).stream().map(file()::node).toList();
  }

  @Override
  public void signal(String signal, String... names) throws IOException {
    var command = new StringBuilder("kill -" + signal);
    for (Node node : nodes(names)) {
      ProcessHandle process =
          process(node).orElseThrow(() -> new IOException(node.name() + " is not running"));
      command.append(' ').append(process.pid());
    }
    Programs.run(List.of("sh", "-c", command.toString()));
  }

  /** The node's process. The id of a dead node may be reused, so its command line is checked. */
  private Optional<ProcessHandle> process(Node node) {
    String mark = String.valueOf(folder.getFileName());
    return ProcessHandle.of(node.pid())
        .filter(process -> process.info().commandLine().orElse("").contains(mark));
  }

  private synchronized void end() throws IOException {
    if (ownership != Ownership.NOTHING && Files.exists(folder.resolve(ClusterFile.NAME))) {
      kill(file().nodes());
    }
    if (ownership == Ownership.PROCESSES_AND_FOLDER) {
      Folders.delete(folder);
    }
  }

  private void cleanUpAtExit() {
    try {
      end();
    } catch (IOException failure) {
      System.err.println("could not clean up the cluster in " + folder + ": " + failure);
    }
  }
}
