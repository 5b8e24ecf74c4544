package io.tallow.disk.log;

import static io.tallow.disk.io.BigEndian.intAt;
import static io.tallow.disk.io.BigEndian.longAt;

import io.tallow.disk.LogRecord;
import io.tallow.disk.io.Checksums;
import io.tallow.disk.io.DamageException;
import io.tallow.model.ErrorCode;
import io.tallow.model.TallowException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * A log entry's bytes, the same from the writer to the disk. A directory comes first and each
 * payload has its own checksum, so that one region's record is read and verified without the rest.
 *
 * <pre>
 * int directoryChecksum, int count, long lease, long entry
 * count * (long regionId, long epoch, int length, int checksum)
 * count * payload
 * </pre>
 */
public final class EntryFormat {
  static final int HEADER_BYTES = 24;
  private static final int SLOT_BYTES = 24;

  /** One record, and where its payload lies in the entry. */
  record Slot(long regionId, long epoch, int offset, int length, int checksum) {}

  /** An entry's verified directory. */
  record Directory(long lease, long entry, List<Slot> slots, int entryBytes) {
    void requireIdentity(long expectedLease, long expectedEntry) throws DamageException {
      if (lease != expectedLease || entry != expectedEntry) {
        throw new DamageException("another log entry lies in this one's place");
      }
    }
  }

  private EntryFormat() {}

  public static byte[] encode(long lease, long entry, List<LogRecord> records) {
    int directoryBytes = HEADER_BYTES + records.size() * SLOT_BYTES;
    int size = directoryBytes;
    for (LogRecord record : records) {
      size = Math.addExact(size, record.payload().length);
    }
    byte[] bytes = new byte[size];
    ByteBuffer out = ByteBuffer.wrap(bytes).putInt(0).putInt(records.size());
    out.putLong(lease).putLong(entry);
    for (LogRecord record : records) {
      byte[] payload = record.payload();
      out.putLong(record.regionId()).putLong(record.epoch());
      out.putInt(payload.length).putInt(Checksums.of(payload, 0, payload.length));
    }
    records.forEach(record -> out.put(record.payload()));
    out.putInt(0, Checksums.of(bytes, Integer.BYTES, directoryBytes - Integer.BYTES));
    return bytes;
  }

  /** Gives the records of an entry, which it verifies. */
  public static List<LogRecord> decode(byte[] entry) {
    try {
      return verify(entry).slots().stream()
          .map(slot ->
              new LogRecord(
                  slot.regionId(),
                  slot.epoch(),
                  Arrays.copyOfRange(entry, slot.offset(), slot.offset() + slot.length())))
          .toList();
    } catch (DamageException damage) {
      throw new TallowException(ErrorCode.CORRUPT, String.valueOf(damage.getMessage()));
    }
  }

  /** Returns the directory's size, as the entry's first bytes claim it. It is not verified. */
  static long directoryBytes(byte[] bytes, int start) {
    return HEADER_BYTES + Integer.toUnsignedLong(intAt(bytes, start + Integer.BYTES)) * SLOT_BYTES;
  }

  /** Reads the directory from part of an array, which holds the entry or enough of its start. */
  static Directory directory(byte[] bytes, int start, int length) throws DamageException {
    if (length < HEADER_BYTES || directoryBytes(bytes, start) > length) {
      throw new DamageException("a log entry is cut short");
    }
    int size = (int) directoryBytes(bytes, start);
    Checksums.verify(bytes, start + Integer.BYTES, size - Integer.BYTES, intAt(bytes, start));
    long lease = longAt(bytes, start + 8);
    long entry = longAt(bytes, start + 16);
    List<Slot> slots = new ArrayList<>((size - HEADER_BYTES) / SLOT_BYTES);
    int offset = size;
    for (int at = start + HEADER_BYTES; at < start + size; at += SLOT_BYTES) {
      int payloadBytes = intAt(bytes, at + 16);
      slots.add(
          new Slot(
              longAt(bytes, at),
              longAt(bytes, at + 8),
              offset,
              payloadBytes,
              intAt(bytes, at + 20)));
      offset += payloadBytes;
    }
    return new Directory(lease, entry, slots, offset);
  }

  /** Checks every byte of an entry. */
  static Directory verify(byte[] entry) throws DamageException {
    Directory directory = directory(entry, 0, entry.length);
    if (directory.entryBytes() != entry.length) {
      throw new DamageException("a log entry has the wrong length");
    }
    for (Slot slot : directory.slots()) {
      Checksums.verify(entry, slot.offset(), slot.length(), slot.checksum());
    }
    return directory;
  }
}
