package io.tallow.engine.minutes;

import static io.tallow.engine.minutes.Minutes.IN_WINDOW;
import static io.tallow.engine.minutes.Minutes.MINUTE;
import static java.util.Objects.requireNonNull;

import io.tallow.engine.series.TimeSet;
import io.tallow.model.KeyRange;
import io.tallow.model.batch.RowBuilder;
import io.tallow.model.batch.SeriesKey;
import io.tallow.model.expression.Vector;
import io.tallow.model.scan.AggregateStates;
import io.tallow.model.scan.ScanResult;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntComparator;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The totals that one scan wants and could compute from its snapshot. It takes them once it has.
 */
public final class StaleMinutes {
  /** A farm keeps no more measures, since each costs every write some time. */
  private static final int MOST_MEASURES = 256;

  /** A partial minute with more times than this for each series is not worth its memory. */
  private static final int MOST_TIMES_PER_SERIES = 128;

  private final MinuteReader reader;
  private final MinuteWindow window;
  private final MinuteQuery query;
  private final KeyRange region;
  private final List<KeyRange> staleKeys = new ArrayList<>(0);
  private final List<KeyRange> keysOfPartialMinute = new ArrayList<>(0);
  private long stale;
  private long series;
  private int units;
  private long mostUnits;
  private boolean hasTotals;
  private boolean hasStarted;

  StaleMinutes(MinuteReader reader, KeyRange region) {
    this.reader = reader;
    this.region = region;
    window = reader.window;
    query = reader.query;
  }

  /** Whether any of the wanted farms has all the totals, stale or not. */
  public boolean hasTotals() {
    return hasTotals;
  }

  /** Whether any of them lacks some. */
  public boolean lacksTotals() {
    return mostUnits == Integer.MAX_VALUE;
  }

  /** Whether some of the totals were started for this scan. */
  public boolean hasStarted() {
    return hasStarted;
  }

  /** Returns how many whole farms or single series there are to read, as far as is known. */
  public int units() {
    return units;
  }

  /** Returns the most of those in one farm, which is any number for a farm without totals. */
  public long mostUnits() {
    return mostUnits;
  }

  /** Returns how many series the stale farms are known to have. */
  public long series() {
    return series;
  }

  /** Returns how many minutes are stale in any of those farms. */
  public int minutes() {
    return Long.bitCount(stale);
  }

  public boolean isDropped() {
    return window.isDropped;
  }

  /** Returns what is stale now in the same farms. */
  public StaleMinutes again() {
    return reader.survey(staleKeys, () -> 0);
  }

  public TimeSet times() {
    return Minutes.timesOf(stale, reader.firstMinute);
  }

  /** Returns the keys of the farms that are stale at any of those times, or of the whole region. */
  public List<KeyRange> keys() {
    return staleKeys;
  }

  /** Returns the keys of the farms that should get their partial minute. */
  public List<KeyRange> keysOfPartialMinute() {
    return keysOfPartialMinute;
  }

  public TimeSet.Range partialMinute() {
    return new TimeSet.Range(query.minTime(), reader.firstWholeMinute * MINUTE - 1);
  }

  private static boolean isInOneFarm(KeyRange keys) {
    return MinuteWindow.firstKeyOf(keys.first()) == MinuteWindow.firstKeyOf(keys.last());
  }

  long bytesToStart(List<KeyRange> wanted, long newSeries) {
    long bytes = 0;
    for (KeyRange keys : wanted) {
      if (isInOneFarm(keys)) {
        FarmMinutes farm =
            window.farms.getOrDefault(MinuteWindow.firstKeyOf(keys.first()), window.others);
        bytes +=
            bytesToStart(
                farm, farm.hasRows() ? farm.capacity : Math.ceilDiv(newSeries, wanted.size()));
      } else {
        long known = 0;
        for (FarmMinutes farm : window.farms.values()) {
          bytes += bytesToStart(farm, farm.capacity);
          known += farm.series.size();
        }
        return bytes + bytesToStart(window.others, Math.max(1, newSeries - known));
      }
    }
    return bytes;
  }

