package io.tallow.model.scan;

import static java.util.Objects.requireNonNull;

import io.tallow.model.expression.Percentiles;
import io.tallow.model.expression.Selector;

/**
 * What BRACKET knows of a group: the {@linkplain Percentiles#keyOf keys} of its values that lie
 * between two bounds, and counts of the others. Values at a bound are only counted, since half of a
 * fleet's rows can have the same.
 */
public record Bracket(long count, long below, long atLow, long atHigh, long[] between) {

  public static Bracket in(ScanResult.State state, int group) {
    long[] cells = state.cells();
    int at = group * BracketAccumulator.WIDTH;
    return new Bracket(
        cells[at],
        cells[at + 1],
        cells[at + 2],
        cells[at + 3],
        requireNonNull(state.lists()).get(group));
  }

  public boolean holds(Quantile quantile) {
    return quantile.needsOnly(
        count, position -> position >= below && position < below + atLow + between.length + atHigh);
  }

  /** The value of a quantile that it holds, given the bounds. */
  public double valueOf(Quantile quantile, long low, long high) {
    Selector selector = new Selector(between, between.length);
    return quantile.among(
        count,
        position -> {
          long inside = position - below - atLow;
          return inside < 0 ? low : inside >= between.length ? high : selector.keyAt(inside);
        });
  }
}
