package io.tallow.disk.log;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * The last entry of each log, until a frame in a later sector says that it was synced. Without one,
 * the loss of its sector would leave no trace of it, and the log would just look shorter.
 */
final class Marks {
  private static final int SECTOR_BYTES = 4096;

  record Mark(long lease, long entry, Location location) {
    boolean sharesSectorWith(JournalFile file, int position) {
      return location.file().equals(file)
          && position < nextSector(location.position() + location.length());
    }
  }

  private final Map<Long, Mark> due = new TreeMap<>();

  static int nextSector(int position) {
    return Math.ceilDiv(position, SECTOR_BYTES) * SECTOR_BYTES;
  }

  void synced(long lease, long entry, Location location) {
    due.merge(
        lease,
        new Mark(lease, entry, location),
        (old, now) -> old.entry() > now.entry() ? old : now);
  }

  List<Mark> due() {
    return List.copyOf(due.values());
  }

  /** Hears that the marks which were due are synced, from this position on. */
  void written(JournalFile file, int position) {
    due.values().removeIf(mark -> !mark.sharesSectorWith(file, position));
  }
}
