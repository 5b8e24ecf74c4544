package io.tallow.model.scan;

import io.tallow.model.expression.VectorBuilder;
import java.util.concurrent.TimeUnit;

/** SECONDS_WITH_ROWS. Its cell has a bit for each second of the minute, and is never negative. */
public final class SecondsAccumulator extends Accumulator {
  private static final long MINUTE = TimeUnit.MINUTES.toNanos(1);

  SecondsAccumulator(Aggregate aggregate) {
    super(aggregate, 1);
  }

  /** Divides by a little less than a second, since a true division for each row is slow. */
  public static long bitOf(long nanosInMinute) {
    return 1L << ((nanosInMinute * 9) >>> 33);
  }

  /** Returns how far into their minute the rows with some bits can lie. */
  public static long latestOf(long bits) {
    return Math.min(MINUTE - 1, (((long) Long.SIZE - Long.numberOfLeadingZeros(bits)) << 33) / 9);
  }

  @Override
  void add(int group, Samples samples, int from, int to) {
    long[] times = samples.numbers;
    long bits = 0;
    long minute = 0;
    for (int i = from; i < to; i++) {
      if (!BucketRuns.within(times[i], minute, MINUTE)) {
        minute = times[i] - Math.floorMod(times[i], MINUTE);
      }
      bits |= bitOf(times[i] - minute);
    }
    cells[group] |= bits;
  }

  @Override
  void merge(int group, ScanResult.State other, int otherGroup) {
    cells[group] |= other.cells()[otherGroup];
  }

  @Override
  void finish(ScanResult.State state, int group, VectorBuilder results) {
    results.addLong(state.cells()[group]);
  }
}
