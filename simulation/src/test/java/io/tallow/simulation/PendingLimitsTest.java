package io.tallow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.simulation.TextClient.Answer;
import io.tallow.wire.Role;
import io.tallow.wire.simulated.Machine;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The coordinators go away in the middle of a change to a database's limits (S6). */
final class PendingLimitsTest {
  private static final String DATABASE = "south";
  private static final String LINES = "t,farm=a n=1i 1\nt,farm=b n=1i 1\nt,farm=c n=1i 1";
  private static final String FUTURE_LINE = "\nt,farm=a n=1i 9000000000000000000";

  private final Stage stage = new Stage(1);
  private final List<Machine> gateways = stage.cluster.machines(Role.GATEWAY);
  private final TextClient client = new TextClient(stage.world, stage.cluster, gateways.getFirst());
  private final TextClient other = new TextClient(stage.world, stage.cluster, gateways.getLast());

  @BeforeEach
  void start() {
    stage.stopLoad();
    run("CREATE DATABASE south WITH (regions = 2)");
    run("CREATE TABLE t (time TIMESTAMP, farm TEXT, n BIGINT, PRIMARY KEY (farm, time))");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "max_future = '1 minute'",
        "max_series = 1000",
        "max_samples_per_second = 1000",
        "max_concurrent_queries = 5",
        "statement_timeout = '1 minute'"
      })
  void dataFlowsWhileTheChangeIsMarked(String limit) {
    mark(limit);
    killCoordinators();

    assertDataFlows(client);
  }

  @Test
  void dataFlowsIfOnlySomeGatewaysHaveHeardOfTheCommit() {
    commitUnheardByRegions("max_future = '1 minute'");

    assertDataFlows(client);
    assertDataFlows(other);
  }

  /** One gateway judges by the new limit, so the other may not go on with the old one. */
  @ParameterizedTest
  @CsvSource({
    "max_future = 'none', max_future = '1 minute', 400",
    "max_future = '1 minute', max_future = 'none', 204",
    "max_series = 0, max_series = 2, 400",
    "max_series = 2, max_series = 0, 204"
  })
  void aWriteThatTheChangeDecidesIsNeverJudgedByTheOldLimit(String old, String next, int status) {
    run("ALTER DATABASE south SET (" + old + ")");
    commitUnheardByRegions(next);

    assertThat(stage.await(client.write(DATABASE, LINES + FUTURE_LINE)).status()).isEqualTo(status);
    assertThat(stage.await(other.write(DATABASE, LINES + FUTURE_LINE)).status()).isEqualTo(503);
  }

  private void assertDataFlows(TextClient through) {
    assertThat(stage.await(through.write(DATABASE, LINES)).status()).isEqualTo(204);
    Answer inserted =
        stage.await(through.sql(DATABASE, "INSERT INTO t VALUES ('2020-01-01', 'a', 1)"));
    assertThat(inserted.error()).isEmpty();
    assertThat(stage.await(through.sql(DATABASE, "SELECT * FROM t")).rows().size()).isEqualTo(4);
  }

  private void mark(String limit) {
    stage.hold("commit", true);
    client.sql(DATABASE, "ALTER DATABASE south SET (" + limit + ")");
    stage.until("the marks", () -> stage.isAt("alter_database", "commit"));
    stage.world.runFor(Duration.ofSeconds(1));
  }

  /** Only the first gateway hears of it. */
  private void commitUnheardByRegions(String limit) {
    mark(limit);
    var mirror = stage.cluster.router(gateways.getFirst()).mirror();
    long version = mirror.current().table(DATABASE, "t").schema().version();
    stage.world.links().allowRelays(false);
    for (Machine coordinator : stage.cluster.machines(Role.COORDINATOR)) {
      stage.world.links().cut(coordinator.address(), gateways.getLast().address());
      for (Machine owner : stage.cluster.machines(Role.STORAGE)) {
        stage.world.links().cut(coordinator.address(), owner.address());
      }
    }
    stage.hold("commit", false);
    stage.until(
        "the commit", () -> mirror.current().table(DATABASE, "t").schema().version() > version);
    killCoordinators();
  }

  private void killCoordinators() {
    stage.cluster.machines(Role.COORDINATOR).forEach(Machine::kill);
    stage.world.runFor(Duration.ofSeconds(1));
  }

  private void run(String statement) {
    assertThat(client.decide(DATABASE, statement).error()).as(statement).isEmpty();
  }
}
