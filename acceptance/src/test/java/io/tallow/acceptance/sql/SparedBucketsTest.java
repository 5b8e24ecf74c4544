package io.tallow.acceptance.sql;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.SQLException;
import java.sql.SQLWarning;
import java.sql.Statement;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A correction says so if it cannot reach what expired rows add to a materialized view. */
class SparedBucketsTest extends InDatabase {
  private static final String OLD_DAY = "date_trunc('day', now()) - INTERVAL '40 days'";

  @Test
  void aCorrectionSaysWhichViewsKeepTheirExpiredBuckets() throws SQLException {
    run("SET TIME ZONE 'UTC'");
    run("ALTER DATABASE " + database + " SET (undrop_window = '0 seconds')");
    run("CREATE TABLE t (time TIMESTAMPTZ, k TEXT, v BIGINT, PRIMARY KEY (k, time))");
    run("CREATE TABLE bad (k TEXT PRIMARY KEY)");
    run("INSERT INTO t VALUES (" + OLD_DAY + ", 'a', 9999), (now(), 'a', 5)");
    run(
        "CREATE MATERIALIZED VIEW daily AS SELECT date_trunc('day', time) AS time, k, sum(v) FROM t GROUP BY 1, 2");
    assertThat(noticeOf("UPDATE t SET v = v")).isEmpty();
    run("ALTER TABLE t SET (ttl = '30 days')");

    for (String statement :
        List.of(
            "DELETE FROM t WHERE v > 1000",
            "DELETE FROM t WHERE k NOT IN (SELECT k FROM t WHERE v < 1000)",
            "DELETE FROM t USING bad WHERE bad.k = t.k",
            "DELETE FROM t WHERE time < " + OLD_DAY + " + INTERVAL '1 hour'",
            "UPDATE t SET v = 0 WHERE k = 'a' RETURNING v")) {
      assertThat(noticeOf(statement)).as(statement).contains("have expired", "\"daily\"");
    }
    for (String statement :
        List.of(
            "UPDATE t SET v = 0 WHERE time > now() - INTERVAL '29 days'",
            "DELETE FROM t USING bad WHERE bad.k = t.k AND time > now() - INTERVAL '29 days'",
            "DELETE FROM t WHERE time >= %1$s AND time < %1$s + INTERVAL '1 day'"
                .formatted(OLD_DAY),
            "DELETE FROM t WHERE k = 'a'",
            "DELETE FROM t")) {
      assertThat(noticeOf(statement)).as(statement).isEmpty();
    }
  }

  private String noticeOf(String sql) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      statement.execute(sql);
      SQLWarning notice = statement.getWarnings();
      return notice == null ? "" : notice.getMessage();
    }
  }
}
