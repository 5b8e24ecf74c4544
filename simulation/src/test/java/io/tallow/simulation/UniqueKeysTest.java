package io.tallow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.wire.Role;
import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Statements that concern both a row's key and its unique column. */
final class UniqueKeysTest extends SqlStage {
  @BeforeEach
  void createTable() {
    run(
        "CREATE TABLE parts (id BIGINT PRIMARY KEY, code TEXT UNIQUE, n BIGINT) WITH (regions = 4)");
    run("INSERT INTO parts VALUES (1, 'a', 0)");
  }

  @Test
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

  @Test
  void anUpsertGivesTheRowItsNewKey() {
    assertThat(
            rows(
                "INSERT INTO parts VALUES (7, 'a', 5), (8, 'b', 6) ON CONFLICT (code) DO UPDATE SET id = EXCLUDED.id WHERE parts.id <> EXCLUDED.id RETURNING id, n"))
        .hasToString("[[7, 0], [8, 6]]");
    assertThat(rows("SELECT * FROM parts ORDER BY id")).hasToString("[[7, a, 0], [8, b, 6]]");
    assertThat(
            errorOf(
                "INSERT INTO parts VALUES (8, 'a', 1) ON CONFLICT (code) DO UPDATE SET id = EXCLUDED.id, n = EXCLUDED.n"))
        .contains("duplicate key");
  }

  @Test
  void aNamedIndexDoesNotExcuseARepeatedKey() {
    assertThat(
            errorOf(
                "INSERT INTO parts VALUES (2, 'b', 0), (2, 'c', 0) ON CONFLICT (code) DO NOTHING"))
        .contains("duplicate key");
  }

  @Test
  void aKeyChangeThatOneRegionHearsOfLateLetsNoDuplicateIn() {
    stage.world.links().allowRelays(false);
    var slow = stage.cluster.machines(Role.STORAGE).getFirst();
    stage.world.links().impair(stage.leader().address(), slow.address(), Duration.ofMillis(100), 0);
    for (int round = 0; round < 20; round++) {
      var update = client.sql(DATABASE, "UPDATE parts SET id = id + 1");
      while (!update.isDone()) {
        stage.world.await(client.sql(DATABASE, "INSERT INTO parts VALUES (-1, 'a', 0)"));
      }
      assertThat(count("parts")).isOne();
    }
  }

  @Test
  void twoClientsCanMoveARowToTheSameKey() {
    run("CREATE TABLE plain (id BIGINT PRIMARY KEY, n BIGINT)", "INSERT INTO plain VALUES (0, 0)");
    for (int id = 0; id < 100; id++) {
      String move = "UPDATE plain SET id = %d WHERE id = %d".formatted(id + 1, id);
      var first = client.sql(DATABASE, move);
      stage.world.runFor(Duration.ofMillis(id));
      assertThat(stage.await(client.sql(DATABASE, move)).error()).isEmpty();
      assertThat(stage.await(first).error()).isEmpty();
    }
  }
}
