package io.tallow.gateway.alerts;

import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Pattern;
import tools.jackson.core.type.TypeReference;
import tools.jackson.databind.json.JsonMapper;

/** Named texts as one JSON object, which is how an alarm's key and details are kept and shown. */
final class Labels {
  static final JsonMapper JSON = new JsonMapper();

  private static final Pattern NAME = Pattern.compile("[a-zA-Z_][a-zA-Z0-9_]*");
  private static final Pattern OTHER_CHARACTER = Pattern.compile("[^a-zA-Z0-9_]");
  private static final TypeReference<TreeMap<String, String>> TEXTS = new TypeReference<>() {};

  private Labels() {}

  /** Equal labels give equal text. Alertmanager takes an empty label for none, and so does this. */
  static String write(Map<String, String> labels) {
    Map<String, String> sorted = new TreeMap<>(labels);
    sorted.values().removeIf(value -> value == null || value.isEmpty());
    return JSON.writeValueAsString(sorted);
  }

  static Map<String, String> read(String json) {
    return JSON.readValue(json, TEXTS);
  }

  /**
   * Columns' names, in the only characters that Alertmanager takes. Those that would then be equal
   * get numbers, and a name that needs no change keeps it.
   */
  static List<String> namesOf(List<String> columns) {
    Set<String> reserved = new HashSet<>(columns);
    Map<String, Integer> numbers = new HashMap<>();
    Set<String> names = new LinkedHashSet<>();
    for (String column : columns) {
      String stem = OTHER_CHARACTER.matcher(column).replaceAll("_");
      stem = NAME.matcher(stem).matches() ? stem : "_" + stem;
      String name = stem;
      while ((!name.equals(column) && reserved.contains(name)) || !names.add(name)) {
        name = stem + "_" + (1 + numbers.merge(stem, 1, Integer::sum));
      }
    }
    return List.copyOf(names);
  }
}
