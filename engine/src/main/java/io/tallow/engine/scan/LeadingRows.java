package io.tallow.engine.scan;

import io.tallow.model.scan.Aggregate;
import io.tallow.model.scan.Aggregator;
import io.tallow.model.scan.Samples;
import io.tallow.model.scan.SeriesSink;
import java.util.List;
import java.util.Objects;
import java.util.function.IntSupplier;

/**
 * A series' decoded inputs from where a window starts to its first whole minute. A sliding window
 * starts in the same minute many times, and finding those rows costs more than all its minutes.
 */
final class LeadingRows implements SeriesSink {
  /** More rows are not worth their memory, since decoding them outweighs finding them. */
  private static final int MOST_ROWS = 128;

  private static final int BYTES_PER_COLUMN = 64;

  private final Samples rows = new Samples(Samples.Holds.ONLY_TIMES);
  private final Samples[] inputs;

  /** For each aggregate, the first with the same input, whose samples it shares. */
  private final int[] owners;

  private long minTime = Long.MAX_VALUE;
  private long maxTime = Long.MIN_VALUE;
  private boolean overflowed;

  LeadingRows(List<Aggregate> aggregates) {
    inputs = new Samples[aggregates.size()];
    owners = new int[inputs.length];
    for (int i = 0; i < inputs.length; i++) {
      while (!Objects.equals(aggregates.get(owners[i]).input(), aggregates.get(i).input())) {
        owners[i]++;
      }
      inputs[i] = owners[i] < i ? inputs[owners[i]] : new Samples(Samples.Holds.NUMBERS);
    }
  }

  /** Returns what it takes when half full, since the cache weighs an entry only once. */
  long heapBytes() {
    long bytes = BYTES_PER_COLUMN + MOST_ROWS / 2 * Long.BYTES;
    for (int i = 0; i < inputs.length; i++) {
      bytes += owners[i] == i ? BYTES_PER_COLUMN + MOST_ROWS * Long.BYTES : 0;
    }
    return bytes;
  }

  /** Tells whether the series has ever had too many rows to keep. */
  boolean hasOverflowed() {
    return overflowed;
  }

  boolean holds(long from, long through) {
    return !overflowed && from >= minTime && through == maxTime;
  }

  void forgetFrom(long time) {
    if (time <= maxTime) {
      minTime = Long.MAX_VALUE;
    }
  }

  /** Empties it, to take the rows between two times. */
  void restart(long from, long through) {
    minTime = from;
    maxTime = through;
    rows.size = 0;
    for (Samples input : inputs) {
      input.size = 0;
    }
  }

  @Override
  public void startRows(Samples added) {
    overflowed |= rows.size + added.size > MOST_ROWS;
    if (!overflowed) {
      rows.append(added, 0, added.size);
    }
  }

  @Override
  public void addInputs(int aggregate, Samples added) {
    if (!overflowed && owners[aggregate] == aggregate) {
      inputs[aggregate].append(added, 0, added.size);
    }
  }

  /** Adds the rows from a time on to their group, whose key is asked for only if there are any. */
  void addTo(Aggregator aggregator, IntSupplier key, long from, int[] firsts) {
    int first = rows.firstAtOrAfter(from);
    if (first < rows.size) {
      for (int i = 0; i < inputs.length; i++) {
        firsts[i] = inputs[i].size == rows.size ? first : inputs[i].firstAtOrAfter(from);
      }
      aggregator.addWithinBucket(key.getAsInt(), from, inputs, firsts);
    }
  }
}
