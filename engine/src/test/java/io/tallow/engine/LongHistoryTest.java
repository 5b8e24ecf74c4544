package io.tallow.engine;

import static io.tallow.engine.Turbines.FARM;
import static io.tallow.engine.Turbines.PITCH;
import static io.tallow.engine.Turbines.POWER;
import static io.tallow.engine.Turbines.SCHEMA;
import static io.tallow.engine.Turbines.TIME;
import static io.tallow.engine.Turbines.TURBINE;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.model.ErrorCode;
import io.tallow.model.KeyRange;
import io.tallow.model.TallowException;
import io.tallow.model.expression.Expression;
import io.tallow.model.memory.MemoryBudget;
import io.tallow.model.scan.Aggregate;
import io.tallow.model.scan.Aggregate.Function;
import io.tallow.model.scan.ScanPlan;
import io.tallow.model.scan.ScanResult;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** What a scan or a rewrite reads and holds must not grow with a region's age or a series' rate. */
class LongHistoryTest {
  private static final long DAY = TimeUnit.DAYS.toNanos(1);
  private static final long STEP = DAY / 48;
  private static final int DAYS = 5 * 365;
  private static final int TURBINES = 8;
  private static final int OBJECT_BYTES = 128 << 10;
  private static final Aggregate COUNT = new Aggregate(Function.COUNT, null, null);
  private static final List<Aggregate> LAST =
      List.of(Turbines.aggregate(Function.MAX, TIME), Turbines.aggregate(Function.LAST, PITCH));

  private final ExecutorService workers = Executors.newFixedThreadPool(2);
  private final TestRegion region = new TestRegion(workers, 0, OBJECT_BYTES);

  @AfterEach
  void stopWorkers() {
    workers.close();
  }

  @Test
  void fiveYearsOfDailyRunsAreScannedAndCompactedInLittleMemory() {
    age(DAYS, false);
    long stored = region.folder.storedBytes();
    ScanPlan oneTurbine =
        ScanPlan.of(
            SCHEMA,
            Long.MIN_VALUE,
            Long.MAX_VALUE,
            List.of(new ScanPlan.TagFilter(TURBINE.id(), List.of("t3"))),
            null,
            null,
            new ScanPlan.Groups(List.of(TURBINE), LAST, 10));
    var anyTen = new ScanPlan.RawRows(List.of(TIME, POWER), List.of(), 10, 1000);
    var day = new Expression.Bucket(TIME, DAY, 0);
    var lastDays =
        new ScanPlan.Groups(
            List.of(day), List.of(COUNT), 10_000, new ScanPlan.FirstBuckets(day, true, 2));

    assertThat(region.query(oneTurbine))
        .containsExactly(List.of("t3", DAYS * DAY - STEP, DAYS - 1.0));
    assertThat(region.query(Turbines.plan(anyTen))).hasSize(10);
    assertThat(region.query(Turbines.plan(lastDays)))
        .contains(
            List.of((DAYS - 1) * DAY, 48L * TURBINES), List.of((DAYS - 2) * DAY, 48L * TURBINES));
    assertThat(region.folder.bytesRead.get()).isLessThan(stored / 30);

    for (int pass = 0; pass < 2; pass++) {
      assertThat(region.query(Turbines.plan(new ScanPlan.Groups(List.of(), List.of(COUNT), 1))))
          .containsExactly(List.of(48L * TURBINES * DAYS + 1));
      region.compact(SCHEMA, DAYS * DAY, true);
    }
    assertThat(region.engine.scanMemory().mostHeld()).isLessThan(stored / 3);
    assertThat(region.engine.rewriteMemory().mostHeld()).isLessThan(stored / 3);
  }

  @Test
  void filesGrowWithBytesAndLastValuesComeFromTheDigest() {
    age(DAYS, true);
    assertThat(region.folder.objects)
        .hasSizeLessThan(40 + (int) (2 * region.folder.storedBytes() / OBJECT_BYTES));

    region.reopen(KeyRange.ALL);
    region.folder.reads.set(0);
    assertThat(region.query(Turbines.plan(new ScanPlan.Groups(List.of(TURBINE), LAST, 100))))
        .hasSize(TURBINES + 1)
        .contains(List.of("retired", 0L, -1.0), List.of("t0", DAYS * DAY - STEP, DAYS - 1.0));
    assertThat(region.folder.reads)
        .as("an index and a page of 16 runs, and of the digest")
        .hasValueLessThanOrEqualTo(2 * 17);
  }

  @Test
  void aDigestDoesNotKeepRowsThatHaveExpired() {
    age(200, true);
    ScanPlan lastValues = Turbines.plan(new ScanPlan.Groups(List.of(TURBINE), LAST, 100));
    assertThat(region.query(lastValues)).hasSize(TURBINES + 1);

    region.compact(Turbines.schema(Turbines.ALL, 30 * DAY), 200 * DAY, true);
    assertThat(region.query(lastValues)).hasSize(TURBINES);
  }

