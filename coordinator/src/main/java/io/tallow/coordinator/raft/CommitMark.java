package io.tallow.coordinator.raft;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.DSYNC;
import static java.nio.file.StandardOpenOption.WRITE;

import io.tallow.coordinator.consensus.Consensus;
import io.tallow.disk.io.Checksums;
import io.tallow.wire.netty.FileVolume;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import org.apache.ratis.server.protocol.TermIndex;

/**
 * The last entry that a lone member has confirmed. It has no peer to tell damage to the end of its
 * log from a torn write, so this is synced to another file before the entry takes effect.
 */
final class CommitMark {
  static final String NAME = "committed";
  private static final int BODY_BYTES = 2 * Long.BYTES;
  private static final int BYTES = BODY_BYTES + Integer.BYTES;

  private final Path folder;
  private final Path file;
  private final Path acceptance;
  private TermIndex last = TermIndex.valueOf(0, -1);
  private boolean isNamed;

  /** Reads the file. A torn one proves nothing, and an accepted loss overrules it. */
  CommitMark(Path memberFolder) throws IOException {
    folder = memberFolder;
    file = folder.resolve(NAME);
    acceptance = folder.resolveSibling(Consensus.ACCEPT_LOSS);
    ByteBuffer in = ByteBuffer.wrap(Files.exists(file) ? Files.readAllBytes(file) : new byte[0]);
    if (Files.notExists(acceptance)
        && in.remaining() == BYTES
        && in.getInt(BODY_BYTES) == Checksums.of(in.array(), 0, BODY_BYTES)) {
      last = TermIndex.valueOf(in.getLong(), in.getLong());
    }
  }

  boolean covers(long index) {
    return index <= last.getIndex();
  }

  /** Throws if an entry has taken the place of a confirmed one. Each start begins a later term. */
  void check(long term, long index) throws IOException {
    if (covers(index) && term > last.getTerm()) {
      throw new IOException(
          "the end of the Raft log is damaged, and the confirmed entries %d to %d are lost."
                  .formatted(index, last.getIndex())
              + " Put a whole folder back, or create the file %s to go on without them"
                  .formatted(acceptance));
    }
  }

  /** Blocks. */
  void advance(TermIndex committed) throws IOException {
    ByteBuffer out = ByteBuffer.allocate(BYTES);
    out.putLong(committed.getTerm())
        .putLong(committed.getIndex())
        .putInt(Checksums.of(out.array(), 0, BODY_BYTES));
    Files.write(file, out.array(), CREATE, WRITE, DSYNC);
    if (!isNamed) {
      FileVolume.sync(folder);
      isNamed = true;
    }
    last = committed;
  }
}
