package io.tallow.model.scan;

import static java.util.Objects.requireNonNull;

import io.tallow.model.expression.Interval;
import io.tallow.model.expression.Numerics;
import io.tallow.model.expression.Values;
import io.tallow.model.expression.VectorBuilder;
import java.math.BigDecimal;

/** SUM, AVG and SUM_OF_SQUARES of packed values. The cell is the count, and the text is the sum. */
final class PackedSumAccumulator extends Accumulator {
  PackedSumAccumulator(Aggregate aggregate) {
    super(aggregate, 1, true);
  }

  @Override
  void add(int group, Samples samples, int from, int to) {
    Object term = term(samples.texts[from]);
    Object sum = term;
    for (int i = from + 1; i < to; i++) {
      term = samples.texts[i].equals(samples.texts[i - 1]) ? term : term(samples.texts[i]);
      sum = plus(sum, term);
    }
    add(group, to - from, sum);
  }

  private void add(int group, long count, Object sum) {
    String before = texts[group];
    setText(
        group,
        Values.pack(inputType, before == null ? sum : plus(sum, Values.unpack(inputType, before))));
    cells[group] += count;
  }

  private Object term(String packed) {
    Object value = Values.unpack(inputType, packed);
    return aggregate.function() == Aggregate.Function.SUM_OF_SQUARES
        ? Numerics.multiply((Number) value, (Number) value)
        : value;
  }

  private static Object plus(Object sum, Object value) {
    return sum instanceof Interval interval
        ? interval.plus((Interval) value)
        : Numerics.add((Number) sum, (Number) value);
  }

  @Override
  void merge(int group, ScanResult.State other, int otherGroup) {
    add(group, other.cells()[otherGroup], sumOf(other, otherGroup));
  }

  @Override
  void finish(ScanResult.State state, int group, VectorBuilder results) {
    Object sum = sumOf(state, group);
    long count = state.cells()[group];
    if (aggregate.function() != Aggregate.Function.AVG) {
      results.addValue(sum);
    } else if (sum instanceof Interval interval) {
      results.addValue(interval.scaled(1, (double) count));
    } else {
      results.addValue(Numerics.divide((Number) sum, BigDecimal.valueOf(count)));
    }
  }

  private Object sumOf(ScanResult.State state, int group) {
    return Values.unpack(inputType, requireNonNull(state.texts()[group]));
  }
}
