package io.tallow.model.scan;

import java.util.Arrays;

/** The states of one aggregate of numbers, for groups that the caller numbers. */
public final class AggregateStates {
  private static final int OWN_BYTES = 96;

  final Accumulator accumulator;

  public AggregateStates(Aggregate aggregate, int groups) {
    accumulator = Accumulator.of(aggregate);
    accumulator.reserve(groups);
  }

  public int bytesPerGroup() {
    return accumulator.width * Long.BYTES;
  }

  public long heapBytes() {
    return OWN_BYTES + (long) accumulator.cells.length * Long.BYTES;
  }

  public void reserve(int groups) {
    accumulator.reserve(groups);
  }

  /** Returns the groups' cells themselves. */
  public long[] cells() {
    return accumulator.cells;
  }

  /** Adds the first of some samples. */
  public void add(int group, Samples sample) {
    accumulator.add(group, sample, 0, 1);
  }

  public void merge(int group, ScanResult.State other, int otherGroup) {
    if (other.cells()[otherGroup * accumulator.width] > 0) {
      accumulator.merge(group, other, otherGroup);
    }
  }

  public void clear(int firstGroup, int count) {
    Arrays.fill(
        accumulator.cells,
        firstGroup * accumulator.width,
        (firstGroup + count) * accumulator.width,
        0);
  }

  /** Replaces consecutive groups with another's, whose cells begin with this aggregate's. */
  public void copy(int firstGroup, AggregateStates other, int otherFirstGroup, int count) {
    int width = accumulator.width;
    int otherWidth = other.accumulator.width;
    long[] own = accumulator.cells;
    long[] theirs = other.accumulator.cells;
    for (int cell = 0; cell < width; cell++) {
      for (int i = 0; i < count; i++) {
        own[(firstGroup + i) * width + cell] = theirs[(otherFirstGroup + i) * otherWidth + cell];
      }
    }
  }

  /** Replaces each of a range of groups with the one of another's that is listed at its number. */
  public void gather(int from, int to, AggregateStates other, int[] otherGroups) {
    int otherWidth = other.accumulator.width;
    int width = accumulator.width;
    long[] own = accumulator.cells;
    long[] theirs = other.accumulator.cells;
    for (int cell = 0; cell < width; cell++) {
      for (int group = from; group < to; group++) {
        own[group * width + cell] = theirs[otherGroups[group] * otherWidth + cell];
      }
    }
  }
}
