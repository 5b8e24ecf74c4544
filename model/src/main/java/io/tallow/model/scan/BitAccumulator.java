package io.tallow.model.scan;

import io.tallow.model.expression.VectorBuilder;

/** BIT_AND, BIT_OR and BIT_XOR. The cells are 1 once there is a value, and the bits. */
final class BitAccumulator extends Accumulator {
  BitAccumulator(Aggregate aggregate) {
    super(aggregate, 2);
  }

  @Override
  void add(int group, Samples samples, int from, int to) {
    for (int i = from; i < to; i++) {
      add(group * 2, samples.numbers[i]);
    }
  }

  private void add(int cell, long bits) {
    long before = cells[cell + 1];
    cells[cell + 1] =
        switch (aggregate.function()) {
          case BIT_AND -> cells[cell] == 0 ? bits : before & bits;
          case BIT_OR -> before | bits;
          default -> before ^ bits;
        };
    cells[cell] = 1;
  }

  @Override
  void merge(int group, ScanResult.State other, int otherGroup) {
    add(group * 2, other.cells()[otherGroup * 2 + 1]);
  }

  @Override
  void finish(ScanResult.State state, int group, VectorBuilder results) {
    results.addLong(state.cells()[group * 2 + 1]);
  }
}
