package io.tallow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Corrections cover the rows that a leap of time hides, for as long as it can be taken back. */
final class CorrectionAfterLeapTest extends LoneHost {
  CorrectionAfterLeapTest() {
    super(2);
    run(
        "ALTER DATABASE south SET (undrop_window = '1 hour')",
        tableWithTtl("30 days"),
        days(1, 29));
    run("CREATE TABLE p (k TEXT PRIMARY KEY, m BIGINT)", "INSERT INTO p VALUES ('a', 2)");
  }

  /** The leap hides the rows whose {@code n} is over 10. They all add up to 435. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "DELETE FROM t WHERE n > 5 RETURNING n | 15",
        "UPDATE t SET n = p.m FROM p WHERE p.k = t.k | 58",
        "UPDATE t SET n = 1 WHERE k IN (SELECT k FROM t WHERE n = 3) | 29",
        "DELETE FROM t WHERE n NOT IN (SELECT n FROM t WHERE n % 2 = 0) | 210",
        "DELETE FROM t WHERE n NOT IN (SELECT n FROM t WHERE n % 2 = 0) RETURNING n | 210",
        "DELETE FROM t WHERE n NOT IN (SELECT n FROM t) | 435",
        "UPDATE t SET n = 1 + 0 / (n - 20) RETURNING n | 390",
        "BEGIN; ALTER TABLE t ADD m BIGINT; UPDATE t SET n = 1; COMMIT | 29"
      })
  void hiddenRowsComeBackCorrected(String correction, long sum) {
    run(viewWithTtl("none"));
    confirmOutageOf(Duration.ofDays(20));
    run(correction);
    restartAhead(Duration.ZERO);
    confirmClock();
    assertThat(rows("SELECT (SELECT sum(n)::bigint FROM t), (SELECT sum(n)::bigint FROM v)"))
        .hasToString("[[%d, %<d]]".formatted(sum));
  }

  /** So short a leap is believed unasked. A longer TTL then keeps what has come back. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "DELETE FROM t WHERE n = 100 RETURNING n | 435",
        "UPDATE t SET n = p.m FROM p WHERE p.k = t.k | 60",
        "DELETE FROM t WHERE n NOT IN (SELECT n FROM t WHERE n < 100) | 435"
      })
  void alsoAfterALeapOfUnderAMinute(String correction, long sum) {
    run("INSERT INTO t VALUES (now() - INTERVAL '30 days' + INTERVAL '50 seconds', 'a', 100)");
    shiftClock(Duration.ofSeconds(55));
    stage.world.runFor(Duration.ofSeconds(5));
    assertThat(count("t")).isEqualTo(29);
    run(correction);
    shiftClock(Duration.ZERO);
    stage.world.runFor(Duration.ofSeconds(3));
    confirmClock();
    run("ALTER TABLE t SET (ttl = '60 days')");
    assertThat(rows("SELECT sum(n)::bigint FROM t")).hasToString("[[%d]]".formatted(sum));
  }

  @Test
  void hiddenRowsAreNotShown() {
    confirmOutageOf(Duration.ofDays(20));
    assertThat(rows("UPDATE t SET n = n + 1 RETURNING n")).hasSize(10);
    run(
        "BEGIN; ALTER TABLE t ADD x BIGINT; UPDATE t SET n = 1;"
            + " UPDATE p SET m = (SELECT count(*) FROM t); COMMIT");
    assertThat(rows("SELECT m FROM p")).hasToString("[[10]]");
  }

  @Test
  void anAbsenceThatComesFromExpiryDeletesNoBucket() {
    run(viewWithTtl("none"));
    confirmOutageOf(Duration.ofDays(10));
    run("ALTER DATABASE south SET (undrop_window = '5 seconds')");
    awaitUpkeep();
    compact();
    run("ALTER DATABASE south SET (undrop_window = '1 minute')");
    restartAhead(Duration.ofDays(20));
    confirmClock();
    run("DELETE FROM t WHERE time NOT IN (SELECT time FROM t)");
    assertThat(count("v")).isEqualTo(29);
  }
}
