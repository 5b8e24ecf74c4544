package io.tallow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.gateway.security.Secrets;
import io.tallow.simulation.TextClient.Answer;
import io.tallow.wire.AdminRequest;
import io.tallow.wire.Role;
import io.tallow.wire.Token;
import io.tallow.wire.simulated.Machine;
import java.time.Duration;
import java.util.List;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Connections' locks through failures, as their clients see them (S21). */
final class LockLeaseTest extends SqlStage {
  private static final Duration PAST_EXPIRY = Duration.ofSeconds(12);
  private static final String FARMS = "CREATE TABLE farms (id SERIAL PRIMARY KEY, name TEXT)";
  private static final String INSERT = "INSERT INTO farms (name) VALUES ('a')";

  private final Machine gateway = stage.cluster.machines(Role.GATEWAY).getFirst();
  private final TextClient local = new TextClient(stage.world, stage.cluster, gateway);
  private Function<String, Answer> connection = local.connect(DATABASE);

  @ParameterizedTest
  @CsvSource({
    "pg_advisory_unlock(1), true, COMMIT",
    "pg_advisory_unlock(1), false, COMMIT",
    "pg_advisory_unlock_all(), true, DELETE FROM t WHERE n = 1"
  })
  void aLossOutlastsTheUnlockUntilTheTransactionEnds(String unlock, boolean heard, String change) {
    run(tableWithTtl("1 day"));
    send("BEGIN", "SELECT pg_advisory_lock(1)", FARMS);
    cutOff();
    stage.world.runFor(PAST_EXPIRY);
    if (heard) {
      heal();
    }
    send("SELECT " + unlock);
    heal();

    assertThat(connection.apply(change).error()).contains("lost its locks");
    send("ROLLBACK", "BEGIN", "SELECT pg_advisory_lock(1)", FARMS, "SELECT " + unlock, "COMMIT");
  }

  @Test
  void aDroppedTokenLosesItsLocks() {
    stage.await(
        stage.ask(
            new AdminRequest.CreateToken("old", DATABASE, Token.Right.WRITE, Secrets.hash("s"))));
    run(FARMS);
    connection = local.withToken("s").connect(DATABASE);
    send("BEGIN", INSERT);
    stage.world.runFor(PAST_EXPIRY);
    assertThat(stage.state().sessionLocks().count()).isPositive();

    stage.await(stage.ask(new AdminRequest.DropToken("old", null, null)));
    stage.world.runFor(PAST_EXPIRY);

    assertThat(stage.state().sessionLocks().count()).isZero();
  }

  @Test
  void aReleaseThatNoLeaderHeardReachesALaterOne() {
    send("SELECT pg_advisory_lock(1)");
    List<Machine> coordinators = stage.cluster.machines(Role.COORDINATOR);
    coordinators.forEach(Machine::kill);
    send("SELECT pg_advisory_unlock(1)");
    coordinators.forEach(stage.cluster::bootIfDown);
    run("CREATE DATABASE served");

    stage.world.runFor(Duration.ofSeconds(3));

    assertThat(stage.state().sessionLocks().count()).isZero();
  }

  @Test
  void aStatementThatGetsNoLockDoesNotWaitAgainToReleaseIt() {
    run(FARMS);
    stage.world.runFor(Duration.ofSeconds(1));
    cutOff();
    long start = stage.world.nanoTime();

    assertThat(stage.await(local.timed(DATABASE, INSERT)).status()).isEqualTo(503);

    assertThat(Duration.ofNanos(stage.world.nanoTime() - start)).isLessThan(Duration.ofSeconds(4));
  }

  private void send(String... statements) {
    for (String statement : statements) {
      assertThat(connection.apply(statement).error()).as(statement).isEmpty();
    }
  }

  private void cutOff() {
    stage.world.links().allowRelays(false);
    stage.cut(List.of(gateway), Role.COORDINATOR);
  }

  private void heal() {
    stage.world.links().heal();
    stage.world.runFor(Duration.ofSeconds(3));
  }
}
