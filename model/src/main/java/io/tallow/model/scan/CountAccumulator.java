package io.tallow.model.scan;

import io.tallow.model.expression.Rows;
import io.tallow.model.expression.Vector;
import io.tallow.model.expression.VectorBuilder;
import org.jspecify.annotations.Nullable;

/** COUNT. */
final class CountAccumulator extends Accumulator {
  CountAccumulator(Aggregate aggregate) {
    super(aggregate, 1);
  }

  @Override
  void add(int group, Samples samples, int from, int to) {
    cells[group] += to - from;
  }

  @Override
  void add(int group, Summary summary) {
    cells[group] += summary.count;
  }

  @Override
  void add(int[] groupOfRow, Rows rows) {
    if (aggregate.input() != null) {
      super.add(groupOfRow, rows);
      return;
    }
    long[] own = cells;
    for (int group : groupOfRow) {
      own[group]++;
    }
  }

  @Override
  void add(int[] groupOfRow, Vector values, @Nullable Vector times) {
    long[] own = cells;
    boolean[] nulls = values.nulls();
    for (int row = 0; row < groupOfRow.length; row++) {
      own[groupOfRow[row]] += nulls != null && nulls[row] ? 0 : 1;
    }
  }

  @Override
  void merge(int group, ScanResult.State other, int otherGroup) {
    cells[group] += other.cells()[otherGroup];
  }

  @Override
  void mergeAll(int[] ownGroups, ScanResult.State other, int from, int to) {
    long[] own = cells;
    long[] theirs = other.cells();
    for (int i = from; i < to; i++) {
      if (theirs[i] > 0) {
        own[ownGroups[i]] += theirs[i];
      }
    }
  }

  @Override
  void finish(ScanResult.State state, int group, VectorBuilder results) {
    results.addLong(state.cells()[group]);
  }
}
