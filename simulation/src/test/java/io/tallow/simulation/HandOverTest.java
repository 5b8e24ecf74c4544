package io.tallow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.wire.AdminRequest;
import io.tallow.wire.ArchiveState.Phase;
import io.tallow.wire.Archived.Wish;
import io.tallow.wire.Operation;
import io.tallow.wire.Operation.Restore.Ttl;
import io.tallow.wire.StorageRequest;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A hand-over leaves nothing acknowledged out of the archive (S30). */
final class HandOverTest extends SqlStage {
  private static final String REFUSAL = "hands over to another site";

  @TempDir Path root;
  private StageArchive archive;

  @Test
  void itRefusesEverythingAtOnceThroughRestartsUntilItIsCancelled() {
    assertThat(stage.run(new Operation.HandOver()).failure().message()).contains("archive start");
    begin();
    run(days(11, 20));
    assertThat(stage.run(new Operation.HandOver()).failure()).isNull();
    assertThat(countElsewhere()).isEqualTo(20);
    assertThat(stage.run(new Operation.HandOver()).failure()).isNull();
    assertThat(stage.run(new Operation.StopArchive()).failure().message()).contains("--cancel");
    assertRefusals();

    stage.cluster.machines().forEach(each -> stage.killForAWhile(each, Duration.ofSeconds(1)));
    stage.world.runFor(Duration.ofSeconds(20));
    assertRefusals();
    assertThat(count("t")).isEqualTo(20);

    long first = number();
    assertThat(stage.run(new Operation.CancelHandOver(first)).failure()).isNull();
    run(days(21, 21), "ALTER TABLE t ADD m BIGINT");
    assertThat(stage.run(new Operation.HandOver()).failure()).isNull();
    assertThat(stage.run(new Operation.CancelHandOver(first)).failure()).isNotNull();
    assertRefusals();
  }

  private void assertRefusals() {
    List<Supplier<CompletableFuture<TextClient.Answer>>> requests =
        List.of(
            () -> client.write(DATABASE, "t,k=a n=1i"),
            () -> client.write(DATABASE, "fresh n=1i"),
            () -> client.sql(DATABASE, days(30, 30)),
            () -> client.sql(DATABASE, "DELETE FROM t WHERE n = 1"),
            () -> client.sql(DATABASE, "ALTER TABLE t ADD other BIGINT"),
            () -> client.sql(DATABASE, "DROP DATABASE south"));
    for (var request : requests) {
      long began = stage.world.nanoTime();
      TextClient.Answer answer = stage.await(request.get());
      assertThat(answer.error()).as("request %d", requests.indexOf(request)).contains(REFUSAL);
      assertThat(answer.status()).isEqualTo(503);
      assertThat(Duration.ofNanos(stage.world.nanoTime() - began))
          .isLessThan(Duration.ofSeconds(1));
    }
  }

  @Test
  void aBlockThatHasCommittedStoresItsRowsFirst() {
    begin();
    var release = stage.cluster.holdStorageRequests(StorageRequest.Write.class::isInstance);
    var _ =
        client.sql(DATABASE, "ALTER TABLE t ADD m BIGINT; INSERT INTO t VALUES (now(), 'b', 5, 5)");
    stage.until(
        "its commit",
        () ->
            stage.ledger().unfinished().stream()
                .anyMatch(each -> each.step().name().equals("store_rows")));
    stage.await(stage.start(new Operation.HandOver()));
    stage.world.runFor(Duration.ofSeconds(2));
    assertThat(phase()).isEqualTo(Phase.REFUSES_STATEMENTS);
    release.complete(null);
    stage.until("the hand-over", () -> phase() == Phase.COMPLETE);
    assertThat(count("t")).isEqualTo(11);
    assertThat(countElsewhere()).isEqualTo(11);
  }

  @Test
  void itWaitsForTheFolderAndACancellationDoesNot() throws IOException {
    begin();
    Files.move(archive.folder(), root.resolve("away"));
    long id = stage.await(stage.start(new Operation.HandOver())).id();
    stage.world.runFor(Duration.ofMinutes(1));
    assertThat(phase()).isEqualTo(Phase.REFUSES_WRITES_TOO);
    assertThat(stage.run(new Operation.CancelHandOver(number())).failure()).isNull();
    run(days(11, 11));
    stage.until("its end", () -> stage.ledger().result(id) != null);
    assertThat(stage.ledger().result(id).failure().message()).contains("cancelled");

    long next = stage.await(stage.start(new Operation.HandOver())).id();
    stage.world.runFor(Duration.ofSeconds(5));
    stage.await(stage.ask(new AdminRequest.CancelProcedure(next)));
    run(days(12, 12));
  }

  /** As in a replica of the folder that lags. */
  @Test
  void theNextSiteNoticesThatTheLastRoundIsMissing() throws IOException {
    begin();
    archive.awaitRound();
    run(days(11, 20));
    String reply = stage.run(new Operation.HandOver()).subject();
    Wish named = Wish.of(reply.replaceAll(".*\\(history (.*)\\)", "$1"), null, 0);
    Path marker =
        archive.files().stream()
            .filter(file -> file.toString().contains("/chains/"))
            .max(Comparator.naturalOrder())
            .orElseThrow();
    Files.move(marker, root.resolve("late"));
    var second = new SqlStage(new Stage(2)) {};
    var there = new StageArchive(second.stage, archive.folder());
    assertThat(there.tryRestore("copy", DATABASE, named, Ttl.KEEP, true))
        .contains("lacks the marker of round");

    Files.move(root.resolve("late"), marker);
    there.attach("copy", DATABASE, named, Ttl.KEEP);
    assertThat(second.count("copy.t")).isEqualTo(20);
  }

  private void begin() {
    run(tableWithTtl("none"), days(1, 10));
    archive = StageArchive.start(stage, root.resolve("archive"));
  }

  private long countElsewhere() {
    var second = new SqlStage(new Stage(2)) {};
    new StageArchive(second.stage, archive.folder()).attach("copy", DATABASE, null, Ttl.KEEP);
    return second.count("copy.t");
  }

  private long number() {
    return archive.report().handOver().number();
  }

  private Phase phase() {
    return stage.state().archive().handOver().phase();
  }
}
