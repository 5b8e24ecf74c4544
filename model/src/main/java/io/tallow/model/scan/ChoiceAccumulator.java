package io.tallow.model.scan;

import static java.util.Objects.requireNonNull;

import io.tallow.model.expression.ValueOrder;
import io.tallow.model.expression.ValueType;
import io.tallow.model.expression.Vector;
import io.tallow.model.expression.VectorBuilder;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * MIN, MAX, FIRST and LAST: each keeps the sample that is furthest in one direction, by time and
 * then by value, or by value alone. The cells are 1 once there is one, its time and its number.
 */
final class ChoiceAccumulator extends Accumulator {
  private static final long INFINITY_BITS = 0x7ff0_0000_0000_0000L;

  private final ValueType.Storage storage;
  private final int direction;
  private final boolean byTime;

  /** The bits that {@link #rank} flips, for the direction and for unsigned numbers. */
  private final long flipped;

  ChoiceAccumulator(Aggregate aggregate) {
    super(aggregate, 3, aggregate.inputType().storage() == ValueType.Storage.TEXTS);
    storage = inputType.storage();
    Aggregate.Function function = aggregate.function();
    direction = function == Aggregate.Function.MAX || function == Aggregate.Function.LAST ? 1 : -1;
    flipped = (inputType == ValueType.UNSIGNED ? Long.MIN_VALUE : 0) ^ (direction >> 1);
    byTime = function == Aggregate.Function.FIRST || function == Aggregate.Function.LAST;
  }

  @Override
  void add(int group, Samples samples, int from, int to) {
    int best = byTime ? (direction > 0 ? to - 1 : from) : furthest(samples, from, to);
    long time = byTime ? samples.times[best] : 0;
    if (storage == ValueType.Storage.TEXTS) {
      offer(group, time, 0, samples.texts[best]);
    } else {
      offer(group, time, samples.numbers[best], null);
    }
  }

  @Override
  void add(int group, Summary summary) {
    offer(group, 0, direction > 0 ? summary.greatest : summary.least, null);
  }

  @Override
  void add(int[] groupOfRow, Vector values, @Nullable Vector times) {
    if (!(times instanceof Vector.Longs order)) {
      super.add(groupOfRow, values, times);
      return;
    }
    for (int row = 0; row < groupOfRow.length; row++) {
      if (!values.isNull(row) && !order.isNull(row)) {
        long time = order.values()[row];
        switch (values) {
          case Vector.Doubles doubles ->
              offer(groupOfRow[row], time, toBits(doubles.values()[row]), null);
          case Vector.Longs longs -> offer(groupOfRow[row], time, longs.values()[row], null);
          case Vector.Texts strings -> offer(groupOfRow[row], time, 0, strings.get(row));
        }
      }
    }
  }

  private int furthest(Samples samples, int from, int to) {
    int best = from;
    if (storage == ValueType.Storage.TEXTS) {
      for (int i = from + 1; i < to; i++) {
        best =
            direction * ValueOrder.compare(inputType, samples.texts[i], samples.texts[best]) > 0
                ? i
                : best;
      }
      return best;
    }
    long[] numbers = samples.numbers;
    long bestRank = rank(numbers[from]);
    for (int i = from + 1; i < to; i++) {
      long rank = rank(numbers[i]);
      if (rank > bestRank) {
        bestRank = rank;
        best = i;
      }
    }
    return best;
  }

  /** Maps a number to a long that is greater the further the number is in the wanted direction. */
  private long rank(long number) {
    // Both methods are short enough for the quick compiler to inline.
    return (storage == ValueType.Storage.DOUBLES ? rankOfDouble(number) : number) ^ flipped;
  }

  /** Every NaN is greater than all numbers. */
  private static long rankOfDouble(long bits) {
    return (bits & Long.MAX_VALUE) > INFINITY_BITS ? Long.MAX_VALUE : bits ^ ((bits >> 63) >>> 1);
  }

  private void offer(int group, long time, long number, @Nullable String text) {
    int cell = group * 3;
    if (cells[cell] == 0 || beats(group, time, number, text)) {
      cells[cell] = 1;
      cells[cell + 1] = time;
      cells[cell + 2] = number;
      if (text != null) {
        setText(group, text);
      }
    }
  }

  private boolean beats(int group, long time, long number, @Nullable String text) {
    int cell = group * 3;
    if (time != cells[cell + 1]) {
      return (time > cells[cell + 1]) == (direction > 0);
    }
    return text == null
        ? rank(number) > rank(cells[cell + 2])
        : direction * ValueOrder.compare(inputType, text, requireNonNull(texts[group])) > 0;
  }

  @Override
  void merge(int group, ScanResult.State other, int otherGroup) {
    String text = storage == ValueType.Storage.TEXTS ? other.texts()[otherGroup] : null;
    offer(group, other.cells()[otherGroup * 3 + 1], other.cells()[otherGroup * 3 + 2], text);
  }

  @Override
  void finish(ScanResult.State state, int group, VectorBuilder results) {
    long number = state.cells()[group * 3 + 2];
    switch (storage) {
      case TEXTS -> results.addText(state.texts()[group]);
      case DOUBLES -> results.addDouble(toDouble(number));
      case LONGS -> results.addLong(number);
    }
  }

  /** The time of the sample that FIRST or LAST has chosen, if there is one. */
  static OptionalLong timeOf(ScanResult.State state, int group) {
    long[] cells = state.cells();
    return cells[group * 3] == 0 ? OptionalLong.empty() : OptionalLong.of(cells[group * 3 + 1]);
  }
}
