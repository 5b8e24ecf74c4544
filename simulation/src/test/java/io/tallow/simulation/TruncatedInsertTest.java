package io.tallow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.simulation.TextClient.Answer;
import io.tallow.wire.Role;
import io.tallow.wire.StorageRequest;
import io.tallow.wire.simulated.Machine;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** An INSERT of stored rows races the truncation of its tables. */
final class TruncatedInsertTest {
  private static final String DATABASE = "south";
  private static final String COLUMNS =
      "(time TIMESTAMP, farm TEXT, n BIGINT, PRIMARY KEY (farm, time))";
  private static final String FILL =
      "INSERT INTO t SELECT timestamptz '2026-01-01', 'f' || i, 0 FROM generate_series(1, 16) i";

  private final Stage stage = new Stage(1);
  private final TextClient client = new TextClient(stage.world, stage.cluster);

  TruncatedInsertTest() {
    stage.stopLoad();
    run("CREATE DATABASE south WITH (regions = 4)");
    run("CREATE TABLE t " + COLUMNS);
  }

  @Test
  void oneIntoItsOwnTableBringsBackNoRow() {
    Set<Integer> statuses = new HashSet<>();
    for (int delay = 0; delay < 300; delay++) {
      run(FILL);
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

  @ParameterizedTest
  @CsvSource({
    "TRUNCATE t PURGE; TRUNCATE u PURGE, 503, 0",
    "TRUNCATE t PURGE, 200, 16",
    "TRUNCATE u PURGE, 200, 16"
  })
  void aCopyEndsOnlyIfBothTablesAreTruncatedUnderIt(String changes, int status, int rows) {
    Machine gateway = stage.cluster.machines(Role.GATEWAY).getFirst();
    run("CREATE TABLE u " + COLUMNS);
    run(FILL);
    stage.world.runFor(Duration.ofSeconds(1));
    CompletableFuture<Answer> inserted =
        new TextClient(stage.world, stage.cluster, gateway)
            .sql(DATABASE, "INSERT INTO u SELECT * FROM t");
    Set<Object> scanned = new HashSet<>();
    // All of the source, and one that confirms the target.
    int regions = 5;
    stage
        .world
        .links()
        .observeWith((_, request, _, _) -> {
          if (request instanceof StorageRequest.Scan scan
              && scanned.addAll(scan.targets())
              && scanned.size() == regions) {
            gateway.pause();
          }
        });
    stage.until("the rows are read", () -> !gateway.isAwake());

    Machine other = stage.cluster.machines(Role.GATEWAY).getLast();
    for (String change : changes.split(";", -1)) {
      var changed = new TextClient(stage.world, stage.cluster, other).sql(DATABASE, change);
      assertThat(stage.await(changed).error()).isEmpty();
    }
    gateway.resume();

    assertThat(stage.await(inserted).status()).isEqualTo(status);
    assertThat(run("SELECT count(*) FROM u")).isEqualTo("[[" + rows + "]]");
  }

  private String run(String statement) {
    Answer answer = client.decide(DATABASE, statement);
    assertThat(answer.error()).as(statement).isEmpty();
    return answer.rows().rows().toString();
  }
}
