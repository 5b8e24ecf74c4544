package io.tallow.disk.log;

import io.tallow.disk.io.Checksums;
import io.tallow.disk.io.DamageException;
import io.tallow.disk.log.EntryFormat.Directory;
import io.tallow.disk.log.EntryFormat.Slot;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Reads stored entries, and returns only bytes that it has verified. It blocks. */
final class EntryReader {
  /** Most entries fit in this, and then cost one read. */
  private static final int FIRST_READ_BYTES = 8 << 10;

  private EntryReader() {}

  static byte[] entry(long lease, long entry, Location location) throws IOException {
    byte[] bytes = location.file().read(location.position(), location.length());
    EntryFormat.verify(bytes).requireIdentity(lease, entry);
    return bytes;
  }

  /** Returns the payloads that one region logged in the entry under one epoch. */
  static List<byte[]> payloads(long lease, long entry, Location location, long regionId, long epoch)
      throws IOException {
    JournalFile file = location.file();
    byte[] start = file.read(location.position(), Math.min(FIRST_READ_BYTES, location.length()));
    Directory directory = directory(location, start);
    directory.requireIdentity(lease, entry);
    List<byte[]> payloads = new ArrayList<>(1);
    for (Slot slot : directory.slots()) {
      if (slot.regionId() == regionId && slot.epoch() == epoch) {
        int end = slot.offset() + slot.length();
        byte[] payload =
            end <= start.length
                ? Arrays.copyOfRange(start, slot.offset(), end)
                : file.read(location.position() + slot.offset(), slot.length());
        Checksums.verify(payload, 0, payload.length, slot.checksum());
        payloads.add(payload);
      }
    }
    return payloads;
  }

  /** Takes the directory from the entry's first bytes, and reads more if they are too few. */
  static Directory directory(Location location, byte[] start) throws IOException {
    if (start.length < EntryFormat.HEADER_BYTES
        || EntryFormat.directoryBytes(start) > location.length()) {
      throw new DamageException("a log entry is cut short");
    }
    int size = (int) EntryFormat.directoryBytes(start);
    return EntryFormat.directory(
        size <= start.length ? start : location.file().read(location.position(), size));
  }
}
