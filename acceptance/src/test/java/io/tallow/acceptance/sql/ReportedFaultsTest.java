package io.tallow.acceptance.sql;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.client.TallowClient;
import java.io.IOException;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * The kinds of fault that users of other time-series databases have reported. Each scenario pauses
 * between its steps, to leave the rows in memory, flush them, compact them or fail them over.
 */
@ExtendWith(SqlCluster.Provider.class)
class ReportedFaultsTest {
  enum Settling {
    IN_MEMORY,
    FLUSH,
    COMPACTION,
    FAILOVER
  }

  private final SqlCluster cluster;
  private final TallowClient http;
  private final String database;

  ReportedFaultsTest(SqlCluster cluster) throws IOException {
    this.cluster = cluster;
    http = cluster.http();
    database = cluster.newDatabase();
  }

  @ParameterizedTest
  @EnumSource
  void whatWasDroppedNeverComesBack(Settling settling) throws IOException {
    for (int round = 0; round < 3; round++) {
      write("gone v=" + round + " " + round);
      sql("DROP TABLE gone");
    }
    write("reborn v=1.5 1", "retyped v=1i 1", "emptied v=1 1", "columns a=1,b=2 1");
    settle(settling);
    sql("DROP TABLE reborn", "ALTER TABLE retyped DROP COLUMN v", "TRUNCATE emptied");
    sql("ALTER TABLE columns DROP COLUMN b", "ALTER TABLE columns ADD COLUMN b BIGINT");
    write("reborn v=7i 2", "retyped v=2.1 2", "emptied v=2 2", "columns b=5i 2");
    settle(settling);

    assertThat(http.sql(database, "SELECT * FROM gone").status()).isEqualTo(404);
    assertThat(rows("SELECT v FROM reborn")).isEqualTo("[[7]]");
    assertThat(rows("SELECT v FROM retyped ORDER BY time")).isEqualTo("[[null], [2.1]]");
    assertThat(rows("SELECT v::bigint FROM emptied")).isEqualTo("[[2]]");
    assertThat(rows("SELECT a::bigint, b FROM columns ORDER BY time"))
        .isEqualTo("[[1, null], [null, 5]]");
    assertThat(rows("SELECT count(b), max(b), first(b, time) FROM columns"))
        .isEqualTo("[[1, 5, 5]]");
    write("gone v=9i 9");
    assertThat(rows("SELECT v FROM gone")).isEqualTo("[[9]]");
  }

  @ParameterizedTest
  @EnumSource
  void refusedChangesLeaveNoTraceAndFiltersSeeOnlyTheLatestValue(Settling settling)
      throws IOException {
    write("t,farm=marge a=23.7 1", "t,farm=marge a=99.5 2");
    settle(settling);
    assertThat(http.sql(database, "ALTER TABLE t ADD b BIGINT, ADD a BIGINT").status())
        .isEqualTo(409);
    assertThat(http.sql(database, "ALTER TABLE t ALTER a TYPE BIGINT").error())
        .contains("ALTER COLUMN");
    assertThat(http.sql(database, "ALTER TABLE t ADD e TEXT DEFAULT current_user").error())
        .contains("DEFAULT");
    assertThat(http.sql(database, "MERGE INTO t USING t ON true").error()).contains("MERGE");
    sql("ALTER TABLE t ADD c BIGINT, ADD d BIGINT");
    write("t,farm=marge a=1.5,c=3i,d=4i 2");
    settle(settling);

    assertThat(http.execute(database, "SELECT * FROM t").columnNames())
        .containsExactlyInAnyOrder("time", "farm", "a", "c", "d");
    assertThat(rows("SELECT a, c, d FROM t WHERE a = 23.7")).isEqualTo("[[23.7, null, null]]");
    assertThat(rows("SELECT a FROM t WHERE a = 99.5")).isEqualTo("[]");
    assertThat(rows("SELECT count(*), max(a), sum(c + d) FROM t")).isEqualTo("[[2, 23.7, 7]]");
  }

  @ParameterizedTest
  @EnumSource
  void bucketsFollowTheClocks(Settling settling) throws IOException {
    Instant evening = Instant.parse("2024-04-06T14:00:00Z");
    for (int half = 0; half < 8; half++) {
      write("sydney v=1 " + evening.plusSeconds(1800L * half).getEpochSecond() + "000000000");
    }
    write("berlin v=1i " + Instant.parse("2024-02-15T00:00:00Z").getEpochSecond() + "000000000");
    settle(settling);

    assertThat(
            rows(
                "SELECT time_bucket('1 hour', time, 'Australia/Sydney'), count(*) FROM sydney GROUP BY 1 ORDER BY 1"))
        .isEqualTo(
            "[[2024-04-06T14:00:00Z, 2], [2024-04-06T15:00:00Z, 2], [2024-04-06T16:00:00Z, 2], [2024-04-06T17:00:00Z, 2]]");
    assertThat(
            rows(
                """
                SELECT time_bucket_gapfill('1 month', time, 'Europe/Berlin'), locf(max(v)) FROM berlin
                WHERE time >= '2024-01-01 00:00+01' AND time < '2024-05-01 00:00+02' GROUP BY 1 ORDER BY 1\
                """))
        .isEqualTo(
            "[[2023-12-31T23:00:00Z, null], [2024-01-31T23:00:00Z, 1], [2024-02-29T23:00:00Z, 1], [2024-03-31T22:00:00Z, 1]]");
  }

  @Test
  void largeIntegersLoseNoDigit() throws IOException {
    write("t u=9007199254740992u,v=9007199254740993i 1", "t u=0u,v=-1i 2");
    sql("INSERT INTO t (time, v) VALUES (now(), 9007199254740993.4)");

    assertThat(rows("SELECT v, u = v, u < v FROM t ORDER BY time"))
        .isEqualTo(
            "[[9007199254740993, false, true], [-1, false, false], [9007199254740993, null, null]]");
  }

  @Test
  void anIdempotencyKeyAnswersOnlyForItsOwnStatement() throws IOException {
    write("t a=1 1");
    TallowClient keyed = http.withHeader("Idempotency-Key", "reused");
    for (String column : List.of("b", "b", "c")) {
      assertThat(keyed.sql(database, "ALTER TABLE t ADD " + column + " BIGINT").status())
          .isEqualTo(200);
    }

    assertThat(http.execute(database, "SELECT * FROM t").columnNames())
        .containsExactly("time", "a", "b", "c");
  }

  private void settle(Settling settling) throws IOException {
    switch (settling) {
      case IN_MEMORY -> {}
      case FLUSH -> cluster.flush(database);
      case COMPACTION -> {
        cluster.flush(database);
        cluster.compact(database);
      }
      case FAILOVER -> cluster.failOver(database);
    }
  }

  private void write(String... lines) throws IOException {
    http.store(database, String.join("\n", lines));
  }

  private void sql(String... statements) throws IOException {
    for (String statement : statements) {
      http.execute(database, statement);
    }
  }

  private String rows(String query) throws IOException {
    return http.execute(database, query).rows().toString();
  }
}
