package io.tallow.check.controlroom;

import java.util.DoubleSummaryStatistics;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * One series as the manual says that time-weighted aggregates see it. It goes through time in whole
 * steps, all of them in the past, and uses none of the product's code.
 *
 * @param maxGap in steps
 */
public record PlainSignal(
    NavigableMap<Integer, ? extends Number> samples, boolean isLinear, int maxGap) {
  public static final int ANY_GAP = Integer.MAX_VALUE;

  /** The mean value from this step to the next, or null if that time does not count. */
  public @Nullable Double during(int step) {
    var before = samples.floorEntry(step);
    var after = samples.higherEntry(step);
    if (before == null) {
      return null;
    }
    double value = before.getValue().doubleValue();
    if (!isLinear) {
      return step - before.getKey() < maxGap ? value : null;
    }
    if (after == null || after.getKey() - before.getKey() > maxGap) {
      return null;
    }
    double share = (step + 0.5 - before.getKey()) / (after.getKey() - before.getKey());
    return value + share * (after.getValue().doubleValue() - value);
  }

  /** The sum is the integral, and the count the coverage. */
  public DoubleSummaryStatistics over(int from, int to) {
    return IntStream.range(from, to)
        .mapToObj(this::during)
        .filter(Objects::nonNull)
        .mapToDouble(each -> each)
        .summaryStatistics();
  }
}
