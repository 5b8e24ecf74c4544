package io.tallow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.wire.Archived.Wish;
import io.tallow.wire.Operation.Restore.Ttl;
import io.tallow.wire.RecordedChange;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * For a statement of each kind, the archive restores what was there before it and after it (S27).
 */
final class ArchiveAmidStatementTest {
  private static final List<String> STATEMENTS = SampleDatabase.STATEMENTS;

  @TempDir Path folders;

  @Test
  void aStatementIsUndoneByItsTimeOrByItsProcedure() {
    assertThat(SimulationTest.failuresOf(LongStream.range(0, STATEMENTS.size()), this::check))
        .isEmpty();
  }

  private int check(long seed) {
    String statement = STATEMENTS.get((int) seed);
    var stage = new Stage(seed);
    stage.stopLoad();
    var client = new TextClient(stage.world, stage.cluster);
    var archive = StageArchive.start(stage, folders.resolve("seed" + seed));
    var database = new SampleDatabase(stage.world, client, "source");
    List<String> before = database.contents(client);
    Wish earlier = archive.moment();
    Set<RecordedChange> known = Set.copyOf(stage.state().history().all());
    stage.await(database.send(client, statement));
    OptionalLong procedure =
        stage.state().history().all().stream()
            .filter(change -> !known.contains(change))
            .mapToLong(RecordedChange::procedureId)
            .findFirst();
    List<String> after = database.contents(client);
    Wish later = archive.moment();

    Map<Wish, List<String>> expected = new LinkedHashMap<>();
    expected.put(earlier, before);
    procedure.ifPresent(id -> expected.put(new Wish(null, null, id), before));
    if (!after.isEmpty()) {
      expected.put(later, after);
    }
    int copies = 0;
    for (var each : expected.entrySet()) {
      String copy = "copy" + copies++;
      assertThat(archive.tryRestore(copy, "source", each.getKey(), Ttl.KEEP))
          .as(statement)
          .isEmpty();
      assertThat(database.restoredAs(copy).contents(client))
          .as("%s of «%s»", each.getKey(), statement)
          .isEqualTo(each.getValue());
    }
    return copies;
  }
}
