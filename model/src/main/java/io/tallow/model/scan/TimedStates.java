package io.tallow.model.scan;

import io.tallow.model.memory.Scratch;
import java.util.Arrays;
import java.util.List;

/** A reusable buffer of partial aggregates, each of some rows of one minute. */
public final class TimedStates {
  /** One for each aggregate. */
  public final AggregateStates[] states;

  /** For each entry, a time in its minute. */
  public long[] times = {};

  public int size;

  /** Room for a number for each entry, which whoever fills or reads the buffer may overwrite. */
  public int[] groups = {};

  public TimedStates(List<Aggregate> aggregates) {
    states = new AggregateStates[aggregates.size()];
    for (int i = 0; i < states.length; i++) {
      states[i] = new AggregateStates(aggregates.get(i), 0);
    }
  }

  /** Charges the present turn for what it grows by. */
  public void reserve(int entries) {
    if (entries > times.length) {
      Scratch.charge((entries - (long) times.length) * bytesPerEntry());
      times = Arrays.copyOf(times, entries);
      groups = Arrays.copyOf(groups, entries);
      for (AggregateStates each : states) {
        each.reserve(entries);
      }
    }
  }

  public long bytesPerEntry() {
    long bytes = Long.BYTES + Integer.BYTES;
    for (AggregateStates each : states) {
      bytes += each.bytesPerGroup();
    }
    return bytes;
  }
}
