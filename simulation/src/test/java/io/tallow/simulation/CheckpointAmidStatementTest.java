package io.tallow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.wire.Operation;
import io.tallow.wire.Reports;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Backups begin one after another all through a statement of each kind. Each must restore all that
 * a client saw before the statement, or all that it saw afterwards (S26).
 */
final class CheckpointAmidStatementTest {
  private static final int BACKUPS = 10;

  /** A line's new column or table is a change of its own, and a dropped database has no backup. */
  private static final List<String> STATEMENTS =
      SampleDatabase.STATEMENTS.stream()
          .filter(text ->
              !text.matches("fresh,.*|DROP DATABASE.*")
                  && !text.equals(SampleDatabase.LINE_WITH_NEW_FIELD))
          .toList();

  @TempDir Path folders;

  @Test
  void aBackupHoldsAllOfAStatementOrNothing() {
    int rounds = Integer.getInteger("tallow.rounds", 1);
    assertThat(
            SimulationTest.failuresOf(
                LongStream.range(0, (long) rounds * STATEMENTS.size()), this::check))
        .isEmpty();
  }

  private int check(long seed) {
    String statement = STATEMENTS.get((int) (seed % STATEMENTS.size()));
    var stage = new Stage(seed);
    stage.stopLoad();
    var client = new TextClient(stage.world, stage.cluster);
    var trial = new SampleDatabase(stage.world, client, "trial");
    long began = stage.world.nanoTime();
    stage.await(trial.send(client, statement));
    Duration gap = Duration.ofNanos((stage.world.nanoTime() - began) / (BACKUPS - 2));

    var database = new SampleDatabase(stage.world, client, "source");
    List<String> before = database.contents(client);
    List<CompletableFuture<Reports.Procedure>> backups = new ArrayList<>();
    for (int i = 0; i < BACKUPS; i++) {
      var backup = new Operation.Backup("source", folder(seed, i));
      stage.world.schedule(gap.multipliedBy(i), () -> backups.add(stage.start(backup)));
    }
    stage.until("the first checkpoint", () -> stage.isAt("backup", "copy"));
    stage.await(database.send(client, statement));
    stage.until("the backups", () -> stage.results("backup").size() == BACKUPS);
    List<String> after = database.contents(client);

    Set<List<String>> held = new HashSet<>();
    for (int i = 0; i < BACKUPS; i++) {
      var restore = new Operation.Restore("copy" + i, folder(seed, i), null);
      assertThat(stage.run(restore).failure()).as(statement).isNull();
      held.add(database.restoredAs("copy" + i).contents(client));
    }
    assertThat(held).as(statement).isSubsetOf(Set.copyOf(List.of(before, after)));
    return held.size();
  }

  private String folder(long seed, int backup) {
    return folders.resolve(seed + "-" + backup).toString();
  }
}
