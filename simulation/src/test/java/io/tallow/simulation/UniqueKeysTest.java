package io.tallow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Statements that concern both a row's key and its unique column. */
final class UniqueKeysTest extends SqlStage {
  @BeforeEach
  void createTable() {
    run(
        "CREATE TABLE parts (id BIGINT PRIMARY KEY, code TEXT UNIQUE, n BIGINT) WITH (regions = 4)");
    run("INSERT INTO parts VALUES (1, 'a', 0)");
  }

  @Test
  @ExpectedToFail("the given row takes the stored row's key")
  void excludedHasTheGivenKey() {
    run("INSERT INTO parts VALUES (7, 'a', 0) ON CONFLICT (code) DO UPDATE SET n = EXCLUDED.id");
    assertThat(rows("SELECT id, n FROM parts")).hasToString("[[1, 7]]");
  }

  @Test
  void aRowWhoseKeyChangesKeepsItsUniqueValueToItself() {
    for (int delay = 0; delay < 200; delay++) {
      var update = client.sql(DATABASE, "UPDATE parts SET id = id + 1");
      stage.world.runFor(Duration.ofNanos(delay * 500_000L));
      stage.world.await(client.sql(DATABASE, "INSERT INTO parts VALUES (-1, 'a', 0)"));
      stage.world.await(update);
      assertThat(count("parts")).isOne();
    }
  }
}
