package io.tallow.engine.minutes;

import static io.tallow.engine.minutes.Minutes.IN_WINDOW;
import static io.tallow.engine.minutes.Minutes.MINUTE;

import io.tallow.model.KeyRange;
import io.tallow.model.batch.SeriesKey;
import io.tallow.model.scan.ScanPlan;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;

/**
 * A region's totals for {@link Minutes#IN_WINDOW} consecutive minutes, by farm. It moves forward
 * with the rows and the queries. Everything in it is used under its lock.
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

  /** No row of the region is later. */
  long latestTime;

  /** Whether writes no longer reach it. It stays right for the scans that already have it. */
  volatile boolean isDropped;

  private final MinuteMemory memory;
  private long accountedBytes;
  private boolean isCharged;

  MinuteWindow(
      MinuteMemory memory,
      KeyRange region,
      ScanPlan.Table table,
      long lastMinute,
      WriteHistory writes,
      long latestTime) {
    this.memory = memory;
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

  FarmMinutes listedFarmOf(long key) {
    return farms.computeIfAbsent(firstKeyOf(key), _ -> others.copy(memory.now()));
  }

  /** Starts to keep a measure of a farm. Only minutes after the region's last row are current. */
  Totals addTotals(FarmMinutes farm, Measure measure) {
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

  /** Tells the node's memory of its size. */
  void account() {
    long bytes = isDropped ? 0 : heapBytes();
    if (isCharged) {
      memory.resize(this, accountedBytes, bytes);
    }
    accountedBytes = bytes;
  }

  /** Until then it takes no room from other windows, and gives none to them. */
  synchronized void beginCharging() {
    isCharged = true;
    accountedBytes = 0;
    account();
  }

  synchronized long accountedBytes() {
    return accountedBytes;
  }
}
