package io.tallow.engine.minutes;

import io.tallow.engine.series.TimeSet;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * Minutes are numbered from 1970. A window of consecutive ones is held in a ring, where each has a
 * <em>slot</em>. A set of them is a long with a bit for each slot.
 */
public final class Minutes {
  public static final long MINUTE = TimeUnit.MINUTES.toNanos(1);

  /** An hour touches 61 minutes, and clients' clocks differ. */
  public static final int IN_WINDOW = Long.SIZE;

  private Minutes() {}

  public static long of(long time) {
    return Math.floorDiv(time, MINUTE);
  }

  static int slotOf(long minute) {
    return (int) (minute & (IN_WINDOW - 1));
  }

  static long setOf(long minute) {
    return 1L << slotOf(minute);
  }

  /** Both minutes are included, and lie in one window. */
  static long setOf(long first, long last) {
    return first > last
        ? 0
        : Long.rotateLeft(-1L >>> (IN_WINDOW - 1 - (last - first)), slotOf(first));
  }

  /** Returns the times in a set of minutes, given the first minute of their window. */
  static TimeSet timesOf(long set, long firstMinute) {
    List<TimeSet.Range> ranges = new ArrayList<>(2);
    for (long left = Long.rotateRight(set, slotOf(firstMinute)); left != 0; ) {
      int from = Long.numberOfTrailingZeros(left);
      int to = from + Long.numberOfTrailingZeros(~(left >>> from));
      ranges.add(new TimeSet.Range((firstMinute + from) * MINUTE, (firstMinute + to) * MINUTE - 1));
      left &= left + Long.lowestOneBit(left);
    }
    return new TimeSet(ranges);
  }
}
