package io.tallow.engine.minutes;

import static io.tallow.engine.minutes.Minutes.IN_WINDOW;
import static io.tallow.engine.minutes.Minutes.MINUTE;
import static java.util.Objects.requireNonNull;

import io.tallow.engine.series.TimeSet;
import io.tallow.model.KeyRange;
import io.tallow.model.batch.SeriesKey;
import io.tallow.model.bytes.ByteInterner;
import io.tallow.model.scan.TimedStates;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Reads a window for one scan. It holds the window's lock only to copy one farm's states. */
public final class MinuteReader {
  final MinuteWindow window;
  final MinuteQuery query;

  /** The minutes that may serve, of which only the first can be a partial one. */
  final long firstMinute;

  final long firstWholeMinute;
  final long lastMinute;
  final boolean hasPartialMinute;

  private final MinuteMemory memory;
  private final KeyRange region;

  /**
   * A listed farm, as far as is needed to choose among its series.
   *
   * @param tags those of any one series if the farm is read as a whole, and else null
   */
  public record Farm(KeyRange keys, byte @Nullable [] tags, ByteInterner.Strings series) {}

  /**
   * The next listed farm in some keys, if there is one.
   *
   * @param emptyBefore the minutes in which the keys before it are known to have no rows
   */
  public record Step(long emptyBefore, @Nullable Farm farm) {}

  MinuteReader(MinuteWindow window, MinuteMemory memory, MinuteQuery query) {
    this.window = window;
    this.memory = memory;
    region = window.region;
    this.query = query;
    firstMinute = Math.max(window.firstMinute, Minutes.of(query.minTime()));
    firstWholeMinute = Math.max(firstMinute, query.firstWholeMinute());
    lastMinute = Math.min(window.lastMinute(), Minutes.of(query.maxTime()));
    hasPartialMinute = query.hasPartialMinute() && firstMinute < firstWholeMinute;
  }

  /**
   * Finds what is stale in some keys, and notes that their totals are in use.
   *
   * @param newSeries if it is positive, totals are started where there are none, provided that
   *     there is room for them and for about so many series that the window has yet to learn of
   */
  public StaleMinutes survey(List<KeyRange> keys, LongSupplier newSeries) {
    StaleMinutes stale = new StaleMinutes(this, region);
    boolean lacksRoom;
    synchronized (window) {
      long series = stale.bytesToStart(keys, 1) > 0 ? newSeries.getAsLong() : 0;
      long bytes = series > 0 ? stale.bytesToStart(keys, series) : 0;
      lacksRoom = bytes > 0 && !memory.hasRoomFor(bytes);
      stale.find(keys, bytes > 0 && !lacksRoom);
      if (bytes > 0) {
        window.account();
      }
    }
    if (lacksRoom) {
      memory.dropUnused();
      memory.trim();
    }
    return stale;
  }

  void afterRefresh() {
    memory.trim();
  }

  /** Cuts some keys between farms, so that each part has about so many series or whole farms. */
  public List<KeyRange> cut(KeyRange keys, int mostUnits) {
    List<KeyRange> parts = new ArrayList<>();
    long first = keys.first();
    int units = 0;
    synchronized (window) {
      for (var farm :
          window.farms.subMap(MinuteWindow.firstKeyOf(first), true, keys.last(), true).entrySet()) {
        if (units >= mostUnits) {
          parts.add(new KeyRange(first, farm.getKey() - 1));
          first = farm.getKey();
          units = 0;
        }
        units += unitsOf(farm.getValue());
      }
    }
    parts.add(new KeyRange(first, keys.last()));
    return parts;
  }

  int unitsOf(FarmMinutes farm) {
    return isReadWhole(farm) ? 1 : farm.series.size();
  }

  boolean isReadWhole(FarmMinutes farm) {
    return query.isByFarm() && !farm.isMixed;
  }

  public Step next(long firstKey, long lastKey) {
    synchronized (window) {
      var next = window.farms.ceilingEntry(MinuteWindow.firstKeyOf(firstKey));
      if (next == null || next.getKey() > lastKey) {
        return new Step(usableIn(window.others), null);
      }
      FarmMinutes farm = next.getValue();
      var all =
          new KeyRange(
              Math.max(region.first(), next.getKey()),
              Math.min(region.last(), next.getKey() | SeriesKey.LOW_HALF));
      var keys = new KeyRange(Math.max(firstKey, all.first()), Math.min(lastKey, all.last()));
      boolean isWhole =
          isReadWhole(farm) && keys.first() == all.first() && keys.last() == all.last();
      return new Step(
          keys.first() > firstKey ? usableIn(window.others) : -1,
          new Farm(keys, isWhole ? farm.someTags : null, farm.series.strings()));
    }
  }

  /** Returns the minutes for which a farm's totals count exactly the wanted rows. */
  private long usableIn(FarmMinutes farm) {
    if (window.isDropped) {
      return 0;
    }
    long usable = window.setOf(firstMinute, lastMinute) & farm.unchangedSince(query.position());
    long whole = Minutes.setOf(firstWholeMinute, lastMinute);
    for (int i = 0; i < query.measures().size(); i++) {
      Totals totals = farm.totalsOf(query.measures().get(i));
      if (totals == null) {
        return 0;
      }
      usable &=
          (totals.current & whole)
              | (hasPartialMinute(farm, totals) ? Minutes.setOf(firstMinute) : 0);
    }
    boolean hasLaterRows = farm.latest[Minutes.slotOf(lastMinute)] > query.maxTime();
    return hasLaterRows ? usable & ~Minutes.setOf(lastMinute) : usable;
  }

