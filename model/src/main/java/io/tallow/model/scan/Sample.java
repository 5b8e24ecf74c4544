package io.tallow.model.scan;

import static java.util.Objects.requireNonNull;

import io.tallow.model.expression.Percentiles;
import io.tallow.model.expression.Selector;

/**
 * What SAMPLE knows of a group: how many values it has, and the {@linkplain Percentiles#keyOf keys}
 * of some that were drawn at random.
 *
 * @param isSettled whether one worker had all of the group's values. The keys are then those of the
 *     plan's quantiles.
 */
public record Sample(long count, long[] keys, boolean isSettled) {

  public static Sample in(ScanResult.State state, int group) {
    int cell = group * SampleAccumulator.WIDTH;
    return new Sample(
        state.cells()[cell],
        requireNonNull(state.lists()).get(group),
        state.cells()[cell + SampleAccumulator.HALVINGS] == SampleAccumulator.SETTLED);
  }

  public boolean isExact() {
    return isSettled || keys.length == count;
  }

  /** A quantile of an exact sample, which has this position among the plan's. */
  public double valueOf(Quantile quantile, int position) {
    return isSettled
        ? Percentiles.valueOf(keys[position])
        : quantile.among(count, new Selector(keys, keys.length)::keyAt);
  }
}
