package io.tallow.disk.log;

import io.tallow.disk.log.EntryFormat.Directory;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Consecutive entries of one log in one journal file, between which other logs' entries may lie.
 * This much is always in memory. Where each entry lies, and whose records it has, is in a {@link
 * StretchIndex}, which can be dropped and read from the file again.
 */
final class Stretch {
  // They bound the size of an index, and the work of reading it again.
  static final int MOST_ENTRIES = 4096;
  private static final int MOST_RECORDS = 1 << 17;

  final JournalFile file;
  @Nullable StretchIndex index;

  /** Set while its index is being read. */
  @Nullable CompletableFuture<?> reading;

  /** In how many ranges it holds the entries that its {@link LogCopy} reads. */
  int uses;

  private final long lease;
  private final long firstEntry;
  private final int firstPosition;
  private long endEntry;
  private int endPosition;
  private int records;

  Stretch(Directory first, Location location) {
    file = location.file();
    lease = first.lease();
    firstEntry = first.entry();
    endEntry = firstEntry;
    firstPosition = location.position() - JournalFile.FRAME_BYTES;
    index = new StretchIndex(firstEntry);
  }

  boolean canTake(long entry, Location location) {
    return entry == endEntry
        && location.file().equals(file)
        && endEntry - firstEntry < MOST_ENTRIES
        && records < MOST_RECORDS
        && reading == null;
  }

  void add(Directory directory, Location location) {
    endEntry++;
    endPosition = location.position() + location.length();
    records += directory.slots().size();
    if (index != null) {
      index.add(directory, location);
    }
  }

  /** Reads the file. It blocks, and the stretch must take no entry meanwhile. */
  StretchIndex readIndex() {
    var found = new StretchIndex(firstEntry);
    JournalScan.between(
        file,
        firstPosition,
        endPosition,
        (directory, location) -> {
          long entry = directory.entry();
          if (directory.lease() == lease && firstEntry <= entry && entry < endEntry) {
            found.add(directory, location);
          }
        });
    found.noteLostBefore(endEntry);
    return found;
  }
}
