package io.tallow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.disk.DiskSettings;
import io.tallow.wire.CoordinatorRequest.BeginRewrite;
import io.tallow.wire.Role;
import io.tallow.wire.simulated.Machine;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Logs stay within the room that the disks have, though far more than that is written. */
final class LogRoomTest {
  private static final String DATABASE = "south";
  private static final long RESERVE = DiskSettings.SMALL.reserveBytes();
  private static final long ROOM = 3 << 20;

  /** Too few to be compressed in the log. */
  private static final int ROW_BYTES = 16_000;

  private static final int ROWS_THAT_FILL_THE_ROOM = (int) (ROOM / ROW_BYTES);

  private final Stage stage = new Stage(1, Duration.ofMinutes(3));
  private final TextClient client = new TextClient(stage.world, stage.cluster);
  private final List<Machine> disks = stage.cluster.machines(Role.DISK);
  private long leastFree = Long.MAX_VALUE;
  private int stored;

  @BeforeEach
  void leaveAQuietRowInEveryLog() {
    stage.stopLoad();
    client.decide(DATABASE, "CREATE DATABASE south WITH (regions = 1)");
    client.decide(DATABASE, "CREATE TABLE busy (time TIMESTAMP, s TEXT, PRIMARY KEY (time))");
    disks.forEach(disk -> disk.volume().setCapacity(RESERVE + ROOM));
  }

  @Test
  void quietRegionsFlushBeforeABusyOneFillsTheDisks() {
    assertThat(writeUntilRefused(3 * ROWS_THAT_FILL_THE_ROOM)).isFalse();
    assertThat(leastFree).isGreaterThan(RESERVE);
  }

  @Test
  void writersWaitForFlushesThatAreBehindAndQueriesGoOn() {
    CompletableFuture<Void> flushes =
        stage.cluster.holdStorageCalls((_, request) -> request instanceof BeginRewrite);

    assertThat(writeUntilRefused(ROWS_THAT_FILL_THE_ROOM)).isTrue();
    assertThat(stored).isGreaterThan(ROWS_THAT_FILL_THE_ROOM / 2);
    assertThat(leastFree).isGreaterThan(RESERVE);
    assertThat(stage.await(client.sql(DATABASE, "SELECT count(*) FROM busy")).rows().integer(0, 0))
        .isEqualTo(stored);

    flushes.complete(null);
    stage.world.runFor(Duration.ofSeconds(10));
    assertThat(writeUntilRefused(ROWS_THAT_FILL_THE_ROOM)).isFalse();
  }

  @Test
  void aLogThatCannotBeTrimmedHoldsNoOtherWriterBack() {
    Machine owner = ownerOfTheBusyTable();
    stage.cluster.holdStorageCalls(
        (node, request) -> !node.equals(owner) && request instanceof BeginRewrite);

    assertThat(writeUntilRefused(2 * ROWS_THAT_FILL_THE_ROOM)).isFalse();
  }

  @Test
  void oneSmallDiskHoldsNoWriterBack() {
    disks.stream().skip(1).forEach(disk -> disk.volume().setCapacity(100 * ROOM));
    stage.cluster.holdStorageCalls((_, request) -> request instanceof BeginRewrite);

    assertThat(writeUntilRefused(2 * ROWS_THAT_FILL_THE_ROOM)).isFalse();
  }

  private Machine ownerOfTheBusyTable() {
    var catalog = stage.state().catalog();
    long id = catalog.findTable(catalog.database(DATABASE).id(), "busy").id();
    return stage.owner(stage.state().regions().ofTable(id).getFirst());
  }

  /** Returns whether one of the rows was refused. */
  private boolean writeUntilRefused(int rows) {
    for (int row = 0; row < rows; row++) {
      String line = "busy s=\"%s\" %d".formatted("x".repeat(ROW_BYTES), stored);
      int status = stage.await(client.write(DATABASE, line)).status();
      disks.forEach(disk -> leastFree = Math.min(leastFree, disk.volume().freeBytes()));
      if (status != 204) {
        assertThat(status).isEqualTo(503);
        return true;
      }
      stored++;
      stage.world.runFor(Duration.ofMillis(80));
    }
    return false;
  }
}
