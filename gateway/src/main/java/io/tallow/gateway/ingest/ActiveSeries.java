package io.tallow.gateway.ingest;

import io.tallow.model.TallowException;
import io.tallow.model.bytes.HashSlots;
import io.tallow.model.memory.MemoryBudget.Reservation;
import it.unimi.dsi.fastutil.longs.LongList;
import java.time.Duration;
import java.util.Arrays;

/**
 * The series that one database has written through this gateway in the last hour, up to its quota.
 * Those are what fills the storage nodes' memory. It is thread-safe.
 *
 * <p>A quota can be tens of millions, so a series takes only one long, in one of many small hash
 * tables that each reserve their memory before they grow. That long has 44 bits of the series'
 * hash, and the minute and request of its last write. An entry that has expired stays until its
 * table is next rebuilt, which is well before its minute's number comes round again.
 */
final class ActiveSeries {
  private static final long MINUTE = Duration.ofMinutes(1).toNanos();
  private static final int WINDOW_MINUTES = 60;
  private static final long ODD_MULTIPLIER = 0x9E37_79B9_7F4A_7C15L;

  private static final int MINUTE_BITS = 8;
  private static final int MINUTES = 1 << MINUTE_BITS;
  private static final int MINUTES_BETWEEN_REBUILDS = MINUTES / 4;
  private static final int REQUEST_BITS = 12;
  private static final long STAMP = (1L << (MINUTE_BITS + REQUEST_BITS)) - 1;
  private static final long EMPTY = 0;

  private static final int SERIES_PER_TABLE = 8 << 10;
  private static final int MOST_TABLES = 16 << 10;
  private static final long[] NO_ENTRIES = {};

  private final long quota;
  private final Reservation memory;
  private final long[][] tables;

  /** By table, the slots that are not empty. */
  private final int[] filled;

  private final long[] activeByMinute = new long[MINUTES];
  private long active;
  private boolean lacksMemory;
  private int minute;
  private long minuteBegan;

  ActiveSeries(long quota, Reservation memory) {
    this.quota = quota;
    this.memory = memory;
    tables =
        new long[Integer.highestOneBit(Math.clamp(quota / SERIES_PER_TABLE, 1, MOST_TABLES))][];
    Arrays.fill(tables, NO_ENTRIES);
    filled = new int[tables.length];
  }

  long quota() {
    return quota;
  }

  /**
   * Says whether a row may be stored: its series is active already, or there is room for it under
   * the quota and in memory.
   *
   * @param added takes the series if it is new, for {@link #withdraw}
   */
  synchronized boolean admit(long tableId, long seriesKey, long nowNanos, LongList added) {
    long room = room(nowNanos);
    long series = hashOf(tableId, seriesKey);
    int number = tableOf(series);
    int slot = slotOf(series, tables[number]);
    if (slot >= 0 && isActive(tables[number][slot])) {
      count(tables[number][slot], -1);
    } else if (room <= 0) {
      return false;
    } else {
      if (slot < 0 || tables[number][slot] == EMPTY) {
        if (filled[number] >= tables[number].length / 8 * 7 && !rebuild(number, 1)) {
          lacksMemory = true;
          // After a change of the quota, requests that are under way count no more.
          return memory.isStopped();
        }
        slot = slotOf(series, tables[number]);
        filled[number]++;
        lacksMemory = false;
      }
      added.add(series);
    }
    tables[number][slot] = entryOf(series, nowNanos, minute);
    count(tables[number][slot], 1);
    return true;
  }

  /** Frees series whose rows will not be stored, unless another request has written them since. */
  synchronized void withdraw(LongList added, long admittedAt) {
    added.forEach((long series) -> {
      long[] table = tables[tableOf(series)];
      int slot = slotOf(series, table);
      if (slot >= 0
          && isActive(table[slot])
          && table[slot] == entryOf(series, admittedAt, minuteOf(table[slot]))) {
        count(table[slot], -1);
        table[slot] = entryOf(series, admittedAt, minute - WINDOW_MINUTES - 1);
      }
    });
  }

