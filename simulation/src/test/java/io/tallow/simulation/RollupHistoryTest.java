package io.tallow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** A materialized view counts every row that its table took, whatever became of the TTLs. */
final class RollupHistoryTest extends SqlStage {
  private static final String NO_WINDOW = "ALTER DATABASE south SET (undrop_window = 'none')";
  private static final String SHORTEN = "ALTER TABLE t SET (ttl = '30 days')";

  @Test
  void undoingAReloadBringsTheBucketsBack() {
    run(NO_WINDOW, tableWithTtl("1 year"), days(1, 100), viewWithTtl("none"), SHORTEN);
    awaitUpkeep();
    run("ALTER DATABASE south SET (undrop_window = '1 hour')");
    run("TRUNCATE t; " + days(1, 1), "DELETE FROM t WHERE time > '2000-01-01'", "UNDROP TABLE t");
    assertThat(count("v")).isEqualTo(100);
    awaitUpkeep();
    assertThat(count("v")).isEqualTo(100);
  }

  @Test
  void undoingAReloadKeepsTheRowsThatAShorterTtlHides() {
    run(tableWithTtl("1 year"), days(1, 100), SHORTEN);
    run("TRUNCATE t; " + days(1, 1), "DELETE FROM t WHERE time > '2000-01-01'", "UNDROP TABLE t");
    run("ALTER TABLE t SET (ttl = '1 year')");
    assertThat(count("t")).isEqualTo(100);
  }

  @Test
  void aMigrationCanLoadHistoryAndThenShortenTheTtl() {
    run(NO_WINDOW);
    run(
        String.join(
            "; ", tableWithTtl("none"), days(2, 100), viewWithTtl("none"), SHORTEN, days(1, 1)));
    awaitUpkeep();
    assertThat(count("t")).isEqualTo(30);
    assertThat(count("v")).isEqualTo(100);
  }

  @Test
  void historyThatIsReloadedUnderALongerTtlIsCounted() {
    run(tableWithTtl("30 days"), viewWithTtl("none"), "ALTER TABLE t SET (ttl = '1 year')");
    run("TRUNCATE t; " + days(1, 100), days(101, 110));
    assertThat(count("v")).isEqualTo(110);
  }
}
