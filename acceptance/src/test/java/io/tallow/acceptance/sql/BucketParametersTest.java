package io.tallow.acceptance.sql;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.SQLException;
import java.sql.Types;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The third argument of time_bucket is a zone or an origin, so another use must say which. */
class BucketParametersTest extends InDatabase {
  @ParameterizedTest
  @CsvSource({"time >= $1, timestamptz", "site = $1, text", "true, text"})
  void aLaterUseDecidesTheType(String condition, String type) throws SQLException {
    run("CREATE TABLE m (time TIMESTAMP, site TEXT, PRIMARY KEY (site, time))");
    String bucket = "time_bucket('1 hour', time, $1)";
    String query = "SELECT %s, count(*) FROM m WHERE %s GROUP BY %1$s".formatted(bucket, condition);

    // The driver numbers its one placeholder $1, so the other uses can name it.
    try (var statement = connection.prepareStatement(query.replaceFirst("\\$1", "?"))) {
      assertThat(statement.getParameterMetaData().getParameterTypeName(1)).isEqualTo(type);
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          '7 days', time::date                       | 12:00Z | true       | 2026-02-01
          '1 day', time AT TIME ZONE 'Europe/Berlin' | 02:00Z | time >= $1 | 2026-02-07 06:00:00
          '1 day', time AT TIME ZONE 'Europe/Berlin' | 02:00Z | time::date >= $1 | 2026-02-08 00:00:00
          """)
  void aDescriptionDoesNotChangeTheBucket(
      String arguments, String clock, String condition, String bucket) throws SQLException {
    run("SET TIME ZONE 'America/New_York'");
    String query =
        "SELECT time_bucket(%s, ?)::text FROM (SELECT '2026-02-08 %s'::timestamptz AS time) t WHERE %s"
            .formatted(arguments, clock, condition);
    for (boolean described : new boolean[] {false, true}) {
      try (var statement = connection.prepareStatement(query)) {
        statement.setObject(1, "2026-02-01 06:00", Types.OTHER);
        if (described) {
          assertThat(statement.getParameterMetaData().getParameterCount()).isOne();
        }
        try (var rows = statement.executeQuery()) {
          assertThat(rows.next()).isTrue();
          assertThat(rows.getString(1)).isEqualTo(bucket);
        }
      }
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT sum(n) FROM (SELECT %s, count(*) n FROM t WHERE time >= $1 GROUP BY 1) s",
        "SELECT count(%s) FILTER (WHERE time >= $1) FROM t",
        "SELECT count(*) FROM t WHERE %s IS NOT NULL AND time >= $1"
      })
  void anOriginKeepsItsOffsetInALaterUse(String query) throws SQLException {
    run("CREATE TABLE t (time TIMESTAMP PRIMARY KEY, v FLOAT8)");
    run("INSERT INTO t VALUES ('2026-02-07 21:00Z', 1), ('2026-02-07 23:00Z', 1)");
    run("SET TIME ZONE 'UTC'");
    String bucket = "time_bucket('1 day', time AT TIME ZONE 'Europe/Paris', ?)";
    try (var statement = connection.prepareStatement(query.formatted(bucket))) {
      statement.setObject(1, "2026-02-08 00:00+02", Types.OTHER);
      try (var rows = statement.executeQuery()) {
        assertThat(rows.next()).isTrue();
        assertThat(rows.getLong(1)).isOne();
      }
    }
  }
}
