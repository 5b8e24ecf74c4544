package io.tallow.disk.log;

import io.tallow.disk.io.DamageException;
import io.tallow.disk.log.EntryFormat.Directory;
import java.io.IOException;

/** Reads stored entries, and returns only bytes that it has verified. It blocks. */
final class EntryReader {
  private EntryReader() {}

  static byte[] entry(long lease, long entry, Location location) throws IOException {
    byte[] bytes = location.file().read(location.position(), location.length());
    EntryFormat.verify(bytes).requireIdentity(lease, entry);
    return bytes;
  }

  /**
   * Takes the directory from the entry's first bytes, which are part of an array, and reads more if
   * they are too few.
   */
  static Directory directory(Location location, byte[] bytes, int start, int length)
      throws IOException {
    if (length < EntryFormat.HEADER_BYTES
        || EntryFormat.directoryBytes(bytes, start) > location.length()) {
      throw new DamageException("a log entry is cut short");
    }
    int size = (int) EntryFormat.directoryBytes(bytes, start);
    return size <= length
        ? EntryFormat.directory(bytes, start, length)
        : EntryFormat.directory(location.file().read(location.position(), size), 0, size);
  }
}
