package io.tallow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.wire.Role;
import io.tallow.wire.simulated.Machine;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** A ROLLBACK never claims to have undone a change whose fate is unknown. */
final class DoubtInABlockTest extends SqlStage {
  @Test
  void aRollbackAfterAChangeOfUnknownFateIsRefused() {
    run(tableWithTtl("none"), "INSERT INTO t VALUES (now(), 'a', 1)");
    Machine gateway = stage.cluster.machines(Role.GATEWAY).getFirst();
    var connection = new TextClient(stage.world, stage.cluster, gateway).connect(DATABASE);
    assertThat(connection.apply("SELECT n FROM t").error()).isEmpty();
    assertThat(connection.apply("BEGIN").error()).isEmpty();
    stage.world.links().allowRelays(false);
    for (Machine owner : stage.cluster.machines(Role.STORAGE)) {
      stage.world.links().cut(owner.address(), gateway.address());
    }

    assertThat(connection.apply("INSERT INTO t VALUES (now(), 'b', 2)").succeeded()).isFalse();
    stage.world.links().heal();
    stage.world.runFor(Duration.ofSeconds(5));

    assertThat(count("t")).isEqualTo(2);
    assertThat(connection.apply("ROLLBACK").error())
        .contains("1 failed statement may have taken effect");
  }
}
