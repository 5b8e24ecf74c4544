package io.tallow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.model.version.VersionRange;
import io.tallow.wire.AdminRequest;
import io.tallow.wire.Role;
import io.tallow.wire.simulated.Machine;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** An older storage node cannot read a longest gap, and an older gateway no view that has one. */
final class MaxGapVersionsTest extends SqlStage {
  private static final VersionRange THIS = VersionRange.OF_THIS_BUILD;
  private static final VersionRange LAST = new VersionRange(THIS.oldest(), THIS.oldest());
  private static final String AREA =
      "SELECT integral(n, time, INTERVAL '1 s', 'locf'%s)::bigint FROM t WHERE time < to_timestamp(10)";
  private static final String WITH_GAP = AREA.formatted(", max_gap => '3 s'");

  MaxGapVersionsTest() {
    super(
        new Stage(
            1, null, cluster -> cluster.machines().forEach(each -> cluster.install(each, LAST))));
  }

  @Test
  void itIsRefusedUntilTheVersionIsOnAndThenByNoGateway() {
    run(tableWithTtl("none"), "INSERT INTO t VALUES (to_timestamp(0), 'a', 5)");
    for (Machine machine : stage.cluster.machines()) {
      stage.cluster.restartAs(machine, THIS);
      stage.world.runFor(Duration.ofSeconds(2));
    }
    assertThat(rows(AREA.formatted(""))).containsExactly(List.of(50L));
    for (String statement :
        List.of(WITH_GAP, "SELECT coverage(n, time) FROM t", "CREATE VIEW v AS " + WITH_GAP)) {
      assertThat(errorOf(statement)).contains("needs a later cluster version");
    }

    Machine laggard = stage.cluster.machines(Role.GATEWAY).getLast();
    stage.world.links().allowRelays(false);
    for (Machine coordinator : stage.cluster.machines(Role.COORDINATOR)) {
      stage
          .world
          .links()
          .impair(coordinator.address(), laggard.address(), Duration.ofMillis(300), 0);
    }
    stage.await(stage.ask(new AdminRequest.RaiseVersion(THIS.newest())));
    var answer = new TextClient(stage.world, stage.cluster, laggard).decide(DATABASE, WITH_GAP);
    assertThat(answer.error()).isEmpty();
    assertThat(answer.rows().rows()).containsExactly(List.of(15L));
  }
}
