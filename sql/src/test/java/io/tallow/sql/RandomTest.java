package io.tallow.sql;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RandomTest {
  private final Client client = new Client();

  @BeforeEach
  void addRows() {
    for (int row = 0; row < 1000; row++) {
      client.backend.add(row / 10, "marge", "t" + row % 10, 7.0);
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "fleet",
        "(SELECT farm FROM fleet) equal",
        "generate_series(1, 1000)",
        "(VALUES (1), (1)) twice, generate_series(1, 500)",
        "(SELECT farm FROM fleet WHERE turbine < 't5' UNION ALL SELECT farm FROM fleet WHERE turbine < 't5') u",
        "(WITH w AS (SELECT farm FROM fleet) SELECT * FROM w) named",
        "fleet LEFT JOIN (VALUES ('t1')) a (turbine) USING (turbine)",
        "fleet GROUP BY turbine, time"
      })
  void eachRowGetsItsOwnEvenlySpreadNumber(String thousandRows) {
    assertThat(
            client.run(
                """
                SELECT count(DISTINCT r), min(r) >= 0 AND max(r) < 1, abs(avg(r) - 0.5) < 0.05, abs(corr(r, s)) < 0.15
                FROM (SELECT random() AS r, random() AS s FROM %s) drawn
                """
                    .formatted(thousandRows)))
        .containsExactly("1000|true|true|true");
  }

  @Test
  void aSampleHasAboutItsShareAndDiffersNextTime() {
    String sample = "SELECT turbine, time FROM fleet WHERE random() < 0.1";

    assertThat(client.run(sample)).hasSizeBetween(60, 140).isNotEqualTo(runLater(sample));
    String shuffled = "SELECT turbine, time FROM fleet ORDER BY random() LIMIT 5";
    assertThat(client.run(shuffled)).hasSize(5).isNotEqualTo(runLater(shuffled));
  }

  @Test
  void aNumberIsDrawnOnceHoweverOftenItIsUsed() {
    assertThat(
            client.run(
                "SELECT max(r) < 0.5 FROM (SELECT random() AS r FROM fleet) drawn WHERE r < 0.5"))
        .containsExactly("true");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT generate_series(1, 5), random()",
        "SELECT (SELECT random() + power) FROM fleet",
        "SELECT * FROM fleet f, LATERAL (SELECT 1 FROM fleet WHERE farm = f.farm ORDER BY random() LIMIT 1) one",
        "WITH RECURSIVE w (x) AS (SELECT 0::float8 UNION ALL SELECT x + random() FROM w WHERE x < 5) TABLE w"
      })
  void whereRowsWouldShareANumberItIsRefused(String query) {
    assertThat(client.failure(query))
        .hasMessageContaining("random() ")
        .hasMessageNotContaining("function random");
  }

  private List<String> runLater(String query) {
    client.backend.now += 1000;
    return client.run(query);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "WITH s AS (SELECT random() AS r FROM fleet) SELECT count(*) FROM s a JOIN s b USING (r)",
        "WITH s AS (SELECT random() AS r FROM fleet) SELECT (SELECT count(*) FROM s WHERE r < 0.5) + (SELECT count(*) FROM s WHERE r >= 0.5)",
        "WITH s AS (SELECT random() AS r FROM fleet), u AS (TABLE s) SELECT count(*) FROM u a JOIN u b USING (r)",
        "SELECT count(CASE floor(random() * 2) WHEN 0 THEN 1 WHEN 1 THEN 2 END) FROM fleet",
        "SELECT count(*) FROM fleet WHERE random() NOT BETWEEN 0.6 AND 0.4",
        "SELECT sum(n) FROM (SELECT floor(random() * 3), count(*) AS n FROM fleet GROUP BY floor(random() * 3)) g"
      })
  void everyUseOfOneCallSeesTheSameNumber(String countOfAllRows) {
    assertThat(client.run(countOfAllRows)).containsExactly("1000");
  }

  @Test
  void aSortKeyThatRepeatsAnOutputIsThatOutput() {
    assertThat(client.run("SELECT random() FROM fleet ORDER BY random() LIMIT 20"))
        .map(Double::valueOf)
        .hasSize(20)
        .isSorted();
  }
}
