package io.tallow.cli.server;

import io.tallow.wire.netty.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.slf4j.LoggerFactory;

/** Records that a coordinator took its cluster's id from a peer, and has yet to get the log. */
final class AwaitedLog {
  private final Path file;

  AwaitedLog(Path folder) {
    file = folder.resolve("awaits-log");
  }

  void note() throws IOException {
    DurableFiles.replace(file, "");
  }

  boolean isNoted() {
    return Files.exists(file);
  }

  void arrived() {
    try {
      DurableFiles.delete(file);
    } catch (IOException failure) {
      // The next start then only waits for a leader, and tries again.
      LoggerFactory.getLogger(AwaitedLog.class).warn("cannot delete {}", file, failure);
    }
  }
}
