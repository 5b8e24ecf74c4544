package io.tallow.check.faults;

import io.tallow.check.faults.Node.Role;
import io.tallow.client.Programs;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Starts a testbed's nodes from images of warm JVMs, if the variable TALLOW_IMAGES names a folder.
 */
final class NodeImages {
  static final @Nullable String FOLDER = System.getenv("TALLOW_IMAGES");

  private final @Nullable Path folder;
  private final Set<Path> logs = ConcurrentHashMap.newKeySet();

  /** Makes those that are missing. The command has the nodes' variables, and no words yet. */
  NodeImages(ProcessBuilder command, List<String> prefix) throws IOException {
    // Nodes that are pinned to other cores need other images.
    folder = FOLDER == null ? null : Path.of(FOLDER, "check-" + prefix.hashCode()).toAbsolutePath();
    if (folder != null) {
      command.command().addAll(prefix);
      command.command().addAll(Programs.tallow(List.of("optimize", "--server-images=" + folder)));
      Programs.run(command);
    }
  }

  void use(ProcessBuilder command, Role role, Path log) {
    if (folder != null && role != Role.COORDINATOR && role != Role.ARBITER) {
      Path image = folder.resolve(role.label() + ".image");
      command.environment().put("TALLOW_WARMSTART", "run\n" + image + "\n" + log + ".start");
      logs.add(log);
    }
  }

  /** A fallback would hide a crash. A node may have been killed in the middle of its start. */
  void requireThatAllWereUsed() throws IOException {
    for (Path log : logs) {
      for (String line : Files.readAllLines(log)) {
        if (line.contains("started without an image") && !line.endsWith("did not finish")) {
          throw new IOException(log + " says: " + line);
        }
      }
    }
  }
}
