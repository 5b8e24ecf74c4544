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

/** A gateway that has not heard of an acknowledged change judges by it, or answers 503 (S5). */
final class LaggingGatewayTest {
  private static final String DATABASE = "south";
  private static final String FUTURE_LINE = "t,farm=a n=1i 9000000000000000000";
  private static final String COLUMNS =
      "(time TIMESTAMP, farm TEXT, n BIGINT, PRIMARY KEY (farm, time))";

  private Stage stage;
  private TextClient client;
  private TextClient lagging;
  private Machine laggard;

  @BeforeEach
  void start() {
    stage = new Stage(1);
    stage.stopLoad();
    List<Machine> gateways = stage.cluster.machines(Role.GATEWAY);
    laggard = gateways.getLast();
    client = new TextClient(stage.world, stage.cluster, gateways.getFirst());
    lagging = new TextClient(stage.world, stage.cluster, laggard);
    run("CREATE DATABASE south WITH (regions = 2)");
    run("CREATE TABLE t " + COLUMNS);
  }

  @ParameterizedTest
  @CsvSource({
    "max_future = '1 minute', max_future = 'none', 204, 2",
    "max_future = 'none', max_future = '1 minute', 400, 1",
    "max_series = 1, max_series = 0, 204, 2",
    "max_series = 0, max_series = 1, 400, 1"
  })
  void linesAreJudgedByTheNewOption(String before, String after, int status, int rows) {
    run("ALTER DATABASE south SET (" + before + ")");
    lagBehind("ALTER DATABASE south SET (" + after + ")");
    String lines = "t,farm=b n=1i 1\n" + FUTURE_LINE;
    assertThat(stage.await(lagging.write(DATABASE, lines)).status()).isEqualTo(status);
    assertThat(run("SELECT count(*) FROM t")).isEqualTo("[[" + rows + "]]");
  }

  @ParameterizedTest
  @CsvSource({"max_future = '1 minute', max_future = 'none'", "max_series = 1, max_series = 0"})
  void aRefusalThatNoRegionSeesIsConfirmed(String before, String after) {
    run("ALTER DATABASE south SET (" + before + ")");
    stage.world.runFor(Duration.ofSeconds(1));
    assertThat(stage.await(lagging.write(DATABASE, "t,farm=b n=1i 1")).status()).isEqualTo(204);
    lagBehind("ALTER DATABASE south SET (" + after + ")");
    var inserted = lagging.sql(DATABASE, "INSERT INTO t VALUES ('2250-01-01', 'c', 1)");
    assertThat(stage.await(lagging.write(DATABASE, FUTURE_LINE)).status()).isEqualTo(204);
    assertThat(stage.await(inserted).status()).isEqualTo(200);
  }

  @Test
  void aLoweredRateCountsTheFirstWrite() {
    lagBehind("ALTER DATABASE south SET (max_samples_per_second = 1)");
    String lines = "t,farm=b n=1i 1\n".repeat(100);
    assertThat(stage.await(lagging.write(DATABASE, lines)).status()).isEqualTo(204);
    assertThat(stage.await(lagging.write(DATABASE, lines)).error()).contains("quota");
  }

  @Test
  void optionsHoldWhileTheCoordinatorsAreAway() {
    run("CREATE TABLE u " + COLUMNS);
    run("ALTER DATABASE south SET (max_future = '1 minute')");
    stage.cluster.machines(Role.COORDINATOR).forEach(Machine::kill);
    Answer answer = stage.await(client.write(DATABASE, "u,farm=b n=1i 1\n" + FUTURE_LINE));
    assertThat(answer.status()).isEqualTo(400);
    assertThat(run("SELECT count(*) FROM u")).isEqualTo("[[1]]");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      value = {
        "CREATE TABLE \"Turbines\" "
            + COLUMNS
            + "; CREATE TABLE IF NOT EXISTS Turbines "
            + COLUMNS
            + "; SHOW TABLES; 2",
        "ALTER TABLE t RENAME TO \"T\"; CREATE TABLE IF NOT EXISTS t "
            + COLUMNS
            + "; SHOW TABLES; 1",
        "ALTER TABLE t ADD COLUMN \"Power\" BIGINT; ALTER TABLE t ADD COLUMN IF NOT EXISTS Power BIGINT; SELECT column_name FROM information_schema.columns WHERE table_name = 't'; 4"
      })
  void ifNotExistsHidesNothing(String change, String statement, String listing, int names) {
    lagBehind(change);
    assertThat(stage.await(lagging.sql(DATABASE, statement)).status()).isEqualTo(200);
    assertThat(client.decide(DATABASE, listing).rows().size()).isEqualTo(names);
  }

  /** Has a change acknowledged while one gateway hears the coordinators late. */
  private void lagBehind(String change) {
    stage.world.runFor(Duration.ofSeconds(1));
    stage.world.links().allowRelays(false);
    for (Machine coordinator : stage.cluster.machines(Role.COORDINATOR)) {
      stage
          .world
          .links()
          .impair(coordinator.address(), laggard.address(), Duration.ofMillis(300), 0);
    }
    run(change);
  }

  private String run(String statement) {
    Answer answer = client.decide(DATABASE, statement);
    assertThat(answer.error()).as(statement).isEmpty();
    return answer.rows().rows().toString();
  }
}
