package io.tallow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Seoul was eight and a half hours from Greenwich in 1960. */
final class OldZoneOffsetsTest extends SqlStage {
  @BeforeEach
  void loadOneDay() {
    run(
        tableWithTtl("none"),
        "INSERT INTO t SELECT (TIMESTAMP '1960-01-10' + g * INTERVAL '10 minutes') AT TIME ZONE 'Asia/Seoul', 'a', g FROM generate_series(0, 143) g");
  }

  @Test
  void aTimeWeightedAggregateBeginsOnTheDayOfItsFirstRow() {
    assertThat(firstDayOf("time_weighted_avg(n, time)")).isEqualTo(firstDayOf("avg(n)"));
  }

  private Object firstDayOf(String aggregate) {
    return rows("SELECT (time AT TIME ZONE 'Asia/Seoul')::date, %s FROM t WHERE time < '1960-01-12' GROUP BY 1 ORDER BY 1"
            .formatted(aggregate))
        .getFirst()
        .getFirst();
  }
}
