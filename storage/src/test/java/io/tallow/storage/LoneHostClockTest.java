package io.tallow.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.model.KeyRange;
import io.tallow.model.ObjectName;
import io.tallow.model.TableSchema;
import io.tallow.wire.CoordinatorRequest.CommitManifest;
import io.tallow.wire.Placement;
import io.tallow.wire.Probe;
import io.tallow.wire.RegionRequest;
import io.tallow.wire.RegionSpec;
import io.tallow.wire.StorageRequest;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A cluster on one host deletes rows by the time that it has run, whatever its clock says. */
final class LoneHostClockTest {
  private static final Duration TTL = Duration.ofMinutes(5);
  private static final Duration WINDOW = Duration.ofSeconds(5);
  private static final Duration YEAR = Duration.ofDays(365);

  private final Bench bench = new Bench(64 << 20);
  private final TableSchema table = Bench.schema(1).withExpiry(TTL.toNanos(), Long.MIN_VALUE);

  @Test
  void aClockThatIsAheadFromTheStartDeletesNoLiveRow() {
    bench.serve(10);
    bench.confirmTime();
    bench.world.await(bench.write(1, 1));
    bench.flush();
    bench.closeRegion(11);
    bench.world.machine("storage").shiftWallClock(YEAR);
    reopen(bench.asked(CommitManifest.class).getLast().manifest());

    assertThat(bytesAfter(WINDOW.multipliedBy(4))).isPositive();
    assertThat(bytesAfter(TTL)).isZero();
  }

  private void reopen(ObjectName manifest) {
    var spec =
        new RegionSpec(
            Bench.REGION,
            2,
            12,
            RegionSpec.Goal.SERVE,
            KeyRange.ALL,
            table,
            RegionSpec.Mark.NONE,
            new Placement(1, List.of()),
            manifest,
            List.of(),
            null,
            null,
            WINDOW.toNanos(),
            null);
    bench.world.await(
        bench.send(
            new StorageRequest.ApplyRegions(bench.lease, List.of(spec), List.of(), List.of())));
  }

  private long bytesAfter(Duration running) {
    for (long second = 0; second < running.toSeconds(); second++) {
      long shown = bench.world.wallNanos() + YEAR.toNanos();
      var leader = bench.world.machine("coordinator").address();
      var alone = new Probe.Retention(shown, true, List.of());
      bench.world.await(
          bench.send(new Probe(leader, 1000, bench.lease, 1, shown, Probe.Advice.NONE, 0, alone)));
    }
    var region = new StorageRequest.Target(Bench.REGION, 2, table.id(), 1);
    bench.world.await(bench.send(new StorageRequest.Flush(List.of(region), true)));
    return bench
        .world
        .await(bench.send(new RegionRequest.ReportLoad(false)))
        .regions()
        .getFirst()
        .storedBytes();
  }
}
