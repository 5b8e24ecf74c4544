package io.tallow.model.scan;

import io.tallow.model.expression.Percentiles;
import java.util.function.LongPredicate;
import java.util.function.LongUnaryOperator;

/** Which exact percentile of some doubles is wanted. */
public record Quantile(double fraction, boolean continuous, boolean descending) {

  /**
   * Its value, given the {@linkplain Percentiles#keyOf key} at each position in ascending order.
   */
  public double among(long count, LongUnaryOperator keyAt) {
    return Percentiles.at(
        Percentiles.position(count, fraction, continuous),
        rank -> keyAt.applyAsLong(ascending(count, rank)));
  }

  /** Whether all positions that it needs, in ascending order, pass a test. */
  public boolean needsOnly(long count, LongPredicate isKnown) {
    double position = Percentiles.position(count, fraction, continuous);
    return isKnown.test(ascending(count, (long) position))
        && isKnown.test(ascending(count, (long) Math.ceil(position)));
  }

  private long ascending(long count, long rank) {
    return descending ? count - 1 - rank : rank;
  }
}
