package io.tallow.disk.log;

import io.tallow.disk.log.EntryFormat.Directory;
import io.tallow.disk.log.EntryFormat.Slot;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The index of one log's synced entries on this node. It knows nothing of segments: an entry's
 * number fixes its bytes, whichever segment brought it.
 */
final class LogCopy {
  private final Long2ObjectMap<Location> locations = new Long2ObjectOpenHashMap<>();
  private final Ranges present = new Ranges();
  private final NavigableSet<Long> damaged = new TreeSet<>();
  private final Long2ObjectMap<LongArrayList> entriesByRegion = new Long2ObjectOpenHashMap<>();
  private final Long2LongMap endsByFile = new Long2LongOpenHashMap();
  private long endEntry;
  private long trimmedBefore;

  /** Adds an entry. A later copy replaces an earlier one, which may have been damaged. */
  void add(Directory directory, Location location) {
    long entry = directory.entry();
    noteExistence(entry);
    if (entry < trimmedBefore) {
      return;
    }
    location.file().retain();
    release(locations.put(entry, location));
    endsByFile.mergeLong(location.file().number(), entry + 1, Math::max);
    present.add(entry);
    damaged.remove(entry);
    for (Slot slot : directory.slots()) {
      LongArrayList entries =
          entriesByRegion.computeIfAbsent(slot.regionId(), _ -> new LongArrayList());
      int index = indexOf(entries, entry);
      if (index == entries.size() || entries.getLong(index) != entry) {
        entries.add(index, entry);
      }
    }
  }

  void noteExistence(long entry) {
    endEntry = Math.max(endEntry, entry + 1);
  }

  /** Returns whether the location is still the entry's, and so whether the damage matters. */
  boolean markDamaged(long entry, Location location) {
    return location.equals(locations.get(entry)) && damaged.add(entry);
  }

  void trim(long beforeEntry) {
    if (beforeEntry <= trimmedBefore) {
      return;
    }
    trimmedBefore = beforeEntry;
    for (long entry = nextPresent(0); entry < beforeEntry; entry = nextPresent(entry + 1)) {
      release(locations.remove(entry));
    }
    endsByFile.values().removeIf((long end) -> end <= beforeEntry);
    present.removeBefore(beforeEntry);
    damaged.headSet(beforeEntry).clear();
    entriesByRegion
        .values()
        .forEach(entries -> entries.removeElements(0, indexOf(entries, beforeEntry)));
    entriesByRegion.values().removeIf(LongArrayList::isEmpty);
  }

  Location location(long entry) {
    return Objects.requireNonNull(locations.get(entry));
  }

  /** Returns the entries in a range that have a record of the region. */
  LongList entriesOf(long regionId, long from, long end) {
    LongArrayList entries = entriesByRegion.get(regionId);
    return entries == null
        ? LongList.of()
        : entries.subList(indexOf(entries, from), indexOf(entries, end));
  }

  /** Returns one past the last entry that keeps a file with a lower number, or 0. */
  long endInFilesBefore(long fileNumber) {
    return endsByFile.long2LongEntrySet().stream()
        .filter(file -> file.getLongKey() < fileNumber)
        .mapToLong(Long2LongMap.Entry::getLongValue)
        .max()
        .orElse(0);
  }

  long nextPresent(long from) {
    return present.nextPresent(from);
  }

  long nextAbsent(long from) {
    return present.nextAbsent(from);
  }

  /** Returns the first entry from one on that is absent or damaged. */
  long intactEnd(long from) {
    return Math.min(
        nextAbsent(from), Objects.requireNonNullElse(damaged.ceiling(from), Long.MAX_VALUE));
  }

  long endEntry() {
    return endEntry;
  }

  long trimmedBefore() {
    return trimmedBefore;
  }

  private static int indexOf(LongArrayList entries, long entry) {
    int size = entries.size();
    if (size == 0 || entries.getLong(size - 1) < entry) {
      return size;
    }
    int found = LongArrays.binarySearch(entries.elements(), 0, size, entry);
    return found >= 0 ? found : -found - 1;
  }

  private static void release(@Nullable Location location) {
    if (location != null) {
      location.file().release();
    }
  }
}
