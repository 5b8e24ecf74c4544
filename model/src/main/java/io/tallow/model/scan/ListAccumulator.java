package io.tallow.model.scan;

import static java.util.Objects.requireNonNull;

import io.tallow.model.expression.VectorBuilder;
import io.tallow.model.memory.Scratch;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Keeps a list of numbers for each group. The last cell is its length. */
abstract sealed class ListAccumulator extends Accumulator
    permits ValuesAccumulator, SampleAccumulator, BracketAccumulator {
  private static final long[] EMPTY = {};

  /** Longer lists grow by half, which wastes less room and copies more. */
  private static final int LONGEST_DOUBLED = 256;

  private long[][] lists = {};
  private long heapBytes;

  ListAccumulator(Aggregate aggregate, int width) {
    super(aggregate, width);
  }

  final int lengthOf(int group) {
    return (int) cells[(group + 1) * width - 1];
  }

  final void setLength(int group, int length) {
    cells[(group + 1) * width - 1] = length;
  }

  /** Returns a group's array, with room for so many more. */
  final long[] listOf(int group, int more) {
    if (group >= lists.length) {
      int known = lists.length;
      lists = Arrays.copyOf(lists, cells.length / width);
      Arrays.fill(lists, known, lists.length, EMPTY);
    }
    long[] list = lists[group];
    int length = lengthOf(group);
    if (length + more > list.length) {
      lists[group] =
          Arrays.copyOf(
              list,
              Math.max(
                  length + more, length + Math.max(length / 2, Math.min(length, LONGEST_DOUBLED))));
      heapBytes += (long) Long.BYTES * (lists[group].length - list.length);
    }
    return lists[group];
  }

  /** Replaces a group's list, and frees its room. */
  final void replace(int group, long[] list) {
    heapBytes += (long) Long.BYTES * (list.length - listOf(group, 0).length);
    lists[group] = list;
    setLength(group, list.length);
  }

  final void append(int group, long number) {
    int length = lengthOf(group);
    long[] list =
        group < lists.length && length < lists[group].length ? lists[group] : listOf(group, 1);
    list[length] = number;
    setLength(group, length + 1);
  }

  final void append(int group, long[] numbers, int from, int count) {
    System.arraycopy(numbers, from, listOf(group, count), lengthOf(group), count);
    setLength(group, lengthOf(group) + count);
  }

  static long[] listIn(ScanResult.State state, int group) {
    long[] list = requireNonNull(state.lists()).get(group);
    Scratch.charge(2L * Long.BYTES * list.length);
    return list;
  }

  @Override
  final long extraBytes() {
    return heapBytes;
  }

  @Override
  final ScanResult.State state(int groupCount) {
    List<long[]> whole = new ArrayList<>(groupCount);
    for (int group = 0; group < groupCount; group++) {
      long[] list = listOf(group, 0);
      lists[group] = list.length == lengthOf(group) ? list : Arrays.copyOf(list, lengthOf(group));
      whole.add(lists[group]);
    }
    ScanResult.State plain = super.state(groupCount);
    return new ScanResult.State(plain.cells(), plain.texts(), whole);
  }

  @Override
  void finish(ScanResult.State state, int group, VectorBuilder results) {
    results.addNull();
  }
}
