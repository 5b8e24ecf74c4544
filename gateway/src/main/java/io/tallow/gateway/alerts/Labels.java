package io.tallow.gateway.alerts;

import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Pattern;
import tools.jackson.core.JacksonException;
import tools.jackson.core.type.TypeReference;
import tools.jackson.databind.json.JsonMapper;

/** Named texts as one JSON object, which is how an alarm's key and details are kept and shown. */
final class Labels {
  static final JsonMapper JSON = new JsonMapper();

  private static final Pattern NAME = Pattern.compile("[a-zA-Z_][a-zA-Z0-9_]*");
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

  /** Tenants can write to the history, so its text may be anything. */
  static boolean isWellFormed(String json) {
    try {
      Map<String, String> labels = JSON.readValue(json, TEXTS);
      return labels != null
          && labels.keySet().stream().allMatch(NAME.asMatchPredicate())
          && write(labels).equals(json);
    } catch (JacksonException malformed) {
      return false;
    }
  }

  /** A column's name, in the only characters that Alertmanager takes. */
  static String nameOf(String column) {
    return NAME.matcher(column).matches()
        ? column
        : column.replaceAll("[^a-zA-Z0-9_]", "_").replaceFirst("^(?![a-zA-Z_])", "_");
  }
}
