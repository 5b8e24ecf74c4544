package io.tallow.sql.run;

import io.tallow.model.expression.Selector;
import io.tallow.model.expression.ValueType;
import io.tallow.model.expression.Vector;
import io.tallow.model.expression.VectorBuilder;
import io.tallow.model.scan.Bracket;
import io.tallow.model.scan.GroupBounds;
import io.tallow.model.scan.Quantile;
import io.tallow.model.scan.Sample;
import io.tallow.model.scan.ScanResult;
import io.tallow.sql.plan.Reduction;
import java.util.BitSet;

/**
 * The search for one percentile of every group: its samples, and its bounds in the current scan.
 */
final class PercentileSearch {

  /** Its position among the reductions. */
  final int reduction;

  final Quantile quantile;
  private final int positionInSample;
  private Sample[] samples = {};
  private GroupBounds.Range bounds = new GroupBounds.Range(new long[0], new long[0]);

  PercentileSearch(int reduction, Reduction.Percentile percentile, int positionInSample) {
    this.reduction = reduction;
    this.positionInSample = positionInSample;
    quantile =
        new Quantile(percentile.fraction(), percentile.continuous(), percentile.descending());
  }

  /** Returns the percentile of each group, and notes those for which the sample is not enough. */
  Vector takeSamples(ScanResult.State state, int groups, BitSet pending) {
    samples = new Sample[groups];
    VectorBuilder values = new VectorBuilder(ValueType.DOUBLE, groups);
    for (int group = 0; group < groups; group++) {
      Sample sample = Sample.in(state, group);
      samples[group] = sample;
      if (sample.count() > 0 && sample.isExact()) {
        values.addDouble(sample.valueOf(quantile, positionInSample));
      } else {
        values.addNull();
      }
      if (!sample.isExact()) {
        pending.set(group);
      }
    }
    return values.build();
  }

  /** Gives every group equal bounds, between which nothing lies. */
  GroupBounds.Range clearBounds() {
    bounds = new GroupBounds.Range(new long[samples.length], new long[samples.length]);
    return bounds;
  }

  /**
   * Puts a group's bounds so many standard deviations from the percentile's place in its sample.
   * Returns about how many values lie between them.
   */
  long setBounds(int group, double deviations) {
    long[] keys = samples[group].keys();
    double share = quantile.descending() ? 1 - quantile.fraction() : quantile.fraction();
    double margin = deviations * (1 + Math.sqrt(keys.length * share * (1 - share)));
    long first = (long) Math.floor(keys.length * share - margin);
    long last = (long) Math.ceil(keys.length * share + margin);
    Selector sorted = new Selector(keys, keys.length);
    long low = first < 0 ? Long.MIN_VALUE : sorted.keyAt(first);
    long high = last >= keys.length ? Long.MAX_VALUE : sorted.keyAt(last);
    bounds.lows()[group] = low;
    bounds.highs()[group] = high;
    long inside = 1;
    for (long key : keys) {
      inside += key > low && key < high ? 1 : 0;
    }
    return samples[group].count() * inside / (keys.length + 1);
  }

  /** Returns the percentile of some groups, and notes those whose bounds have missed it. */
  Vector takeBrackets(ScanResult.State state, int[] groups, BitSet missed) {
    VectorBuilder values = new VectorBuilder(ValueType.DOUBLE, groups.length);
    for (int group : groups) {
      Bracket bracket = Bracket.in(state, group);
      if (bracket.count() == 0) {
        values.addNull();
      } else if (!bracket.holds(quantile)) {
        values.addNull();
        missed.set(group);
      } else if (group < samples.length) {
        values.addDouble(bracket.valueOf(quantile, bounds.lows()[group], bounds.highs()[group]));
      } else {
        values.addDouble(bracket.valueOf(quantile, Long.MIN_VALUE, Long.MAX_VALUE));
      }
    }
    return values.build();
  }
}