  boolean hasPartialMinute(FarmMinutes farm, Totals totals) {
    Totals.PartialMinute partial = totals.partial;
    return hasPartialMinute
        && partial != null
        && partial.from() <= query.minTime()
        && partial.from() >= firstMinute * MINUTE
        && partial.position() >= farm.changedAt[Minutes.slotOf(firstMinute)];
  }

  /** Fills a buffer with a whole farm's states, and returns the minutes that they stand for. */
  public long readWhole(Farm listed, TimedStates into) {
    into.size = 0;
    synchronized (window) {
      FarmMinutes farm = window.farms.get(MinuteWindow.firstKeyOf(listed.keys.first()));
      return farm == null || farm.isMixed ? 0 : inSnapshot(farm, () -> readWhole(farm, into));
    }
  }

  /** Reads a farm whose whole minutes are as the query's snapshot has them, as far as is known. */
  private long inSnapshot(FarmMinutes farm, LongSupplier read) {
    swapEarlierMinutes(farm);
    try {
      return read.getAsLong();
    } finally {
      swapEarlierMinutes(farm);
    }
  }

  private void swapEarlierMinutes(FarmMinutes farm) {
    for (int i = 0; i < farm.earlier.size(); i++) {
      EarlierMinute earlier = farm.earlier.get(i);
      if (earlier.minute >= firstWholeMinute && earlier.serves(query)) {
        earlier.swap();
      }
    }
  }

  private long readWhole(FarmMinutes farm, TimedStates into) {
    long usable = usableIn(farm);
    if (usable == 0) {
      return 0;
    }
    if (hasPartialMinute && (usable & Minutes.setOf(firstMinute)) != 0) {
      readPartialMinute(farm, into);
    }
    int from = into.size;
    into.reserve(from + IN_WINDOW);
    for (long minute = firstWholeMinute; minute <= lastMinute; minute++) {
      int slot = Minutes.slotOf(minute);
      if ((usable >>> slot & 1) != 0 && farm.latest[slot] != FarmMinutes.NO_ROW) {
        into.times[into.size] = minute * MINUTE;
        into.groups[into.size++] = slot;
      }
    }
    gather(farm, from, into);
    return usable;
  }

  /** Each measure has the same rows from the query's start on, wherever its own began. */
  private void readPartialMinute(FarmMinutes farm, TimedStates into) {
    for (int i = 0; i < into.states.length; i++) {
      Totals.PartialMinute partial = requireNonNull(totalsOf(farm, i).partial);
      int found = Arrays.binarySearch(partial.times(), query.minTime());
      int first = found < 0 ? ~found : found;
      into.size = partial.times().length - first;
      into.reserve(into.size + IN_WINDOW);
      System.arraycopy(partial.times(), first, into.times, 0, into.size);
      into.states[i].copy(0, partial.states(), first, into.size);
    }
  }

  /**
   * Fills a buffer with the states of some of a farm's series, one after the other, and returns the
   * minutes that they stand for.
   *
   * @param ends gets the end of each series' states in the buffer
   */
  public long readSeries(Farm listed, int[] series, TimedStates into, int[] ends) {
    into.size = 0;
    into.reserve(series.length * (int) (lastMinute - firstMinute + 1));
    synchronized (window) {
      FarmMinutes farm = window.farms.get(MinuteWindow.firstKeyOf(listed.keys.first()));
      return farm == null || !hasSameSeries(farm, listed)
          ? 0
          : inSnapshot(farm, () -> readSeries(farm, series, into, ends));
    }
  }

  private long readSeries(FarmMinutes farm, int[] series, TimedStates into, int[] ends) {
    long usable = usableIn(farm) & Minutes.setOf(firstWholeMinute, lastMinute);
    for (int i = 0; usable != 0 && i < series.length; i++) {
      for (long minute = firstWholeMinute; minute <= lastMinute; minute++) {
        int slot = Minutes.slotOf(minute);
        if ((usable >>> slot & 1) != 0 && farm.secondsOf(slot, series[i]) != 0) {
          into.times[into.size] = minute * MINUTE;
          into.groups[into.size++] = Totals.groupOf(slot, series[i], farm.capacity);
        }
      }
      ends[i] = into.size;
    }
    if (usable != 0) {
      gather(farm, 0, into);
    }
    return usable;
  }

  /** The farm may have been forgotten and listed again, with its series in another order. */
  @SuppressWarnings("ReferenceEquality") // Each list of series has an array of its own.
  private static boolean hasSameSeries(FarmMinutes farm, Farm listed) {
    ByteInterner.Strings now = farm.series.strings();
    return now.size() == listed.series.size() && now.text() == listed.series.text();
  }

  private void gather(FarmMinutes farm, int from, TimedStates into) {
    for (int i = 0; i < into.states.length; i++) {
      into.states[i].gather(from, into.size, totalsOf(farm, i).states, into.groups);
    }
  }

  private Totals totalsOf(FarmMinutes farm, int measure) {
    return requireNonNull(farm.totalsOf(query.measures().get(measure)));
  }

  /** Returns the query's times that lie outside some minutes. */
  public List<TimeSet.Range> timesOutside(long minutes) {
    List<TimeSet.Range> outside = new ArrayList<>(1);
    long next = query.minTime();
    for (TimeSet.Range each :
        Minutes.timesOf(minutes & Minutes.setOf(firstMinute, lastMinute), firstMinute).ranges()) {
      if (next < each.first()) {
        outside.add(new TimeSet.Range(next, each.first() - 1));
      }
      next = each.last() + 1;
    }
    if (next <= query.maxTime()) {
      outside.add(new TimeSet.Range(next, query.maxTime()));
    }
    return outside;
  }
}
