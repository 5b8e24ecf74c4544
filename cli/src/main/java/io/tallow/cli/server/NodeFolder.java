package io.tallow.cli.server;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import io.tallow.client.ClusterFile;
import io.tallow.client.Pause;
import io.tallow.model.version.VersionRange;
import io.tallow.wire.netty.DurableFiles;
import io.tallow.wire.netty.FileVolume;
import java.io.IOException;
import java.io.StringWriter;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.Properties;
import java.util.stream.Stream;

/** A node's folder: locked against a second process, and labelled with whose it is. */
public final class NodeFolder {
  private static final int FORMAT = 1;
  private static final String LABEL = "node.properties";
  private static final String LOCK = "lock";
  private static final String JOINED = "joined-" + VersionRange.OF_THIS_BUILD.newest();
  private static final Duration CHECK_PERIOD = Duration.ofMillis(250);

  /** A killed process holds its lock until the kernel has freed its memory. */
  private static final Duration LOCK_PATIENCE = Duration.ofSeconds(3);

  private final Path path;
  private final NodeKind role;
  private final String name;
  private final FileVolume volume;
  private final FileChannel lock;

  NodeFolder(Path path, NodeKind role, String name) throws IOException {
    this.path = path;
    this.role = role;
    this.name = name;
    volume = new FileVolume(path);
    if (volume.list("").isEmpty()) {
      volume.keepToOwner();
    }
    volume.syncFolder("");
    lock = lock(path, LOCK_PATIENCE);
  }

  /** Fails if a node runs in the folder. Closing the result lets one start. */
  public static FileChannel lock(Path path, Duration patience) throws IOException {
    FileChannel lock = FileChannel.open(path.resolve(LOCK), CREATE, WRITE);
    try {
      Pause.until("the lock", patience, () -> lock.tryLock() != null);
    } catch (IOException held) {
      lock.close();
      throw new IOException("another process is running a node in " + path, held);
    }
    return lock;
  }

  void unlock() throws IOException {
    lock.close();
  }

  /** Returns the cluster that the folder belongs to, if any, and refuses another node's folder. */
  Optional<String> clusterId() throws IOException {
    return clusterIdIn(path, role, name);
  }

  public static Optional<String> clusterIdIn(Path path, NodeKind role, String name)
      throws IOException {
    if (!Files.exists(path.resolve(LABEL))) {
      return Optional.empty();
    }
    Properties label = readLabel(path);
    if (!String.valueOf(FORMAT).equals(label.getProperty("format"))) {
      throw new IOException(
          path + " has format " + label.get("format") + "; this version reads " + FORMAT);
    }
    if (!role.toString().equals(label.getProperty("role"))
        || !name.equals(label.getProperty("name"))) {
      throw new IOException(
          "%s belongs to --role %s --name %s, not to --role %s --name %s; give each node its own --dir"
              .formatted(path, label.get("role"), label.get("name"), role, name));
    }
    return Optional.ofNullable(label.getProperty("cluster"));
  }

  /** Whether a node in the folder of a {@code tallow host} belongs to this cluster. */
  static boolean isClusterOf(Path host, String clusterId) {
    if (!Files.exists(host.resolve(ClusterFile.NAME))) {
      return false;
    }
    try (Stream<Path> nodes = Files.list(host.resolve("nodes"))) {
      return nodes.anyMatch(node -> belongsTo(node, clusterId));
    } catch (IOException none) {
      return false;
    }
  }

  private static boolean belongsTo(Path node, String clusterId) {
    try {
      return clusterId.equals(readLabel(node).getProperty("cluster"));
    } catch (IOException | IllegalArgumentException absentOrDamaged) {
      return false;
    }
  }

  private static Properties readLabel(Path path) throws IOException {
    var label = new Properties();
    try (var reader = Files.newBufferedReader(path.resolve(LABEL))) {
      label.load(reader);
    }
    return label;
  }

  /**
   * Blocks until the folder is unlocked, emptied, moved or replaced. Open files would hide that.
   */
  IOException awaitLoss() {
    try {
      Object locked = volume.identity(LOCK);
      while (lock.isOpen() && volume.identity(LOCK).equals(locked)) {
        Pause.sleep(CHECK_PERIOD);
      }
    } catch (IOException _) {
      // A folder that cannot be read is as good as gone.
    }
    return new IOException(path + " was emptied, moved or replaced while the node ran");
  }

  boolean hasJoinedAtThisVersion() {
    return Files.exists(path.resolve(JOINED));
  }

  void noteJoining() {
    try {
      Files.createFile(path.resolve(JOINED));
    } catch (IOException _) {
      // A node must start on a full disk too. It then checks again at its next start.
    }
  }

  void label(String clusterId) throws IOException {
    var label = new Properties();
    label.putAll(
        Map.of(
            "format",
            String.valueOf(FORMAT),
            "cluster",
            clusterId,
            "role",
            role.toString(),
            "name",
            name));
    var text = new StringWriter();
    label.store(text, null);
    DurableFiles.replace(path.resolve(LABEL), text.toString());
  }
}
