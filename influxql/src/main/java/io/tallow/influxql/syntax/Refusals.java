package io.tallow.influxql.syntax;

import static java.util.Map.entry;

import io.tallow.model.ErrorCode;
import io.tallow.model.TallowException;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Stream;

/** The statements of InfluxQL that Tallow does not run, each with what to use instead. */
final class Refusals {
  private static final String POLICIES =
      "a policy raw of north is a database, so send CREATE DATABASE \"north/raw\" WITH (ttl = '7 days'), ALTER DATABASE or DROP DATABASE to /sql";
  private static final String VIEWS = "send CREATE MATERIALIZED VIEW to /sql";
  private static final String TOKENS = "use tallow tokens";

  /** A statement goes by its first two words, or else by its second or its first. */
  private static final Map<String, String> INSTEAD =
      Map.ofEntries(
          entry("SELECT ... INTO", "send INSERT ... SELECT or CREATE MATERIALIZED VIEW to /sql"),
          entry("CREATE DATABASE ... WITH", "send CREATE DATABASE ... WITH (ttl = ...) to /sql"),
          entry("SHOW ... CARDINALITY", "send SELECT count(DISTINCT ...) to /sql"),
          entry("DROP MEASUREMENT", "send DROP TABLE to /sql"),
          entry("DROP SERIES", "send DELETE to /sql"),
          entry("SHOW QUERIES", "send SELECT * FROM system.queries to /sql"),
          entry("DELETE", "send it to /sql"),
          entry("KILL", "send SELECT pg_cancel_backend(id) to /sql"),
          entry("EXPLAIN", "send EXPLAIN with the same question in SQL to /sql"),
          entry("RETENTION", POLICIES),
          entry("CONTINUOUS", VIEWS),
          entry("USER", TOKENS),
          entry("USERS", TOKENS),
          entry("PASSWORD", TOKENS),
          entry("GRANTS", TOKENS),
          entry("GRANT", TOKENS),
          entry("REVOKE", TOKENS));

  private Refusals() {}

  static boolean beginsStatement(Token verb) {
    return Stream.of(
            "CREATE", "DROP", "ALTER", "DELETE", "EXPLAIN", "GRANT", "REVOKE", "SET", "KILL")
        .anyMatch(verb::is);
  }

  static TallowException of(String statement) {
    return of(statement, statement);
  }

  static TallowException of(String firstWord, Token next) {
    String verb = firstWord.toUpperCase(Locale.ROOT);
    if (INSTEAD.containsKey(verb) || next.kind() != Token.Kind.WORD) {
      return of(verb);
    }
    String object = next.text().toUpperCase(Locale.ROOT);
    String both = verb + " " + object;
    return of(both, INSTEAD.containsKey(both) ? both : object);
  }

  private static TallowException of(String statement, String key) {
    return new TallowException(
        ErrorCode.NOT_SUPPORTED,
        statement
            + " is not supported in InfluxQL: "
            + INSTEAD.getOrDefault(key, "the tables of system show the cluster, through /sql"));
  }
}
