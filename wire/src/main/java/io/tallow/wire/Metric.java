package io.tallow.wire;

import java.util.List;
import java.util.Map;

/**
 * One reading that a node offers to monitoring. Readings that share a name differ in their labels.
 *
 * @param name starts with {@code tallow_}; a counter's ends in {@code _total}
 * @param buckets only a histogram has any, and its value is the sum of its observations
 */
public record Metric(
    String name, String help, Map<String, String> labels, double value, List<Bucket> buckets) {
  /** How many observations were above the bucket before, and at most this. */
  public record Bucket(double upperBound, long count) {}

  public Metric(String name, String help, Map<String, String> labels, double value) {
    this(name, help, labels, value, List.of());
  }

  public static Metric of(String name, String help, double value) {
    return new Metric(name, help, Map.of(), value);
  }

  public boolean isCounter() {
    return name.endsWith("_total");
  }
}
