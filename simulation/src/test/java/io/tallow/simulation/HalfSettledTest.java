package io.tallow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.wire.CoordinatorRequest;
import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A statement that changes rows does not read another one half done. */
final class HalfSettledTest extends SqlStage {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          DELETE FROM fleet WHERE turbine NOT IN (SELECT name FROM assets) RETURNING turbine | 0
          UPDATE assets SET n = 1 RETURNING name | 200
          UPDATE assets SET n = 1 FROM fleet WHERE turbine = name RETURNING name | 200
          """)
  void aRowOnItsWayToAnotherKeyIsFound(String statement, int rows) {
    run(
        "CREATE TABLE assets (id INT PRIMARY KEY, name TEXT, n INT) WITH (regions = 6)",
        "INSERT INTO assets SELECT i, 't' || i, 0 FROM generate_series(1, 200) i",
        "CREATE TABLE fleet (time TIMESTAMPTZ, turbine TEXT, PRIMARY KEY (turbine, time))",
        "INSERT INTO fleet SELECT to_timestamp(0), name FROM assets");
    stage.hold("publish", true);
    var move = client.sql(DATABASE, "UPDATE assets SET id = id + 1000");
    stage.until("it has committed", () -> stage.isAt("correct_rows", "publish"));
    var held =
        stage.cluster.holdStorageCalls((_, request) ->
            request instanceof CoordinatorRequest.CommitManifest commit
                && commit.regionId() % 2 == 0);
    stage.hold("publish", false);
    stage.world.runFor(Duration.ofMillis(200));
    assertThat(count("assets WHERE id < 1000")).isBetween(1L, 199L);

    var answer = client.sql(DATABASE, statement);
    stage.world.runFor(Duration.ofMillis(500));
    held.complete(null);
    assertThat(stage.await(move).error()).isEmpty();
    assertThat(stage.await(answer).error()).isEmpty();
    assertThat(answer.join().rows().rows()).hasSize(rows);
  }
}