  @Test
  void pagesOfALongHistoryGiveEachSeriesOldestFirst() {
    age(300, false);
    Map<Object, Long> latest = new HashMap<>();
    List<List<Object>> rows = region.query(Turbines.rows(TURBINE, TIME, POWER));
    assertThat(rows).hasSize(300 * 48 * TURBINES + 1);
    assertThat(rows)
        .allMatch(row -> {
          Long previous = latest.put(row.get(0), (Long) row.get(1));
          return previous == null || previous + STEP == (Long) row.get(1);
        });
  }

  @Test
  void aClockThatIsYearsWrongDoesNotMakeEveryRunMatterToTheLastDay() {
    for (int day = 0; day < 100; day++) {
      region.apply(Turbines.batch(List.<Object[]>of(row((40_000L + day) * DAY, "ahead", 0, 0))));
      writeDay(day);
    }
    assertThat(region.query(Turbines.rows(POWER).within(99 * DAY, 100 * DAY)))
        .hasSize(48 * TURBINES);
    assertThat(region.folder.bytesRead.get()).isLessThan(region.folder.storedBytes() / 30);
  }

  @Test
  void oneFastSeriesAmongSlowOnesIsFlushedAndCompactedInLittleMemory() {
    Random random = new Random(1);
    int rowsPerFlush = 300_000;
    for (int flush = 0; flush < 4; flush++) {
      List<Object[]> rows = new ArrayList<>();
      for (int i = 0; i < rowsPerFlush; i++) {
        // Each row is written twice, in two shapes, and late.
        long time = (long) flush * rowsPerFlush + (i ^ 5) / 2;
        Object[] row = row(time, i % 1000 < 2 ? "slow" + i / 1000 : "fast", random.nextDouble(), 1);
        row[i % 2 == 0 ? POWER.id() : PITCH.id()] = null;
        rows.add(row);
      }
      region.apply(Turbines.batch(rows));
      region.flush(SCHEMA, 0);
    }
    long flushing = region.engine.rewriteMemory().mostHeld();
    region.compact(SCHEMA, 0, true);

    assertThat(flushing).isLessThan(4 << 20);
    assertThat(region.engine.rewriteMemory().mostHeld()).isEqualTo(flushing);
    List<Aggregate> counts =
        List.of(
            COUNT,
            Turbines.aggregate(Function.COUNT, POWER),
            Turbines.aggregate(Function.COUNT, PITCH));
    assertThat(region.query(Turbines.plan(new ScanPlan.Groups(List.of(FARM), counts, 1))))
        .containsExactly(List.of("farm", 2L * rowsPerFlush, 2L * rowsPerFlush, 2L * rowsPerFlush));
  }

  @Test
  void aStoppedScanEndsAtItsNextTurn() {
    AtomicLong clock = new AtomicLong();
    TestRegion racing =
        new TestRegion(Runnable::run, 1 << 26, 8 << 20, () -> clock.addAndGet(1_000_000));
    racing.apply(
        Turbines.batch(
            LongStream.range(0, 200_000)
                .mapToObj(time -> row(time, "t", (double) time, 0))
                .toList()));
    racing.flush(SCHEMA, 0);
    Deque<Runnable> turns = new ArrayDeque<>();
    var sum = new ScanPlan.Groups(List.of(), List.of(Turbines.aggregate(Function.SUM, POWER)), 1);
    MemoryBudget.Reservation memory = racing.engine.scanMemory().open("north");

    CompletableFuture<ScanResult> scan =
        racing.engine.scan(Turbines.plan(sum), List.of(racing.store.pin()), turns::add, memory);
    for (int turn = 0; turn < 20; turn++) {
      turns.remove().run();
    }
    memory.stop(new TallowException(ErrorCode.CANCELLED, "cancelled"));
    turns.remove().run();

    assertThat(turns).isEmpty();
    assertThat(TallowException.of(scan.exceptionNow()).code()).isEqualTo(ErrorCode.CANCELLED);
  }

  private void age(int days, boolean compacting) {
    region.apply(Turbines.batch(List.<Object[]>of(row(0, "retired", 0, -1))));
    for (int day = 0; day < days; day++) {
      writeDay(day);
      for (boolean more = compacting; more; ) {
        more = region.compact(SCHEMA, (day + 1) * DAY, false);
      }
    }
  }

  private void writeDay(int day) {
    Random random = new Random(day);
    List<Object[]> rows = new ArrayList<>();
    for (int i = 0; i < 48 * TURBINES; i++) {
      rows.add(row(day * DAY + i / TURBINES * STEP, "t" + i % TURBINES, random.nextDouble(), day));
    }
    region.apply(Turbines.batch(rows));
    region.flush(SCHEMA, (day + 1) * DAY - 1);
  }

  private static Object[] row(long time, String turbine, double power, double pitch) {
    return new Object[] {time, "farm", turbine, power, null, null, null, pitch};
  }
}
