package io.tallow.engine;

import static io.tallow.engine.Turbines.FARM;
import static io.tallow.engine.Turbines.PITCH;
import static io.tallow.engine.Turbines.POWER;
import static io.tallow.engine.Turbines.SCHEMA;
import static io.tallow.engine.Turbines.TIME;
import static io.tallow.engine.Turbines.TURBINE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tallow.model.ErrorCode;
import io.tallow.model.KeyRange;
import io.tallow.model.TableSchema;
import io.tallow.model.TallowException;
import io.tallow.model.batch.RowBatchWriter;
import io.tallow.model.batch.RowBuilder;
import io.tallow.model.expression.Expression;
import io.tallow.model.expression.ValueType;
import io.tallow.model.scan.Aggregate;
import io.tallow.model.scan.ScanPlan;
import io.tallow.model.scan.ScanResult;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class RegionTest {
  private static final long SECOND = 1_000_000_000;
  private static final long HOUR = 3600 * SECOND;

  private final TestRegion region = new TestRegion();

  @Test
  void seriesWhoseKeysCollideStayApart() {
    Map<Long, String> seen = new HashMap<>();
    Random random = new Random(1);
    String second;
    String first;
    do {
      second = Long.toString(random.nextLong(), 36);
      first = seen.put(Turbines.encode(row(0, second, 0)).key(FARM.id()), second);
    } while (first == null);
    write(row(1, first, 1), row(1, second, 2));

    assertInEveryState(
        Turbines.rows(TURBINE, POWER), List.of(List.of(first, 1.0), List.of(second, 2.0)));
  }

  @Test
  void theFirstAndLastPossibleTimesComeBack() {
    write(row(Long.MAX_VALUE, "t", 3), row(Long.MIN_VALUE, "t", 1), row(Long.MIN_VALUE, "u", 2));

    assertInEveryState(
        Turbines.rows(TIME, POWER),
        List.of(
            List.of(Long.MIN_VALUE, 1.0),
            List.of(Long.MIN_VALUE, 2.0),
            List.of(Long.MAX_VALUE, 3.0)));
  }

  @Test
  void aRowLargerThanAMemtablePageComesBack() {
    Object[] large = row(2, "t", 2);
    large[Turbines.ALARM.id()] = "x".repeat(200_000);
    write(row(1, "t", 1), large, row(3, "t", 3));

    assertInEveryState(
        Turbines.rows(POWER, Turbines.ALARM),
        List.of(
            Arrays.asList(1.0, null), List.of(2.0, "x".repeat(200_000)), Arrays.asList(3.0, null)));
  }

  @Test
  void noObjectIsMuchLargerThanItsLimitWhateverTheRows() {
    int limit = 20_000;
    TestRegion small = new TestRegion(Runnable::run, 1 << 26, limit);
    Random random = new Random(1);
    RowBatchWriter batch = new RowBatchWriter(FARM.id(), 0);
    List<Expression.Column> columns = new ArrayList<>(List.of(TIME));
    IntStream.range(10, 210)
        .forEach(id ->
            columns.add(new Expression.Column(id, id < 110 ? ValueType.TEXT : ValueType.DOUBLE)));
    RowBuilder row = new RowBuilder();
    // One long column of texts, one row of many texts, and many columns of noise.
    for (int time = 0; time < 500; time++) {
      row.clear();
      for (int id = 10; id < (time == 250 ? 110 : 11); id++) {
        row.textField(id, new BigInteger(5000, random).toString(36));
      }
      IntStream.range(110, 210).forEach(id -> row.doubleField(id, random.nextDouble()));
      batch.append(row, time);
    }
    small.apply(batch.toBytes());
    ScanPlan everything = Turbines.rows(columns.toArray(Expression.Column[]::new));
    List<List<Object>> written = small.query(everything);

    for (Runnable rewrite :
        List.<Runnable>of(() -> small.flush(SCHEMA, 0), () -> small.compact(SCHEMA, 0, true))) {
      rewrite.run();
      assertThat(small.folder.objects.values()).allMatch(object -> object.length < limit * 1.5);
      assertThat(small.query(everything)).hasSize(500).isEqualTo(written);
    }
  }

  @Test
  void aPageOfLargeTextsEndsByItsSize() {
    List<Object[]> rows = LongStream.range(0, 1000).mapToObj(time -> row(time, "t", 1)).toList();
    rows.forEach(row -> row[Turbines.ALARM.id()] = "x".repeat(30_000));
    region.apply(Turbines.batch(rows));
    region.flush(SCHEMA, 0);
    ScanPlan plan = Turbines.rows(Turbines.ALARM);

    try (RegionStore.Snapshot snapshot = region.store.pin()) {
      var page = (ScanResult.Page) region.engine.scan(plan, List.of(snapshot)).join();
      assertThat(page.size()).isBetween(1, (17 << 20) / 30_000);
    }
    assertThat(region.query(plan)).hasSize(1000);
  }

  @Test
  void workersSeeExactlyTheirSnapshotsWhileWritesGoOn() {
    List<Aggregate> aggregates =
        List.of(
            new Aggregate(Aggregate.Function.COUNT, null, null),
            Turbines.aggregate(Aggregate.Function.SUM, POWER));
    ScanPlan totals = Turbines.plan(new ScanPlan.Groups(List.of(), aggregates, 1));
    Map<Long, CompletableFuture<List<List<Object>>>> answers = new TreeMap<>();
    try (ExecutorService readers = Executors.newFixedThreadPool(2)) {

      long written = 0;
      for (int batch = 1; batch <= 150; batch++) {
        List<Object[]> rows = new ArrayList<>();
        // Series keep being added, and the memtable grows large enough to be read in pieces.
        for (int i = 0; i < 1000; i++) {
          rows.add(row(written, "t" + written % (batch * 7L), 1));
          written++;
        }
        region.apply(Turbines.batch(rows));
        RegionStore.Snapshot snapshot = region.store.pin();
        answers.put(
            written, CompletableFuture.supplyAsync(() -> region.query(totals, snapshot), readers));
      }
    }
    answers.forEach((count, answer) ->
        assertThat(answer.join()).containsExactly(List.of(count, (double) count)));
    assertThat(new HashSet<>(region.query(Turbines.rows(TIME)))).hasSize(150_000);
    assertInEveryState(totals, List.of(List.of(150_000L, 150_000.0)));
  }

  @Test
  void aShuffledBackfillComesBackInOrderWithItsLastWrites() {
    List<Object[]> rows = new ArrayList<>();
    for (int version = 0; version < 2; version++) {
      List<Long> times = new ArrayList<>(LongStream.range(0, 5000).boxed().toList());
      Collections.shuffle(times, new Random(version));
      for (long time : times) {
        rows.add(row(time, "t", version));
      }
    }
    region.apply(Turbines.batch(rows));

    assertThat(region.query(Turbines.rows(TIME, POWER)))
        .isEqualTo(LongStream.range(0, 5000).mapToObj(time -> List.<Object>of(time, 1.0)).toList());
  }

  @Test
  void droppingEveryFieldFreesItsBytesAndKeepsTheRows() {
    Random random = new Random(1);
    write(
        LongStream.range(0, 1000)
            .mapToObj(time -> row(time, "t", random.nextDouble()))
            .toArray(Object[][]::new));
    region.flush(SCHEMA, 0);
    long before = region.folder.storedBytes();
    region.compact(Turbines.schema(List.of(TIME, FARM, TURBINE, PITCH), 0), 0, true);

    assertThat(region.folder.storedBytes()).isLessThan(before / 10);
    assertThat(region.query(Turbines.rows(TIME))).hasSize(1000);
  }

  @Test
  void aFlushKeepsAColumnThatIsNewerThanItsSchema() {
    RowBuilder row = Turbines.encode(row(1, "t", 1));
    row.integerField(SCHEMA.nextColumnId(), 42);
    RowBatchWriter batch = new RowBatchWriter(FARM.id(), 0);
    batch.append(row, 1);
    region.apply(batch.toBytes());

    assertInEveryState(
        Turbines.rows(new Expression.Column(SCHEMA.nextColumnId(), ValueType.BIGINT)),
        List.of(List.of(42L)));
  }

  @Test
  void everyDamagedByteIsNoticed() {
    write(row(1, "t", 1.5), row(2, "t", 2.5));
    region.flush(SCHEMA, 0);
    for (byte[] object : region.folder.objects.values()) {
      for (int i = 0; i < object.length; i++) {
        object[i] ^= 4;
        assertFails(
            ErrorCode.CORRUPT,
            () -> {
              region.reopen(KeyRange.ALL);
              region.query(Turbines.rows(POWER));
            });
        object[i] ^= 4;
      }
    }
  }

  @Test
  void theFirstScanAfterOpeningReadsPagesButNoIndex() {
    for (int minute = 0; minute < 3; minute++) {
      writeEverySecond(minute * 60L * SECOND, 60, 2);
      region.flush(SCHEMA, HOUR);
    }
    region.reopen(KeyRange.ALL);
    region.folder.reads.set(0);

    assertThat(region.query(Turbines.rows(POWER))).hasSize(360);
    assertThat(region.folder.reads).as("one page of each object").hasValue(3);
  }

  @Test
  void reopeningReadsOnlyWhatQueriesNeedAndWarmingReadsTheLastHour() {
    for (int hour = 0; hour < 10; hour++) {
      writeEverySecond(hour * HOUR, 3600, 2);
      region.flush(SCHEMA, (hour + 1) * HOUR);
    }
    long stored = region.folder.storedBytes();
    region.reopen(KeyRange.ALL);
    assertThat(region.folder.bytesRead.get()).isLessThan(1000);

    var newest =
        new ScanPlan.RawRows(
            List.of(TIME), List.of(new ScanPlan.RowOrder(TIME, true, true)), 1, 10);
    assertThat(region.query(Turbines.plan(newest))).containsOnly(List.of(10 * HOUR - SECOND));
    assertThat(region.folder.bytesRead.get()).isLessThan(stored / 8);

    region.store.warm(10 * HOUR, BitSet.valueOf(new long[] {-1, -1, -1, -1})).join();
    long warmed = region.folder.bytesRead.get();
    assertThat(warmed).isLessThan(stored / 4);
    assertThat(region.query(Turbines.rows(POWER).notBefore(9 * HOUR - 60 * SECOND))).hasSize(7320);
    assertThat(region.folder.bytesRead.get()).isEqualTo(warmed);
  }

  @Test
  void threeDaysOfFlushesMakeFewRunsAndAreWrittenAFewTimes() {
    int mostObjects = runFor(72, SCHEMA);
    double amplification = (double) region.folder.bytesWritten.get() / region.folder.storedBytes();
    System.out.printf("at most %d objects, written %.1f times%n", mostObjects, amplification);

    assertThat(mostObjects).isLessThan(30);
    assertThat(amplification).isLessThan(8);
  }

  @Test
  void underATtlTheStoredBytesLevelOffAndEndAtNothing() {
    TableSchema schema = Turbines.schema(Turbines.ALL, 2 * HOUR);
    runFor(12, schema);
    assertThat(region.query(Turbines.rows(TIME)).size()).isBetween(2 * 7200, 3 * 7200);

    region.compact(schema, 15 * HOUR, false);
    assertThat(region.folder.objects).as("only the manifest").hasSize(1);
    assertThat(region.engine.cachedBytes()).isZero();
    assertThat(region.compact(schema, 15 * HOUR, false)).isFalse();
  }

  @Test
  void aScanPastTheNodesMemoryIsRefusedAndGivesItBack() {
    TestRegion small = new TestRegion(Runnable::run, 0, 1 << 20);
    small.apply(
        Turbines.batch(LongStream.range(0, 100_000).mapToObj(time -> row(time, "t", 1)).toList()));
    Aggregate sum = Turbines.aggregate(Aggregate.Function.SUM, POWER);
    List<Expression> everyRow = List.of(new Expression.Bucket(TIME, 1, 0));

    for (int i = 0; i < 3; i++) {
      assertFails(
          ErrorCode.LIMIT_EXCEEDED,
          () ->
              small.query(
                  Turbines.plan(
                      new ScanPlan.Groups(everyRow, Collections.nCopies(100, sum), 1 << 20))));
      assertThat(small.query(Turbines.plan(new ScanPlan.Groups(everyRow, List.of(sum), 1 << 20))))
          .hasSize(100_000);
    }
    assertFails(
        ErrorCode.LIMIT_EXCEEDED,
        () -> small.query(Turbines.plan(new ScanPlan.Groups(everyRow, List.of(), 99_999))));
  }

  /** Flushes every three minutes, and returns the most objects that there were. */
  private int runFor(int hours, TableSchema schema) {
    int most = 0;
    for (long now = 0; now < hours * HOUR; now += 180 * SECOND) {
      writeEverySecond(now, 180, 2);
      region.flush(schema, now + 180 * SECOND);
      region.compact(schema, now + 180 * SECOND, false);
      most = Math.max(most, region.folder.objects.size());
    }
    return most;
  }

  private void writeEverySecond(long start, int seconds, int turbines) {
    Random random = new Random(start);
    List<Object[]> rows = new ArrayList<>();
    for (int i = 0; i < seconds * turbines; i++) {
      rows.add(row(start + i / turbines * SECOND, "t" + i % turbines, random.nextDouble()));
    }
    region.apply(Turbines.batch(rows));
  }

  private void assertInEveryState(ScanPlan plan, List<List<Object>> expected) {
    for (Runnable change :
        List.<Runnable>of(
            () -> {},
            () -> region.flush(SCHEMA, 0),
            () -> region.compact(SCHEMA, 0, true),
            () -> region.reopen(KeyRange.ALL))) {
      change.run();
      assertThat(region.query(plan)).containsExactlyInAnyOrderElementsOf(expected);
    }
  }

  private static void assertFails(ErrorCode code, Runnable action) {
    assertThatThrownBy(action::run)
        .satisfies(failure -> assertThat(TallowException.of(failure).code()).isEqualTo(code));
  }

  private void write(Object[]... rows) {
    region.apply(Turbines.batch(List.of(rows)));
  }

  private static Object[] row(long time, String turbine, double power) {
    return new Object[] {time, "farm", turbine, power, null, null, null, null};
  }
}
