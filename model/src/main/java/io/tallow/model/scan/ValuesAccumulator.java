package io.tallow.model.scan;

import static java.util.Objects.requireNonNull;

import io.tallow.model.expression.Percentiles;
import io.tallow.model.expression.VectorBuilder;
import io.tallow.model.memory.Scratch;
import java.util.Arrays;

/** ALL_VALUES. The cell counts them. They are packed into the text only to travel. */
final class ValuesAccumulator extends Accumulator {
  private long[][] values = {};
  private long heapBytes;

  ValuesAccumulator(Aggregate aggregate) {
    super(aggregate, 1, true);
  }

  @Override
  void add(int group, Samples samples, int from, int to) {
    append(group, samples.numbers, from, to - from);
  }

  @Override
  void merge(int group, ScanResult.State other, int otherGroup) {
    long[] theirs = Percentiles.unpack(requireNonNull(other.texts()[otherGroup]));
    Scratch.charge(2L * Long.BYTES * theirs.length);
    append(group, theirs, 0, theirs.length);
  }

  private void append(int group, long[] bits, int from, int count) {
    values = values.length < cells.length ? Arrays.copyOf(values, cells.length) : values;
    int size = (int) cells[group];
    long[] own = size == 0 ? new long[0] : values[group];
    if (size + count > own.length) {
      values[group] = Arrays.copyOf(own, Math.max(size + count, size + size / 2));
      heapBytes += (long) Long.BYTES * (values[group].length - own.length);
    }
    System.arraycopy(bits, from, values[group], size, count);
    cells[group] += count;
  }

  @Override
  long extraBytes() {
    return heapBytes;
  }

  @Override
  ScanResult.State state(int groupCount) {
    for (int group = 0; group < groupCount; group++) {
      texts[group] = cells[group] == 0 ? null : Percentiles.pack(values[group], (int) cells[group]);
    }
    return super.state(groupCount);
  }

  @Override
  void finish(ScanResult.State state, int group, VectorBuilder results) {
    results.addText(state.texts()[group]);
  }
}
