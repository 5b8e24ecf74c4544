package io.tallow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.coordinator.procedures.CorrectRows;
import io.tallow.coordinator.state.Region;
import io.tallow.simulation.TextClient.Answer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A write that corrects a stored row never leaves a row without its required fields (S23). */
final class PartialWritesTest {
  private static final String DATABASE = "south";
  private static final int FARMS = 6;
  private static final int ROUNDS = 6;
  private static final Duration DOWN_TIME = Duration.ofSeconds(2);
  private static final List<String> REMOVALS =
      List.of(
          "DELETE FROM t WHERE power = 5",
          "TRUNCATE t",
          "DELETE FROM t WHERE time < now() RETURNING farm");

  private Stage stage;
  private TextClient client;

  static IntStream seeds() {
    return IntStream.range(0, Integer.getInteger("tallow.seeds", 3));
  }

  @Test
  void aBatchWithAPartialRowCanBringANewTag() {
    begin(1);
    client.untilDecided(() -> client.write(DATABASE, "t,farm=f0 power=5 0"));

    var write = client.write(DATABASE, "t,farm=f0 wind=8 0\nt,farm=f1,blade=b power=6 0");

    assertThat(stage.await(write).error()).isEmpty();
    assertThat(client.decide(DATABASE, "SELECT power, wind FROM t ORDER BY 1").rows().rows())
        .hasToString("[[5.0, 8.0], [6.0, null]]");
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void aWriteThatCrossesItsRowsRemovalIsRemovedOrRefused(int seed) {
    begin(seed);
    Random random = new Random(seed * 7919L);
    for (int round = 0; round < ROUNDS; round++) {
      assertThat(
              client.untilDecided(() -> client.write(DATABASE, lines(FARMS, "power=5 0"))).error())
          .isEmpty();
      List<CompletableFuture<Answer>> answers = new ArrayList<>();
      for (int write = 0; write < 30; write++) {
        int farms = random.nextBoolean() ? 1 : FARMS;
        boolean isSql = random.nextInt(3) == 0;
        stage.world.schedule(
            Duration.ofNanos(random.nextLong(60_000_000)),
            () ->
                answers.add(
                    isSql
                        ? client.sql(
                            DATABASE,
                            "INSERT INTO t (time, farm, wind) VALUES (to_timestamp(0), 'f0', 8)")
                        : client.write(DATABASE, lines(farms, "wind=8 0"))));
      }
      if (round >= ROUNDS / 2) {
        Region region =
            stage.state().regionsOf(stage.state().catalog().database(DATABASE).id()).getLast();
        stage.world.schedule(
            Duration.ofNanos(random.nextLong(40_000_000)),
            () -> stage.killForAWhile(stage.owner(region), DOWN_TIME));
      }
      String removal = REMOVALS.get(round % REMOVALS.size());
      run(removal);
      stage.world.runFor(DOWN_TIME.multipliedBy(2));
      answers.forEach(answer -> assertThat(stage.await(answer).status()).isIn(200, 204, 400, 503));
      assertThat(run("SELECT * FROM t").rows().rows()).as(removal).isEmpty();
    }
  }

  @Test
  void onlyPartialWritesOfADeletesOwnTimesWaitForIt() {
    begin(10);
    assertThat(
            stage
                .await(client.write(DATABASE, "t,farm=f0 power=5 1\nt,farm=f0 power=5 2000000000"))
                .error())
        .isEmpty();
    stage.hold("commit", true);
    CompletableFuture<Answer> deleted =
        client.sql(DATABASE, "DELETE FROM t WHERE time < to_timestamp(1)");
    stage.until("it is held", () -> stage.isAt(CorrectRows.TYPE, "commit"));
    assertThat(
            stage
                .await(client.write(DATABASE, "t,farm=f0 wind=8 2000000000\nt,farm=f0 power=6 2"))
                .error())
        .isEmpty();

    CompletableFuture<Answer> lacksPower = client.write(DATABASE, "t,farm=f0 wind=8 1");
    CompletableFuture<Answer> lacksDefault = client.write(DATABASE, "t,farm=f0 power=7 1");
    stage.world.runFor(Duration.ofMillis(500));
    assertThat(lacksPower).isNotDone();
    stage.hold("commit", false);
    assertThat(stage.await(deleted).error()).isEmpty();
    assertThat(stage.await(lacksDefault).error()).isEmpty();
    assertThat(stage.await(lacksPower).status()).isIn(204, 400);
    assertThat(run("SELECT count(*), count(power), count(seen) FROM t").rows().rows())
        .containsExactly(List.of(3L, 3L, 3L));
  }

  private void begin(int seed) {
    stage = new Stage(seed);
    stage.slowLoad(Duration.ofSeconds(1));
    client = new TextClient(stage.world, stage.cluster);
    run("CREATE DATABASE south");
    run(
        """
        CREATE TABLE t (time TIMESTAMP, farm TEXT, power FLOAT8 NOT NULL, wind FLOAT8,
          seen TIMESTAMP DEFAULT now(), PRIMARY KEY (farm, time)) WITH (regions = 3)
        """);
  }

  private static String lines(int farms, String rest) {
    return IntStream.range(0, farms)
        .mapToObj(farm -> "t,farm=f" + farm + " " + rest)
        .collect(Collectors.joining("\n"));
  }

  private Answer run(String statement) {
    Answer answer = client.decide(DATABASE, statement);
    assertThat(answer.error()).as(statement).isEmpty();
    return answer;
  }
}
