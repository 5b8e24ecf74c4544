package io.tallow.acceptance.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * Before a batch stores a row, its queries answer as they will once the earlier ones are stored.
 */
class BatchTrialTest extends InDatabase {
  private static final List<String> WRITES =
      List.of(
          "m VALUES (to_timestamp(40000), 'f1', 't1', 5, 'new', true)",
          "m VALUES (to_timestamp(7), 'f1', 't1', NULL, 'corrected', NULL)",
          "m VALUES (to_timestamp(9), NULL, 't0', -3, NULL, false), (to_timestamp(9), '', 't0', -4, NULL, NULL)",
          "m (time, turbine, farm, power) VALUES (to_timestamp(30000), 't0', 'f0', 0)",
          "m VALUES (to_timestamp(40000), 'f1', 't1', 6, NULL, NULL)",
          "m VALUES (to_timestamp(7), 'f9', NULL, (SELECT max(power) + 1 FROM m), 'lone', NULL)",
          "m (time, farm, turbine, power) SELECT time, farm, turbine, -power FROM m WHERE power BETWEEN 6 AND 99",
          "assets VALUES ('t1', 1), ('t7', 7)",
          "assets SELECT 't0', sum(rated) FROM assets");

  private static final List<String> QUERIES =
      List.of(
          "SELECT count(*), count(note), sum(power), min(power), max(note), bool_and(ok) FROM m",
          "SELECT farm, turbine, count(*), last(power, time), first(note, time) FROM m GROUP BY 1, 2",
          "SELECT date_trunc('hour', time), count(*), sum(power) FROM m GROUP BY 1 ORDER BY 1 DESC LIMIT 5",
          "SELECT count(*), sum(power) FROM m WHERE power < 50 AND farm LIKE 'f%'",
          "SELECT count(*), sum(power) FROM m WHERE farm IS NULL",
          "SELECT count(*) FROM m WHERE 1 / (power - 0.5) < 0",
          "SELECT * FROM m WHERE time BETWEEN to_timestamp(6) AND to_timestamp(10)",
          "SELECT * FROM m WHERE farm = 'f1' AND turbine = 't1' ORDER BY time DESC LIMIT 2",
          "SELECT power FROM m ORDER BY power LIMIT 3",
          "SELECT DISTINCT ON (farm, turbine) * FROM m ORDER BY farm, turbine, time DESC",
          "SELECT count(*), sum(power) FROM (SELECT power FROM m OFFSET 0 LIMIT 1000000) every",
          "SELECT sum(abs(d)), count(d) FROM (SELECT power - lag(power) OVER (PARTITION BY farm, turbine ORDER BY time) d FROM m) steps",
          "SELECT sum(p), count(*) FROM (SELECT last(power, time) p FROM m GROUP BY farm, turbine) latest",
          "SELECT percentile_cont(0.001) WITHIN GROUP (ORDER BY power), count(DISTINCT note) FROM m",
          "SELECT turbine, rated, sum(power) FROM m JOIN assets USING (turbine) GROUP BY 1, 2",
          "SELECT * FROM assets",
          "SELECT count(*), sum(rated) FROM assets WHERE turbine IN ('t0', 't7')",
          "SELECT count(*) FROM negative");

  @BeforeEach
  void fill() throws SQLException {
    run(
        "CREATE TABLE m (time TIMESTAMP, farm TEXT, turbine TEXT, power FLOAT8, note TEXT, ok BOOLEAN, PRIMARY KEY (farm, turbine, time))");
    run(
        "INSERT INTO m SELECT to_timestamp(g), CASE WHEN g % 9 > 0 OR g > 99 THEN 'f' || g % 3 END, 't' || g % 3, g, 'n' || g % 5, true FROM generate_series(1, 35000) g");
    run("CREATE TABLE assets (turbine TEXT PRIMARY KEY, rated FLOAT8)");
    run("INSERT INTO assets VALUES ('t0', 10), ('t1', 20), ('t2', 30)");
    run("CREATE VIEW negative AS SELECT * FROM m WHERE power < 0");
  }

  /** The last INSERT fails with its query's answer in the message. */
  @Test
  void eachQueryAnswersAsOverStoredRows() throws SQLException {
    List<String> texts = new ArrayList<>();
    for (String query : QUERIES) {
      texts.add(asOneText(query));
    }
    List<String> before = answersTo(texts);
    List<String> errors = new ArrayList<>();
    for (String text : texts) {
      assertThatThrownBy(() -> batch("assets VALUES ('x', (" + text + ")::float8)"))
          .hasMessageContaining("no INSERT")
          .satisfies(error -> errors.add(error.getMessage()));
    }
    assertThat(answersTo(texts)).isEqualTo(before);

    batch("assets SELECT * FROM assets");
    List<String> after = answersTo(texts);
    for (int i = 0; i < texts.size(); i++) {
      assertThat(errors.get(i)).as(QUERIES.get(i)).contains(after.get(i));
      assertThat(after.get(i)).as(QUERIES.get(i)).isNotEqualTo(before.get(i));
    }
  }

  private String asOneText(String query) throws SQLException {
    List<String> names = new ArrayList<>();
    try (var statement = connection.prepareStatement(query)) {
      while (names.size() < statement.getMetaData().getColumnCount()) {
        names.add("c" + names.size());
      }
    }
    return "SELECT 'is ' || md5(string_agg(line, ';' ORDER BY line)) FROM (SELECT concat(%s) line FROM (%s) q (%s)) lines"
        .formatted(String.join(", '|', ", names), query, String.join(", ", names));
  }

  private List<String> answersTo(List<String> queries) throws SQLException {
    List<String> answers = new ArrayList<>();
    for (String query : queries) {
      answers.add(String.valueOf(Jdbc.query(connection, query).getFirst().getFirst()));
    }
    return answers;
  }

  private void batch(String last) throws SQLException {
    try (var statement = connection.createStatement()) {
      for (String write : WRITES) {
        statement.addBatch("INSERT INTO " + write);
      }
      statement.addBatch("INSERT INTO " + last);
      statement.executeBatch();
    }
  }
}
