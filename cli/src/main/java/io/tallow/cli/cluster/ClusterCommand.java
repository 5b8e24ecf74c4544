package io.tallow.cli.cluster;

import io.tallow.cli.server.NodeKind;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** The commands for a folder of nodes on this machine. */
@Command(
    name = "cluster",
    description = "Run a cluster of processes on this machine.",
    synopsisSubcommandLabel = "COMMAND",
    subcommands = {UpCommand.class, StatusCommand.class, RollCommand.class, VersionCommand.class})
public final class ClusterCommand {
  private static final Duration START_LIMIT = Duration.ofMinutes(2);
  private static final Duration READY_PATIENCE = Duration.ofSeconds(10);

  @Command(description = "Start a node again, whether dead or alive.")
  void restart(
      @Parameters(paramLabel = "NAME", description = "A node, such as storage-2.") String name,
      @Mixin ClusterFolder folder)
      throws IOException {
    folder.read().node(name).process().ifPresent(ProcessHandle::destroyForcibly);
    startAgain(folder, folder.read().node(name));
  }

  @Command(
      description = "Give a node an empty disk and start it again. It catches up from the others.")
  void replace(
      @Parameters(paramLabel = "NAME", description = "A node, such as coordinator-2.") String name,
      @Mixin ClusterFolder folder)
      throws IOException {
    Layout layout = folder.read();
    Member node = layout.node(name);
    if ((node.kind() == NodeKind.COORDINATOR && layout.coordinators().size() == 1)
        || (node.kind() == NodeKind.DISK && layout.shared().copies() == 1)) {
      throw new IOException(
          name + " holds the only copy of its data, and has nobody to catch up from");
    }
    ClusterFolder.stop(List.of(node));
    if (Files.exists(folder.data(node))) {
      Path aside = Path.of(folder.data(node) + ".replaced-" + System.currentTimeMillis());
      Files.move(folder.data(node), aside);
      System.out.println("Its old folder is now " + aside + "; delete that once the node is up.");
    }
    startAgain(folder, node);
  }

  @Command(description = "Stop every node, and keep the data.")
  void down(@Mixin ClusterFolder folder) throws IOException {
    List<Member> nodes = folder.read().nodes();
    HostCommand.refuseIfSupervised(folder);
    ClusterFolder.stop(nodes);
    System.out.println("Stopped. The data stays in " + folder.path());
  }

  /** A node cannot become ready while others are away, and that is no failure of its own start. */
  private static void startAgain(ClusterFolder folder, Member old) throws IOException {
    ClusterFolder.stop(List.of(old));
    Layout layout = folder.start(node -> node.name().equals(old.name()));
    List<Member> started = List.of(layout.node(old.name()));
    try (var health = new Health(folder, layout)) {
      if (!health.await(started, node -> health.isReady(node).isPresent(), START_LIMIT).isEmpty()) {
        throw new IOException(old.name() + " does not answer (see " + folder.log(old) + ")");
      }
      Duration patience =
          layout.nodes().stream().allMatch(Member::running) ? READY_PATIENCE : Duration.ZERO;
      boolean ready =
          health.await(started, node -> health.isReady(node).orElse(false), patience).isEmpty();
      System.out.println(
          old.name() + (ready ? " is serving" : " is running, and waits for other nodes"));
    }
  }
}
