package io.tallow.disk.log;

import io.tallow.disk.io.DamageException;
import io.tallow.disk.io.FileHeader;
import io.tallow.disk.log.EntryFormat.Directory;
import io.tallow.disk.log.JournalFile.Frame;
import java.io.IOException;
import java.util.ArrayDeque;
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
  private final byte[] start = new byte[USUAL_START_BYTES];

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
    read(0, start, FileHeader.BYTES);
    JournalFile.HEADER.check(start, file.path());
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
    int length = Math.min(start.length, size - position);
    read(position, start, length);
    Frame frame = file.decode(start, 0, position);
    int end = frame == null ? nextFrame(position + 1) : Math.min(frame.end(), size);
    int entryPosition = position + JournalFile.FRAME_BYTES;
    Location room = new Location(file, entryPosition, end - entryPosition);
    return new Piece(position, end, frame, directory(room, length - JournalFile.FRAME_BYTES));
  }

  /** The entry's first bytes follow its frame in {@link #start}. */
  private @Nullable Directory directory(Location room, int bytesRead) {
    try {
      Directory directory = EntryReader.directory(room, start, JournalFile.FRAME_BYTES, bytesRead);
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
    boolean[] isOfMarker = new boolean[1 << Byte.SIZE];
    for (int shift = 0; shift < Integer.SIZE; shift += Byte.SIZE) {
      isOfMarker[(file.marker() >>> shift) & 0xff] = true;
    }
    byte[] window = new byte[Math.min(SEARCH_BYTES, size - from)];
    int step = SEARCH_BYTES - JournalFile.FRAME_BYTES;
    for (int base = from; base + JournalFile.FRAME_BYTES <= size; base += step) {
      int length = Math.min(SEARCH_BYTES, size - base);
      read(base, window, length);
      int last = length - JournalFile.FRAME_BYTES;
      // A marker that starts at any of four places covers the last of them.
      for (int four = 0; four <= last; four += Integer.BYTES) {
        if (isOfMarker[window[four + Integer.BYTES - 1] & 0xff]) {
          for (int at = four; at < four + Integer.BYTES && at <= last; at++) {
            if (file.decode(window, at, base + at) != null) {
              return base + at;
            }
          }
        }
      }
    }
    return size;
  }

  /** Gives zeros for the sectors that cannot be read, which thus count as damaged. */
  private void read(int position, byte[] into, int length) {
    try {
      file.read(position, into, length);
    } catch (IOException _) {
      for (int from = position; from < position + length; ) {
        int sector = from - from % SECTOR_BYTES;
        int count = Math.min(position + length, sector + SECTOR_BYTES) - from;
        System.arraycopy(readInSector(sector, from, count), 0, into, from - position, count);
        from += count;
      }
    }
  }

  private byte[] readInSector(int sector, int position, int length) {
    try {
      return file.read(position, length);
    } catch (IOException failure) {
      unreadable.put(sector, failure);
      return new byte[length];
    }
  }
}
