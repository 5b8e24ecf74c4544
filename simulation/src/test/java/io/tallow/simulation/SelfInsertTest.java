package io.tallow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.simulation.TextClient.Answer;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** An INSERT that reads its own table. */
final class SelfInsertTest {
  private static final String DATABASE = "south";

  private final Stage stage = new Stage(1);
  private final TextClient client = new TextClient(stage.world, stage.cluster);

  @Test
  void bringsBackNoRowThatATruncationRemoved() {
    stage.stopLoad();
    run("CREATE DATABASE south WITH (regions = 4)");
    run("CREATE TABLE t (time TIMESTAMP, farm TEXT, n BIGINT, PRIMARY KEY (farm, time))");
    Set<Integer> statuses = new HashSet<>();
    for (int delay = 0; delay < 300; delay++) {
      run(
          "INSERT INTO t SELECT timestamptz '2026-01-01', 'f' || i, 0 FROM generate_series(1, 16) i");
      CompletableFuture<Answer> truncated = client.sql(DATABASE, "TRUNCATE t PURGE");
      stage.world.runFor(Duration.ofNanos(50_000L * delay));
      CompletableFuture<Answer> inserted =
          client.sql(DATABASE, "INSERT INTO t SELECT time, farm, n + 1 FROM t");

      assertThat(stage.await(truncated).error()).isEmpty();
      statuses.add(stage.await(inserted).status());
      assertThat(run("SELECT count(*) FROM t")).as("at delay %d", delay).isEqualTo("[[0]]");
    }
    assertThat(statuses).containsExactlyInAnyOrder(200, 503);
  }

  private String run(String statement) {
    Answer answer = client.decide(DATABASE, statement);
    assertThat(answer.error()).as(statement).isEmpty();
    return answer.rows().rows().toString();
  }
}
