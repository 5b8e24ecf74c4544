package io.tallow.model.scan;

import io.tallow.model.expression.Percentiles;
import io.tallow.model.expression.Selector;
import io.tallow.model.expression.Vector;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/**
 * SAMPLE. Each value is in the list with the same chance, which is halved whenever the list has
 * grown too long. The cells are the count of all values, the number of halvings, and how many
 * values to pass over before the next is taken.
 */
final class SampleAccumulator extends ListAccumulator {
  static final int WIDTH = 4;
  static final int HALVINGS = 1;
  private static final int GAP = 2;

  /** In the place of the halvings, marks a group whose list is its quantiles. */
  static final int SETTLED = -1;

  /** A group of no more values is kept whole. */
  private static final int LEAST_LENGTH = 128;

  /**
   * The seed is fixed so that simulations repeat. An unlucky sample costs time, never an answer.
   */
  private final SplittableRandom random = new SplittableRandom(1);

  /** While this is set, it is given only groups that have kept all their values, and drops none. */
  boolean keepsAll;

  SampleAccumulator(Aggregate aggregate) {
    super(aggregate, WIDTH);
  }

  /** Replaces all values of a group, which will get no more, by some of its quantiles. */
  void settle(int group, List<Quantile> quantiles) {
    int count = lengthOf(group);
    if (count > 0) {
      Selector selector = new Selector(listOf(group, 0), count);
      long[] keys = new long[quantiles.size()];
      for (int i = 0; i < keys.length; i++) {
        keys[i] = Percentiles.keyOf(toBits(quantiles.get(i).among(count, selector::keyAt)));
      }
      replace(group, keys);
      cells[group * width + HALVINGS] = SETTLED;
    }
  }

  /** Makes a group that has kept all its values as short as any other. */
  void shorten(int group) {
    thin(group, excessOf(group, lengthOf(group)));
    replace(group, Arrays.copyOf(listOf(group, 0), lengthOf(group)));
  }

  private void addAll(int group, long[] bits, int from, int to) {
    long[] list = listOf(group, to - from);
    int length = lengthOf(group);
    for (int row = from; row < to; row++) {
      list[length++] = Percentiles.keyOf(bits[row]);
    }
    setLength(group, length);
  }

  @Override
  void add(int group, Samples samples, int from, int to) {
    cells[group * width] += to - from;
    if (keepsAll) {
      addAll(group, samples.numbers, from, to);
      return;
    }
    long row = from + cells[group * width + GAP];
    if (row >= to) {
      cells[group * width + GAP] = row - to;
      return;
    }
    long length = lengthOf(group) + ((long) (to - from) >> halvingsOf(group));
    thin(group, halvingsOf(group) + excessOf(group, length));
    int halvings = halvingsOf(group);
    if (halvings == 0) {
      addAll(group, samples.numbers, from, to);
      return;
    }
    // Steps from 1 to twice the mean are cheaper than a draw for each value, and as fair.
    for (;
        row < to;
        row += 1 + Math.unsignedMultiplyHigh(random.nextLong(), (2L << halvings) - 1)) {
      append(group, Percentiles.keyOf(samples.numbers[(int) row]));
    }
    cells[group * width + GAP] = row - to;
  }

  /** Most rows are only counted, so groups that change from row to row cost no call. */
  @Override
  void add(int[] groupOfRow, Vector values, @Nullable Vector times) {
    if (keepsAll) {
      super.add(groupOfRow, values, times);
      return;
    }
    double[] doubles = ((Vector.Doubles) values).values();
    boolean[] nulls = values.nulls();
    long[] own = cells;
    Samples one = new Samples(Samples.Holds.NUMBERS);
    one.reserve(1);
    for (int row = 0; row < groupOfRow.length; row++) {
      int cell = groupOfRow[row] * WIDTH;
      if (nulls != null && nulls[row]) {
        continue;
      }
      if (own[cell + GAP] > 0) {
        own[cell + GAP]--;
        own[cell]++;
      } else {
        one.numbers[0] = toBits(doubles[row]);
        add(groupOfRow[row], one, 0, 1);
      }
    }
  }

  @Override
  void merge(int group, ScanResult.State other, int otherGroup) {
    long[] theirs = listIn(other, otherGroup);
    int theirHalvings = (int) other.cells()[otherGroup * width + HALVINGS];
    if (cells[group * width] == 0) {
      // Sharing is safe, since a state is merged only once.
      System.arraycopy(other.cells(), otherGroup * width, cells, group * width, HALVINGS + 1);
      replace(group, theirs);
      return;
    }
    if (theirHalvings == SETTLED || halvingsOf(group) == SETTLED) {
      throw new IllegalStateException("a group was settled without some of its values");
    }
    cells[group * width] += other.cells()[otherGroup * width];
    thin(group, Math.max(halvingsOf(group), theirHalvings));
    int own = lengthOf(group);
    append(group, theirs, 0, theirs.length);
    setLength(
        group, thin(listOf(group, 0), own, lengthOf(group), halvingsOf(group) - theirHalvings));
    thin(group, halvingsOf(group) + excessOf(group, lengthOf(group)));
  }

  private int halvingsOf(int group) {
    return (int) cells[group * width + HALVINGS];
  }

  /**
   * How many halvings a list of this length needs. A longer sample makes a narrower {@link
   * Bracket}, and the two together are shortest at about this length.
   */
  private int excessOf(int group, long length) {
    if (length <= LEAST_LENGTH) {
      return 0;
    }
    double count = (double) cells[group * width];
    int excess = 0;
    // The length is at most twice the count to the power of two thirds.
    for (double left = (double) length;
        left > LEAST_LENGTH && left * left * left > 8 * count * count;
        left /= 2) {
      excess++;
    }
    return excess;
  }

  private void thin(int group, int halvings) {
    if (halvings > halvingsOf(group)) {
      setLength(group, thin(listOf(group, 0), 0, lengthOf(group), halvings - halvingsOf(group)));
      cells[group * width + HALVINGS] = halvings;
    }
  }

  /** Moves those of a range that survive so many halvings to its front, and returns their end. */
  private int thin(long[] list, int from, int to, int halvings) {
    if (halvings == 0) {
      return to;
    }
    int kept = from;
    long mask = (1L << halvings) - 1;
    for (int i = from; i < to; i++) {
      // A branch here would be mispredicted half of the time.
      list[kept] = list[i];
      kept += (int) (((random.nextLong() & mask) - 1) >>> 63);
    }
    return kept;
  }
}
