package io.tallow.simulation;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.wire.CoordinatorRequest;
import io.tallow.wire.RegionRequest;
import io.tallow.wire.RegionSpec;
import io.tallow.wire.Role;
import io.tallow.wire.simulated.Machine;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A DELETE without a condition reports just the rows that it removed. */
final class EmptyingTest extends SqlStage {
  private long written;

  @BeforeEach
  void createTable() {
    run("CREATE TABLE t (time TIMESTAMPTZ, k TEXT, v BIGINT, PRIMARY KEY (k, time))");
    write();
  }

  @Test
  void rowsThatArriveMeanwhileAreCountedOrKept() {
    var deletion = delete();
    while (!deletion.isDone()) {
      write();
    }
    assertThat(reported() + count("t")).isEqualTo(written);
    run("UNDROP TABLE t AS removed");
    assertThat(count("removed")).isEqualTo(reported());
  }

  @ParameterizedTest
  @CsvSource({"COORDINATOR", "STORAGE", "GATEWAY"})
  void aFaultDuringTheCountLeavesItRightAndTheTableServing(Role role) {
    var struck = new AtomicBoolean();
    stage.atCommit(
        this::isHeld,
        () -> {
          struck.set(true);
          stage
              .cluster
              .machines(role)
              .forEach(each -> stage.killForAWhile(each, Duration.ofSeconds(2)));
        });
    var first = delete();
    while (!first.isDone()) {
      write();
    }
    assertThat(client.untilDecided(this::delete).error()).isEmpty();
    write();

    assertThat(struck).isTrue();
    assertThat(reported() + count("t")).isBetween(written, written + 1);
    run("UNDROP TABLE t AS removed");
    assertThat(count("removed")).isEqualTo(reported());
  }

  @Test
  void aLeaderThatDiesAfterTheCountDoesNotLeaveTheTableHeld() {
    var struck = new AtomicBoolean();
    stage
        .world
        .links()
        .observeWith((_, request, _, _) -> {
          if (request instanceof RegionRequest.SettleCorrection && !struck.getAndSet(true)) {
            stage.killForAWhile(stage.leader(), Duration.ofSeconds(1));
          }
        });
    var deletion = delete();
    stage.until("the leader dies", struck::get);

    assertThat(stage.world.runUntil(() -> !isHeld(), Duration.ofSeconds(3))).isTrue();
    stage.await(deletion);
    assertThat(client.untilDecided(this::delete).error()).isEmpty();
    assertThat(reported()).isEqualTo(written);
    assertThat(count("t")).isZero();
  }

  @Test
  void itNeedsNoRoomOnTheDisks() {
    fillTheDisks();
    var deletion = delete();
    while (!deletion.isDone()) {
      var query = client.sql(DATABASE, "SELECT count(*) FROM t", "q", () -> completedFuture(null));
      assertThat(stage.await(query).error()).isEmpty();
    }
    assertThat(stage.await(deletion).error()).isEmpty();
    assertThat(reported()).isEqualTo(written);
    assertThat(count("t")).isZero();
  }

  @Test
  void fullDisksLeaveItTheSameTimeToCount() {
    fillTheDisks();
    var slowed = new AtomicBoolean();
    stage.atCommit(
        this::isHeld,
        () -> {
          slowed.set(true);
          List<Machine> owners = stage.cluster.machines(Role.STORAGE);
          owners.forEach(Machine::pause);
          stage.world.schedule(Duration.ofSeconds(2), () -> owners.forEach(Machine::resume));
        });

    assertThat(stage.await(delete()).error()).isEmpty();
    assertThat(slowed).isTrue();
    assertThat(reported()).isEqualTo(written);
  }

  private void fillTheDisks() {
    var lines = new StringBuilder();
    while (written < 5000) {
      lines.append("t,k=k%d v=1i %<d\n".formatted(++written));
    }
    assertThat(stage.await(client.write(DATABASE, lines.toString())).status()).isEqualTo(204);
    stage.cluster.machines(Role.DISK).forEach(disk -> disk.volume().setFreeBytes(250 << 10));
    stage.world.runFor(Duration.ofSeconds(3));
  }

  private boolean isHeld() {
    var catalog = stage.state().catalog();
    return catalog.findTable(catalog.database(DATABASE).id(), "t").mark() == RegionSpec.Mark.HELD;
  }

  /** A write whose reply is lost can be stored on both sides of the deletion. */
  private void write() {
    String line = "t,k=k%d v=1i %<d".formatted(++written);
    assertThat(client.untilDecided(() -> client.write(DATABASE, line)).status()).isEqualTo(204);
  }

  private CompletableFuture<TextClient.Answer> delete() {
    return client.sql(DATABASE, "DELETE FROM t", "key", () -> completedFuture(null));
  }

  private long reported() {
    return stage
        .await(stage.ask(new CoordinatorRequest.CorrectRows(DATABASE, 0, "key", null, null, true)))
        .rows();
  }
}
