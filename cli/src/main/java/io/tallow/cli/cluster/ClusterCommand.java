package io.tallow.cli.cluster;

import io.tallow.cli.server.NodeKind;
import io.tallow.wire.netty.FileVolume;
import java.io.IOException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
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

  @Command(description = "Start a node again, whether dead or alive.")
  void restart(
      @Parameters(paramLabel = "NAME", description = "A node, such as storage-2.") String name,
      @Mixin ClusterFolder folder)
      throws IOException {
    System.out.println(new Restarts(folder).restart(name, RestartQueue.take()));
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
    System.out.println(
        new Restarts(folder).startAgain(name, ClusterFolder::stop, old -> setAside(folder, old)));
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

  @Command(
      description = {
        "Make images of warm JVMs, from which this folder's nodes then start.",
        "It needs the tool warmstart. Delete DIR/images to do without."
      })
  void images(@Mixin ClusterFolder folder) throws IOException {
    new Images(folder, folder.read(), Release.own()).makeAgain();
    System.out.println("The nodes will start from the images in " + Images.folderOf(folder));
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
}
