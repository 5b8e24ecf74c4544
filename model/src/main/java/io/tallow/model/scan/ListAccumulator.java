package io.tallow.model.scan;

import static java.util.Objects.requireNonNull;

import io.tallow.model.expression.Percentiles;
import io.tallow.model.expression.VectorBuilder;
import io.tallow.model.memory.Scratch;
import java.util.Arrays;

/**
 * Keeps a list of numbers for each group. The last cell is its length. The list is packed into the
 * text only to travel, and the result is a text of the other cells and then the list.
 */
abstract sealed class ListAccumulator extends Accumulator
    permits ValuesAccumulator, SampleAccumulator, BracketAccumulator {
  private static final long[] EMPTY = {};

  private long[][] lists = {};
  private long heapBytes;

  ListAccumulator(Aggregate aggregate, int width) {
    super(aggregate, width, true);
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
      lists[group] = Arrays.copyOf(list, Math.max(length + more, length + length / 2));
      heapBytes += (long) Long.BYTES * (lists[group].length - list.length);
    }
    return lists[group];
  }

  final void append(int group, long number) {
    listOf(group, 1)[lengthOf(group)] = number;
    setLength(group, lengthOf(group) + 1);
  }

  final void append(int group, long[] numbers, int from, int count) {
    System.arraycopy(numbers, from, listOf(group, count), lengthOf(group), count);
    setLength(group, lengthOf(group) + count);
  }

  static long[] listIn(ScanResult.State state, int group) {
    long[] list = Percentiles.unpack(requireNonNull(state.texts()[group]));
    Scratch.charge(2L * Long.BYTES * list.length);
    return list;
  }

  @Override
  final long extraBytes() {
    return heapBytes;
  }

  @Override
  final ScanResult.State state(int groupCount) {
    for (int group = 0; group < groupCount; group++) {
      texts[group] =
          cells[group * width] == 0 ? null : Percentiles.pack(listOf(group, 0), lengthOf(group));
    }
    return super.state(groupCount);
  }

  @Override
  void finish(ScanResult.State state, int group, VectorBuilder results) {
    long[] own = Arrays.copyOfRange(state.cells(), group * width, (group + 1) * width);
    results.addText(Percentiles.pack(own, width - 1).concat(requireNonNull(state.texts()[group])));
  }
}