  private long bytesToStart(FarmMinutes farm, long seriesCount) {
    long bytes = 0;
    for (int i = 0; i < query.measures().size(); i++) {
      Measure measure = query.measures().get(i);
      bytes +=
          farm.totalsOf(measure) != null
              ? 0
              : new AggregateStates(measure.aggregate(), 0).bytesPerGroup();
    }
    // Half as much again is for the farms' own states, and for room to grow.
    return bytes == 0 ? 0 : (bytes + Long.BYTES) * IN_WINDOW * seriesCount * 3 / 2;
  }

  void find(List<KeyRange> wanted, boolean mayStart) {
    for (KeyRange keys : wanted) {
      if (!isInOneFarm(keys)) {
        window.farms.forEach((firstKey, farm) -> find(farm, keysOf(firstKey), mayStart));
        find(window.others, region, mayStart);
        return;
      }
      long firstKey = MinuteWindow.firstKeyOf(keys.first());
      FarmMinutes farm = mayStart ? window.listedFarmOf(firstKey) : window.farms.get(firstKey);
      if (farm != null) {
        find(farm, keysOf(firstKey), mayStart);
      } else {
        find(window.others, region, false);
      }
    }
  }

  private KeyRange keysOf(long firstKey) {
    return new KeyRange(
        Math.max(region.first(), firstKey), Math.min(region.last(), firstKey | SeriesKey.LOW_HALF));
  }

  private void find(FarmMinutes farm, KeyRange keys, boolean mayStart) {
    long current = -1;
    boolean wantsPartialMinute = false;
    for (int i = 0; i < query.measures().size(); i++) {
      Totals totals = farm.totalsOf(query.measures().get(i));
      if (totals == null && mayStart && farm.totals.size() < MOST_MEASURES) {
        totals = window.addTotals(farm, query.measures().get(i));
        hasStarted |= totals != null;
      }
      if (totals == null) {
        mostUnits = Integer.MAX_VALUE;
        return;
      }
      totals.usedAt = query.askedAt().orElse(totals.usedAt);
      current &= totals.current;
      if (reader.hasPartialMinute
          && !reader.hasPartialMinute(farm, totals)
          && reader.isReadWhole(farm)) {
        wantsPartialMinute |= totals.isAskedAgainFrom(reader.firstMinute);
      }
    }
    hasTotals = true;
    units += reader.unitsOf(farm);
    mostUnits = Math.max(mostUnits, reader.unitsOf(farm));
    long unchanged = farm.unchangedSince(query.position());
    long own = window.setOf(reader.firstWholeMinute, reader.lastMinute) & unchanged & ~current;
    if (own != 0) {
      stale |= own;
      series += farm.series.size();
      add(keys, staleKeys);
    }
    if (wantsPartialMinute && (unchanged & Minutes.setOf(reader.firstMinute)) != 0) {
      add(keys, keysOfPartialMinute);
    }
  }

  private void add(KeyRange keys, List<KeyRange> disjoint) {
    if (keys.equals(region)) {
      disjoint.clear();
    }
    if (disjoint.isEmpty() || !disjoint.getFirst().equals(region)) {
      disjoint.add(keys);
    }
  }

  private List<FarmMinutes> farmsIn(List<KeyRange> all) {
    List<FarmMinutes> farms = new ArrayList<>();
    for (KeyRange keys : all) {
      farms.addAll(
          window
              .farms
              .subMap(MinuteWindow.firstKeyOf(keys.first()), true, keys.last(), true)
              .values());
      if (keys.equals(region)) {
        farms.add(window.others);
      }
    }
    return farms;
  }

  /** Some of the {@link #keys}, in whole farms, and how many series those are known to have. */
  public record Part(List<KeyRange> keys, long series) {}

