package io.tallow.disk.log;

import io.tallow.disk.io.DamageException;
import io.tallow.disk.io.FileHeader;
import io.tallow.disk.log.EntryFormat.Directory;
import io.tallow.disk.log.JournalFile.Frame;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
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
  private static final int SEARCH_BYTES = 256 << 10;

  /** Takes what the scan finds, in the order in which it was written. */
  interface Findings {
    void intact(Directory directory, Location location);

    void unreadable(long lease, long entry);
  }

  /** A frame and its entry's directory. Either is null where it is flawed. */
  private record Piece(int position, @Nullable Frame frame, @Nullable Directory directory) {}

  private final JournalFile file;
  private final int size;

  private JournalScan(JournalFile file) throws IOException {
    this.file = file;
    this.size = Math.toIntExact(file.handle().size());
  }

  static void scan(JournalFile file, Findings findings) throws IOException {
    new JournalScan(file).report(findings);
  }

  private void report(Findings findings) throws IOException {
    if (size < FileHeader.BYTES) {
      return;
    }
    // Frames stand on their own, so a damaged header costs nothing.
    JournalFile.HEADER.check(file.read(0, FileHeader.BYTES), file.path());
    List<Piece> pieces = pieces();
    int synced =
        pieces.stream()
            .mapToInt(piece -> piece.frame() == null ? 0 : piece.frame().syncedBefore())
            .reduce(0, Math::max);
    for (Piece piece : pieces) {
      if (piece.position() >= synced && !isWhole(piece)) {
        return;
      }
      Frame frame = piece.frame();
      Directory directory = piece.directory();
      if (directory != null) {
        int position = piece.position() + JournalFile.FRAME_BYTES;
        findings.intact(directory, new Location(file, position, directory.entryBytes()));
      } else if (frame == null || frame.length() > 0) {
        LOG.error("{} is damaged at byte {}", file.path(), piece.position());
        if (frame != null) {
          findings.unreadable(frame.lease(), frame.entry());
        }
      }
    }
  }

  private List<Piece> pieces() throws IOException {
    List<Piece> pieces = new ArrayList<>();
    int position = FileHeader.BYTES;
    while (position + JournalFile.FRAME_BYTES <= size) {
      byte[] start = file.read(position, Math.min(USUAL_START_BYTES, size - position));
      Frame frame = file.decode(start, position);
      int end = frame == null ? nextFrame(position + 1) : Math.min(frame.end(), size);
      int entryPosition = position + JournalFile.FRAME_BYTES;
      byte[] entryStart = Arrays.copyOfRange(start, JournalFile.FRAME_BYTES, start.length);
      Location room = new Location(file, entryPosition, end - entryPosition);
      pieces.add(new Piece(position, frame, directory(room, entryStart)));
      position = end;
    }
    return pieces;
  }

  private static @Nullable Directory directory(Location room, byte[] start) throws IOException {
    try {
      Directory directory = EntryReader.directory(room, start);
      return directory.entryBytes() <= room.length() ? directory : null;
    } catch (DamageException _) {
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
  private int nextFrame(int from) throws IOException {
    int step = SEARCH_BYTES - JournalFile.FRAME_BYTES;
    for (int base = from; base + JournalFile.FRAME_BYTES <= size; base += step) {
      byte[] window = file.read(base, Math.min(SEARCH_BYTES, size - base));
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
}
