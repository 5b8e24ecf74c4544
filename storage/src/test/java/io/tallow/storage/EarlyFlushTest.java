package io.tallow.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.model.KeyRange;
import io.tallow.model.TableSchema;
import io.tallow.model.batch.RowBatchWriter;
import io.tallow.model.batch.RowBuilder;
import io.tallow.wire.CoordinatorRequest.BeginRewrite;
import io.tallow.wire.CoordinatorRequest.CommitManifest;
import io.tallow.wire.CoordinatorRequest.TrimLog;
import io.tallow.wire.LogPressure;
import io.tallow.wire.LogSpan;
import io.tallow.wire.Placement;
import io.tallow.wire.RegionSpec;
import io.tallow.wire.StorageRequest;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Which regions flush before their age, when a node's log grows long. */
final class EarlyFlushTest {
  private static final TableSchema SCHEMA = Bench.schema(1);

  private final Bench bench = new Bench(1L << 32);

  @Test
  void aBurstLeavesAQuietRegionAloneForAQuarterOfItsAge() {
    write(1, 1);
    write(2, 200);
    bench.pressure = new LogPressure(1, 0, false);
    assertThat(flushedWithinSeconds(22)).containsExactly(2L);
    assertThat(flushedWithinSeconds(40)).containsExactly(1L, 2L);
  }

  @Test
  void disksThatAreShortOfRoomGetTheFlushesThatTheyNeedAtOnceAndNoOthers() {
    write(1, 1);
    write(2, 3);
    bench.pressure = new LogPressure(2, 1, false);

    assertThat(flushedWithinSeconds(2)).containsExactly(1L);
    assertThat(bench.asked(TrimLog.class)).contains(new TrimLog(bench.lease, 1));
  }

  @Test
  void onlyFlushesThatNothingWaitsForMayWaitToShareARaftEntry() {
    write(1, 1);
    write(2, 1);
    bench.pressure = new LogPressure(1, 1, false);

    assertThat(flushedWithinSeconds(220)).containsExactly(1L, 2L);
    assertThat(bench.asked(BeginRewrite.class))
        .map(BeginRewrite::unhurried)
        .containsExactly(false, true);
    assertThat(bench.asked(CommitManifest.class))
        .map(CommitManifest::unhurried)
        .containsExactly(false, true);
  }

  @Test
  void disksThatAreShortOfRoomAlsoGetRidOfEarlierOwnersLogs() {
    write(1, 1);
    bench.replay = List.of(new LogSpan(0, 0, 1, List.of()));
    write(2, 0);
    bench.pressure = new LogPressure(1, 1, false);

    assertThat(flushedWithinSeconds(2)).containsExactly(1L, 2L);
  }

  @Test
  void theLongestTailsFlushUntilTheRestAreQuickToReplay() {
    write(1, 18);
    write(2, 25);
    write(3, 20);
    assertThat(flushedWithinSeconds(22)).containsExactly(2L);
    assertThat(flushedWithinSeconds(8)).containsExactly(2L);
  }

  @Test
  void whenFlushesAreBehindTheRegionThatHasWaitedLongestGoesFirst() {
    write(1, 1);
    write(2, 3);
    write(3, 2);
    bench.world.machine("storage").pause();
    bench.world.runFor(Duration.ofMinutes(4));
    bench.world.machine("storage").resume();

    assertThat(flushedWithinSeconds(10)).hasSize(3);
    assertThat(bench.asked(CommitManifest.class).getFirst().regionId()).isEqualTo(1);
  }

  private List<Long> flushedWithinSeconds(int seconds) {
    bench.world.runFor(Duration.ofSeconds(seconds));
    return bench.asked(CommitManifest.class).stream()
        .map(CommitManifest::regionId)
        .distinct()
        .sorted()
        .toList();
  }

  private void write(long region, int megabytes) {
    var spec =
        new RegionSpec(
            region,
            1,
            10,
            RegionSpec.Goal.SERVE,
            KeyRange.ALL,
            SCHEMA,
            RegionSpec.Mark.NONE,
            new Placement(1, List.of()),
            null,
            bench.replay,
            null);
    bench.world.await(
        bench.send(
            new StorageRequest.ApplyRegions(bench.lease, List.of(spec), List.of(), List.of())));
    RowBuilder row = new RowBuilder();
    row.textField(2, "x".repeat(1 << 15));
    RowBatchWriter rows = new RowBatchWriter(TableSchema.NO_TAG, 64);
    for (int i = 0; i < 32; i++) {
      rows.append(row, bench.world.wallNanos());
    }
    var batch =
        new StorageRequest.Batch(
            new StorageRequest.Target(region, 1, SCHEMA.id(), 1), rows.toBytes());
    for (int i = 0; i < megabytes; i++) {
      assertThat(bench.world.await(bench.send(new StorageRequest.Write(List.of(batch)))).outcomes())
          .containsExactly(StorageRequest.Outcome.DONE);
    }
  }
}
