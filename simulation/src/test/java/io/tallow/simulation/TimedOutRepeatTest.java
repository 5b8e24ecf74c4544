package io.tallow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.wire.AdminRequest;
import io.tallow.wire.Role;
import io.tallow.wire.simulated.Machine;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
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

  @ParameterizedTest
  @ValueSource(strings = {"INSERT INTO t (time, n) VALUES (now(), 1)", "UPDATE t SET n = n + 1"})
  void norIsOneThatIsStoppedWhileItsKeyIsLookedUp(String statement) {
    Stage stage = new Stage(1);
    stage.stopLoad();
    TextClient client = new TextClient(stage.world, stage.cluster);
    client.decide("south", "CREATE DATABASE south");
    client.decide("south", "CREATE TABLE t (time TIMESTAMP, n BIGINT, PRIMARY KEY (time))");
    assertThat(stage.await(client.timed("south", statement, "key")).error()).isEmpty();
    List<Machine> coordinators = stage.cluster.machines(Role.COORDINATOR);
    coordinators.forEach(Machine::pause);
    stage.world.schedule(Duration.ofMillis(300), () -> coordinators.forEach(Machine::resume));

    var repeat = client.timed("south", statement, "key", Duration.ofMillis(200));

    assertThat(stage.await(repeat).status()).isIn(200, 503);
  }

  @Test
  void norIsABlockWhoseCommitOutlastsTheLimitOnAllStatements() {
    Stage stage = new Stage(1);
    stage.stopLoad();
    TextClient client = new TextClient(stage.world, stage.cluster);
    client.decide("south", "CREATE DATABASE south");
    client.decide("south", "CREATE TABLE t (time TIMESTAMP, n BIGINT, PRIMARY KEY (time))");
    stage.hold("commit", true);
    client.waitUpTo(Duration.ofMinutes(2));
    var block = client.timed("south", "ALTER TABLE t ADD a BIGINT; ALTER TABLE t ADD b BIGINT");
    stage.world.runFor(Duration.ofSeconds(61));

    assertThat(stage.await(block).status()).isEqualTo(503);
  }

  @Test
  void norIsARepeatedBlockWhoseStagedTableAnOperatorCancels() {
    Stage stage = new Stage(1);
    stage.stopLoad();
    TextClient client = new TextClient(stage.world, stage.cluster);
    client.decide("south", "CREATE DATABASE south");
    client.decide("south", "CREATE TABLE t (time TIMESTAMP, n BIGINT, PRIMARY KEY (time))");
    String block = "TRUNCATE t; INSERT INTO t VALUES (now(), 1)";
    assertThat(stage.await(client.timed("south", block, "key")).error()).isEmpty();
    stage.hold("await_regions", true);
    var repeat = client.timed("south", block, "key");
    stage.until("it stages a table", () -> stage.isAt("stage_table", "await_regions"));

    stage.await(stage.ask(new AdminRequest.CancelProcedure(stage.running("stage_table").id())));
    stage.hold("await_regions", false);

    assertThat(stage.await(repeat).error()).isEmpty();
  }

  @Test
  void norIsOneWhoseGatewayStallsWhileItsLongTextIsParsed() {
    Stage stage = new Stage(1);
    stage.stopLoad();
    Machine gateway = stage.cluster.machines(Role.GATEWAY).getFirst();
    TextClient client = new TextClient(stage.world, stage.cluster, gateway);
    client.decide("south", "CREATE DATABASE south WITH (statement_timeout = '200 ms')");
    client.decide("south", "CREATE TABLE t (time TIMESTAMP, n BIGINT, PRIMARY KEY (time))");
    String statement = "TRUNCATE t" + " ".repeat(10_000);
    assertThat(stage.await(client.timed("south", statement, "key")).error()).isEmpty();

    for (long micros = 1; micros < 5000; micros = micros * 3 / 2 + 1) {
      var repeat = client.timed("south", statement, "key");
      stage.world.runFor(Duration.ofNanos(micros * 1000));
      gateway.pause();
      stage.world.schedule(Duration.ofMillis(300), gateway::resume);
      assertThat(stage.await(repeat).status()).isIn(200, 503);
      stage.world.runFor(Duration.ofSeconds(1));
    }
  }
}
