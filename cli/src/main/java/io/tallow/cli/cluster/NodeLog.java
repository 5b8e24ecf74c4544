package io.tallow.cli.cluster;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.Set;
import org.slf4j.LoggerFactory;

/** Bounds a node's log, which may share its disk with the Raft log. */
final class NodeLog {
  static final long MOST_BYTES = 16 << 20;

  private static final Set<Path> FAILED = new HashSet<>();

  private NodeLog() {}

  /**
   * Empties a log that has outgrown its limit, and keeps its end as {@code NAME.log.old}. A running
   * node holds the file open to append, and would go on writing to a renamed one.
   */
  static synchronized void rotateIfLarge(Path log) {
    if (log.toFile().length() <= MOST_BYTES) {
      return;
    }
    try (var lines = FileChannel.open(log, READ, WRITE)) {
      // A second command would otherwise replace the kept lines by the emptied log.
      lines.lock();
      if (lines.size() > MOST_BYTES) {
        keepEnd(lines, Path.of(log + ".old"));
        lines.truncate(0);
      }
    } catch (IOException failure) {
      warnOnce(log, failure);
    }
  }

  /** On a full disk, the room is worth more than the lines. */
  private static void keepEnd(FileChannel lines, Path old) {
    try {
      Files.deleteIfExists(old);
      try (var copy = FileChannel.open(old, CREATE_NEW, WRITE)) {
        // A log that nobody has watched can be far larger than the disk's free space.
        long next = Math.max(0, lines.size() - 2 * MOST_BYTES);
        for (long moved; (moved = lines.transferTo(next, MOST_BYTES, copy)) > 0; ) {
          next += moved;
        }
      }
    } catch (IOException failure) {
      warnOnce(old, failure);
    }
  }

  private static void warnOnce(Path file, IOException failure) {
    if (FAILED.add(file)) {
      LoggerFactory.getLogger(NodeLog.class).warn("cannot write {}: {}", file, failure.toString());
    }
  }
}
