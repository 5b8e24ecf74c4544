package io.tallow.storage;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import io.tallow.model.KeyRange;
import io.tallow.model.ObjectName;
import io.tallow.model.TableSchema;
import io.tallow.model.batch.RowBatchWriter;
import io.tallow.model.batch.RowBuilder;
import io.tallow.storage.upkeep.Housekeeper;
import io.tallow.wire.CoordinatorRequest.BeginRewrite;
import io.tallow.wire.CoordinatorRequest.CommitManifest;
import io.tallow.wire.Done;
import io.tallow.wire.LogSpan;
import io.tallow.wire.Placement;
import io.tallow.wire.RegionSpec;
import io.tallow.wire.StorageRequest.ApplyRegions;
import io.tallow.wire.StorageRequest.Batch;
import io.tallow.wire.StorageRequest.Flush;
import io.tallow.wire.StorageRequest.Outcome;
import io.tallow.wire.StorageRequest.Target;
import io.tallow.wire.StorageRequest.Write;
import io.tallow.wire.simulated.Cores;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class HousekeepingTest {
  private static final int REGIONS = 5000;
  private static final int BUSY_REGIONS = 120;
  private static final Duration WATCHED = Duration.ofHours(1);

  /** What is allocated stands for the work, since it does not depend on the machine's load. */
  @Test
  void idleRegionsCostNextToNothing() {
    long more = allocatedWhileIdle(REGIONS) - allocatedWhileIdle(1);

    assertThat(more / REGIONS).as("bytes for a region").isLessThan(WATCHED.toSeconds());
  }

  @Test
  void aTenantWithManyRegionsLeavesRoomForAnothersRows() {
    int regions = 100;
    Bench bench = new Bench(32 << 20);
    bench.acceptsCommit = _ -> false;
    TableSchema flooded = Bench.schema(1);
    var quiet =
        new TableSchema(
            9, 8, "quiet", 1, 1, flooded.columns(), TableSchema.NO_TAG, 2, 0, Long.MIN_VALUE);
    open(bench, 0, regions, flooded);
    open(bench, regions, regions + 1, quiet);
    // It holds more than an even share of the regions would be.
    assertThat(write(bench, regions, quiet, 30_000)).isEqualTo(Outcome.DONE);

    for (boolean stored = true; stored; bench.world.runFor(Housekeeper.PERIOD)) {
      stored = false;
      for (int region = 0; region < regions; region++) {
        stored |= write(bench, region, flooded, 1000) == Outcome.DONE;
      }
    }

    assertThat(write(bench, regions, quiet, 1)).isEqualTo(Outcome.DONE);
  }

  /** Rows are due after 108 to 216 s, and late after that. At full speed, one flushes a second. */
  @ParameterizedTest
  @CsvSource({"0, 150, 58, 62", "0.8, 150, 9, 12", "0.8, 220, 58, 62"})
  void flushesAreSpreadOutAndGiveWayUntilTheyAreLate(
      double othersLoad, int fromSecond, int least, int most) {
    Bench bench = besideOthers(othersLoad);
    open(bench, 0, BUSY_REGIONS, Bench.schema(1));
    bench.world.runFor(Duration.ofMinutes(5));

    assertThat(flushesInAMinute(bench, 1, fromSecond)).hasSizeBetween(least, most);
  }

  /** Otherwise hosts that restart in turn would keep every log for as long as that goes on. */
  @ParameterizedTest
  @CsvSource({"0, 9, 12", "4, 58, 62"})
  void rowsDoNotGetYoungerWithANewOwner(int minutesSinceFlush, int least, int most) {
    Bench bench = besideOthers(0.8);
    bench.confirmTime();
    open(bench, 0, BUSY_REGIONS, Bench.schema(1));
    List<Target> all =
        LongStream.range(0, BUSY_REGIONS).mapToObj(id -> target(id, 1, Bench.schema(1))).toList();
    all.forEach(each -> write(bench, each, 1, 1));
    assertThat(bench.world.await(bench.send(new Flush(all, false)))).isEqualTo(Outcome.DONE);
    bench.world.runFor(Duration.ofMinutes(minutesSinceFlush));

    List<LogSpan> earlierLog = List.of(new LogSpan(1, 0, 1, List.of()));
    open(
        bench,
        bench.asked(CommitManifest.class).stream()
            .map(flush -> spec(flush.regionId(), 2, Bench.schema(1), flush.manifest(), earlierLog))
            .toList());

    assertThat(flushesInAMinute(bench, 2, 40)).hasSizeBetween(least, most);
  }

  private static Bench besideOthers(double othersLoad) {
    Bench bench =
        new Bench(
            1 << 30,
            world -> {
              var cores = new Cores(world, 1);
              cores.lose(othersLoad);
              world.machine("storage").runOn(cores);
            });
    bench.world.machine("storage").warmUp();
    return bench;
  }

  /** Writes to each region every second. */
  private static List<CommitManifest> flushesInAMinute(Bench bench, long epoch, int fromSecond) {
    long start = bench.world.nanoTime();
    for (int second = 0; second < fromSecond + 60; second++) {
      if (second == fromSecond) {
        bench.asked.clear();
      }
      for (int region = 0; region < BUSY_REGIONS; region++) {
        write(bench, target(region, epoch, Bench.schema(1)), 1, 1);
      }
      bench.world.runFor(Duration.ofSeconds(second + 1).minusNanos(bench.world.nanoTime() - start));
    }
    return bench.asked(CommitManifest.class);
  }

  @Test
  void aBusyRegionTakesWritesAfterAQuickCompaction() {
    assertThat(writesAfterACompactionBegins(CompletableFuture.completedFuture(Done.DONE)))
        .containsOnly(Outcome.DONE);
  }

  @Test
  @ExpectedToFail(
      value = "a region cannot flush while it compacts",
      withExceptions = AssertionError.class)
  void aBusyRegionTakesWritesDuringALongCompaction() {
    assertThat(writesAfterACompactionBegins(new CompletableFuture<>())).containsOnly(Outcome.DONE);
  }

  private static List<Outcome> writesAfterACompactionBegins(CompletableFuture<Done> itsEnd) {
    Bench bench = new Bench(8 << 20);
    bench.serve(10);
    for (int run = 0; run < 4; run++) {
      write(bench, Bench.REGION, Bench.schema(1), 1000);
      bench.flush();
    }
    bench.asked.clear();
    bench.objectsAreStored = itsEnd;
    bench.world.runFor(Duration.ofSeconds(80));
    bench.objectsAreStored = CompletableFuture.completedFuture(Done.DONE);
    if (bench.asked(BeginRewrite.class).isEmpty()) {
      throw new IllegalStateException("no compaction has begun");
    }

    List<Outcome> outcomes = new ArrayList<>();
    for (int second = 0; second < 30; second++) {
      outcomes.add(write(bench, Bench.REGION, Bench.schema(1), 30_000));
      bench.world.runFor(Duration.ofSeconds(1));
    }
    return outcomes;
  }

  @Test
  void aFlushStoresMinutes() {
    Bench bench = new Bench(32 << 20);

    bench.confirmTime();
    bench.serve(10);
    write(bench, target(Bench.REGION, 1, Bench.schema(1)), 3600, -1_000_000_000);
    assertThat(bench.world.await(bench.scan(1))).isEqualTo(Outcome.DONE);
    // The totals are made after the answer.
    bench.world.runFor(Duration.ofMillis(100));

    assertThat(bench.flush()).isEqualTo(Outcome.DONE);
    // The manifest, the rows, and an hour of minutes in two blocks.
    assertThat(bench.objects).hasSize(4);
  }

  private static Outcome write(Bench bench, long region, TableSchema table, int count) {
    return write(bench, target(region, 1, table), count, 1);
  }

  private static Target target(long region, long epoch, TableSchema table) {
    return new Target(region, epoch, table.id(), 1);
  }

  private static Outcome write(Bench bench, Target target, int count, long step) {
    RowBuilder row = new RowBuilder();
    row.integerField(1, 1);
    RowBatchWriter rows = new RowBatchWriter(TableSchema.NO_TAG, 64);
    LongStream.range(0, count).forEach(i -> rows.append(row, bench.world.wallNanos() + i * step));
    var batch = new Batch(target, rows.toBytes());
    return bench.world.await(bench.send(new Write(List.of(batch)))).outcomes().getFirst();
  }

  private static void open(Bench bench, int from, int to, TableSchema table) {
    open(
        bench,
        LongStream.range(from, to).mapToObj(id -> spec(id, 1, table, null, List.of())).toList());
  }

  private static RegionSpec spec(
      long id, long epoch, TableSchema table, @Nullable ObjectName manifest, List<LogSpan> replay) {
    return new RegionSpec(
        id,
        epoch,
        epoch,
        RegionSpec.Goal.SERVE,
        KeyRange.ALL,
        table,
        RegionSpec.Mark.NONE,
        new Placement(1, List.of()),
        manifest,
        replay,
        null);
  }

  private static void open(Bench bench, List<RegionSpec> specs) {
    var applied =
        bench.world.await(bench.send(new ApplyRegions(bench.lease, specs, List.of(), List.of())));
    assertThat(applied.regions()).hasSameSizeAs(specs);
  }

  private static long allocatedWhileIdle(int regions) {
    Bench bench = new Bench(1 << 30);
    open(bench, 0, regions, Bench.schema(1));
    bench.world.runFor(WATCHED.multipliedBy(2));

    var thread = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long before = thread.getCurrentThreadAllocatedBytes();
    bench.world.runFor(WATCHED);
    return thread.getCurrentThreadAllocatedBytes() - before;
  }
}
