package io.tallow.influxql.plan;

import io.tallow.sql.api.SqlLimits;
import io.tallow.sql.syntax.Errors;
import org.jspecify.annotations.Nullable;

/**
 * What a statement takes from its request.
 *
 * @param now the value of {@code now()}
 */
public record Scope(
    @Nullable String database, @Nullable String policy, long now, SqlLimits limits) {
  private static final String SEPARATOR = "/";

  /** The database that stands for a retention policy of another. */
  public static String databaseOf(String database, @Nullable String policy) {
    boolean isDefault =
        policy == null || policy.isEmpty() || policy.equals("autogen") || policy.equals("default");
    return isDefault ? database : database + SEPARATOR + policy;
  }

  /** Whether the first database stands for a retention policy of the second. */
  public static boolean isPolicy(String name, String database) {
    return name.startsWith(database + SEPARATOR);
  }

  /** The database that a statement names, or else the request's. */
  String database(@Nullable String named) {
    String name = named == null || named.isEmpty() ? database : named;
    if (name == null) {
      throw Errors.invalid("database name required");
    }
    return name;
  }
}
