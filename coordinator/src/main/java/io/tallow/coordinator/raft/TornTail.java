package io.tallow.coordinator.raft;

import io.tallow.disk.io.Checksums;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/**
 * Tells a torn write at the end of Ratis's log from damage before it. Ratis itself takes both for
 * damage, unless the tear also shortened the file, which its zeros ahead of the log prevent.
 *
 * <p>A file is a header and then, for each entry, its length as a varint, its bytes and the CRC-32C
 * of those two.
 */
final class TornTail {
  private static final String OPEN_FILE = "log_inprogress_";
  private static final int HEADER_BYTES = 8;
  private static final int LONGEST_VARINT = 4;

  private TornTail() {}

  /** Whether the open file under a member's folder ends in something other than a whole entry. */
  static boolean isIn(Path folder) throws IOException {
    for (Path file : openFiles(folder)) {
      if (!endsWhole(Files.readAllBytes(file))) {
        return true;
      }
    }
    return false;
  }

  static List<Path> openFiles(Path folder) throws IOException {
    if (!Files.isDirectory(folder)) {
      return List.of();
    }
    try (Stream<Path> files = Files.walk(folder)) {
      return files
          .filter(file -> String.valueOf(file.getFileName()).startsWith(OPEN_FILE))
          .toList();
    }
  }

  private static boolean endsWhole(byte[] file) {
    int written = file.length;
    while (written > 0 && file[written - 1] == 0) {
      written--;
    }
    for (int start = written - 1; start >= HEADER_BYTES; start--) {
      int end = claimedEnd(file, start);
      int checksumAt = end - Integer.BYTES;
      // The checksum's last bytes may be zeros too.
      if (checksumAt < written
          && written <= end
          && end <= file.length
          && ByteBuffer.wrap(file).getInt(checksumAt)
              == Checksums.of(file, start, checksumAt - start)) {
        return true;
      }
    }
    return written <= HEADER_BYTES;
  }

  /** Where an entry that began here would end, or 0 if none can. */
  private static int claimedEnd(byte[] file, int start) {
    int length = 0;
    for (int i = 0; i < LONGEST_VARINT && start + i < file.length; i++) {
      length |= (file[start + i] & 0x7f) << (7 * i);
      if (file[start + i] >= 0) {
        return start + i + 1 + length + Integer.BYTES;
      }
    }
    return 0;
  }
}
