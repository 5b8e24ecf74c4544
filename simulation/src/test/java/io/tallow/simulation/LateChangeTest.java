package io.tallow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.wire.Role;
import io.tallow.wire.simulated.Machine;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A schema change whose client has given up never follows that client's next change. */
@ParameterizedClass(name = "at cluster version {0}")
@ValueSource(ints = {5, 6})
final class LateChangeTest {
  private static final String DATABASE = "south";

  private final Stage stage;
  private final Machine cutOff;
  private final TextClient late;
  private final TextClient prompt;

  LateChangeTest(int version) {
    stage = Stage.heldAtVersion(version);
    cutOff = stage.cluster.machines(Role.GATEWAY).getFirst();
    late = new TextClient(stage.world, stage.cluster, cutOff);
    prompt =
        new TextClient(stage.world, stage.cluster, stage.cluster.machines(Role.GATEWAY).getLast());
    stage.stopLoad();
    stage.world.links().allowRelays(false);
  }

  /** The link turns slow at each moment of the statement in turn. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      value = {
        "TRUNCATE t PURGE | TRUNCATE t PURGE",
        "DROP TABLE t | DROP TABLE IF EXISTS t",
        "ALTER TABLE t DROP COLUMN w | ALTER TABLE t DROP COLUMN IF EXISTS w",
        "ALTER TABLE t RENAME TO u | DROP TABLE IF EXISTS t",
        "ALTER TABLE t RENAME COLUMN w TO x | TRUNCATE t",
        "ALTER TABLE t SET (ttl = '1 hour') | ALTER TABLE t SET (ttl = 'none')",
        "DROP DATABASE south | CREATE DATABASE IF NOT EXISTS south"
      })
  void rowsThatFollowTheNextChangeStay(String failed, String next) {
    int givenUp = 0;
    for (int micros = 0; micros < 12_000; micros += 300) {
      prompt.decide(null, "DROP DATABASE IF EXISTS south");
      prompt.decide(null, "CREATE DATABASE south WITH (regions = 1)");
      write("t v=0i,w=0i 1");
      var answer = late.sql(DATABASE, failed);
      stage.world.runFor(Duration.ofNanos(1000L * micros));
      for (Machine coordinator : stage.cluster.machines(Role.COORDINATOR)) {
        stage
            .world
            .links()
            .impair(cutOff.address(), coordinator.address(), Duration.ofMillis(3900), 0);
      }
      givenUp += stage.await(answer).succeeded() ? 0 : 1;

      assertThat(prompt.decide(DATABASE, next).error()).isEmpty();
      write("t v=1i,w=1i 2");
      stage.world.links().repair();
      stage.world.runFor(Duration.ofSeconds(5));

      assertThat(prompt.decide(DATABASE, "SELECT w FROM t WHERE v = 1").rows().rows())
          .as("slow after %d microseconds", micros)
          .hasToString("[[1]]");
    }
    assertThat(givenUp).isPositive();
  }

  @Test
  void changesWhoseClientsWaitAllRunInWhateverOrderTheyArrive() {
    prompt.decide(null, "CREATE DATABASE south WITH (regions = 1)");
    write("t v=0i 1");
    List<CompletableFuture<TextClient.Answer>> answers = new ArrayList<>();
    for (int i = 0; i < 40; i++) {
      answers.add((i % 2 == 0 ? late : prompt).sql(DATABASE, "TRUNCATE t PURGE"));
    }

    assertThat(answers).allSatisfy(answer -> assertThat(stage.await(answer).error()).isEmpty());
  }

  @Test
  void aRepeatThatOutlastsItsResultIsRefusedByTheNextLeaderToo() {
    prompt.decide(null, "CREATE DATABASE south WITH (regions = 1)");
    write("t v=0i 1");
    assertThat(
            stage
                .await(
                    late.sql(
                        DATABASE,
                        "TRUNCATE t PURGE",
                        "key",
                        () -> CompletableFuture.completedFuture(null)))
                .error())
        .isEmpty();
    write("t v=1i 2");
    assertThat(stage.world.runUntil(() -> stage.ledger().results().isEmpty(), Duration.ofHours(2)))
        .isTrue();
    stage.leader().kill();
    stage.world.runFor(Duration.ofSeconds(3));

    assertThat(
            stage
                .await(
                    late.sql(
                        DATABASE,
                        "TRUNCATE t PURGE",
                        "key",
                        () -> CompletableFuture.completedFuture(null)))
                .error())
        .contains("may have taken effect");
    assertThat(prompt.decide(DATABASE, "SELECT v FROM t").rows().rows()).hasToString("[[1]]");
  }

  private void write(String line) {
    assertThat(prompt.untilDecided(() -> prompt.write(DATABASE, line)).error()).isEmpty();
  }
}
