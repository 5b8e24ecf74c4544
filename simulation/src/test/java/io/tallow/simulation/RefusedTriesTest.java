package io.tallow.simulation;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.coordinator.replica.Entry;
import io.tallow.coordinator.state.Change;
import io.tallow.model.StatementTry;
import io.tallow.simulation.TextClient.Answer;
import io.tallow.wire.Archived.Wish;
import io.tallow.wire.Codec;
import io.tallow.wire.CoordinatorRequest;
import io.tallow.wire.Operation;
import io.tallow.wire.Operation.Restore.Ttl;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A site on 0.6.0 has refused a keyed INSERT after its hand-over, and the next gets the repeat. */
final class RefusedTriesTest extends SqlStage {
  private static final String INSERT = "INSERT INTO t VALUES (now(), 'b', 1)";

  private static final class KeyIsTaken extends RuntimeException {
    private static final long serialVersionUID = 1;
  }

  @TempDir Path root;

  @Test
  void theRepeatRuns() {
    repeatAfter(Duration.ZERO);
  }

  @Test
  @ExpectedToFail(
      value = "a chain begins with a whole catalog, which does not say when a key was taken",
      withExceptions = KeyIsTaken.class)
  void itRunsThoughANewChainHasBegun() {
    repeatAfter(Duration.ofMinutes(11));
  }

  private void repeatAfter(Duration wait) {
    run(tableWithTtl("none"), days(1, 10));
    var archive = StageArchive.start(stage, root.resolve("archive"));
    String reply = stage.run(new Operation.HandOver()).subject();
    Wish named = Wish.of(reply.replaceAll(".*\\(history (.*)\\)", "$1"), null, 0);
    logARefusedTry();
    stage.world.runFor(wait);
    archive.awaitRound();

    var second = new SqlStage(new Stage(2)) {};
    second.run("DROP DATABASE " + DATABASE);
    new StageArchive(second.stage, archive.folder()).attach(DATABASE, DATABASE, named, Ttl.KEEP);
    Answer answer =
        second.client.untilDecided(
            () -> second.client.sql(DATABASE, INSERT, INSERT, () -> completedFuture(null)));

    if (answer.status() == 409) {
      throw new KeyIsTaken();
    }
    assertThat(answer.error()).isEmpty();
    assertThat(second.count("t")).isEqualTo(11);
  }

  /** This release refuses such a try's beginning, so the log gets it in place of another note. */
  private void logARefusedTry() {
    StatementTry begun = StatementTry.begun(1);
    stage.consensus.rewriteEntries(bytes -> withAttempt(bytes, begun));
    note(StatementTry.begun(2).ended(StatementTry.Phase.HARMLESS, ""));
    stage.consensus.rewriteEntries(bytes -> bytes);
    note(begun.ended(StatementTry.Phase.FAILED, "hands over to another site"));
  }

  private void note(StatementTry attempt) {
    stage.await(stage.ask(new CoordinatorRequest.NoteTry(DATABASE, INSERT, attempt, 0)));
  }

  private static byte[] withAttempt(byte[] bytes, StatementTry attempt) {
    Entry entry = Codec.decode(bytes, Entry.class);
    List<Change> changes = new ArrayList<>(entry.changes());
    changes.replaceAll(change ->
        change instanceof Change.StatementTried tried
            ? new Change.StatementTried(tried.key(), attempt)
            : change);
    return Codec.encode(
        new Entry(
            entry.format(),
            entry.sequence(),
            entry.author(),
            changes,
            entry.events(),
            entry.unconfirmedSince(),
            entry.spentKeys(),
            entry.time(),
            entry.wallMillis(),
            entry.cut()));
  }
}
