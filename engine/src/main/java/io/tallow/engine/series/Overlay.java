package io.tallow.engine.series;

import io.tallow.model.scan.Samples;
import java.util.Arrays;

/** Lays newer samples over older ones, moving only the stretch in which their times overlap. */
final class Overlay {
  private final Samples times = new Samples(Samples.Holds.ONLY_TIMES);
  private final Samples numbers = new Samples(Samples.Holds.NUMBERS);
  private final Samples texts = new Samples(Samples.Holds.TEXTS);

  /** Merges the ascending samples from {@code newer} on into the ascending ones before them. */
  void merge(Samples samples, int newer) {
    int found = Arrays.binarySearch(samples.times, 0, newer, samples.times[newer]);
    int start = found < 0 ? ~found : found;
    Samples older = scratchFor(samples);
    older.size = 0;
    older.append(samples, start, newer);
    int end = samples.size;
    samples.size = start;
    int next = newer;
    int taken = 0;
    // Late rows are few, so the older samples between them move in bulk.
    while (taken < older.size && next < end) {
      long time = samples.times[next];
      int until = taken;
      while (until < older.size && older.times[until] < time) {
        until++;
      }
      if (until > taken) {
        samples.append(older, taken, until);
      }
      taken = until < older.size && older.times[until] == time ? until + 1 : until;
      samples.set(samples.size++, samples, next++);
    }
    samples.append(older, taken, older.size);
    if (samples.size == next) {
      samples.size = end;
    } else {
      samples.append(samples, next, end);
    }
  }

  private Samples scratchFor(Samples samples) {
    return switch (samples.holds) {
      case ONLY_TIMES -> times;
      case NUMBERS -> numbers;
      case TEXTS -> texts;
    };
  }
}
