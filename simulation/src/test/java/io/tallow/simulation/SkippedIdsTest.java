package io.tallow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.simulation.TextClient.Answer;
import io.tallow.wire.Role;
import io.tallow.wire.simulated.Machine;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** After an accepted loss, nothing is numbered twice (S15). */
final class SkippedIdsTest {
  private static final String DATABASE = "south";

  /** Each refused start commits a little, and several can pass the stamp of the lost history. */
  @ParameterizedTest(name = "one coordinator: {0}")
  @ValueSource(booleans = {true, false})
  void idsSkipThoughARefusedStartHasPassedTheDisksStamps(boolean alone) throws IOException {
    var stage =
        new Stage(1, Duration.ofSeconds(2), alone ? SimulatedCluster::keepOneCoordinator : _ -> {});
    var client = new TextClient(stage.world, stage.cluster);
    List<Machine> coordinators = stage.cluster.machines(Role.COORDINATOR);
    List<Machine> disks = stage.cluster.machines(Role.DISK);
    assertThat(coordinators).hasSize(alone ? 1 : 3);
    stage.stopLoad();
    client.decide(null, "CREATE DATABASE south WITH (regions = 1)");
    assertThat(client.untilDecided(() -> client.write(DATABASE, "t v=1i 1")).error()).isEmpty();
    stage.world.runFor(Duration.ofSeconds(5));
    Runnable loseLaterEntries = stage.consensus.rollBackLater();
    assertThat(client.decide(DATABASE, "CREATE TABLE lost (id BIGINT PRIMARY KEY)").error())
        .isEmpty();
    stage.world.runFor(Duration.ofSeconds(5));
    long lostId = stage.state().nextId();
    long lostIndex = stage.state().index();

    stage.acceptLoss(coordinators, loseLaterEntries);
    disks.subList(2, 4).forEach(Machine::kill);
    for (int start = 1; start == 1 || stage.state().index() <= lostIndex; start++) {
      assertThat(start).as("starts until the stamp is passed").isLessThan(20);
      int refusals = stage.cluster.refusals.size();
      assertThat(
              stage.world.runUntil(
                  () -> stage.cluster.refusals.size() > refusals, Duration.ofMinutes(1)))
          .isTrue();
      coordinators.forEach(Machine::kill);
      coordinators.forEach(stage.cluster::bootIfDown);
      disks.subList(0, 2).forEach(disk -> stage.killForAWhile(disk, Duration.ZERO));
    }
    assertThat(stage.state().nextId()).as("nothing is skipped yet").isLessThan(1_000_000);

    disks.forEach(stage.cluster::bootIfDown);

    Answer answer = client.decide(DATABASE, "SELECT v FROM t");
    assertThat(answer.error()).isEmpty();
    assertThat(answer.rows().rows()).hasToString("[[1]]");
    assertThat(stage.state().nextId()).isGreaterThan(lostId + 999_000);
    assertThat(stage.state().index()).isGreaterThan(lostIndex + 999_000);
  }
}
