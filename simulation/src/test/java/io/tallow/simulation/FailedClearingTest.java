package io.tallow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.wire.Role;
import io.tallow.wire.simulated.Machine;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** An INSERT whose NULL clears a value does not appear after a query has missed it. */
final class FailedClearingTest extends SqlStage {
  @Test
  void aQueryWaitsForAnInsertThatMayStillCommit() {
    run(
        "CREATE TABLE t (time TIMESTAMPTZ, k TEXT, a BIGINT, b BIGINT, PRIMARY KEY (k, time))",
        "INSERT INTO t VALUES (to_timestamp(0), 'k', 1, NULL), (to_timestamp(9), 'k', 9, 9)");
    stage.hold("publish", true);
    var insert =
        client.sql(
            DATABASE,
            "INSERT INTO t VALUES (to_timestamp(0), 'k', NULL, 2) ON CONFLICT (k, time) DO UPDATE SET a = EXCLUDED.a, b = EXCLUDED.b");
    stage.until("it has committed", () -> stage.isAt("correct_rows", "publish"));
    stage.world.runFor(Duration.ofMillis(100));
    stage.cluster.machines(Role.COORDINATOR).forEach(Machine::pause);
    assertThat(stage.await(insert).status()).isEqualTo(503);
    assertThat(count("t WHERE time > to_timestamp(5)")).isOne();

    var query = client.sql(DATABASE, "SELECT a, b FROM t WHERE time = to_timestamp(0)");
    assertThat(stage.await(query).status()).isEqualTo(503);

    stage.cluster.machines(Role.COORDINATOR).forEach(Machine::resume);
    stage.hold("publish", false);
    assertThat(rows("SELECT a, b FROM t WHERE time = to_timestamp(0)")).hasToString("[[null, 2]]");
  }
}
