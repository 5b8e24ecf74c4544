package io.tallow.client;

import java.util.regex.Pattern;

/** Quoting, so that names and values stay text inside a statement, and telling its kind. */
public final class Sql {
  /** Nothing matches after a comment inside another, and that is the safe answer. */
  private static final Pattern READS_OR_DEFINES =
      Pattern.compile(
          "(?is)(?:[\\s(;]++|--[^\\n\\r]*+|/\\*(?:(?!/\\*|\\*/).)*+\\*/)*+"
              + "(?:select|with|values|table|show|desc|describe|explain|create|alter|drop|truncate|undrop|purge)\\b");

  private Sql() {}

  /** Whether a statement is surely a query or a schema change. */
  static boolean readsOrDefines(String statement) {
    return READS_OR_DEFINES.matcher(statement).lookingAt();
  }

  public static String name(String name) {
    return '"' + name.replace("\"", "\"\"") + '"';
  }

  public static String literal(Object value) {
    return "'" + value.toString().replace("'", "''") + "'";
  }
}
