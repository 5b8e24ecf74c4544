package io.tallow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.coordinator.procedures.MoveGroup;
import io.tallow.coordinator.procedures.Task;
import io.tallow.coordinator.state.Region;
import io.tallow.model.SchemaChange;
import io.tallow.procedure.Procedure;
import io.tallow.procedure.Result;
import io.tallow.wire.simulated.Machine;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Regions go back to a restarted node in groups, under checked writes and queries. */
final class MoveGroupTest {
  private static final Duration DOWN_TIME = Duration.ofSeconds(4);

  enum Fault {
    CRASH_LEADER,
    KILL_OWNER,
    PAUSE_OWNER,
    KILL_TARGET,
    DROP_TABLE
  }

  @Test
  void fewProceduresBringAllBackAndTheirLastOwnersBecomeHeirs() {
    Stage stage = new Stage(1);
    List<Region> away = loseAndRestartAnOwner(stage, 160);
    stage.until("all are back", () -> stage.state().regions().awayFrom(stage.firstOwner).isEmpty());
    stage.world.runFor(Duration.ofSeconds(2));

    assertThat(stage.results("move_region")).isEmpty();
    assertThat(stage.results(MoveGroup.TYPE)).hasSizeBetween(1, away.size() / 3);
    // Each table's first region is in one group with the others, which share an heir.
    assertThat(away)
        .filteredOn(region -> region.range().first() != Long.MIN_VALUE)
        .allMatch(region -> stage.now(region).heir() == region.lease());
    stage.settle();
  }

  @ParameterizedTest
  @EnumSource
  void aGroupSurvivesAFaultAfterEveryEntry(Fault fault) {
    int entries = 0;
    while (entries < 6 && strikeAfter(entries, fault)) {
      entries++;
    }
    assertThat(entries).isGreaterThan(1);
  }

  /** Returns false if the groups had all finished before that many entries. */
  private static boolean strikeAfter(int entries, Fault fault) {
    Stage stage = new Stage(entries);
    loseAndRestartAnOwner(stage, 40);
    int[] seen = {0};
    long[] struck = {0};
    Machine[] owner = {null};
    stage.atCommit(
        () -> {
          Optional<Procedure<Task>> group = groupOfSeveral(stage);
          if (group.isPresent() && group.get().step() instanceof MoveGroup.WarmUp step) {
            owner[0] = stage.world.machine(stage.state().leases().get(step.owner()).node().name());
          }
          return group.isPresent() && seen[0]++ == entries;
        },
        () -> {
          struck[0] = groupOfSeveral(stage).orElseThrow().id();
          strike(stage, fault, owner[0]);
        });
    stage.world.runFor(DOWN_TIME.multipliedBy(3));
    if (struck[0] == 0) {
      return false;
    }
    stage.settle();
    Result result = stage.ledger().result(struck[0]);
    assertThat(result.failure()).as("%s after %d entries", fault, entries).isNull();
    return true;
  }

  private static Optional<Procedure<Task>> groupOfSeveral(Stage stage) {
    return stage.ledger().unfinished().stream()
        .filter(each ->
            switch (each.step()) {
              case MoveGroup.WarmUp step -> step.regionIds().size() > 1;
              case MoveGroup.AwaitOpen step -> step.regionIds().size() > 1;
              default -> false;
            })
        .findFirst();
  }

  private static void strike(Stage stage, Fault fault, Machine owner) {
    switch (fault) {
      case CRASH_LEADER -> stage.killForAWhile(stage.leader(), DOWN_TIME);
      case KILL_OWNER -> stage.killForAWhile(owner, DOWN_TIME);
      case PAUSE_OWNER -> {
        owner.pause();
        stage.world.schedule(DOWN_TIME, owner::resume);
      }
      case KILL_TARGET -> stage.killForAWhile(stage.world.machine(stage.firstOwner), DOWN_TIME);
      case DROP_TABLE -> stage.change(new SchemaChange.DropTable(Stage.DATABASE, "many", false));
    }
  }

  /** Returns its regions as they are on their new owners. */
  private static List<Region> loseAndRestartAnOwner(Stage stage, int regions) {
    stage.await(stage.change(Stage.createTable("many", regions)));
    Machine owner = stage.world.machine(stage.firstOwner);
    owner.kill();
    stage.world.runFor(Duration.ofSeconds(3));
    stage.cluster.bootIfDown(owner);
    return stage.state().regions().awayFrom(stage.firstOwner);
  }
}
