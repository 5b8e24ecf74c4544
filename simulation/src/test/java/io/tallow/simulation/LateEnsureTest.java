package io.tallow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.model.Database;
import io.tallow.model.SchemaChange;
import io.tallow.wire.Role;
import io.tallow.wire.simulated.Machine;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A write that has had its 503 does not bring back a name that is taken away afterwards. */
final class LateEnsureTest {
  private static final String DATABASE = "south";
  private static final String LINE = "t v=1i,w=1i 1";

  @ParameterizedTest
  @ValueSource(
      strings = {
        "DROP TABLE t",
        "ALTER TABLE t RENAME TO u",
        "ALTER TABLE t DROP COLUMN w",
        "ALTER TABLE t RENAME COLUMN w TO x"
      })
  void itsRequestForATableOrAColumnIsRefused(String removal) {
    Stage stage = new Stage(1);
    stage.stopLoad();
    Machine cutOff = stage.cluster.machines(Role.GATEWAY).getFirst();
    var late = new TextClient(stage.world, stage.cluster, cutOff);
    var prompt =
        new TextClient(stage.world, stage.cluster, stage.cluster.machines(Role.GATEWAY).getLast());
    prompt.decide(null, "CREATE DATABASE south WITH (regions = 1)");
    assertThat(stage.await(late.write(DATABASE, "t v=0i 1")).status()).isEqualTo(204);
    stage.world.links().allowRelays(false);
    for (Machine coordinator : stage.cluster.machines(Role.COORDINATOR)) {
      stage.world.links().impair(cutOff.address(), coordinator.address(), Duration.ofSeconds(8), 0);
    }

    assertThat(stage.await(late.write(DATABASE, LINE)).status()).isEqualTo(503);
    assertThat(stage.await(prompt.write(DATABASE, LINE)).status()).isEqualTo(204);
    assertThat(prompt.decide(DATABASE, removal).error()).isEmpty();
    stage.world.links().repair();
    stage.world.runFor(Duration.ofSeconds(20));

    assertThat(prompt.decide(DATABASE, "SELECT w FROM t").error()).isNotEmpty();
    assertThat(late.untilDecided(() -> late.write(DATABASE, LINE)).status()).isEqualTo(204);
    assertThat(prompt.decide(DATABASE, "SELECT w FROM t").error()).isEmpty();
  }

  /** The index counts changes, so an entry that is in flight does not put the leader's behind. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4})
  void theLastCatalogWithTheTableIsTooOldAlsoBesideOtherEntries(long seed) {
    Stage stage = new Stage(seed);
    long[] seen = {0};
    stage.atCommit(
        () -> {
          if (stage.schema("other") == null) {
            return true;
          }
          seen[0] = stage.state().index();
          return false;
        },
        () -> {});
    for (int i = 0; i < 200; i++) {
      var unrelated = new SchemaChange.CreateDatabase("d" + i, Database.Options.DEFAULT, false);
      stage.world.schedule(Duration.ofNanos(i * 250_000L), () -> stage.change(unrelated));
    }
    stage.await(
        stage.change(new SchemaChange.DropTable(Stage.DATABASE, "other", false, false, false)));

    var late =
        stage.change(
            new SchemaChange.EnsureTable(
                Stage.DATABASE, "other", List.of(Stage.field("v")), null, seen[0]));
    stage.until("the answer", late::isDone);

    assertThat(seen[0]).isPositive();
    assertThat(late).isCompletedExceptionally();
    assertThat(stage.schema("other")).isNull();
  }
}
