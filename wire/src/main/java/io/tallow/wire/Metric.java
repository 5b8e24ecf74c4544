package io.tallow.wire;

import java.util.Map;

/**
 * One reading that a node offers to monitoring. Readings that share a name differ in their labels.
 *
 * @param name starts with {@code tallow_}; a counter's ends in {@code _total}
 */
public record Metric(String name, String help, Map<String, String> labels, double value) {
  public static Metric of(String name, String help, double value) {
    return new Metric(name, help, Map.of(), value);
  }

  public boolean isCounter() {
    return name.endsWith("_total");
  }
}
