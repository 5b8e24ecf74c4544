package io.tallow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.model.ErrorCode;
import io.tallow.model.TallowException;
import io.tallow.wire.AdminRequest;
import io.tallow.wire.Operation;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What an operator is told when an archive's folder stops answering. */
final class SilentFolderTest extends SqlStage {
  @TempDir Path root;

  @Test
  void theSearchThatBeginsARestoreNamesTheFolderAndCanBeTriedAgain() {
    var archive = StageArchive.start(stage, root);
    archive.stop();
    var search = new AdminRequest.FindCheckpoint(root.toString(), archive.latest());
    var answers = new CompletableFuture<Void>();
    stage.cluster.machines().forEach(each -> each.holdOutsideUntil(answers));

    assertNamesTheFolder(search);
    answers.complete(null);
    assertThat(stage.await(stage.ask(search)).point().history()).isEqualTo(archive.history());
  }

  @Test
  void soDoesAListing() {
    StageArchive.start(stage, root).stop();
    var listing = new AdminRequest.ListBackups(root.toString());
    var answers = new CompletableFuture<Void>();
    stage.cluster.machines().forEach(each -> each.holdOutsideUntil(answers));

    assertNamesTheFolder(listing);
    answers.complete(null);
    assertThat(stage.await(stage.ask(listing)).histories()).hasSize(1);
  }

  /** It outwaits the two minutes for which a first step bears with a folder that refuses. */
  @Test
  void aWaitingRestoreNamesTheFolderAndGoesOn() {
    var archive = StageArchive.start(stage, root);
    archive.stop();
    var answers = new CompletableFuture<Void>();
    stage.cluster.machines().stream()
        .filter(each -> !each.equals(stage.leader()))
        .forEach(each -> each.holdOutsideUntil(answers));
    var restore =
        new Operation.Restore(
            "copy",
            root.toString(),
            Operation.Restore.Ttl.KEEP,
            0,
            DATABASE,
            archive.latest(),
            false);
    long id = stage.await(stage.start(restore)).id();

    stage.world.runFor(Duration.ofMinutes(3));

    assertThat(stage.await(stage.ask(new AdminRequest.AwaitProcedure(id, 0))).error())
        .isEqualTo("backup folder " + root + ": it was not read within 20 s");
    answers.complete(null);
    stage.until("it ends", () -> stage.ledger().result(id) != null);
    assertThat(stage.ledger().result(id).failure()).isNull();
  }

  /** A gateway waits for this long. */
  private void assertNamesTheFolder(AdminRequest<?> request) {
    var failed = new CompletableFuture<Throwable>();
    stage.cluster.onAnyGateway(router ->
        router
            .ask(request, Duration.ofSeconds(25))
            .whenComplete((_, failure) -> failed.complete(failure)));
    TallowException error = TallowException.of(stage.await(failed));

    assertThat(error).hasMessageContainingAll(root.toString(), "try again");
    assertThat(error.code()).isEqualTo(ErrorCode.UNAVAILABLE);
  }
}
