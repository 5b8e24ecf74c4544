package io.tallow.disk.log;

import io.tallow.disk.io.DamageException;
import io.tallow.disk.io.FileHeader;
import io.tallow.disk.log.EntryFormat.Directory;
import io.tallow.disk.log.JournalFile.Frame;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds a journal file's entries at start-up.
 *
 * <p>Each frame says how much of the file was synced before it. A flaw beyond all such marks is a
 * torn write, which was never acknowledged and ends the file. A flaw before one is damage: the scan
 * goes on past it, so that a damaged log is never taken for a shorter one.
 */
final class JournalScan {
  private static final Logger LOG = LoggerFactory.getLogger(JournalScan.class);
  private static final int USUAL_START_BYTES = 1024;
  private static final int SECTOR_BYTES = 512;
  private static final int SEARCH_BYTES = 256 << 10;

  /** Takes what the scan finds. Intact entries come in the order in which they were written. */
  interface Findings {
    void intact(Directory directory, Location location);

    /** The entry was synced here, whether or not it can still be read. */
    void existed(long lease, long entry);
  }

  /** A frame and its entry's directory. Either is null where it is flawed. */
  private record Piece(
      int position, int end, @Nullable Frame frame, @Nullable Directory directory) {}

  private final JournalFile file;
  private final int size;
  private final NavigableMap<Integer, IOException> unreadable = new TreeMap<>();

  private JournalScan(JournalFile file, int size) {
    this.file = file;
    this.size = size;
  }

  static void scan(JournalFile file, Findings findings) throws IOException {
    new JournalScan(file, Math.toIntExact(file.handle().size())).report(findings);
  }

  /** Finds the entries again that lie between a frame and a later position, all of them synced. */
  static void between(JournalFile file, int from, int to, BiConsumer<Directory, Location> found) {
    var scan = new JournalScan(file, to);
    for (int position = from; position + JournalFile.FRAME_BYTES <= to; ) {
      Piece piece = scan.pieceAt(position);
      Directory directory = piece.directory();
      if (directory != null) {
        found.accept(directory, scan.locationOf(piece, directory));
      }
      position = piece.end();
    }
  }

  /** Holds only the pieces that no mark has passed yet, since all of a file's may not fit. */
  private void report(Findings findings) throws IOException {
    if (size < FileHeader.BYTES) {
      return;
    }
    // Frames stand on their own, so a damaged header costs nothing.
    JournalFile.HEADER.check(read(0, FileHeader.BYTES), file.path());
    Deque<Piece> unmarked = new ArrayDeque<>();
    int synced = 0;
    for (int position = FileHeader.BYTES; position + JournalFile.FRAME_BYTES <= size; ) {
      Piece piece = pieceAt(position);
      unmarked.add(piece);
      Frame frame = piece.frame();
      if (frame != null) {
        synced = Math.max(synced, frame.syncedBefore());
        if (frame.length() == 0 && frame.lease() != 0) {
          findings.existed(frame.lease(), frame.entry());
        }
      }
      while (!unmarked.isEmpty() && unmarked.getFirst().position() < synced) {
        report(unmarked.remove(), findings);
      }
      position = piece.end();
    }
    if (unreadable.higherKey(synced - SECTOR_BYTES) != null) {
      // Nothing says what it held, and it must not pass for a torn end.
      throw new IOException(
          file.path() + " cannot be read at byte " + unreadable.lastKey(),
          unreadable.lastEntry().getValue());
    }
    while (!unmarked.isEmpty() && isWhole(unmarked.getFirst())) {
      report(unmarked.remove(), findings);
    }
  }

  private void report(Piece piece, Findings findings) {
    Frame frame = piece.frame();
    if (frame != null) {
      file.endsWith(frame);
    }
    Directory directory = piece.directory();
    if (directory != null) {
      findings.intact(directory, locationOf(piece, directory));
    } else if (frame == null || frame.length() > 0) {
      LOG.error("{} is damaged at byte {}", file.path(), piece.position());
      if (frame != null) {
        findings.existed(frame.lease(), frame.entry());
      }
    }
  }

  private Location locationOf(Piece piece, Directory directory) {
    return new Location(file, piece.position() + JournalFile.FRAME_BYTES, directory.entryBytes());
  }

  private Piece pieceAt(int position) {
    byte[] start = read(position, Math.min(USUAL_START_BYTES, size - position));
    Frame frame = file.decode(start, position);
    int end = frame == null ? nextFrame(position + 1) : Math.min(frame.end(), size);
    int entryPosition = position + JournalFile.FRAME_BYTES;
    byte[] entryStart = Arrays.copyOfRange(start, JournalFile.FRAME_BYTES, start.length);
    Location room = new Location(file, entryPosition, end - entryPosition);
    return new Piece(position, end, frame, directory(room, entryStart));
  }

  private static @Nullable Directory directory(Location room, byte[] start) {
    try {
      Directory directory = EntryReader.directory(room, start);
      return directory.entryBytes() <= room.length() ? directory : null;
    } catch (IOException _) {
      return null;
    }
  }

  private boolean isWhole(Piece piece) throws IOException {
    Frame frame = piece.frame();
    if (frame == null || frame.end() > size) {
      return false;
    }
    try {
      if (frame.length() > 0) {
        EntryReader.entry(
            frame.lease(),
            frame.entry(),
            new Location(file, frame.entryPosition(), frame.length()));
      }
      return true;
    } catch (DamageException _) {
      return false;
    }
  }

  /** Returns the position of the first frame from a position on, or the file's size. */
  private int nextFrame(int from) {
    int step = SEARCH_BYTES - JournalFile.FRAME_BYTES;
    for (int base = from; base + JournalFile.FRAME_BYTES <= size; base += step) {
      byte[] window = read(base, Math.min(SEARCH_BYTES, size - base));
      ByteBuffer view = ByteBuffer.wrap(window);
      for (int i = 0; i + JournalFile.FRAME_BYTES <= window.length; i++) {
        if (view.getInt(i) == file.marker()
            && file.decode(Arrays.copyOfRange(window, i, i + JournalFile.FRAME_BYTES), base + i)
                != null) {
          return base + i;
        }
      }
    }
    return size;
  }

  /** Gives zeros for the sectors that cannot be read, which thus count as damaged. */
  private byte[] read(int position, int length) {
    try {
      return file.read(position, length);
    } catch (IOException failure) {
      int sector = position - position % SECTOR_BYTES;
      byte[] bytes = new byte[length];
      if (position + length <= sector + SECTOR_BYTES) {
        unreadable.put(sector, failure);
        return bytes;
      }
      for (; sector < position + length; sector += SECTOR_BYTES) {
        int from = Math.max(position, sector);
        int count = Math.min(position + length, sector + SECTOR_BYTES) - from;
        System.arraycopy(read(from, count), 0, bytes, from - position, count);
      }
      return bytes;
    }
  }
}
