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

/**
 * InfluxQL takes a name that it does not know for an empty one, and says nothing. So a gateway that
 * lags must learn of every acknowledged change that would make a difference (S5, S6).
 */
final class InfluxQlVersionsTest {
  private static final String DATABASE = "south";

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
    run("a,k=x n=1i 1");
    run("b,k=x n=2i 1");
    stage.world.runFor(Duration.ofSeconds(1));
  }

  /** The first statement leaves its plan with the gateway. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          SELECT n FROM c | c n=3i 1 | SELECT n FROM c | [[1, 3]]
          SELECT n FROM /./ | c n=3i 1 | SELECT n FROM /./ | [[1, 1], [1, 2], [1, 3]]
          SELECT m FROM a | a,k=x m=3i 2 | SELECT m FROM a | [[2, 3]]
          SELECT * FROM a | a,k=x m=3i 1 | SELECT * FROM a | [[1, x, 3, 1]]
          SELECT n FROM a WHERE n > 0 | a,k=x m=3i 1 | SELECT n FROM a WHERE m > 0 | [[1, 1]]
          SELECT sum(n) FROM a GROUP BY j | a,j=y n=3i 1 | SELECT sum(n) FROM a GROUP BY j | [[, 0, 1], [y, 0, 3]]
          SELECT first(n) FROM a GROUP BY k | a,k=x,j=y n=3i 1 | SELECT first(n) FROM a GROUP BY k | [[x, 1, 3]]
          SELECT n FROM a, b | ALTER TABLE b RENAME n TO m | SELECT n FROM a, b | [[1, 1]]
          SELECT n FROM a | DROP TABLE a | SELECT n FROM a | []
          SELECT n FROM a | ALTER TABLE a RENAME TO c; ALTER TABLE b RENAME TO a | SELECT n FROM a | [[1, 2]]
          SHOW MEASUREMENTS | c n=3i 1 | SHOW MEASUREMENTS | [[a], [b], [c]]
          SHOW FIELD KEYS FROM a | a m=3i 1 | SHOW FIELD KEYS FROM a | [[m, integer], [n, integer]]
          SHOW TAG VALUES FROM a WITH KEY = j | a,j=y n=3i 1 | SHOW TAG VALUES FROM a WITH KEY = j | [[j, y]]
          """)
  void aGatewayThatLagsAnswersByTheNewVersion(
      String first, String change, String statement, String rows) {
    ask(first);
    lag();
    run(change);
    assertThat(ask(statement)).isEqualTo(rows);
  }

  @Test
  void severalMeasurementsAreReadAsOfOneBlock() {
    for (int round = 0; round < 40; round++) {
      String rename = round % 2 == 0 ? "n TO m" : "m TO n";
      var block =
          client.sql(
              DATABASE, "ALTER TABLE a RENAME %s; ALTER TABLE b RENAME %1$s".formatted(rename));
      stage.world.runFor(Duration.ofNanos(round * 150_000L));
      do {
        assertThat(ask("SELECT n FROM a, b")).isIn("[]", "[[1, 1], [1, 2]]");
      } while (!block.isDone());
      assertThat(block.join().error()).isEmpty();
    }
  }

  private void lag() {
    stage.world.links().allowRelays(false);
    for (Machine coordinator : stage.cluster.machines(Role.COORDINATOR)) {
      stage
          .world
          .links()
          .impair(coordinator.address(), laggard.address(), Duration.ofMillis(300), 0);
    }
  }

  private String ask(String statement) {
    Answer answer = lagging.untilDecided(() -> lagging.influxQl(DATABASE, statement));
    assertThat(answer.error()).as(statement).isEmpty();
    return answer.rows().rows().toString();
  }

  /** A statement in lower case is line protocol. */
  private void run(String statement) {
    Answer answer =
        Character.isLowerCase(statement.charAt(0))
            ? client.untilDecided(() -> client.write(DATABASE, statement))
            : client.decide(DATABASE, statement);
    assertThat(answer.error()).as(statement).isEmpty();
  }
}
