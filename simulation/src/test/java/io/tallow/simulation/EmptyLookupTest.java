package io.tallow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** Storage nodes look a join's small side up for each row, also if it has no rows. */
final class EmptyLookupTest extends SqlStage {
  @Test
  void anEmptySmallSideOfALeftJoinGivesNulls() {
    run(
        "CREATE TABLE r (k TEXT, time TIMESTAMPTZ, status BIGINT, p DOUBLE PRECISION, PRIMARY KEY (k, time))",
        "INSERT INTO r SELECT 'k' || i % 3, to_timestamp(i), i % 4, i FROM generate_series(1, 100) i",
        "CREATE TABLE codes (id BIGINT PRIMARY KEY, name TEXT, lim DOUBLE PRECISION)");
    assertThat(
            rows(
                """
                SELECT c.l, c.name, count(*) FROM r
                LEFT JOIN LATERAL (SELECT name, lim * 2 AS l FROM codes WHERE id = r.status) c ON true
                WHERE abs(p) > 5 GROUP BY 1, 2\
                """))
        .hasToString("[[null, null, 95]]");
  }
}
