package io.tallow.sql;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import org.junit.jupiter.api.Test;

/**
 * A large transaction must not hold the gateway's one thread for long. A turn lasts until a
 * statement waits for a scan or for another thread, and its work is counted in allocated bytes.
 */
class ShortTurnsTest {
  private static final String LOAD =
      "INSERT INTO \"Fleet\" (time, farm, turbine, energy, \"Power\")"
          + " SELECT now(), 'f', 't' || g, 1, NULL FROM generate_series(1, 30000) g";

  private final ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
  private final Client client = new Client();
  private long turnStart;
  private long longestTurn;
  private long allTurns;

  ShortTurnsTest() {
    client.runInSession("BEGIN");
    client.runInSession("ALTER TABLE \"Fleet\" ALTER energy SET NOT NULL");
    client.backend.beforeScan = _ -> endTurn();
    client.backend.beforeCompute = this::endTurn;
    client.backend.afterCompute = this::beginTurn;
  }

  @Test
  void aLoadTakesSeveralTurns() {
    assertThat(shareOfLongestTurn(LOAD)).isLessThan(0.6);
  }

  @Test
  void aQueryMergesTheRowsOfItsTransactionInManyTurns() {
    client.runInSession(LOAD);

    assertThat(shareOfLongestTurn("SELECT * FROM \"Fleet\" WHERE turbine = 't7'")).isLessThan(0.6);
    assertThat(client.runInSession("SELECT count(*) FROM \"Fleet\"")).containsExactly("30000");
  }

  private double shareOfLongestTurn(String sql) {
    longestTurn = 0;
    allTurns = 0;
    beginTurn();
    client.runInSession(sql);
    endTurn();
    return (double) longestTurn / allTurns;
  }

  private void beginTurn() {
    turnStart = threads.getCurrentThreadAllocatedBytes();
  }

  private void endTurn() {
    long bytes = threads.getCurrentThreadAllocatedBytes() - turnStart;
    longestTurn = Math.max(longestTurn, bytes);
    allTurns += bytes;
    beginTurn();
  }
}
