package io.tallow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.gateway.routing.Router;
import io.tallow.simulation.TextClient.Answer;
import io.tallow.wire.DiskRequest;
import io.tallow.wire.Role;
import io.tallow.wire.StorageRequest.Write;
import io.tallow.wire.fair.Job;
import io.tallow.wire.simulated.Machine;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A try whose packets are held up must not undo a correction that its client makes later (S9). */
final class HeldWriteTest {
  private static final String DATABASE = "south";

  private final Stage stage = new Stage(1);
  private final TextClient client = new TextClient(stage.world, stage.cluster);
  private final Machine first = stage.cluster.machines(Role.GATEWAY).getFirst();
  private final Machine second = stage.cluster.machines(Role.GATEWAY).getLast();

  @BeforeEach
  void makeTable() {
    stage.stopLoad();
    client.decide(null, "CREATE DATABASE south WITH (regions = 1)");
    assertThat(stage.await(write(second, job(second), 0)).status()).isEqualTo(204);
    stage.world.links().allowRelays(false);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aTryThatArrivesAfterItsDeadlineIsDropped(boolean hasHeardFromOwner) {
    if (hasHeardFromOwner) {
      stage.await(write(first, job(first), 0));
    }
    assertThat(stage.await(held(job(first), Duration.ofMillis(3800))).status()).isEqualTo(503);

    correctAndCheck();
  }

  /** The owner's clock falls behind, both before the try and while it is on its way. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 4, 20, 80})
  void noSlewLetsATryLandAfterItsDeadline(int idleSeconds) {
    assertThat(valueAfterALateTry(idleSeconds)).isEqualTo(2);
  }

  @Test
  void aDeadlineWithoutAMarginForSlewsIsCaught() {
    stage.cluster.rewriteStorageRequests(request ->
        request instanceof Write was && !was.batches().isEmpty()
            ? new Write(
                was.batches(),
                was.caller(),
                was.notAfter() + Duration.ofMillis(was.caller().millisLeft() / 5).toNanos(),
                null,
                null)
            : request);

    assertThat(valueAfterALateTry(0)).isEqualTo(1);
  }

  private long valueAfterALateTry(int idleSeconds) {
    stage.await(write(first, job(first), 0));
    first.slew(1 + TimeDaemons.MOST_SLEW);
    stage.cluster.machines(Role.STORAGE).forEach(owner -> owner.slew(1 - TimeDaemons.MOST_SLEW));
    stage.world.runFor(Duration.ofSeconds(idleSeconds));
    assertThat(stage.await(held(job(first), Duration.ofMillis(3400))).status()).isEqualTo(503);
    assertThat(stage.await(write(second, job(second), 2)).status()).isEqualTo(204);
    stage.world.links().repair();
    stage.world.runFor(Duration.ofSeconds(10));
    return stored();
  }

  @Test
  void aTryThatWasHeldUpWhileItsClientHungUpIsDropped() {
    stage.await(write(first, job(first), 0));
    Job job = job(first);
    held(job, Duration.ofMillis(500));
    stage.world.runFor(Duration.ofMillis(200));
    router(first).loop().execute(job::close);

    correctAndCheck();
  }

  /**
   * Nothing tells this client from one that waits, so its write is concurrent with the correction.
   * Either may come last, but only once, for every reader, and within the bound.
   */
  @ParameterizedTest
  @CsvSource({
    "50, 1000",
    "500, 200",
    "1500, 200",
    "3000, 200",
    "3400, 3300",
    "3800, 200",
    "6000, 200"
  })
  void ofAWriteWhoseHangUpIsHiddenAndItsCorrectionOneWinsAndStays(int heldMillis, int gapMillis) {
    stage.await(write(first, job(first), 0));
    long bound = stage.world.nanoTime() + Duration.ofMillis(3500).toNanos();
    held(job(first), Duration.ofMillis(heldMillis));
    stage.world.runFor(Duration.ofMillis(gapMillis));
    assertThat(stage.await(write(second, job(second), 2)).status()).isEqualTo(204);
    stage.world.links().repair();

    List<Long> seen = new ArrayList<>(List.of(2L));
    while (stage.world.nanoTime() < bound) {
      seen.add(storedAt(seen.size() % 2 == 0 ? first : second));
      stage.world.runFor(Duration.ofMillis(50));
    }
    long winner = storedAt(second);
    seen.add(winner);
    assertThat(seen).isSubsetOf(1L, 2L).isSortedAccordingTo(Comparator.reverseOrder());

    for (int round = 0; round < 10; round++) {
      stage.world.runFor(Duration.ofSeconds(1));
      assertThat(stored()).isEqualTo(winner);
    }
    stage
        .cluster
        .machines(Role.STORAGE)
        .forEach(each -> stage.killForAWhile(each, Duration.ofSeconds(1)));
    stage.world.runFor(Duration.ofSeconds(10));
    assertThat(List.of(storedAt(first), storedAt(second))).containsOnly(winner);
  }

  @Test
  void aTryThatWasHeldUpIsSentAgainForAClientThatWaits() {
    stage.await(write(first, job(first), 0));

    assertThat(stage.await(held(job(first), Duration.ofMillis(500))).status()).isEqualTo(204);
    stage.world.links().repair();
    assertThat(stored()).isEqualTo(1);
  }

  @Test
  void aTryWhoseClientHasGoneIsDroppedWhileItWaits() {
    stage.await(write(first, job(first), 0));
    stage.cluster.machines(Role.DISK).forEach(Machine::pause);
    for (int i = 0; i < 40; i++) {
      write(first, job(first), 0);
    }
    Job job = job(first);
    write(first, job, 1);
    stage.world.runFor(Duration.ofMillis(100));
    router(first).loop().execute(job::close);
    stage.cluster.machines(Role.DISK).forEach(Machine::resume);
    stage.world.runFor(Duration.ofSeconds(5));

    assertThat(stored()).isZero();
  }

  @Test
  void aFailedWriteThatWaitsInTheLogDoesNotOutliveALaterDelete() {
    assertThatAFailedWriteIsDeletedBy("DELETE FROM t WHERE v >= 0");
  }

  @Test
  void norDoesItOutliveADeleteInABlock() {
    assertThatAFailedWriteIsDeletedBy(
        "ALTER TABLE t ADD COLUMN added BIGINT; DELETE FROM t WHERE v >= 0");
  }

  @Test
  void aQueryWaitsForAWriteInTheLogOnlyOnceItsClientMayHaveBeenToldOfFailure() {
    stage.await(write(first, job(first), 0));
    var appends =
        stage.cluster.holdStorageCalls(
            (_, request) -> request instanceof DiskRequest.AppendEntries);
    CompletableFuture<Answer> written = write(first, job(first), 1);
    stage.world.runFor(Duration.ofMillis(100));
    assertThat(stored()).isZero();
    assertThat(written).isNotDone();
    // The owner must not depend on hearing that the gateway has given up.
    for (Machine owner : stage.cluster.machines(Role.STORAGE)) {
      stage.world.links().cut(first.address(), owner.address());
    }
    assertThat(stage.await(written).status()).isEqualTo(503);

    CompletableFuture<Answer> read = client.sql(DATABASE, "SELECT v FROM t");
    stage.world.links().heal();
    stage.world.runFor(Duration.ofSeconds(1));
    appends.complete(null);

    assertThat(stage.await(read).rows().integer(0, 0)).isEqualTo(1);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void noFailedWriteAppearsLateWhenAllSyncsHangUnderLoad(int seed) {
    Stage loaded = new Stage(seed);
    loaded.world.runFor(Duration.ofSeconds(1));
    var appends =
        loaded.cluster.holdStorageCalls(
            (_, request) -> request instanceof DiskRequest.AppendEntries);
    loaded.world.runFor(Duration.ofSeconds(6));
    appends.complete(null);
    loaded.settle();
  }

  private void assertThatAFailedWriteIsDeletedBy(String statements) {
    stage.await(write(first, job(first), 0));
    var appends =
        stage.cluster.holdStorageCalls(
            (_, request) -> request instanceof DiskRequest.AppendEntries);
    assertThat(stage.await(write(first, job(first), 1)).status()).isEqualTo(503);

    CompletableFuture<Answer> deleted = client.sql(DATABASE, statements);
    stage.world.runFor(Duration.ofSeconds(1));
    appends.complete(null);

    assertThat(stage.await(deleted).error()).isEmpty();
    stage.world.runFor(Duration.ofSeconds(1));
    assertThat(client.decide(DATABASE, "SELECT count(*) FROM t").rows().integer(0, 0)).isZero();
  }

  private CompletableFuture<Answer> held(Job job, Duration delay) {
    for (Machine owner : stage.cluster.machines(Role.STORAGE)) {
      stage.world.links().impair(first.address(), owner.address(), delay, 0);
    }
    return write(first, job, 1);
  }

  private void correctAndCheck() {
    assertThat(stage.await(write(second, job(second), 2)).status()).isEqualTo(204);
    stage.world.links().repair();
    stage.world.runFor(Duration.ofSeconds(10));
    assertThat(stored()).isEqualTo(2);
  }

  private long stored() {
    return client.decide(DATABASE, "SELECT v FROM t").rows().integer(0, 0);
  }

  private long storedAt(Machine gateway) {
    var reader = new TextClient(stage.world, stage.cluster, gateway);
    return reader.decide(DATABASE, "SELECT v FROM t").rows().integer(0, 0);
  }

  private Router router(Machine gateway) {
    return stage.cluster.router(gateway);
  }

  private Job job(Machine gateway) {
    return Job.unmetered(router(gateway).loop(), DATABASE);
  }

  private CompletableFuture<Answer> write(Machine gateway, Job job, int value) {
    Router router = router(gateway);
    return CompletableFuture.completedFuture("t v=" + value + "i 1")
        .thenComposeAsync(line -> client.write(router, job, line), router.loop());
  }
}
