package io.tallow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.model.version.VersionRange;
import io.tallow.wire.AdminRequest;
import io.tallow.wire.simulated.Machine;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** An older storage node would take the end of a series for a NaN. */
final class StaleMarkerVersionsTest extends SqlStage {
  private static final VersionRange THIS = VersionRange.OF_THIS_BUILD;
  private static final VersionRange LAST = new VersionRange(THIS.oldest(), 6);

  StaleMarkerVersionsTest() {
    super(
        new Stage(
            1, null, cluster -> cluster.machines().forEach(each -> cluster.install(each, LAST))));
  }

  @Test
  void aMarkerEndsItsSeriesOnceTheVersionIsOnAlsoForAKeptPlan() {
    String area =
        "SELECT integral(value, time, INTERVAL '1 s', 'locf')::int FROM up WHERE time < to_timestamp(10)";
    run(
        "CREATE TABLE up (time TIMESTAMPTZ PRIMARY KEY, value DOUBLE PRECISION)",
        "INSERT INTO up VALUES (to_timestamp(0), 1), (to_timestamp(3), NULL)");
    for (Machine machine : stage.cluster.machines()) {
      stage.cluster.restartAs(machine, THIS);
      stage.world.runFor(Duration.ofSeconds(2));
    }
    for (int turn = 0; turn < 4; turn++) {
      assertThat(rows(area)).hasToString("[[10]]");
    }
    stage.await(stage.ask(new AdminRequest.RaiseVersion(THIS.newest())));
    stage.world.runFor(Duration.ofSeconds(2));
    for (int turn = 0; turn < 4; turn++) {
      assertThat(rows(area)).hasToString("[[3]]");
    }
  }
}
