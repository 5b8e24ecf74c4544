package io.tallow.coordinator.raft;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;

import io.tallow.wire.netty.FileVolume;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.TreeSet;
import java.util.regex.Matcher;
import java.util.stream.Stream;
import org.apache.ratis.server.RaftServerConfigKeys.Log.CorruptionPolicy;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.segmented.LogSegment;
import org.apache.ratis.server.raftlog.segmented.LogSegmentPath;
import org.apache.ratis.statemachine.impl.SimpleStateMachineStorage;
import org.slf4j.LoggerFactory;

/** The file of a member's term and vote. Ratis empties it when a write fails, as on a full disk. */
final class TermFile {
  /**
   * Far more terms than can pass without an entry. A member that skips them cannot vote a second
   * time in any of them.
   */
  private static final long SKIPPED_TERMS = 1_000_000;

  private final Path group;
  private final Path file;

  TermFile(Path memberFolder) {
    group = memberFolder.resolve(RatisSettings.GROUP.getUuid().toString());
    file = group.resolve("current").resolve("raft-meta");
  }

  /** A restart mends the file, and frees the spare room for it. It blocks. */
  void requireWhole() throws IOException {
    if (isEmptied()) {
      throw new IOException("the term could not be written to " + file + "; is the disk full?");
    }
  }

  /** Call it before Ratis starts. */
  void mendIfEmptied() throws IOException {
    if (!isEmptied()) {
      return;
    }
    long term = lastStored().getTerm() + SKIPPED_TERMS;
    Path draft =
        Files.writeString(file.resolveSibling("raft-meta.tmp"), "term=" + term + "\nvotedFor=\n");
    FileVolume.sync(draft);
    Files.move(draft, file, ATOMIC_MOVE);
    FileVolume.sync(group.resolve("current"));
    LoggerFactory.getLogger(TermFile.class).warn("{} was empty; going on at term {}", file, term);
  }

  private boolean isEmptied() throws IOException {
    return Files.exists(file) && Files.size(file) == 0;
  }

  /** Returns the last entry in the log or a snapshot. Call it before Ratis starts. */
  TermIndex lastStored() throws IOException {
    if (Files.notExists(group)) {
      return TermIndex.INITIAL_VALUE;
    }
    List<Path> stored;
    try (Stream<Path> walk = Files.walk(group)) {
      stored = walk.filter(Files::isRegularFile).toList();
    }
    var entries = new TreeSet<>(List.of(TermIndex.INITIAL_VALUE));
    for (Path path : stored) {
      LogSegmentPath segment = LogSegmentPath.matchLogSegment(path);
      Matcher snapshot =
          SimpleStateMachineStorage.SNAPSHOT_REGEX.matcher(String.valueOf(path.getFileName()));
      if (segment != null) {
        LogSegment.readSegmentFile(
            path.toFile(),
            segment.getStartEnd(),
            RatisSettings.LARGEST_APPEND,
            CorruptionPolicy.WARN_AND_RETURN,
            null,
            entry -> entries.add(TermIndex.valueOf(entry)));
      } else if (snapshot.matches()) {
        entries.add(
            TermIndex.valueOf(
                Long.parseLong(snapshot.group(1)), Long.parseLong(snapshot.group(2))));
      }
    }
    return entries.last();
  }
}
