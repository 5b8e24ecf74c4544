package io.tallow.bench.load;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/** Repeated measurements of one thing. */
public final class Figures {
  private final List<Double> sorted = new ArrayList<>();

  public void add(double value) {
    int found = Collections.binarySearch(sorted, value);
    sorted.add(found < 0 ? -found - 1 : found, value);
  }

  /** NaN if there are none. */
  public double median() {
    return sorted.isEmpty()
        ? Double.NaN
        : (sorted.get((sorted.size() - 1) / 2) + sorted.get(sorted.size() / 2)) / 2;
  }

  /** The median, and the range if there are several. */
  @Override
  public String toString() {
    String median = TextTable.format(median());
    return sorted.size() < 2
        ? median
        : "%s (%s-%s)"
            .formatted(
                median, TextTable.format(sorted.getFirst()), TextTable.format(sorted.getLast()));
  }
}
