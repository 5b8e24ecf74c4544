package io.tallow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.wire.simulated.Machine;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The disk nodes stop coordinators that have all gone back, which no peer can notice (S15). */
final class OldCatalogTest extends SqlStage {
  @Test
  void coordinatorsThatAllHaveOldDisksDoNotDenyALaterTable() throws IOException {
    Runnable loseLaterEntries = stage.consensus.rollBackLater();
    run("CREATE TABLE later (id BIGINT PRIMARY KEY)", "INSERT INTO later VALUES (1)");
    awaitUpkeep();

    List<Machine> all = stage.cluster.machines();
    all.forEach(Machine::kill);
    // The catalog goes back, which the usual checks would report.
    stage.consensus.afterEachCommit(() -> {});
    loseLaterEntries.run();
    all.forEach(stage.cluster::bootIfDown);
    awaitUpkeep();

    assertThat(stage.await(client.sql(DATABASE, "SELECT id FROM later")).status()).isEqualTo(503);
    assertThat(stage.leader().volume().list("")).contains("outdated");
  }
}
