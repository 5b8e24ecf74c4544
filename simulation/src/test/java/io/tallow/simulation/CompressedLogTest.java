package io.tallow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.wire.CoordinatorRequest.BeginRewrite;
import io.tallow.wire.DiskRequest.AppendEntries;
import io.tallow.wire.Role;
import io.tallow.wire.simulated.Machine;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** Large batches are logged compressed, so one page of a replay can hold many pages of rows. */
final class CompressedLogTest {
  private static final String DATABASE = "south";
  private static final int ROWS = 100;
  private static final int ROW_BYTES = 60_000;

  private final Stage stage = new Stage(1);
  private final TextClient client = new TextClient(stage.world, stage.cluster);
  private long loggedBytes;

  @Test
  void aReplayGivesAllTheRowsOfAPageThatIsAppliedInParts() {
    stage.stopLoad();
    client.decide(null, "CREATE DATABASE south WITH (regions = 1)");
    stage.cluster.dropStorageCalls((_, request) -> request instanceof BeginRewrite);
    stage
        .world
        .links()
        .observeWith((_, request, _, _) -> {
          if (request instanceof AppendEntries append) {
            append.entries().forEach(entry -> loggedBytes += entry.length);
          }
        });
    for (int row = 0; row < ROWS; row++) {
      String line = "t s=\"%s\" %d".formatted("x".repeat(ROW_BYTES), row);
      assertThat(client.untilDecided(() -> client.write(DATABASE, line)).error()).isEmpty();
    }
    assertThat(loggedBytes).isLessThan(ROWS * ROW_BYTES / 10);

    stage.cluster.machines(Role.STORAGE).forEach(Machine::kill);
    stage.cluster.machines(Role.STORAGE).forEach(stage.cluster::bootIfDown);
    stage.world.runFor(Duration.ofSeconds(5));
    var rows = client.decide(DATABASE, "SELECT sum(length(s))::bigint FROM t").rows();
    assertThat(rows.integer(0, 0)).isEqualTo(ROWS * ROW_BYTES);
  }
}
