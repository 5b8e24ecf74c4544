package io.tallow.client;

import java.util.regex.Pattern;

/** Quoting, so that names and values stay text inside a statement, and telling its kind. */
public final class Sql {
  /** Nothing matches after a comment inside another, and that is the safe answer. */
  private static final String LEAD_IN =
      "(?is)(?:[\\s(;]++|--[^\\n\\r]*+|/\\*(?:(?!/\\*|\\*/).)*+\\*/)*+";

  private static final Pattern READS =
      Pattern.compile(LEAD_IN + "(?:select|with|values|table|show|desc|describe|explain)\\b");
  private static final Pattern DEFINES =
      Pattern.compile(LEAD_IN + "(?:create|alter|drop|truncate|undrop|purge)\\b");

  private Sql() {}

  /** Only what is surely a query or a schema change is repeated through any failure. */
  static Retries.Kind retriesOf(String statement) {
    if (onlyReads(statement)) {
      return Retries.Kind.REPEATABLE;
    }
    return DEFINES.matcher(statement).lookingAt() ? Retries.Kind.KEYED : Retries.Kind.ONLY_IF_SAFE;
  }

  public static boolean onlyReads(String statement) {
    return READS.matcher(statement).lookingAt();
  }

  public static String name(String name) {
    return '"' + name.replace("\"", "\"\"") + '"';
  }

  public static String literal(Object value) {
    return "'" + value.toString().replace("'", "''") + "'";
  }
}
