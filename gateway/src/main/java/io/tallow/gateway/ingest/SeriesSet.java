package io.tallow.gateway.ingest;

import java.util.Arrays;
import java.util.function.LongConsumer;
import java.util.function.LongPredicate;

/**
 * One table's entries in {@link ActiveSeries}: longs whose high bits are a series' hash, and whose
 * low bits are a stamp. There can be tens of millions, so they lie in many small hash tables, each
 * of which asks for its memory before it grows.
 */
final class SeriesSet {
  static final int STAMP_BITS = 20;
  static final long EMPTY = 0;
  static final long OWN_BYTES = 192;

  private static final long HASH = -1L << STAMP_BITS;
  private static final int LARGEST_PART = 16 << 10;
  private static final int PART_BYTES = 32;

  private final LongPredicate isActive;

  /** Takes bytes if there are some, or gives a negative number of them back. */
  private final LongPredicate memory;

  /** By the first bits of the hash. */
  private long[][] parts = {{}};

  private int partBits;

  /** By part, the slots that are not empty. */
  private int[] filled = {0};

  SeriesSet(LongPredicate isActive, LongPredicate memory) {
    this.isActive = isActive;
    this.memory = memory;
  }

  static long entryOf(long hash, long stamp) {
    return (hash & HASH) | stamp;
  }

  /** Returns the entry with a hash, active or not, or {@link #EMPTY}. */
  long find(long hash) {
    long[] part = parts[partOf(hash)];
    return part.length == 0 ? EMPTY : part[slotOf(hash, part)];
  }

  /** Adds an entry, or replaces the one with its hash. Returns false if memory is short. */
  boolean put(long entry) {
    if (find(entry) == EMPTY) {
      if (parts[partOf(entry)].length >= LARGEST_PART) {
        halveParts();
      }
      int number = partOf(entry);
      if (filled[number] >= parts[number].length / 8 * 7 && !rebuild(number, 1)) {
        return false;
      }
      filled[number]++;
    }
    long[] part = parts[partOf(entry)];
    part[slotOf(entry, part)] = entry;
    return true;
  }

  /** Drops the entries that are not active from one of so many shares of the parts. */
  void purge(int share, int shares) {
    for (int number = 0; number < parts.length; number++) {
      if (number % shares == share) {
        var _ = rebuild(number, 0);
      }
    }
  }

  boolean isEmpty() {
    return Arrays.stream(filled).allMatch(count -> count == 0);
  }

  /** Hands over its active entries, and gives its memory back. */
  void drain(LongConsumer active) {
    for (long[] part : parts) {
      Arrays.stream(part).filter(isActive).forEach(active);
      var _ = memory.test(-bytesOf(part.length));
    }
  }

  /** Each half has about half the slots, so this takes no more memory than a few to spare. */
  private void halveParts() {
    long spare = parts.length * bytesOf(2 * lengthFor(1));
    if (!memory.test(spare)) {
      return;
    }
    long[][] old = parts;
    partBits++;
    parts = new long[2 * old.length][];
    filled = new int[parts.length];
    long growth = 0;
    for (int number = 0; number < parts.length; number++) {
      int own = number;
      long[] entries =
          Arrays.stream(old[number / 2])
              .filter(isActive)
              .filter(each -> partOf(each) == own)
              .toArray();
      fill(number, entries, Math.ceilDiv(entries.length, 7) * 8);
      growth += bytesOf(parts[number].length);
      if (number % 2 == 1) {
        growth -= bytesOf(old[number / 2].length);
        old[number / 2] = parts[number];
      }
    }
    var _ = memory.test(growth - spare);
  }

  private boolean rebuild(int number, int more) {
    long[] old = parts[number];
    long[] entries = Arrays.stream(old).filter(isActive).toArray();
    int length = lengthFor(entries.length + more);
    length = more == 0 ? Math.min(length, old.length) : length;
    boolean fits = memory.test(bytesOf(length) - bytesOf(old.length));
    if (fits) {
      fill(number, entries, length);
    }
    return fits;
  }

  private void fill(int number, long[] entries, int length) {
    long[] part = new long[length];
    for (long entry : entries) {
      part[slotOf(entry, part)] = entry;
    }
    parts[number] = part;
    filled[number] = entries.length;
  }

  private static int lengthFor(int entries) {
    return Math.ceilDiv(entries, 6) * 8;
  }

  private static long bytesOf(int length) {
    return length == 0 ? 0 : PART_BYTES + (long) Long.BYTES * length;
  }

  private int partOf(long hash) {
    return partBits == 0 ? 0 : (int) (hash >>> -partBits);
  }

  /** Returns the slot with a hash, or the empty one that it would take. */
  private int slotOf(long hash, long[] part) {
    int slot = (int) Math.unsignedMultiplyHigh((hash & HASH) << partBits, part.length);
    while (part[slot] != EMPTY && ((part[slot] ^ hash) & HASH) != 0) {
      slot = slot + 1 == part.length ? 0 : slot + 1;
    }
    return slot;
  }
}
