package io.tallow.coordinator.raft;

import io.tallow.coordinator.consensus.Consensus;
import io.tallow.wire.netty.DurableFiles;
import io.tallow.wire.netty.FileVolume;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;
import org.slf4j.LoggerFactory;

/** Records which era a member's log is of. Its methods block. */
final class EraFiles {
  private final Path node;
  private final Path log;
  private final Path era;
  private final Path nextEra;
  private final Path acceptance;
  private final Path begun;

  EraFiles(Path memberFolder) {
    node = Objects.requireNonNull(memberFolder.toAbsolutePath().getParent());
    log = memberFolder;
    era = log.resolve("era");
    nextEra = log.resolve("next-era");
    acceptance = log.resolveSibling(Consensus.ACCEPT_LOSS);
    begun = log.resolveSibling(Consensus.ERA_BEGUN);
  }

  /** Finishes what the last life left to do. Call it first. */
  void recover() throws IOException {
    if (Files.exists(nextEra)) {
      join(read(nextEra));
    }
    if (isFounding() && (Files.notExists(acceptance) || era() == 0)) {
      DurableFiles.delete(begun);
    }
  }

  long era() throws IOException {
    return read(era);
  }

  boolean isFounding() {
    return Files.exists(begun);
  }

  /** Whether an operator has accepted a loss that has no era yet. */
  boolean isAccepting() {
    return Files.exists(acceptance) && !isFounding();
  }

  boolean hasLog() {
    return Files.exists(log.resolve(RatisSettings.GROUP.getUuid().toString()));
  }

  /** Makes this member's log the first of an era. */
  void begin(long next) throws IOException {
    Files.createDirectories(log);
    DurableFiles.replace(era, Long.toString(next));
  }

  /** Starts an empty log in an era. The old one may hold what an operator still wants. */
  void join(long next) throws IOException {
    if (hasLog()) {
      Path aside = Files.createTempDirectory(node, "abandoned-").resolve(log.getFileName());
      Files.deleteIfExists(nextEra);
      Files.move(log, aside);
      LoggerFactory.getLogger(EraFiles.class)
          .warn("a loss has been accepted, so this member's log has moved to {}", aside);
    }
    begin(next);
    Files.deleteIfExists(nextEra);
    FileVolume.sync(node);
  }

  void noteFounding() throws IOException {
    DurableFiles.replace(begun, "");
  }

  /** For a member that is running, and joins that era at its next start. */
  void noteNext(long next) throws IOException {
    DurableFiles.replace(nextEra, Long.toString(next));
  }

  private static long read(Path file) throws IOException {
    try {
      return Files.exists(file) ? Long.parseLong(Files.readString(file)) : 0;
    } catch (NumberFormatException damaged) {
      throw new IOException(file + " is damaged", damaged);
    }
  }
}
