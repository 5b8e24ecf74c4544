package io.tallow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.wire.Operation;
import io.tallow.wire.Role;
import io.tallow.wire.simulated.Machine;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * A client writes one row, waits for the reply, and writes another, just after a checkpoint (S26).
 */
final class CheckpointOrderTest extends SqlStage {
  private static final String ONLY_THE_SECOND = "[[0, 1]]";

  @TempDir Path folder;

  @Test
  void throughOneGatewayItNeverHoldsOnlyTheSecond() {
    assertThat(rowsInBackup(false)).isNotEqualTo(ONLY_THE_SECOND);
  }

  @Test
  @ExpectedToFail("no message carries the stamp from one gateway to the other")
  void throughTwoGatewaysItNeverHoldsOnlyTheSecond() {
    assertThat(rowsInBackup(true)).isNotEqualTo(ONLY_THE_SECOND);
  }

  private String rowsInBackup(boolean changesGateway) {
    Machine aware = ownerOfNew("a", "storage-1");
    Machine unaware = ownerOfNew("b", "storage-2");
    Machine first = stage.cluster.machines(Role.GATEWAY).getFirst();
    Machine second = changesGateway ? stage.cluster.machines(Role.GATEWAY).getLast() : first;
    stage.world.runFor(Duration.ofSeconds(3));

    long backup = stage.await(stage.start(new Operation.Backup(DATABASE, folder.toString()))).id();
    stage.until("the copy", () -> stage.isAt("backup", "copy"));
    for (Machine late : changesGateway ? List.of(unaware, second) : List.of(unaware)) {
      stage.cluster.machines().stream()
          .filter(other -> !other.equals(unaware) && !other.equals(second))
          .filter(other -> !stage.cluster.machines(Role.DISK).contains(other))
          .forEach(other ->
              stage
                  .world
                  .links()
                  .impair(other.address(), late.address(), Duration.ofMillis(200), 0));
    }
    long before = stage.state().index();
    stage.until("the checkpoint", () -> aware.stamp().index() > before);
    assertThat(
            stage
                .await(new TextClient(stage.world, stage.cluster, first).write(DATABASE, "a n=1i"))
                .error())
        .isEmpty();
    assertThat(
            stage
                .await(new TextClient(stage.world, stage.cluster, second).write(DATABASE, "b n=1i"))
                .error())
        .isEmpty();
    stage.world.links().repair();
    stage.until("the backup", () -> stage.ledger().result(backup) != null);
    assertThat(stage.run(new Operation.Restore("copy", folder.toString(), null)).failure())
        .isNull();
    return rows("SELECT (SELECT count(*) FROM copy.a), count(*) FROM copy.b").toString();
  }

  private Machine ownerOfNew(String table, String node) {
    run(
        "CREATE TABLE %s (time TIMESTAMPTZ PRIMARY KEY, n BIGINT) WITH (regions = 1)"
            .formatted(table));
    long region =
        (Long)
            rows("SELECT region_id FROM system.regions WHERE table_name = '" + table + "'")
                .getFirst()
                .getFirst();
    stage.run(new Operation.MoveRegion(region, node));
    return stage.world.machine(node);
  }
}
