package io.tallow.cli.cluster;

import io.tallow.cli.server.NodeKind;
import io.tallow.wire.netty.FileVolume;
import java.io.IOException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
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
  private static final String REPLACED = "replaced-";
  private static final Duration START_LIMIT = Duration.ofMinutes(2);
  private static final Duration READY_PATIENCE = Duration.ofSeconds(10);

  @Command(description = "Start a node again, whether dead or alive.")
  void restart(
      @Parameters(paramLabel = "NAME", description = "A node, such as storage-2.") String name,
      @Mixin ClusterFolder folder)
      throws IOException {
    startAgain(
        folder,
        name,
        node -> {
          node.process().ifPresent(ProcessHandle::destroyForcibly);
          ClusterFolder.stop(node);
        },
        _ -> {});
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
    if (node.kind() == NodeKind.DISK) {
      try (var health = new Health(folder, layout)) {
        health.requireCopiesBeside(name);
      }
    } else if (node.kind().isVoter() && Files.exists(folder.data(node).resolve("raft"))) {
      try (var health = new Health(folder, layout)) {
        health.requireCatalogBeside(node);
      }
    }
    startAgain(folder, name, ClusterFolder::stop, old -> setAside(folder, old));
  }

  private static void setAside(ClusterFolder folder, Member node) throws IOException {
    ClusterFolder.stop(node);
    folder.requireStopped(node);
    if (Files.exists(folder.data(node))) {
      Path aside = moveAway(folder.data(node));
      System.out.println("Its old data is now in " + aside + "; delete that once the node is up.");
    }
  }

  /** A folder that stands for a device must stay, so there its contents move into a subfolder. */
  private static Path moveAway(Path data) throws IOException {
    String name = REPLACED + System.currentTimeMillis();
    if (!Files.isSymbolicLink(data)) {
      try {
        return Files.move(data, Path.of(data + "." + name), StandardCopyOption.ATOMIC_MOVE);
      } catch (FileSystemException _) {
        // It is a mount point, or what follows fails too.
      }
    }
    Path aside = Files.createDirectory(data.resolve(name));
    try (Stream<Path> contents = Files.list(data)) {
      for (Path entry : contents.toList()) {
        String own = String.valueOf(entry.getFileName());
        if (!own.startsWith(REPLACED) && !own.equals("lost+found")) {
          Files.move(entry, aside.resolve(own), StandardCopyOption.ATOMIC_MOVE);
        }
      }
    }
    FileVolume.sync(data);
    return aside;
  }

  @Command(description = "Stop every node, and keep the data.")
  void down(@Mixin ClusterFolder folder) throws IOException {
    List<Member> nodes = folder.read().nodes();
    if (new Supervisor(folder).runs()) {
      throw new IOException(
          "`tallow host` would start these nodes again; stop it instead, and it stops them");
    }
    ClusterFolder.stop(nodes);
    for (Member node : nodes) {
      folder.requireStopped(node);
    }
    System.out.println("Stopped. The data stays in " + folder.path());
  }

  /** Only `roll` goes back to an older release, for it checks the version of the cluster. */
  private static void startAgain(
      ClusterFolder folder, String name, Restart.Stop stop, Restart.Stop prepare)
      throws IOException {
    Member stale = folder.read().node(name);
    Release release = stale.newerOrOwnRelease();
    if (Release.of(stale.command()).filter(release::isNewerThan).isPresent()) {
      try (var health = new Health(folder, folder.read())) {
        health.checkUpgrade();
      }
    }
    new Restart(folder, name)
        .run(release, stop, prepare, (layout, node) -> awaitStart(folder, layout, node.name()));
  }

  /** A node cannot become ready while others are away, and that is no failure of its own start. */
  private static void awaitStart(ClusterFolder folder, Layout layout, String name)
      throws IOException {
    List<Member> started = List.of(layout.node(name));
    try (var health = new Health(folder, layout)) {
      if (!health.await(started, node -> health.isReady(node).isPresent(), START_LIMIT).isEmpty()) {
        throw new IOException(
            name + " does not answer (see " + folder.log(layout.node(name)) + ")");
      }
      if (layout.node(name).kind().isVoter()) {
        var _ = health.await(started, health::answersItsPeers, READY_PATIENCE);
      }
      Duration patience =
          layout.nodes().stream().allMatch(Member::running) ? READY_PATIENCE : Duration.ZERO;
      boolean ready =
          health.await(started, node -> health.isReady(node).orElse(false), patience).isEmpty();
      System.out.println(name + (ready ? " is serving" : " is running, and waits for other nodes"));
    }
  }
}
