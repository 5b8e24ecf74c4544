package io.tallow.gateway.alerts;

import static java.util.stream.Collectors.joining;

import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A run that found some alarms' rows, with what is needed to ask its question again.
 *
 * @param now its {@code now()}
 * @param tables the hashes of the names of the tables that it read, by their ids
 */
record Sighting(long now, Map<Long, Integer> tables) {
  private static final String PREFIX = "urn:tallow:found:";

  /** For an alarm's {@code generatorURL}, where a gateway that takes the alarm over finds it. */
  String toUrn() {
    return tables.entrySet().stream()
        .map(table -> ":" + table.getKey() + ":" + table.getValue())
        .collect(joining("", PREFIX + now, ""));
  }

  /** Null if the alarm's sender did not say. */
  static @Nullable Sighting fromUrn(String urn) {
    if (!urn.startsWith(PREFIX)) {
      return null;
    }
    String[] parts = urn.substring(PREFIX.length()).split(":", -1);
    Map<Long, Integer> tables = new LinkedHashMap<>();
    try {
      for (int at = 1; at + 1 < parts.length; at += 2) {
        tables.put(Long.parseLong(parts[at]), Integer.parseInt(parts[at + 1]));
      }
      return new Sighting(Long.parseLong(parts[0]), tables);
    } catch (NumberFormatException foreign) {
      return null;
    }
  }
}
