package io.tallow.engine.minutes;

import static io.tallow.engine.minutes.Minutes.IN_WINDOW;
import static java.util.Objects.requireNonNull;

import io.tallow.model.batch.SeriesKey;
import io.tallow.model.bytes.ByteInterner;
import io.tallow.model.bytes.ByteSource;
import io.tallow.model.scan.Aggregate;
import io.tallow.model.scan.SecondsAccumulator;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * What a {@link MinuteWindow} holds of the series whose first tags have one hash. Those are nearly
 * always one farm's. Use it under the window's lock.
 */
final class FarmMinutes {
  static final long NO_ROW = Long.MIN_VALUE;

  private static final int OWN_BYTES = 400 + 2 * IN_WINDOW * Long.BYTES;

  private static final Measure SECONDS = requireNonNull(Measure.of(Measure.secondsOf(0), 0));

  final List<Totals> totals = new ArrayList<>();
  final List<EarlierMinute> earlier = new ArrayList<>();
  final ByteInterner series;

  /** By slot, a position in the region's writes since which the minute has not changed. */
  final long[] changedAt = new long[IN_WINDOW];

  /**
   * By slot, a time after which the minute has no row. It holds wherever some totals are current.
   */
  final long[] latest = new long[IN_WINDOW];

  /** The seconds that have rows. It too holds wherever some totals are current. */
  final Totals seconds = new Totals(SECONDS, 0, 1, -1, 0);

  /** How many series there is room for. */
  int capacity = 1;

  /** The tags of any one of its series. */
  byte @Nullable [] someTags;

  /** Whether its series differ in their first tags. */
  boolean isMixed;

  private long lastChange;

  FarmMinutes(long seed) {
    series = new ByteInterner(seed);
    Arrays.fill(latest, NO_ROW);
  }

  /** Returns another farm of which just the same is known. This one must have no series. */
  FarmMinutes copy(long seed) {
    FarmMinutes copy = new FarmMinutes(seed);
    System.arraycopy(changedAt, 0, copy.changedAt, 0, IN_WINDOW);
    copy.lastChange = lastChange;
    for (Totals each : totals) {
      Totals own = new Totals(each.measure, each.input, 1, each.current, each.usedAt);
      own.partial = each.partial;
      copy.totals.add(own);
    }
    return copy;
  }

  @Nullable Totals totalsOf(Measure measure) {
    for (int i = 0; i < totals.size(); i++) {
      if (totals.get(i).measure.id() == measure.id()) {
        return totals.get(i);
      }
    }
    return measure.aggregate().function() == Aggregate.Function.SECONDS_WITH_ROWS ? seconds : null;
  }

  /** Returns the totals that count all of a minute's rows, with the seconds if there are any. */
  List<Totals> currentIn(int slot) {
    List<Totals> current = new ArrayList<>();
    for (Totals each : totals) {
      if ((each.current >>> slot & 1) != 0) {
        current.add(each);
      }
    }
    if (!current.isEmpty()) {
      current.add(seconds);
    }
    return current;
  }

  long secondsOf(int slot, int number) {
    return seconds.states.cells()[Totals.groupOf(slot, number, capacity)];
  }

  void addSeconds(int slot, int number, long bits) {
    seconds.states.cells()[slot] |= bits;
    seconds.states.cells()[Totals.groupOf(slot, number, capacity)] |= bits;
  }

  /** Returns -1 if {@code reserve} refuses the bytes for a new series. The farm is then spoilt. */
  int numberOf(byte[] tagSet, int offset, int length, int firstTagId, LongPredicate reserve) {
    int known = series.size();
    int number = series.intern(tagSet, offset, length, reserve);
    if (number == known) {
      noteFirstTag(Arrays.copyOfRange(tagSet, offset, offset + length), firstTagId);
    }
    if (number == capacity) {
      int newCapacity = capacity + Math.max(3, capacity / 4);
      if (!reserve.test(bytesToGrow(newCapacity))) {
        return -1;
      }
      grow(newCapacity);
    }
    return number;
  }

  private long bytesToGrow(int newCapacity) {
    long bytesPerGroup = seconds.states.bytesPerGroup();
    for (Totals each : totals) {
      bytesPerGroup += each.states.bytesPerGroup();
    }
    return bytesPerGroup * (Totals.groupsOf(newCapacity) - Totals.groupsOf(capacity));
  }

  void noteFirstTag(byte[] tagSet, int firstTagId) {
    someTags = someTags == null ? tagSet : someTags;
    isMixed |= !Arrays.equals(valueOf(firstTagId, someTags), valueOf(firstTagId, tagSet));
  }

  private static byte @Nullable [] valueOf(int tagId, byte[] tagSet) {
    ByteSource tags = new ByteSource(tagSet, 0);
    int length = SeriesKey.findTag(tags, tagSet.length, tagId);
    return length < 0
        ? null
        : Arrays.copyOfRange(tagSet, tags.position(), tags.position() + length);
  }

  void grow(int newCapacity) {
    seconds.grow(capacity, newCapacity);
    totals.forEach(each -> each.grow(capacity, newCapacity));
    capacity = newCapacity;
  }

  void changed(int slot, long position) {
    changedAt[slot] = position;
    lastChange = Math.max(lastChange, position);
  }

  /** Returns the minutes that have had no write after a position. */
  long unchangedSince(long position) {
    long unchanged = -1;
    for (int slot = 0; lastChange > position && slot < IN_WINDOW; slot++) {
      unchanged &= changedAt[slot] > position ? ~(1L << slot) : -1;
    }
    return unchanged;
  }

  /** Raises a minute's latest time for rows of which only the seconds are known. */
  void noteRowBy(int slot, long minuteStart, long secondsWithRows, long latestOfRegion) {
    latest[slot] =
        Math.max(
            latest[slot],
            Math.min(minuteStart + SecondsAccumulator.latestOf(secondsWithRows), latestOfRegion));
  }

  void makeStale(int slot) {
    totals.forEach(each -> each.current &= ~(1L << slot));
  }

  /** Gives a slot to a new minute without rows. */
  void clear(int slot) {
    changedAt[slot] = 0;
    latest[slot] = NO_ROW;
    seconds.clear(slot, capacity);
    for (Totals each : totals) {
      each.clear(slot, capacity);
      each.current |= 1L << slot;
    }
  }

  boolean hasRows() {
    for (long time : latest) {
      if (time != NO_ROW) {
        return true;
      }
    }
    return false;
  }

  int seriesWithRows() {
    int count = 0;
    for (int number = 0; number < series.size(); number++) {
      int slot = 0;
      while (slot < IN_WINDOW && secondsOf(slot, number) == 0) {
        slot++;
      }
      count += slot < IN_WINDOW ? 1 : 0;
    }
    return count;
  }

  long heapBytes() {
    long bytes = OWN_BYTES + series.heapBytes() + seconds.heapBytes();
    bytes += someTags == null ? 0 : someTags.length;
    for (Totals each : totals) {
      bytes += each.heapBytes();
    }
    return bytes;
  }
}
