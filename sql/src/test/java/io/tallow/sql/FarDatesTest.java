package io.tallow.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A date that no time can hold still compares with times. */
class FarDatesTest {
  private static final String DATES =
      "(VALUES (1, DATE '-infinity'), (2, '0001-01-01'), (3, '2024-07-01'), (4, '9999-12-31'), (5, 'infinity'), (6, NULL)) dates (n, d)";

  private final Client client = new Client();

  @ParameterizedTest
  @CsvSource(
      delimiter = '@',
      quoteCharacter = '`',
      textBlock =
          """
          d > now() @ 4 5
          d <= localtimestamp @ 1 2 3
          time < d @ 4 5
          d <= time @ 1 2 3
          n > 2 AND time BETWEEN '2020-01-01' AND d @ 4 5
          n > 2 AND date_trunc('day', time) = d @ 3
          time < (SELECT DATE '9999-12-31' + count(*)::int FROM fleet) AND n = 6 @ 6
          d IN (TIMESTAMPTZ '2024-07-01', TIMESTAMPTZ '2026-01-02') @ 3
          EXISTS (SELECT FROM generate_series(TIMESTAMPTZ '2024-06-30', '2024-07-02', '1 day') t WHERE d = t) @ 3
          d > ANY (ARRAY(SELECT time FROM fleet)) @ 4 5
          d < TIMESTAMPTZ 'infinity' @ 1 2 3 4
          TIMESTAMP '-infinity' = d @ 1
          d = TIMESTAMP '9999-12-31' @ 4
          d = DATE '9999-12-31'::timestamptz @ 4
          d <> TIMESTAMPTZ '0001-01-01' @ 1 3 4 5
          d >= TIMESTAMPTZ '9999-12-31 00:00:01' @ 5
          d < TIMESTAMPTZ '9999-12-31 23:59:59Z' @ 1 2 3 4
          """)
  void aColumnOfDatesIsComparedWithTimes(String condition, String expected) {
    client.backend.add(60, "marge", "t01", 1.0);
    assertInEachZone(condition, expected);
    client.session.setReadsMicroseconds();
    assertInEachZone(condition, expected);
  }

  private void assertInEachZone(String condition, String expected) {
    for (String zone : List.of("UTC", "Asia/Tokyo", "America/New_York")) {
      client.run("SET TIME ZONE '" + zone + "'");
      List<String> found =
          client.run("SELECT n FROM fleet, %s WHERE %s ORDER BY n".formatted(DATES, condition));
      assertThat(String.join(" ", found)).as(zone).isEqualTo(expected);
    }
  }

  @Test
  void aCastOfSuchADateFails() {
    assertThatThrownBy(() -> client.run("SELECT d::timestamptz FROM " + DATES))
        .hasMessageContaining("out of range");
  }
}
