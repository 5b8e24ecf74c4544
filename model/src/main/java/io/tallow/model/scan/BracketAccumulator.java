package io.tallow.model.scan;

import io.tallow.model.expression.Percentiles;
import io.tallow.model.expression.Vector;
import org.jspecify.annotations.Nullable;

/** BRACKET. The cells and the list are the components of a {@link Bracket}. */
final class BracketAccumulator extends ListAccumulator {
  static final int WIDTH = 5;

  private static final int BELOW = 1;
  private static final int AT_LOW = 2;
  private static final int AT_HIGH = 3;

  /** By group. Later groups have no bounds, and keep all their values. */
  private long[] lows = {};

  private long[] highs = {};

  BracketAccumulator(Aggregate aggregate) {
    super(aggregate, WIDTH);
  }

  void setBounds(GroupBounds.Range range) {
    lows = range.lows();
    highs = range.highs();
  }

  @Override
  void add(int group, Samples samples, int from, int to) {
    long low = group < lows.length ? lows[group] : Long.MIN_VALUE;
    long high = group < highs.length ? highs[group] : Long.MAX_VALUE;
    long[] bits = samples.numbers;
    int below = 0;
    int atLow = 0;
    int atHigh = 0;
    for (int row = from; row < to; row++) {
      long key = Percentiles.keyOf(bits[row]);
      if (key < low) {
        below++;
      } else if (key <= high) {
        if (key == low) {
          atLow++;
        } else if (key == high) {
          atHigh++;
        } else {
          append(group, key);
        }
      }
    }
    int at = group * width;
    cells[at] += to - from;
    cells[at + BELOW] += below;
    cells[at + AT_LOW] += atLow;
    cells[at + AT_HIGH] += atHigh;
  }

  /** Most rows are only counted, so groups that change from row to row cost no call. */
  @Override
  void add(int[] groupOfRow, Vector values, @Nullable Vector times) {
    Samples all = Samples.withoutTimes(values);
    long[] bits = all.numbers;
    boolean[] nulls = values.nulls();
    long[] own = cells;
    for (int row = 0; row < groupOfRow.length; row++) {
      if (nulls != null && nulls[row]) {
        continue;
      }
      int group = groupOfRow[row];
      long key = Percentiles.keyOf(bits[row]);
      if (group < lows.length && key < lows[group]) {
        own[group * WIDTH]++;
        own[group * WIDTH + BELOW]++;
      } else if (group < highs.length && key > highs[group]) {
        own[group * WIDTH]++;
      } else {
        add(group, all, row, row + 1);
      }
    }
  }

  @Override
  void merge(int group, ScanResult.State other, int otherGroup) {
    for (int cell = 0; cell <= AT_HIGH; cell++) {
      cells[group * width + cell] += other.cells()[otherGroup * width + cell];
    }
    long[] theirs = listIn(other, otherGroup);
    append(group, theirs, 0, theirs.length);
  }
}
