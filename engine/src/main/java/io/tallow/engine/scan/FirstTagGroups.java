package io.tallow.engine.scan;

import static io.tallow.model.batch.SeriesKey.LOW_HALF;

import io.tallow.model.KeyRange;
import io.tallow.model.scan.Aggregator;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Finds exact percentiles in one pass, for groups that lie within one value of the first tag.
 *
 * <p>The series of one such value, say a farm, share the high half of their keys. A worker that
 * reads all of those keys over all times keeps the farm's values, and settles its groups once it
 * has passed the last key. A farm that is parted by a region's end or a cut in time, or whose
 * values do not fit, is sampled like any other group.
 */
final class FirstTagGroups {

  private final Aggregator aggregator;
  private final long mostBytes;

  /** The keys that slices over all times have covered without a gap, through the current one. */
  private @Nullable KeyRange covered;

  private boolean isInFarm;
  private boolean keepsValues;
  private long lastKeyOfFarm;
  private long bytesBefore;

  FirstTagGroups(Aggregator aggregator, long mostBytes) {
    this.aggregator = aggregator;
    this.mostBytes = mostBytes;
  }

  /**
   * Moves the borders between the workers' shares to the ends of farms, unless a farm fills a
   * share.
   */
  static List<List<Slice>> align(List<List<Slice>> shares) {
    List<List<Slice>> aligned = new ArrayList<>();
    for (List<Slice> share : shares) {
      Deque<Slice> rest = new ArrayDeque<>(share);
      if (!aligned.isEmpty()) {
        long last = aligned.getLast().getLast().selection().keys().last() | LOW_HALF;
        if ((share.getLast().selection().keys().last() | LOW_HALF) != last) {
          moveThrough(last, rest, aligned.getLast());
        }
      }
      aligned.add(new ArrayList<>(rest));
    }
    return aligned;
  }

  private static void moveThrough(long last, Deque<Slice> from, List<Slice> to) {
    while ((from.getFirst().selection().keys().first() | LOW_HALF) == last) {
      Slice slice = from.pop();
      KeyRange keys = slice.selection().keys();
      if (keys.last() > last) {
        from.push(slice.over(slice.selection().withKeys(new KeyRange(last + 1, keys.last()))));
        slice = slice.over(slice.selection().withKeys(new KeyRange(keys.first(), last)));
      }
      to.add(slice);
    }
  }

  void startSlice(KeyRange keys, boolean spansAllTimes) {
    if (spansAllTimes
        && covered != null
        && covered.last() < keys.first()
        && covered.last() + 1 == keys.first()) {
      covered = new KeyRange(covered.first(), keys.last());
    } else {
      dropValues(false);
      covered = spansAllTimes ? keys : null;
    }
  }

  void startSeries(long key) {
    if (isInFarm && (key | LOW_HALF) == lastKeyOfFarm) {
      return;
    }
    dropValues(true);
    isInFarm = true;
    lastKeyOfFarm = key | LOW_HALF;
    if (covered != null && covered.first() <= (key & ~LOW_HALF)) {
      keepsValues = true;
      bytesBefore = aggregator.heapBytes();
      aggregator.keepAllValues();
    }
  }

  /** The memory of the current farm's values. */
  long keptBytes() {
    return keepsValues ? aggregator.heapBytes() - bytesBefore : 0;
  }

  void endWindow() {
    if (keptBytes() > mostBytes) {
      dropValues(false);
    }
  }

  void endSlice() {
    if (covered != null && covered.last() >= lastKeyOfFarm) {
      dropValues(true);
    }
  }

  void endScan() {
    dropValues(false);
  }

  private void dropValues(boolean areComplete) {
    if (keepsValues) {
      keepsValues = false;
      aggregator.dropValues(areComplete);
    }
  }
}
