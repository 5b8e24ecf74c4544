package io.tallow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.wire.Role;
import io.tallow.wire.simulated.Machine;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Only the coordinators know whether a keyed statement has already taken effect. */
final class TimedOutRepeatTest {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "TRUNCATE t",
        "CREATE VIEW v AS SELECT n FROM t",
        "INSERT INTO t (time, n) VALUES (now(), 1)"
      })
  void aRepeatThatWaitsPastItsDatabasesLimitIsNotCalledCancelled(String statement) {
    Stage stage = new Stage(1);
    stage.stopLoad();
    TextClient client = new TextClient(stage.world, stage.cluster);
    client.decide("south", "CREATE DATABASE south WITH (statement_timeout = '200 ms')");
    client.decide("south", "CREATE TABLE t (time TIMESTAMP, n BIGINT, PRIMARY KEY (time))");
    assertThat(stage.await(client.timed("south", statement, "key")).error()).isEmpty();
    List<Machine> coordinators = stage.cluster.machines(Role.COORDINATOR);
    coordinators.forEach(Machine::pause);
    stage.world.schedule(Duration.ofMillis(300), () -> coordinators.forEach(Machine::resume));

    assertThat(stage.await(client.timed("south", statement, "key")).status()).isIn(200, 503);
    assertThat(stage.await(client.timed("south", statement, "key")).error()).isEmpty();
  }
}
