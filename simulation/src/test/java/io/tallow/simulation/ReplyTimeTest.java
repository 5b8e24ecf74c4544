package io.tallow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.wire.Role;
import io.tallow.wire.StorageRequest;
import io.tallow.wire.simulated.Machine;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A statement that only waits is answered within 4 s, however many things it waits for. */
final class ReplyTimeTest extends SqlStage {
  @BeforeEach
  void createTables() {
    run(
        "CREATE TABLE assets (k TEXT PRIMARY KEY, v BIGINT)",
        "CREATE TABLE other (k TEXT PRIMARY KEY, v BIGINT)",
        "INSERT INTO assets VALUES ('a', 1)");
  }

  @ParameterizedTest
  @ValueSource(ints = {1000, 1900})
  void aWaitForALockAndOneForAnOwnerShareTheLimit(int stallAtMillis) {
    var holder =
        new TextClient(stage.world, stage.cluster, stage.cluster.machines(Role.GATEWAY).getFirst())
            .connect(DATABASE);
    assertThat(holder.apply("BEGIN").error()).isEmpty();
    assertThat(holder.apply("SELECT v FROM assets WHERE k = 'a' FOR UPDATE").error()).isEmpty();
    long start = stage.world.nanoTime();
    var update =
        client.withoutConnection().timed(DATABASE, "UPDATE assets SET v = v + 1 WHERE k = 'a'");
    stage.world.runFor(Duration.ofMillis(stallAtMillis));
    stallOwners();
    stage.world.runFor(Duration.ofMillis(1900 - stallAtMillis));
    assertThat(update).isNotDone();
    assertThat(holder.apply("ROLLBACK").error()).isEmpty();

    assertRefusedInTime(update, start);
  }

  @Test
  void soDoTheWaitsOfTwoScans() {
    var release = stage.cluster.holdStorageRequests(StorageRequest.Scan.class::isInstance);
    long start = stage.world.nanoTime();
    var query =
        client.timed(
            DATABASE, "SELECT v FROM other WHERE k = (SELECT max(k) FROM assets WHERE k = 'a')");
    stage.world.runFor(Duration.ofMillis(1500));
    stage
        .world
        .links()
        .observeWith((_, request, _, _) -> {
          if (request instanceof StorageRequest.Scan) {
            stallOwners();
          }
        });
    release.complete(null);

    assertRefusedInTime(query, start);
  }

  private void stallOwners() {
    stage.cluster.machines(Role.STORAGE).forEach(Machine::pause);
  }

  private void assertRefusedInTime(CompletableFuture<TextClient.Answer> answer, long start) {
    assertThat(stage.await(answer).status()).isEqualTo(503);
    assertThat(Duration.ofNanos(stage.world.nanoTime() - start)).isLessThan(Duration.ofSeconds(4));
  }
}
