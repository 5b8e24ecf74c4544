package io.tallow.disk.io;

import io.tallow.wire.runtime.Volume;
import java.io.IOException;
import java.util.Random;

/** A file that holds some room, in case another program fills the disk. Every method blocks. */
final class ReservedFile {
  private static final String PATH = "spare-room";
  private static final int PIECES = 16;

  private final Volume volume;
  private final int bytes;
  private volatile boolean written;

  ReservedFile(Volume volume, int bytes) {
    this.volume = volume;
    this.bytes = bytes;
  }

  void take() throws IOException {
    if (written) {
      return;
    }
    // Zeros would take no room on a file system that compresses.
    byte[] piece = new byte[bytes / PIECES];
    new Random(0).nextBytes(piece);
    try (Volume.File file = volume.create(PATH)) {
      for (long i = 0; i < PIECES; i++) {
        FileBytes.write(file, i * piece.length, piece);
      }
    }
    written = true;
  }

  void release() throws IOException {
    volume.delete(PATH);
    written = false;
  }
}
