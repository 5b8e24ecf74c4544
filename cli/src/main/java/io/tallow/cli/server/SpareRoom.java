package io.tallow.cli.server;

import io.tallow.client.Pause;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Random;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A file that holds room for a coordinator's next start. On a full disk it could otherwise commit
 * nothing, not even the DROP that would free the space.
 */
final class SpareRoom {
  private static final Logger LOG = LoggerFactory.getLogger(SpareRoom.class);
  private static final int PIECE_BYTES = 1 << 20;
  private static final int PIECES = 16;
  private static final long BYTES = (long) PIECES * PIECE_BYTES;
  private static final Duration PERIOD = Duration.ofSeconds(5);

  private final Path folder;
  private final Path file;

  SpareRoom(Path folder) {
    this.folder = folder;
    this.file = folder.resolve("spare-room");
  }

  /** Gives the room up if the disk is full, and takes it whenever there is plenty. */
  void manage() throws IOException {
    if (freeBytes() < BYTES && Files.deleteIfExists(file)) {
      LOG.warn("the disk is full, so the last {} MB are now in use; free some space", PIECES);
    }
    take();
    Thread.ofVirtual().name("spare-room").start(this::keepTaking);
  }

  private void keepTaking() {
    try {
      while (true) {
        Pause.sleep(PERIOD);
        take();
      }
    } catch (InterruptedIOException _) {
      // The process is ending.
    }
  }

  private void take() {
    try {
      if (file.toFile().length() < BYTES && freeBytes() >= 3 * BYTES) {
        fill();
      }
    } catch (IOException failure) {
      LOG.debug("cannot write {}: {}", file, failure.toString());
    }
  }

  /** Zeros would take no room on a file system that compresses. */
  private void fill() throws IOException {
    var random = new Random();
    byte[] piece = new byte[PIECE_BYTES];
    try (var output = Files.newOutputStream(file)) {
      for (int i = 0; i < PIECES; i++) {
        random.nextBytes(piece);
        output.write(piece);
      }
    }
  }

  private long freeBytes() throws IOException {
    return Files.getFileStore(folder).getUsableSpace();
  }
}
