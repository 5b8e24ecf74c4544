package io.tallow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.wire.StorageRequest;
import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A NULL never reads as the default, even if its row is deleted while it is on its way (S23). */
final class CrossedNullTest extends SqlStage {
  @BeforeEach
  void load() {
    run(
        "CREATE TABLE t (time TIMESTAMPTZ, k TEXT, n INT, quality TEXT DEFAULT 'good', PRIMARY KEY (k, time))",
        "INSERT INTO t VALUES ('2020-01-01', 'k1', 9, 'bad')");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "VALUES ('2020-01-01', 'k1', 1, NULL)",
        "SELECT '2020-01-01', 'k1', 1, NULL",
        "VALUES ('2020-01-01', 'k1', 1, NULL), ('2020-01-02', 'k1', 2, DEFAULT)",
        "VALUES ('2020-01-01', 'k1', 1, NULL) ON CONFLICT (k, time) DO UPDATE SET n = EXCLUDED.n, quality = coalesce(EXCLUDED.quality, t.quality)"
      })
  void itsRowIsNew(String rows) {
    var held =
        stage.cluster.holdStorageRequests(request -> request instanceof StorageRequest.Write);
    var answer = client.sql(DATABASE, "INSERT INTO t " + rows);
    stage.world.runFor(Duration.ofMillis(50));
    run("DELETE FROM t WHERE n = 9");
    held.complete(null);
    assertThat(stage.await(answer).error()).isEmpty();
    assertThat(rows("SELECT quality FROM t WHERE n = 1")).hasToString("[[null]]");
    assertThat(count("t WHERE n = 2 AND quality IS NULL")).isZero();
  }
}
