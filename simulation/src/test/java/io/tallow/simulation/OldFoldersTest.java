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

/** All coordinators start, and their first leader is gone before any disk node has reported. */
final class OldFoldersTest {
  private Stage stage;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theNextLeaderFindsThatTheFoldersAreOld(boolean alone) {
    start(alone);
    Runnable loseLaterEntries = stage.consensus.rollBackLater();
    stage.await(stage.change(newDatabase("lost")));
    stage.world.runFor(Duration.ofSeconds(4));
    coordinators().forEach(Machine::kill);
    // The catalog goes back, which the usual checks would report.
    stage.consensus.afterEachCommit(() -> {});
    loseLaterEntries.run();

    replaceTheFirstLeaderUnconfirmed();
    var change = stage.change(newDatabase("south"));
    stage.world.runFor(Duration.ofSeconds(5));
    assertThat(change).isNotDone();

    stage.cluster.machines(Role.DISK).forEach(Machine::resume);
    stage.world.runFor(Duration.ofSeconds(10));
    assertThat(change).isNotDone();
    assertThat(stage.leader().volume().paths()).contains("outdated");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void orThatTheyAreCurrent(boolean alone) {
    start(alone);
    coordinators().forEach(Machine::kill);

    replaceTheFirstLeaderUnconfirmed();
    stage.cluster.machines(Role.DISK).forEach(Machine::resume);
    stage.await(stage.change(newDatabase("south")));
    stage.world.runFor(Duration.ofSeconds(4));
    stage.killForAWhile(stage.leader(), Duration.ofSeconds(2));

    stage.await(stage.change(newDatabase("west")));
    stage.settle();
  }

  private void start(boolean alone) {
    stage =
        new Stage(1, Duration.ofMinutes(3), alone ? SimulatedCluster::keepOneCoordinator : _ -> {});
    stage.stopLoad();
  }

  private void replaceTheFirstLeaderUnconfirmed() {
    stage.cluster.machines(Role.DISK).forEach(Machine::pause);
    stage.world.runFor(Duration.ofSeconds(1));
    coordinators().forEach(stage.cluster::bootIfDown);
    stage.world.runFor(Duration.ofSeconds(3));
    stage.killForAWhile(stage.leader(), Duration.ofSeconds(2));
    stage.world.runFor(Duration.ofSeconds(4));
  }

  private List<Machine> coordinators() {
    return stage.cluster.machines(Role.COORDINATOR);
  }

  private static SchemaChange newDatabase(String name) {
    return new SchemaChange.CreateDatabase(name, Database.Options.DEFAULT, false);
  }
}