  synchronized boolean holds(long tableId, long seriesKey) {
    long series = hashOf(tableId, seriesKey);
    long[] table = tables[tableOf(series)];
    int slot = slotOf(series, table);
    return slot >= 0 && isActive(table[slot]);
  }

  /** How many more series the quota allows. */
  synchronized long room(long nowNanos) {
    if (Math.abs(nowNanos - minuteBegan) >= MINUTE) {
      // A clock that was set back begins the minute again.
      long passed = Math.max(0, (nowNanos - minuteBegan) / MINUTE);
      minuteBegan = passed == 0 ? nowNanos : minuteBegan + passed * MINUTE;
      for (long left = Math.min(passed, WINDOW_MINUTES + MINUTES_BETWEEN_REBUILDS + 1);
          left > 0;
          left--) {
        beginMinute();
      }
    }
    return quota - active;
  }

  /** Whether it was memory that last kept a new series out, and not the quota. */
  synchronized boolean lacksMemory() {
    return lacksMemory && active < quota;
  }

  void close() {
    memory.close();
  }

  private void beginMinute() {
    minute = (minute + 1) % MINUTES;
    int expired = Math.floorMod(minute - WINDOW_MINUTES - 1, MINUTES);
    active -= activeByMinute[expired];
    activeByMinute[expired] = 0;
    for (int number = minute % MINUTES_BETWEEN_REBUILDS;
        number < tables.length;
        number += MINUTES_BETWEEN_REBUILDS) {
      var _ = rebuild(number, 0);
    }
  }

  /** Drops a table's expired entries, and makes room for so many more, if there is memory. */
  private boolean rebuild(int number, int more) {
    long[] old = tables[number];
    int kept = (int) Arrays.stream(old).filter(this::isActive).count();
    int length = kept + more == 0 ? 0 : Math.ceilDiv(kept + more, 6) * 8 + 8;
    length = more == 0 ? Math.min(length, old.length) : length;
    try {
      memory.charge(Math.max(0, length - old.length) * (long) Long.BYTES);
    } catch (TallowException _) {
      return false;
    }
    long[] table = new long[length];
    for (long entry : old) {
      if (isActive(entry)) {
        table[slotOf(entry, table)] = entry;
      }
    }
    tables[number] = table;
    filled[number] = kept;
    memory.release((old.length - length) * (long) Long.BYTES);
    return true;
  }

  private void count(long entry, int change) {
    activeByMinute[minuteOf(entry)] += change;
    active += change;
  }

  private boolean isActive(long entry) {
    return entry != EMPTY && Math.floorMod(minute - minuteOf(entry), MINUTES) <= WINDOW_MINUTES;
  }

  private static long hashOf(long tableId, long seriesKey) {
    return HashSlots.mix(HashSlots.mix(seriesKey + tableId * ODD_MULTIPLIER));
  }

  /** By the bits that an entry lacks. */
  private int tableOf(long series) {
    return (int) series & (tables.length - 1);
  }

  /** Returns the series' slot, or the empty one that it would take, or -1 in a table of none. */
  private static int slotOf(long series, long[] table) {
    if (table.length == 0) {
      return -1;
    }
    int slot = (int) Math.unsignedMultiplyHigh(series & ~STAMP, table.length);
    while (table[slot] != EMPTY && ((table[slot] ^ series) & ~STAMP) != 0) {
      slot = slot + 1 == table.length ? 0 : slot + 1;
    }
    return slot;
  }

  /** A request is known by its time. Its number is never 0, so that no entry looks empty. */
  private static long entryOf(long series, long requestNanos, int minute) {
    long request = 1L + Math.floorMod(HashSlots.mix(requestNanos), (1 << REQUEST_BITS) - 1);
    return (series & ~STAMP) | request << MINUTE_BITS | Math.floorMod(minute, MINUTES);
  }

  private static int minuteOf(long entry) {
    return (int) entry & (MINUTES - 1);
  }
}
