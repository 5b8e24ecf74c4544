package io.tallow.sql;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * An aggregate over a sliding frame equals that aggregate over a join of each row with its frame.
 */
class FramesTest {

  @ParameterizedTest
  @CsvSource(
      delimiter = '@',
      quoteCharacter = '`',
      textBlock =
          """
          RANGE '4 min' PRECEDING @ b.time BETWEEN a.time - INTERVAL '4 min' AND a.time
          RANGE BETWEEN '2 min' FOLLOWING AND '90 min' FOLLOWING @ b.time BETWEEN a.time + INTERVAL '2 min' AND a.time + INTERVAL '90 min'
          RANGE BETWEEN '3 min' PRECEDING AND '3 min' FOLLOWING EXCLUDE CURRENT ROW @ b.time BETWEEN a.time - INTERVAL '3 min' AND a.time + INTERVAL '3 min' AND b.time <> a.time
          ROWS UNBOUNDED PRECEDING @ b.time <= a.time
          """)
  void mediansAndSpreadsSlide(String frame, String members) {
    for (boolean hasNulls : List.of(false, true)) {
      Client client = new Client();
      var random = new Random(1);
      for (int row = 0; row < 300; row++) {
        Double power = hasNulls && random.nextInt(3) == 0 ? null : 1e6 + random.nextInt(20);
        if (random.nextInt(10) > 0) {
          client.backend.add(row / 2, "marge", "t" + row % 2, power);
        }
      }

      assertThat(
              client.run(
                  """
                  SELECT count(*) > 200, count(*) FILTER (WHERE w.middle IS DISTINCT FROM j.middle
                    OR abs(coalesce(w.spread, -1) - coalesce(j.spread, -1)) > 1e-7)
                  FROM (SELECT turbine, time, median(power) OVER w AS middle, var_samp(power) OVER w AS spread
                    FROM fleet WINDOW w AS (PARTITION BY turbine ORDER BY time %s)) w
                  JOIN (SELECT a.turbine, a.time, median(b.power) AS middle, var_samp(b.power) AS spread
                    FROM fleet a LEFT JOIN fleet b ON b.turbine = a.turbine AND %s GROUP BY 1, 2) j USING (turbine, time)
                  """
                      .formatted(frame, members)))
          .singleElement()
          .asString()
          .matches("t.*\\D0");
    }
  }
}
