package io.tallow.model.scan;

import static java.util.Objects.requireNonNull;

import io.tallow.model.expression.Percentiles;
import io.tallow.model.expression.VectorBuilder;

/** ALL_VALUES. The list has their bits. */
final class ValuesAccumulator extends ListAccumulator {
  ValuesAccumulator(Aggregate aggregate) {
    super(aggregate, 1);
  }

  @Override
  void add(int group, Samples samples, int from, int to) {
    append(group, samples.numbers, from, to - from);
  }

  @Override
  void merge(int group, ScanResult.State other, int otherGroup) {
    long[] theirs = listIn(other, otherGroup);
    append(group, theirs, 0, theirs.length);
  }

  @Override
  void finish(ScanResult.State state, int group, VectorBuilder results) {
    long[] list = requireNonNull(state.lists()).get(group);
    results.addText(Percentiles.pack(list, list.length));
  }
}