  /** Cuts the keys between farms, so that each part has about so many series or a single farm. */
  public List<Part> partsOf(long mostSeries) {
    List<Part> parts = new ArrayList<>();
    List<KeyRange> own = new ArrayList<>();
    long count = 0;
    synchronized (window) {
      for (KeyRange keys : staleKeys) {
        long first = keys.first();
        for (var farm :
            window
                .farms
                .subMap(MinuteWindow.firstKeyOf(first), true, keys.last(), true)
                .entrySet()) {
          int more = farm.getValue().series.size();
          if (count > 0 && count + more > mostSeries) {
            if (farm.getKey() > first) {
              own.add(new KeyRange(first, farm.getKey() - 1));
              first = farm.getKey();
            }
            parts.add(new Part(List.copyOf(own), count));
            own.clear();
            count = 0;
          }
          count += more;
        }
        own.add(new KeyRange(first, keys.last()));
      }
    }
    parts.add(new Part(own, count));
    return parts;
  }

  /**
   * Notes that all parts were refreshed in some minutes, so that every farm with rows is listed.
   */
  public void finishParts(TimeSet times) {
    synchronized (window) {
      if (staleKeys.contains(region) && !window.isDropped) {
        times.ranges().forEach(each -> new Refreshed(window.others, minutesOf(each)).finish());
      }
    }
  }

  private long minutesOf(TimeSet.Range times) {
    return window.setOf(Minutes.of(times.first()), Minutes.of(times.last()));
  }

  /**
   * Takes the totals of the {@link #keys}, or of a part of them, in some whole minutes.
   *
   * @param found has a group for each series and minute. Its aggregates are the query's distinct
   *     ones, and then the seconds with rows.
   */
  public void refresh(List<KeyRange> keys, TimeSet.Range times, ScanResult.Partial found) {
    synchronized (window) {
      take(keys, times, found);
      window.account();
    }
    reader.afterRefresh();
  }

  private void take(List<KeyRange> keys, TimeSet.Range times, ScanResult.Partial found) {
    FarmMinutes[] farms = new FarmMinutes[found.keyCount()];
    int[] numbers = new int[farms.length];
    RowBuilder tags = new RowBuilder();
    for (int key = 0; key < farms.length; key++) {
      byte[] tagSet = fill(tags, query.table().tagIds(), found, key);
      FarmMinutes farm = window.listedFarmOf(tags.key(query.table().firstTagId()));
      if (farm == null) {
        return;
      }
      farms[key] = farm;
      numbers[key] = window.numberOf(farm, tagSet, 0, tagSet.length);
      if (window.isDropped) {
        return;
      }
    }
    long minutes = minutesOf(times);
    Map<FarmMinutes, Refreshed> byFarm = new HashMap<>();
    farmsIn(keys).forEach(farm -> byFarm.put(farm, new Refreshed(farm, minutes)));
    for (int group = 0; group < found.size(); group++) {
      int key = found.keyOfGroup()[group];
      long minute = Minutes.of(found.bucketOfGroup()[group]);
      if (minute >= window.firstMinute) {
        requireNonNull(byFarm.get(farms[key])).take(numbers[key], minute, found.states(), group);
      }
    }
    byFarm.values().forEach(Refreshed::finish);
  }

  private static byte[] fill(
      RowBuilder tags, List<Integer> tagIds, ScanResult.Partial found, int key) {
    tags.clear();
    for (int tag = 0; tag < found.keys().size(); tag++) {
      if (!found.keys().get(tag).isNull(key)) {
        tags.tag(tagIds.get(tag), ((Vector.Texts) found.keys().get(tag)).get(key));
      }
    }
    return tags.tagSet();
  }

  /**
   * One farm's totals, while those of their minutes are replaced that no write has changed
   * meanwhile.
   */
  private final class Refreshed {
    private final FarmMinutes farm;
    private final List<Measure> measures = query.distinctMeasures();
    private final @Nullable Totals[] totals = new Totals[measures.size()];
    private final long minutes;

