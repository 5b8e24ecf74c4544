package io.tallow.model.scan;

import io.tallow.model.expression.Percentiles;
import java.util.Arrays;

/**
 * The result of BRACKET: the {@linkplain Percentiles#keyOf keys} of a group's values that lie
 * between two bounds, and counts of the others. Values at a bound are only counted, since half of a
 * fleet's rows can have the same.
 */
public record Bracket(long count, long below, long atLow, long atHigh, long[] between) {
  public static Bracket unpack(String packed) {
    long[] all = Percentiles.unpack(packed);
    return new Bracket(all[0], all[1], all[2], all[3], Arrays.copyOfRange(all, 4, all.length));
  }

  /** Whether it knows the value at a position among all of the sorted values. */
  public boolean holds(long position) {
    return position >= below && position < below + atLow + between.length + atHigh;
  }

  public long keyAt(long position, long low, long high) {
    long inside = position - below - atLow;
    return inside < 0
        ? low
        : inside >= between.length ? high : Percentiles.select(between, (int) inside);
  }
}
