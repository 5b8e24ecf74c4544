package io.tallow.disk.log;

import static io.tallow.disk.io.BigEndian.intAt;
import static io.tallow.disk.io.BigEndian.longAt;

import io.tallow.disk.io.Checksums;
import io.tallow.disk.io.FileBytes;
import io.tallow.disk.io.FileHeader;
import io.tallow.disk.io.FileLostException;
import io.tallow.wire.runtime.Volume;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.util.Arrays;
import java.util.Locale;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * One file of the journal: a header, then a frame before each entry.
 *
 * <pre>
 * int marker, int length, int syncedBefore, long lease, long entry, int checksum
 * </pre>
 *
 * The marker and checksum depend on a random salt in the file's name, and the checksum also on the
 * frame's position. Neither users' bytes nor stale ones can therefore pass for a frame.
 */
final class JournalFile {
  static final String FOLDER = "log";
  static final FileHeader HEADER = new FileHeader("TLOG", 1);
  static final int FRAME_BYTES = 32;
  private static final Pattern NAME = Pattern.compile("(\\d{12})-([0-9a-f]{16})\\.journal");

  /**
   * Announces an entry. One of length 0 is a mark: it says that this entry was synced earlier,
   * unless its lease is 0.
   *
   * @param syncedBefore how much of the file was synced when this was written
   */
  record Frame(int position, int length, int syncedBefore, long lease, long entry) {
    int entryPosition() {
      return position + FRAME_BYTES;
    }

    int end() {
      return entryPosition() + length;
    }
  }

  private final long number;
  private final long salt;
  private final String path;
  private @Nullable JournalFile spare;
  private volatile Volume.@Nullable File handle;
  private volatile @Nullable Object identity;
  private volatile long syncedBytes;
  private volatile @Nullable Frame lastFrame;

  /** The entries here that the index points to, or has yet to take. */
  private final AtomicInteger liveEntries = new AtomicInteger();

  /** How far this boot has written, zeros included. It is 0 after a failed write. */
  long length;

  /** {@code spare} is an unused file whose space this one takes over. */
  JournalFile(long number, long salt, @Nullable JournalFile spare) {
    this.spare = spare;
    this.number = number;
    this.salt = salt;
    path = String.format(Locale.ROOT, "%s/%012d-%016x.journal", FOLDER, number, salt);
  }

  static Optional<JournalFile> named(String name) {
    Matcher parts = NAME.matcher(name);
    return parts.matches()
        ? Optional.of(
            new JournalFile(
                Long.parseLong(parts.group(1)), Long.parseUnsignedLong(parts.group(2), 16), null))
        : Optional.empty();
  }

  void retain() {
    liveEntries.incrementAndGet();
  }

  void release() {
    liveEntries.decrementAndGet();
  }

  boolean isNeeded() {
    return liveEntries.get() > 0;
  }

  long number() {
    return number;
  }

  /** Returns about the space that the file takes. */
  long bytes() {
    return Math.max(length, syncedBytes);
  }

  String path() {
    return path;
  }

  void create(Volume volume) throws IOException {
    if (spare == null) {
      handle = volume.create(path());
      identity = volume.identity(path());
    } else {
      spare.handle().close();
      volume.rename(spare.path(), path());
      length = spare.length;
      spare = null;
      open(volume);
    }
    FileBytes.write(handle(), 0, HEADER.encode());
    volume.syncFolder(FOLDER);
  }

  void open(Volume volume) throws IOException {
    handle = volume.open(path());
    identity = volume.identity(path());
  }

  /** Syncs the file, which is to keep this many bytes from now on. */
  void sync(long bytes) throws IOException {
    handle().sync();
    syncedBytes = bytes;
  }

  /** Notes the last synced frame. An older copy of the file lacks it, though it may be as long. */
  void endsWith(Frame frame) {
    lastFrame = frame;
  }

  /** An open file takes writes and syncs even when no start would find it any more. */
  void requireInPlace(Volume volume) throws IOException {
    long expected = syncedBytes;
    try {
      if (handle().size() < expected
          || !volume.identity(path()).equals(identity)
          || lacksLastFrame()) {
        throw new FileLostException(path());
      }
    } catch (NoSuchFileException _) {
      throw new FileLostException(path());
    }
  }

  /** A flipped bit or an unreadable sector is mere damage, which is repaired in place. */
  private boolean lacksLastFrame() {
    Frame frame = lastFrame;
    if (frame == null) {
      return false;
    }
    try {
      byte[] found = read(frame.position(), FRAME_BYTES);
      byte[] written = encode(frame);
      return !Arrays.equals(found, written)
          && IntStream.range(0, FRAME_BYTES).filter(i -> found[i] != written[i]).count()
              > Integer.BYTES;
    } catch (IOException _) {
      return false;
    }
  }

  void delete(Volume volume) throws IOException {
    if (handle != null) {
      handle().close();
    }
    volume.delete(path());
    if (spare != null) {
      spare.delete(volume);
    }
  }

  Volume.File handle() {
    return Objects.requireNonNull(handle);
  }

  byte[] read(int position, int length) throws IOException {
    return FileBytes.read(handle(), position, length);
  }

  void read(int position, byte[] into, int length) throws IOException {
    FileBytes.read(handle(), position, into, length);
  }

  /** Never zero, so that a search passes quickly over unwritten space. */
  int marker() {
    return (int) salt | 1;
  }

  byte[] encode(Frame frame) {
    ByteBuffer out = ByteBuffer.allocate(FRAME_BYTES);
    out.putInt(marker()).putInt(frame.length()).putInt(frame.syncedBefore());
    out.putLong(frame.lease()).putLong(frame.entry());
    return out.putInt(checksum(out.array(), 0, frame.position())).array();
  }

  /** Gives the frame at an index of an array, if it is the one for that position of the file. */
  @Nullable Frame decode(byte[] bytes, int at, int position) {
    if (intAt(bytes, at) != marker() || intAt(bytes, at + 28) != checksum(bytes, at, position)) {
      return null;
    }
    return new Frame(
        position,
        intAt(bytes, at + 4),
        intAt(bytes, at + 8),
        longAt(bytes, at + 12),
        longAt(bytes, at + 20));
  }

  private int checksum(byte[] bytes, int at, int position) {
    return Checksums.of(bytes, at, FRAME_BYTES - Integer.BYTES) ^ (int) (salt >>> 32) ^ position;
  }
}
