package io.tallow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.model.ErrorCode;
import io.tallow.model.TallowException;
import io.tallow.wire.Role;
import io.tallow.wire.StorageRequest;
import io.tallow.wire.simulated.Machine;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A correction stores no value that its subquery's table never had (S20). */
final class TornSubqueryTest extends SqlStage {
  @Test
  void anOwnerThatIsTooFarForASnapshotIsReadAsOfTheSameMoment() {
    assertThatNoReadingIsTorn(Duration.ofMillis(300));
  }

  @Test
  void soAreOwnersThatHaveNoMemoryToKeepOne() {
    stage.cluster.holdStorageRequests(request -> {
      if (request instanceof StorageRequest.Scan scan && scan.snapshot() != 0) {
        throw new TallowException(ErrorCode.SERIALIZATION_FAILURE, "the snapshot is gone");
      }
      return false;
    });

    assertThatNoReadingIsTorn(Duration.ofMillis(50));
  }

  /**
   * Each write replaces the lowest value by the next number, so the spread is always 11. The writes
   * end after a while, and the statement must then commit.
   */
  private void assertThatNoReadingIsTorn(Duration delay) {
    run(
        "CREATE TABLE ring (id BIGINT PRIMARY KEY, n BIGINT) WITH (regions = 6)",
        "INSERT INTO ring SELECT g, g FROM generate_series(0, 11) g",
        "CREATE TABLE readings (id BIGINT PRIMARY KEY, spread BIGINT)",
        "INSERT INTO readings (id) VALUES (1)");
    List<Machine> gateways = stage.cluster.machines(Role.GATEWAY);
    var reader = new TextClient(stage.world, stage.cluster, gateways.getFirst());
    var writer = new TextClient(stage.world, stage.cluster, gateways.getLast());
    Machine far = stage.cluster.machines(Role.STORAGE).getFirst();
    stage.world.links().impair(gateways.getFirst().address(), far.address(), delay, 0);

    int n = 12;
    for (int round = 0; round < 10; round++) {
      run("UPDATE readings SET spread = 0");
      long end = stage.world.nanoTime() + Duration.ofMillis(2000 + 100 * round).toNanos();
      var update =
          reader.sql(
              DATABASE,
              "UPDATE readings SET spread = (SELECT least(max(n) - min(n), 12) FROM ring)");
      for (; !update.isDone() && stage.world.nanoTime() < end; n++) {
        String write = "INSERT INTO ring VALUES (%d, %d)".formatted(n % 12, n);
        assertThat(stage.await(writer.sql(DATABASE, write)).error()).isEmpty();
      }
      assertThat(stage.await(update).error()).isEmpty();
      assertThat(rows("SELECT spread FROM readings")).hasToString("[[11]]");
    }
  }
}
