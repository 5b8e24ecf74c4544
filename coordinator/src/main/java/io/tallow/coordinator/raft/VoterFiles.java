package io.tallow.coordinator.raft;

import io.tallow.wire.RaftRequest.Voters;
import io.tallow.wire.netty.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * Records where in the log the group had four voters, and where three (S15). Ratis forgets what was
 * committed when it restarts, and tells only the latest list of voters.
 */
final class VoterFiles {
  private static final String FOUR = "four-voters";
  private static final String THREE = "three-voters";

  private final Path folder;
  private volatile Voters recorded;

  VoterFiles(Path folder) throws IOException {
    this.folder = folder;
    recorded = new Voters(read(FOUR), read(THREE));
  }

  static boolean showFour(Path folder) {
    return Files.exists(folder.resolve(FOUR));
  }

  Voters recorded() {
    return recorded;
  }

  synchronized void recordFourAt(long index) throws IOException {
    DurableFiles.replace(folder.resolve(FOUR), Long.toString(index));
    recorded = new Voters(index, recorded.threeAt());
  }

  /** 0.5.0 goes by the mere presence of the other file, so that is removed once it is outdated. */
  synchronized void recordThreeAt(long index) throws IOException {
    if (index > recorded.threeAt()) {
      DurableFiles.replace(folder.resolve(THREE), Long.toString(index));
      recorded = new Voters(recorded.fourAt(), index);
    }
    if (recorded.isFourOutdated()) {
      DurableFiles.delete(folder.resolve(FOUR));
      recorded = new Voters(Voters.NEVER, recorded.threeAt());
    }
  }

  private long read(String name) throws IOException {
    Path file = folder.resolve(name);
    if (Files.notExists(file)) {
      return Voters.NEVER;
    }
    String index = Files.readString(file);
    try {
      return index.isEmpty() ? Voters.UNKNOWN : Long.parseLong(index);
    } catch (NumberFormatException damaged) {
      throw new IOException(file + " is damaged. Start this voter on an empty folder", damaged);
    }
  }
}
