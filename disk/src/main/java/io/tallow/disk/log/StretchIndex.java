package io.tallow.disk.log;

import io.tallow.disk.log.EntryFormat.Directory;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import it.unimi.dsi.fastutil.shorts.ShortArrayList;
import org.jspecify.annotations.Nullable;

/** Where a {@link Stretch}'s entries lie in their file, and which have records of each region. */
final class StretchIndex {
  private static final int NONE = -1;
  private static final int OWN_BYTES = 400;

  /** A hash table is between three eighths and three quarters full. */
  private static final int BYTES_PER_REGION = 32;

  private final long firstEntry;
  private int[] positions = {};
  private int[] lengths = {};

  // Each region's records form a chain, from its last one backwards.
  private final Long2IntOpenHashMap lastRecords = new Long2IntOpenHashMap(0);
  private final IntArrayList previousRecords = new IntArrayList();
  private final ShortArrayList entriesOfRecords = new ShortArrayList();

  /** The entries that damage has made unreadable. They may have had records of any region. */
  private final LongArrayList lost = new LongArrayList();

  StretchIndex(long firstEntry) {
    this.firstEntry = firstEntry;
    lastRecords.defaultReturnValue(NONE);
  }

  /** Takes entries in any order. A later copy of one replaces the earlier. */
  void add(Directory directory, Location location) {
    int number = (int) (directory.entry() - firstEntry);
    boolean isNew = !has(number);
    positions = IntArrays.grow(positions, number + 1);
    lengths = IntArrays.grow(lengths, number + 1);
    positions[number] = location.position();
    lengths[number] = location.length();
    if (isNew) {
      for (int i = 0; i < directory.slots().size(); i++) {
        long regionId = directory.slots().get(i).regionId();
        int last = lastRecords.put(regionId, previousRecords.size());
        if (last == NONE || entriesOfRecords.getShort(last) != number) {
          previousRecords.add(last);
          entriesOfRecords.add((short) number);
        } else {
          lastRecords.put(regionId, last);
        }
      }
    }
  }

  void noteLostBefore(long endEntry) {
    for (int number = 0; number < endEntry - firstEntry; number++) {
      if (!has(number)) {
        lost.add(firstEntry + number);
      }
    }
  }

  private boolean has(int number) {
    return number < positions.length && positions[number] != 0;
  }

  /** Returns null if the entry is lost. */
  @Nullable Location location(JournalFile file, long entry) {
    int number = (int) (entry - firstEntry);
    return has(number) ? new Location(file, positions[number], lengths[number]) : null;
  }

  /** Returns the entries in a range that have a record of the region, or are lost, ascending. */
  LongList entriesOf(long regionId, long from, long end) {
    LongArrayList entries = new LongArrayList(lost);
    for (int record = lastRecords.get(regionId);
        record != NONE;
        record = previousRecords.getInt(record)) {
      entries.add(firstEntry + entriesOfRecords.getShort(record));
    }
    entries.removeIf((long entry) -> entry < from || entry >= end);
    entries.sort(null);
    return entries;
  }

  long heapBytes() {
    return OWN_BYTES
        + 2L * Integer.BYTES * positions.length
        + (long) BYTES_PER_REGION * lastRecords.size()
        + (long) Integer.BYTES * previousRecords.elements().length
        + (long) Short.BYTES * entriesOfRecords.elements().length
        + (long) Long.BYTES * lost.size();
  }
}
