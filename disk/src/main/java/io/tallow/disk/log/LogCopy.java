package io.tallow.disk.log;

import static java.util.Objects.requireNonNull;

import io.tallow.disk.log.EntryFormat.Directory;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.PrimitiveIterator;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * The index of one log's synced entries on this node. It knows nothing of segments: an entry's
 * number fixes its bytes, whichever segment brought it.
 */
final class LogCopy {
  /** An entry to read. The location is null if damage has made it unfindable. */
  record Wanted(long entry, Stretch stretch, @Nullable Location location) {}

  /** The entries up to an end that are read from one stretch. */
  private static final class Part {
    long end;
    final Stretch stretch;

    Part(long end, Stretch stretch) {
      this.end = end;
      this.stretch = stretch;
    }
  }

  private final IndexCache indexes;

  /** By their first entries. They do not overlap. */
  private final NavigableMap<Long, Part> parts = new TreeMap<>();

  /** The part that took the latest entry, unless parts have been cut since. */
  private @Nullable Part latest;

  private final Ranges present = new Ranges();
  private final NavigableSet<Long> damaged = new TreeSet<>();

  private final Long2LongMap endsByFile = new Long2LongOpenHashMap();
  private long endEntry;
  private long trimmedBefore;

  LogCopy(IndexCache indexes) {
    this.indexes = indexes;
  }

  /** Adds an entry. A later copy replaces an earlier one, which may have been damaged. */
  void add(Directory directory, Location location) {
    long entry = directory.entry();
    boolean isNewest = entry >= endEntry;
    noteExistence(entry);
    if (entry < trimmedBefore) {
      return;
    }
    Part part = latest;
    if (!isNewest || part == null || part.end != entry) {
      remove(entry, entry + 1);
      damaged.remove(entry);
      Map.Entry<Long, Part> before = parts.lowerEntry(entry);
      part = before == null ? null : before.getValue();
    }
    if (part == null || part.end != entry || !part.stretch.canTake(entry, location)) {
      part = new Part(entry, new Stretch(directory, location));
      put(entry, part);
    }
    latest = part;
    part.end++;
    part.stretch.add(directory, location);
    indexes.count(part.stretch);
    long file = location.file().number();
    endsByFile.put(file, Math.max(endsByFile.get(file), entry + 1));
    present.add(entry);
  }

  private void put(long first, Part part) {
    part.stretch.uses++;
    part.stretch.file.retain();
    release(parts.put(first, part));
  }

  private void release(@Nullable Part part) {
    if (part != null) {
      part.stretch.file.release();
      if (--part.stretch.uses == 0) {
        indexes.drop(part.stretch);
      }
    }
  }

  /** Cuts a range of entries out of the parts. */
  private void remove(long from, long end) {
    latest = null;
    for (Map.Entry<Long, Part> last;
        (last = parts.lowerEntry(end)) != null && last.getValue().end > from; ) {
      Part part = last.getValue();
      if (part.end > end) {
        put(end, new Part(part.end, part.stretch));
      }
      if (last.getKey() < from) {
        put(last.getKey(), new Part(from, part.stretch));
      } else {
        release(parts.remove(last.getKey()));
      }
    }
  }

  /** Returns null if the entry is absent. */
  @Nullable Stretch stretchOf(long entry) {
    Map.Entry<Long, Part> part = parts.floorEntry(entry);
    return part == null || part.getValue().end <= entry ? null : part.getValue().stretch;
  }

  void noteExistence(long entry) {
    endEntry = Math.max(endEntry, entry + 1);
  }

  /** Returns whether that copy is still the entry's, and so whether the damage matters. */
  boolean markDamaged(Wanted copy) {
    return copy.stretch.equals(stretchOf(copy.entry)) && damaged.add(copy.entry);
  }

  void trim(long beforeEntry) {
    if (beforeEntry <= trimmedBefore) {
      return;
    }
    trimmedBefore = beforeEntry;
    remove(0, beforeEntry);
    endsByFile.values().removeIf((long end) -> end <= beforeEntry);
    present.removeBefore(beforeEntry);
    damaged.headSet(beforeEntry).clear();
  }

  /**
   * Lists the first entries of a range, all of which must be present, and returns how far it got.
   * It stops at a stretch without its index.
   *
   * @param regionId unless it is null, entries without a record of this region are passed over
   */
  long find(@Nullable Long regionId, long from, long end, int most, List<Wanted> into) {
    long next = from;
    while (next < end) {
      Part part = requireNonNull(parts.floorEntry(next)).getValue();
      StretchIndex index = part.stretch.index;
      if (index == null) {
        break;
      }
      long partEnd = Math.min(end, part.end);
      PrimitiveIterator.OfLong entries =
          regionId == null
              ? LongStream.range(next, partEnd).iterator()
              : index.entriesOf(regionId, next, partEnd).iterator();
      while (entries.hasNext()) {
        long entry = entries.nextLong();
        if (into.size() == most) {
          return entry;
        }
        into.add(new Wanted(entry, part.stretch, index.location(part.stretch.file, entry)));
      }
      next = partEnd;
    }
    return next;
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
}
