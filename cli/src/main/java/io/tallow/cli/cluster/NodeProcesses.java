package io.tallow.cli.cluster;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Finds the processes that run a folder's nodes. One may spell the folder through another link, and
 * one that was started while the disk was full is not on record.
 */
final class NodeProcesses {
  private static final Pattern DIR = Pattern.compile(" server --dir=(/.*?) --role=");

  private record Server(long pid, Path dir, Instant started) {}

  private final ClusterFolder folder;
  private @Nullable List<Server> all;

  NodeProcesses(ClusterFolder folder) {
    this.folder = folder;
  }

  /** The node with its process, and its folder as that process spells it. */
  Member locate(Member node) {
    return ProcessHandle.of(node.pid())
        .flatMap(NodeProcesses::server)
        .filter(server -> runs(server, node, Path.of("/")))
        .or(() -> unrecorded(node))
        .map(server -> node.runningAs(server.pid(), server.dir().toString()))
        .orElse(node.runningAs(node.pid(), folder.data(node).toString()));
  }

  /** Paths are followed from each process's own root, since a container may have the same ones. */
  private Optional<Server> unrecorded(Member node) {
    if (all == null) {
      all = ProcessHandle.allProcesses().flatMap(process -> server(process).stream()).toList();
    }
    return all.stream()
        .filter(server -> runs(server, node, Path.of("/proc/" + server.pid() + "/root")))
        .min(Comparator.comparing(Server::started));
  }

  /** It compares the cluster's folder, for the node's own may be gone. */
  private boolean runs(Server server, Member node, Path root) {
    try {
      return server.dir().endsWith(folder.path().relativize(folder.data(node)))
          && Files.isSameFile(
              folder.path(), Path.of(root + "/" + server.dir().resolve("../..").normalize()));
    } catch (IOException _) {
      return false;
    }
  }

  private static Optional<Server> server(ProcessHandle process) {
    ProcessHandle.Info info = process.info();
    Matcher dir = DIR.matcher(info.commandLine().orElse(""));
    return dir.find()
        ? Optional.of(
            new Server(
                process.pid(), Path.of(dir.group(1)), info.startInstant().orElse(Instant.MAX)))
        : Optional.empty();
  }
}
