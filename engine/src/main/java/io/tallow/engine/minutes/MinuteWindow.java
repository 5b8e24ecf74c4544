package io.tallow.engine.minutes;

import static io.tallow.engine.minutes.Minutes.IN_WINDOW;
import static io.tallow.engine.minutes.Minutes.MINUTE;

import io.tallow.model.KeyRange;
import io.tallow.model.batch.SeriesKey;
import io.tallow.model.memory.Room;
import io.tallow.model.scan.ScanPlan;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * A region's totals for {@link Minutes#IN_WINDOW} consecutive minutes, by farm. It moves forward
 * with the rows and the queries. Everything in it is used under its lock.
 *
 * <p>Each series costs a state for every minute and measure, which is far more than the row that
 * brings it. So the window reserves before it grows, and drops itself when it is refused, also in
 * the middle of a batch. Whoever may have made it grow calls {@link #account} afterwards.
 */
final class MinuteWindow {
  /** Writes stop paying for totals that no query has used for so long. */
  private static final long IDLE_NANOS = TimeUnit.HOURS.toNanos(1);

  /** A window begins anew once this many of its series have ended, and most of them. */
  private static final int MANY_ENDED_SERIES = 64;

  final KeyRange region;

  /** The tags by which scans have told its series apart. */
  final ScanPlan.Table table;

  /** By their first keys. */
  final NavigableMap<Long, FarmMinutes> farms = new TreeMap<>();

  /** Stands for every farm that is not listed. Where its totals are current, those have no rows. */
  final FarmMinutes others;

  final InputCells inputs = new InputCells();
  long firstMinute;

  /** How far the region's writes have got. */
  long position;

  /** How often it has asked for room. */
  long reservations;

  /** No row of the region is later. */
  long latestTime;

  /** Whether it has given up its totals. The scans that have it then read rows. */
  volatile boolean isDropped;

  private final MinuteMemory memory;
  private final LongPredicate reserver = this::reserve;
  private Room room;
  private long accountedBytes;

  MinuteWindow(
      MinuteMemory memory,
      Room room,
      KeyRange region,
      ScanPlan.Table table,
      long lastMinute,
      WriteHistory writes,
      long latestTime) {
    this.memory = memory;
    this.room = room;
    this.region = region;
    this.table = table;
    position = writes.lastChangeOf(Long.MAX_VALUE);
    this.latestTime = latestTime;
    firstMinute = lastMinute - IN_WINDOW + 1;
    others = new FarmMinutes(0);
    for (long minute = firstMinute; minute <= lastMinute; minute++) {
      others.changed(Minutes.slotOf(minute), writes.lastChangeOf(minute));
    }
  }

  long lastMinute() {
    return firstMinute + IN_WINDOW - 1;
  }

  /** Returns those of some minutes that it holds. */
  long setOf(long first, long last) {
    return Minutes.setOf(Math.max(first, firstMinute), Math.min(last, lastMinute()));
  }

  static long firstKeyOf(long key) {
    return key & ~SeriesKey.LOW_HALF;
  }

  /** Takes room for what is about to be allocated, or else drops the window. */
  boolean reserve(long bytes) {
    reservations++;
    if (!isDropped && room.tryTake(bytes)) {
      accountedBytes += bytes;
    } else {
      isDropped = true;
    }
    return !isDropped;
  }

  /** Returns null if there is no room for a new farm. */
  @Nullable FarmMinutes listedFarmOf(long key) {
    return farms.computeIfAbsent(
        firstKeyOf(key), _ -> reserve(others.heapBytes()) ? others.copy(memory.now()) : null);
  }

  /** Returns the number of a series in its farm, or -1 if there is no room for a new one. */
  int numberOf(FarmMinutes farm, byte[] tagSet, int offset, int length) {
    return farm.numberOf(tagSet, offset, length, table.firstTagId(), reserver);
  }

  /**
   * Starts to keep a measure of a farm, if there is room. Only minutes after the region's last row
   * are current.
   */
  @Nullable Totals addTotals(FarmMinutes farm, Measure measure) {
    if (!reserve(Totals.bytesOf(measure, farm.capacity))) {
      return null;
    }
    long empty = setOf(Minutes.of(latestTime) + 1, lastMinute());
    farm.totals.add(
        new Totals(measure, inputs.numberOf(measure.field()), farm.capacity, empty, memory.now()));
    return farm.totals.getLast();
  }

  /** Gives up its oldest minutes, so that it reaches a later one. */
  void advanceTo(long lastMinute) {
    List<FarmMinutes> all = allFarms();
    for (long minute = Math.max(lastMinute(), lastMinute - IN_WINDOW) + 1;
        minute <= lastMinute;
        minute++) {
      int slot = Minutes.slotOf(minute);
      for (FarmMinutes farm : all) {
        farm.clear(slot);
        if (minute * MINUTE <= latestTime) {
          farm.makeStale(slot);
          farm.changed(slot, position);
        }
      }
    }
    firstMinute = lastMinute - IN_WINDOW + 1;
    farms.values().removeIf(farm -> !farm.hasRows());
    dropTotalsUnusedSince(memory.now() - IDLE_NANOS);
    int live = farms.values().stream().mapToInt(FarmMinutes::seriesWithRows).sum();
    int ended = farms.values().stream().mapToInt(farm -> farm.series.size()).sum() - live;
    if (ended > Math.max(live, MANY_ENDED_SERIES)) {
      drop();
    }
  }

  List<FarmMinutes> allFarms() {
    List<FarmMinutes> all = new ArrayList<>(farms.values());
    all.add(others);
    return all;
  }

  synchronized void dropTotalsUnusedSince(long nanos) {
    boolean isUsed = false;
    for (FarmMinutes farm : allFarms()) {
      farm.totals.removeIf(each -> each.usedAt - nanos < 0);
      isUsed |= !farm.totals.isEmpty();
    }
    isDropped |= !isUsed;
    account();
  }

  synchronized void drop() {
    isDropped = true;
    account();
  }

  /** Forgets the minutes that begin before a time. */
  void makeStaleBefore(long time) {
    for (long minute = firstMinute; minute <= lastMinute() && minute * MINUTE < time; minute++) {
      for (FarmMinutes farm : allFarms()) {
        farm.clear(Minutes.slotOf(minute));
        farm.makeStale(Minutes.slotOf(minute));
      }
    }
  }

  long heapBytes() {
    return allFarms().stream().mapToLong(FarmMinutes::heapBytes).sum();
  }

  /** Settles its reservations by its real size, and frees everything if it was dropped. */
  void account() {
    long bytes = isDropped ? 0 : heapBytes();
    if (bytes > accountedBytes) {
      var _ = reserve(bytes - accountedBytes);
    }
    if (isDropped) {
      bytes = 0;
      farms.clear();
      others.totals.clear();
      memory.remove(this);
    }
    room.giveBack(accountedBytes - bytes);
    accountedBytes = bytes;
  }

  /** From now on it counts among the totals of the node's own regions, and gives way to them. */
  synchronized void own() {
    if (!isDropped) {
      room.giveBack(accountedBytes);
      room = memory;
      memory.add(this, accountedBytes);
      account();
    }
  }
}
