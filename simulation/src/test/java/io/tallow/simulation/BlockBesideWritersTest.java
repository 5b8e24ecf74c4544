package io.tallow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.simulation.TextClient.Answer;
import io.tallow.wire.Role;
import java.time.Duration;
import java.util.Collections;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

/** A block's queries stay right if another client writes between two of their scans. */
final class BlockBesideWritersTest extends SqlStage {
  private static final int ROUNDS = 20;

  private final Function<String, Answer> connection =
      new TextClient(stage.world, stage.cluster, stage.cluster.machines(Role.GATEWAY).getFirst())
          .connect(DATABASE);

  @Test
  void aKeyThatBothInsertIsReadOnce() {
    run("CREATE TABLE t (id BIGINT PRIMARY KEY, n BIGINT)");
    for (int round = 0; round < ROUNDS; round++) {
      String insert = "INSERT INTO t VALUES (" + round + ", 1)";
      begin(insert);
      var other = soon(round, () -> client.sql(DATABASE, insert));
      while (!other.isDone()) {
        Answer count = connection.apply("SELECT count(*) FROM t WHERE id >= " + round);
        assertThat(count.rows().rows()).hasToString("[[1]]");
      }
      var _ = connection.apply("ROLLBACK");
    }
  }

  @Test
  void aCollectorsNewFieldIsNotReadAsADraftedColumn() {
    run("CREATE TABLE t (time TIMESTAMPTZ, k TEXT, PRIMARY KEY (k, time))");
    String often = String.join(" UNION ALL ", Collections.nCopies(20, "SELECT drafted FROM t"));
    for (int round = 0; round < ROUNDS; round++) {
      begin(
          "ALTER TABLE t ADD drafted BIGINT",
          "INSERT INTO t (time, k, drafted) VALUES (now(), 'own', 1)");
      String line = "t,k=other field" + round + "=7i 0";
      var other = soon(round, () -> client.write(DATABASE, line));
      while (!other.isDone()) {
        Answer most = connection.apply("SELECT max(drafted) FROM (" + often + ") u");
        if (!most.succeeded()) {
          assertThat(most.sqlState()).isIn("40001", "57P03");
          stage.await(other);
        } else {
          assertThat(most.rows().rows()).hasToString("[[1]]");
        }
      }
      var _ = connection.apply("ROLLBACK");
    }
  }

  private void begin(String... statements) {
    var _ = connection.apply("BEGIN");
    for (String statement : statements) {
      assertThat(connection.apply(statement).error()).isEmpty();
    }
  }

  private CompletableFuture<Answer> soon(int round, Supplier<CompletableFuture<Answer>> request) {
    var answer = new CompletableFuture<Answer>();
    stage.world.schedule(
        Duration.ofNanos(300_000L * round), () -> request.get().thenAccept(answer::complete));
    return answer;
  }
}
