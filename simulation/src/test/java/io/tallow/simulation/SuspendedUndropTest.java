package io.tallow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.simulation.TextClient.Answer;
import io.tallow.wire.AdminRequest;
import io.tallow.wire.RegionSpec;
import io.tallow.wire.Role;
import io.tallow.wire.simulated.Machine;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** An operator may stop an UNDROP that has had its table's regions released. The table serves. */
final class SuspendedUndropTest {
  private static final String DATABASE = "south";
  private static final String COUNT = "SELECT count(*) FROM t";

  private final Stage stage = new Stage(1);
  private final TextClient client = new TextClient(stage.world, stage.cluster);
  private final long undrop;

  /** Slow owners keep the procedure at its swap until the operator's request has arrived. */
  SuspendedUndropTest() {
    stage.stopLoad();
    client.decide(null, "CREATE DATABASE south WITH (regions = 4)");
    stage.await(client.write(DATABASE, "t,farm=a n=1i 1"));
    client.decide(DATABASE, "TRUNCATE t");
    stage.world.runFor(Duration.ofSeconds(2));
    for (Machine owner : stage.cluster.machines(Role.STORAGE)) {
      stage
          .world
          .links()
          .impair(owner.address(), stage.leader().address(), Duration.ofMillis(100), 0);
    }
    client.sql(DATABASE, "UNDROP TABLE t");
    stage.until(
        "regions are being released",
        () ->
            stage.isAt("undrop_table", "swap")
                && stage.state().regions().all().stream()
                    .anyMatch(region ->
                        !region.hidden() && region.tenure().goal() == RegionSpec.Goal.RELEASE));
    undrop = stage.running("undrop_table").id();
  }

  @Test
  void whileItIsSuspended() {
    stage.await(stage.ask(new AdminRequest.SuspendProcedure(undrop, true)));
    assertThat(count()).isZero();
    assertThat(stage.isAt("undrop_table", "swap")).isTrue();

    stage.await(stage.ask(new AdminRequest.SuspendProcedure(undrop, false)));
    stage.settle();
    assertThat(count()).isOne();
  }

  @Test
  void whileRollbacksAreHeld() {
    stage.hold("rollback", true);
    stage.await(stage.ask(new AdminRequest.CancelProcedure(undrop)));
    assertThat(count()).isZero();
  }

  private long count() {
    stage.world.runFor(Duration.ofSeconds(5));
    Answer answer = stage.await(client.sql(DATABASE, COUNT));
    assertThat(answer.error()).isEmpty();
    return answer.rows().integer(0, 0);
  }
}
