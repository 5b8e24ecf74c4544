package io.tallow.model.scan;

import io.tallow.model.expression.Percentiles;
import java.util.SplittableRandom;

/**
 * SAMPLE. Each value is in the list with the same chance, which is halved whenever the list has
 * grown too long. The cells are the count of all values and the number of halvings.
 */
final class SampleAccumulator extends ListAccumulator {
  private static final int HALVINGS = 1;

  /** A group of no more values is kept whole. */
  private static final int LEAST_LENGTH = 256;

  /**
   * The seed is fixed so that simulations repeat. An unlucky sample costs time, never an answer.
   */
  private final SplittableRandom random = new SplittableRandom(1);

  SampleAccumulator(Aggregate aggregate) {
    super(aggregate, 3);
  }

  @Override
  void add(int group, Samples samples, int from, int to) {
    cells[group * width] += to - from;
    long length = lengthOf(group) + ((long) (to - from) >> halvingsOf(group));
    thin(group, halvingsOf(group) + excessOf(group, length));
    int halvings = halvingsOf(group);
    double logOfMiss = halvings == 0 ? 0 : Math.log(1 - 1.0 / (double) (1L << halvings));
    for (long row = from + gap(logOfMiss); row < to; row += 1 + gap(logOfMiss)) {
      append(group, Percentiles.keyOf(samples.numbers[(int) row]));
    }
  }

  /** How many values to pass over before the next one that is taken. */
  private long gap(double logOfMiss) {
    return logOfMiss == 0 ? 0 : (long) (Math.log(1 - random.nextDouble()) / logOfMiss);
  }

  @Override
  void merge(int group, ScanResult.State other, int otherGroup) {
    long[] theirs = listIn(other, otherGroup).clone();
    int theirHalvings = (int) other.cells()[otherGroup * width + HALVINGS];
    cells[group * width] += other.cells()[otherGroup * width];
    thin(group, Math.max(halvingsOf(group), theirHalvings));
    append(group, theirs, 0, thin(theirs, theirs.length, halvingsOf(group) - theirHalvings));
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
      setLength(group, thin(listOf(group, 0), lengthOf(group), halvings - halvingsOf(group)));
      cells[group * width + HALVINGS] = halvings;
    }
  }

  /** Moves those that survive so many halvings to the front, and returns their number. */
  private int thin(long[] list, int length, int halvings) {
    int kept = 0;
    for (int i = 0; i < length; i++) {
      if ((random.nextLong() & ((1L << halvings) - 1)) == 0) {
        list[kept++] = list[i];
      }
    }
    return kept;
  }
}
