package io.tallow.coordinator.raft;

import io.tallow.coordinator.consensus.Consensus;
import io.tallow.wire.netty.DurableFiles;
import io.tallow.wire.netty.FileVolume;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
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
      join(read(nextEra, 0));
    }
    if (isFounding() && (Files.notExists(acceptance) || read(begun, 0) != era())) {
      DurableFiles.delete(begun);
    }
  }

  long era() throws IOException {
    return read(era, 0);
  }

  boolean isFounding() {
    return Files.exists(begun);
  }

  boolean isAccepting() {
    return Files.exists(acceptance);
  }

  long baseIndex() throws IOException {
    return read(begun, 1);
  }

  /** Whether it took its cluster's id from a peer, and has had none of the log since. */
  boolean awaitsLog() {
    return Files.exists(log.resolveSibling("awaits-log"));
  }

  boolean hasWholeLog() {
    return hasLog() && Files.notExists(log.resolve("refilling"));
  }

  private boolean hasLog() {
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

  void noteFounding(long baseIndex) throws IOException {
    if (!isAccepting()) {
      DurableFiles.replace(acceptance, "");
    }
    DurableFiles.replace(begun, era() + " " + baseIndex);
  }

  /** For a member that is running, and joins that era at its next start. */
  void noteNext(long next) throws IOException {
    DurableFiles.replace(nextEra, Long.toString(next));
  }

  private static long read(Path file, int word) throws IOException {
    try {
      return Long.parseLong(Files.readString(file).split(" ", -1)[word]);
    } catch (NoSuchFileException _) {
      return 0;
    } catch (NumberFormatException | IndexOutOfBoundsException damaged) {
      throw new IOException(file + " is damaged", damaged);
    }
  }
}
