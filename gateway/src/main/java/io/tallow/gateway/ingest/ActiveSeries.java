package io.tallow.gateway.ingest;

import io.tallow.model.TallowException;
import io.tallow.model.bytes.HashSlots;
import io.tallow.model.memory.MemoryBudget.Reservation;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.time.Duration;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The series of one database's tables that were written through this gateway in the last hour, up
 * to its quota. Those are what fills the storage nodes' memory. It is thread-safe.
 *
 * <p>A series takes one long in its table's {@link SeriesSet}, stamped with the minute and the
 * request of its last write. An entry that has expired stays until its turn to be purged, which is
 * well before its minute's number comes round again.
 */
final class ActiveSeries {
  private static final long MINUTE = Duration.ofMinutes(1).toNanos();
  private static final int WINDOW_MINUTES = 60;
  private static final int MINUTE_BITS = 8;
  private static final int MINUTES = 1 << MINUTE_BITS;
  private static final int MINUTES_BETWEEN_PURGES = MINUTES / 4;
  private static final int REQUESTS = (1 << (SeriesSet.STAMP_BITS - MINUTE_BITS)) - 1;

  private final long quota;
  private final Reservation memory;
  private final Long2ObjectMap<SeriesSet> byTable = new Long2ObjectOpenHashMap<>(0);
  private final long[] activeByMinute = new long[MINUTES];
  private long active;
  private boolean lacksMemory;
  private int minute;
  private long minuteBegan;

  /** The ids of the database's tables, unless those that are gone have been forgotten since. */
  private @Nullable Supplier<LongSet> tables;

  ActiveSeries(long quota, Reservation memory) {
    this.quota = quota;
    this.memory = memory;
  }

  long quota() {
    return quota;
  }

  /** Takes the database's tables after a change. They are looked at only once room is short. */
  synchronized void tablesChanged(Supplier<LongSet> ids) {
    tables = ids;
  }

  /**
   * Says whether a row may be stored: its series is active already, or there is room for it under
   * the quota and in memory.
   *
   * @param added takes the series if it is new, for {@link #withdraw}
   */
  synchronized boolean admit(long tableId, long seriesKey, long nowNanos, LongList added) {
    advanceTo(nowNanos);
    long hash = hashOf(seriesKey);
    long entry = entryOf(hash, nowNanos, minute);
    long earlier = find(tableId, hash);
    if (isActive(earlier)) {
      var _ = put(tableId, entry);
      count(earlier, -1);
    } else if (!hasRoomFor(1, nowNanos)) {
      return false;
    } else {
      lacksMemory = !put(tableId, entry) && !(forgetsDroppedTables() && put(tableId, entry));
      if (lacksMemory) {
        // After a change of the quota, requests that are under way count no more.
        return memory.isStopped();
      }
      added.add(hash);
    }
    count(entry, 1);
    return true;
  }

  /** Frees series whose rows will not be stored, unless another request has written them since. */
  synchronized void withdraw(long tableId, LongList added, long admittedAt) {
    added.forEach((long hash) -> {
      long entry = find(tableId, hash);
      if (isActive(entry) && entry == entryOf(hash, admittedAt, minuteOf(entry))) {
        count(entry, -1);
        var _ = put(tableId, entryOf(hash, admittedAt, minute - WINDOW_MINUTES - 1));
      }
    });
  }

  synchronized boolean holds(long tableId, long seriesKey) {
    return isActive(find(tableId, hashOf(seriesKey)));
  }

  /** Whether the quota allows so many more series. */
  synchronized boolean hasRoomFor(long count, long nowNanos) {
    advanceTo(nowNanos);
    return count <= quota - active || (forgetsDroppedTables() && count <= quota - active);
  }

  /** Whether it was memory that last kept a new series out, and not the quota. */
  synchronized boolean lacksMemory() {
    return lacksMemory && active < quota;
  }

  /** Lets series expire. */
  synchronized void advanceTo(long nowNanos) {
    if (Math.abs(nowNanos - minuteBegan) >= MINUTE) {
      // A clock that was set back begins the minute again.
      long passed = Math.max(0, (nowNanos - minuteBegan) / MINUTE);
      minuteBegan = passed == 0 ? nowNanos : minuteBegan + passed * MINUTE;
      for (long left = Math.min(passed, WINDOW_MINUTES + MINUTES_BETWEEN_PURGES + 1);
          left > 0;
          left--) {
        beginMinute();
      }
    }
  }

  void close() {
    memory.close();
  }

  private void beginMinute() {
    minute = (minute + 1) % MINUTES;
    int expired = Math.floorMod(minute - WINDOW_MINUTES - 1, MINUTES);
    active -= activeByMinute[expired];
    activeByMinute[expired] = 0;
    for (long tableId : byTable.keySet().toLongArray()) {
      SeriesSet series = byTable.get(tableId);
      series.purge(Math.floorMod(minute + tableId, MINUTES_BETWEEN_PURGES), MINUTES_BETWEEN_PURGES);
      if (series.isEmpty()) {
        forget(tableId);
      }
    }
  }

  /** UNDROP and a transaction give a table a new id, under which its series would count twice. */
  private boolean forgetsDroppedTables() {
    if (tables == null) {
      return false;
    }
    LongSet dropped = new LongOpenHashSet(byTable.keySet());
    dropped.removeAll(tables.get());
    tables = null;
    dropped.forEach(this::forget);
    return !dropped.isEmpty();
  }

  private void forget(long tableId) {
    byTable.remove(tableId).drain(entry -> count(entry, -1));
    memory.release(SeriesSet.OWN_BYTES);
  }

  private long find(long tableId, long hash) {
    SeriesSet series = byTable.get(tableId);
    return series == null ? SeriesSet.EMPTY : series.find(hash);
  }

  private boolean put(long tableId, long entry) {
    SeriesSet series = byTable.get(tableId);
    if (series == null && reserve(SeriesSet.OWN_BYTES)) {
      series = new SeriesSet(this::isActive, this::reserve);
      byTable.put(tableId, series);
    }
    return series != null && series.put(entry);
  }

  private boolean reserve(long bytes) {
    if (bytes <= 0) {
      memory.release(-bytes);
      return true;
    }
    try {
      memory.charge(bytes);
      return true;
    } catch (TallowException _) {
      return false;
    }
  }

  private void count(long entry, int change) {
    activeByMinute[minuteOf(entry)] += change;
    active += change;
  }

  private boolean isActive(long entry) {
    return entry != SeriesSet.EMPTY
        && Math.floorMod(minute - minuteOf(entry), MINUTES) <= WINDOW_MINUTES;
  }

  private static long hashOf(long seriesKey) {
    return HashSlots.mix(HashSlots.mix(seriesKey + 1));
  }

  /** A request is known by its time. Its number is never 0, so that no entry looks empty. */
  private static long entryOf(long hash, long requestNanos, int minute) {
    long request = 1L + Math.floorMod(HashSlots.mix(requestNanos), REQUESTS);
    return SeriesSet.entryOf(hash, request << MINUTE_BITS | Math.floorMod(minute, MINUTES));
  }

  private static int minuteOf(long entry) {
    return (int) entry & (MINUTES - 1);
  }
}