    Refreshed(FarmMinutes farm, long computed) {
      this.farm = farm;
      minutes = computed & farm.unchangedSince(query.position());
      for (int i = 0; i < totals.length; i++) {
        Totals own = farm.totalsOf(measures.get(i));
        if (own != null) {
          totals[i] = own;
          own.current &= ~minutes;
          for (long left = minutes; left != 0; left &= left - 1) {
            own.clear(Long.numberOfTrailingZeros(left), farm.capacity);
          }
        }
      }
    }

    void take(int number, long minute, List<ScanResult.State> states, int group) {
      int slot = Minutes.slotOf(minute);
      long seconds = states.getLast().cells()[group];
      farm.addSeconds(slot, number, seconds);
      farm.noteRowBy(slot, minute * MINUTE, seconds, window.latestTime);
      int own = Totals.groupOf(slot, number, farm.capacity);
      for (int i = 0; i < totals.length && (minutes >>> slot & 1) != 0; i++) {
        Totals each = totals[i];
        if (each != null) {
          each.states.merge(slot, states.get(i), group);
          if (own != slot) {
            each.states.merge(own, states.get(i), group);
          }
        }
      }
    }

    void finish() {
      for (Totals each : totals) {
        if (each != null) {
          each.current |= minutes;
        }
      }
    }
  }

  /**
   * Takes the totals of the {@link #partialMinute}.
   *
   * @param found has a group for each value of the first tag and each time
   */
  public void refreshPartialMinute(ScanResult.Partial found) {
    List<IntArrayList> groupsOfKey =
        Stream.generate(IntArrayList::new).limit(found.keyCount()).toList();
    long[] times = found.bucketOfGroup();
    for (int group = 0; group < times.length; group++) {
      groupsOfKey.get(found.keyOfGroup()[group]).add(group);
    }
    groupsOfKey.forEach(groups ->
        groups.sort((IntComparator) (one, other) -> Long.compare(times[one], times[other])));
    int firstTagId = query.table().firstTagId();
    int slot = Minutes.slotOf(reader.firstMinute);
    synchronized (window) {
      if (reader.firstMinute < window.firstMinute) {
        return;
      }
      Map<FarmMinutes, int[]> groupsOfFarm = new HashMap<>();
      RowBuilder tags = new RowBuilder();
      for (int key = 0; key < found.keyCount(); key++) {
        byte[] tagSet = fill(tags, List.of(firstTagId), found, key);
        int[] groups = groupsOfKey.get(key).toIntArray();
        FarmMinutes farm = window.listedFarmOf(tags.key(firstTagId));
        if (farm == null) {
          break;
        }
        farm.noteFirstTag(tagSet, firstTagId);
        farm.latest[slot] = Math.max(farm.latest[slot], times[groups[groups.length - 1]]);
        groupsOfFarm.put(farm, groups);
      }
      farmsIn(keysOfPartialMinute)
          .forEach(
              farm -> keepPartialMinute(farm, found, groupsOfFarm.getOrDefault(farm, new int[0])));
      window.account();
    }
    reader.afterRefresh();
  }

  private void keepPartialMinute(FarmMinutes farm, ScanResult.Partial found, int[] groups) {
    if (groups.length > MOST_TIMES_PER_SERIES * farm.capacity) {
      return;
    }
    List<Measure> measures = query.distinctMeasures();
    long[] times = Arrays.stream(groups).mapToLong(group -> found.bucketOfGroup()[group]).toArray();
    for (int i = 0; i < measures.size(); i++) {
      Totals totals = farm.totalsOf(measures.get(i));
      if (totals != null && window.reserve((totals.states.bytesPerGroup() + 8L) * groups.length)) {
        var states = new AggregateStates(totals.measure.aggregate(), groups.length);
        for (int time = 0; time < groups.length; time++) {
          states.merge(time, found.states().get(i), groups[time]);
        }
        totals.partial = new Totals.PartialMinute(query.minTime(), query.position(), times, states);
      }
    }
  }
}
