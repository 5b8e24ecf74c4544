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
          """)
  void aColumnOfDatesIsComparedWithTimes(String condition, String expected) {
    client.backend.add(60, "marge", "t01", 1.0);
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
