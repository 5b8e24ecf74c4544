package io.tallow.engine;

import static io.tallow.engine.minutes.Minutes.MINUTE;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.engine.RegionStore.StoredTotals;
import io.tallow.model.KeyRange;
import io.tallow.model.TableSchema;
import io.tallow.model.expression.Expression;
import io.tallow.model.expression.Operation;
import io.tallow.model.expression.ValueType;
import io.tallow.model.scan.Aggregate;
import io.tallow.model.scan.Correction;
import io.tallow.model.scan.ScanPlan;
import io.tallow.model.scan.ScanResult;
import io.tallow.model.scan.ScanResults;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Dashboards whose windows slide over live series, so that totals are used again and again. */
class MinuteTotalsTest {
  private static final long TICK = MINUTE / 12;

  private final ReferenceTable reference = new ReferenceTable();
  private TestRegion region = new TestRegion();
  private KeyRange range = KeyRange.ALL;
  private TableSchema schema = Turbines.SCHEMA;
  private final List<Postponed> postponed = new ArrayList<>();
  private Random random = new Random(1);
  private long now;
  private int farms = 1;
  private boolean putsOffTotals;

  /** With a value for every tag, a filter can name single series. */
  private String blade;

  private final List<Object[]> written = new ArrayList<>();

  /** A query that has its snapshot, and runs after later ones. */
  private record Postponed(
      ScanPlan plan,
      RegionStore.Snapshot snapshot,
      List<List<Object>> expected,
      List<Engine.Sequel> sequels) {}

  static IntStream seeds() {
    return IntStream.range(0, Integer.getInteger("tallow.seeds", 40));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void answersAsTheReferenceDoes(int seed) {
    random = new Random(seed * 104_729L);
    now = seed % 2 == 0 ? -20 * MINUTE : 1000 * MINUTE;
    farms = 1 + seed % 4;
    putsOffTotals = seed % 3 == 1;
    blade = seed % 6 == 1 ? "b" : null;
    // Tiny objects cut a series' minutes apart, and without a cache only the stored ones last.
    region =
        new TestRegion(Runnable::run, seed % 5 == 0 ? 0 : 256 << 20, seed % 3 == 0 ? 300 : 8 << 20);
    region.storedTotals = seed % 7 == 0 ? StoredTotals.ROLLUP : StoredTotals.ROLLUP_AND_PRIMER;
    for (int step = 0; step < 300; step++) {
      // Every other seed keeps its totals for long, so that its window goes round.
      int action = random.nextInt(27);
      switch (seed % 8 >= 4 && action >= 12 && action <= 15 && step % 10 > 0 ? 18 : action) {
        case 0 -> region.flush(schema, now);
        case 1 -> region.flush(schema, now, this::writeAndCheck);
        case 2 -> region.compact(schema, now, random.nextBoolean());
        case 3 -> flushOften();
        case 4, 5 -> postpone(plan());
        case 6, 7 -> runPostponed();
        case 8 -> writeLateRow(random.nextInt(40));
        case 9, 10 -> write();
        case 11 -> writeAtStartOfWindow();
        case 12, 13 -> reopen();
        case 14 -> changeRarely();
        case 15 -> correct();
        case 16 -> repeatRows();
        case 17 -> writeOddRow();
        case 18 -> askAgainAndAgain();
        default -> writeAndCheck();
      }
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {300_000, 256 << 20})
  void scansOnOtherThreadsSeeTheirSnapshotsWhileWritesGoOn(int cacheBytes) {
    farms = 4;
    try (ExecutorService workers = Executors.newFixedThreadPool(3)) {
      region = new TestRegion(workers, cacheBytes, 8 << 20);
      Deque<Runnable> checks = new ArrayDeque<>();
      for (int step = 0; step < 4 * Integer.getInteger("tallow.seeds", 40); step++) {
        write();
        repeatRows();
        postpone(plan());
        Postponed query = postponed.removeLast();
        List<CompletableFuture<ScanResult>> answers =
            Stream.generate(() ->
                    completedFuture(query)
                        .thenComposeAsync(
                            _ -> region.engine.scan(query.plan, List.of(query.snapshot)), workers))
                .limit(3)
                .toList();
        checks.add(() -> {
          answers.forEach(answer ->
              assertSameRows(
                  TestRegion.rowsOf(ScanResults.finish(query.plan, List.of(answer.join()))),
                  query.expected));
          query.snapshot.close();
        });
        for (int i = 0; i < 4; i++) {
          writeOddRow();
          writeLateRow(random.nextInt(15));
        }
        if (step % 40 == 39) {
          region.flush(schema, now);
          region.store.forgetSummaries();
        }
        if (checks.size() > 4) {
          checks.remove().run();
        }
      }
      checks.forEach(Runnable::run);
      assertThat(region.engine.scanMemory().held()).isZero();
    }
  }

  /** A collector sends some rows again, which may undo a later write to them. */
  private void repeatRows() {
    int end = written.size() - random.nextInt(1 + Math.min(written.size(), 40));
    apply(List.copyOf(written.subList(Math.max(0, end - 8), end)));
  }

  /** Of a new series or farm, in a second that has a row, or by a clock that is ahead. */
  private void writeOddRow() {
    long time =
        List.of(now + 1, now - TICK + 1, now + MINUTE, now + 3 * MINUTE, now - 63 * MINUTE)
            .get(random.nextInt(5));
    Object[] row = row(time, random.nextInt(9));
    row[Turbines.FARM.id()] = Arrays.asList("f", "f1", "", null, "new").get(random.nextInt(5));
    apply(List.<Object[]>of(row));
  }

  /** A farm's partial minute is kept only for a query that starts in it twice. */
  private void askAgainAndAgain() {
    ScanPlan plan = plan();
    for (int ask = 0; ask < 4; ask++) {
      check(plan.notBefore(plan.minTime() + random.nextLong(2 * TICK)));
      if (random.nextInt(4) == 0) {
        postpone(plan);
        apply(List.<Object[]>of(row(plan.minTime() + random.nextLong(3 * TICK), 1)));
      }
    }
  }

  private void correct() {
    long from = now - random.nextLong(20 * MINUTE);
    ScanPlan rows = Turbines.rows().within(from, from + random.nextLong(3 * MINUTE));
    List<Correction.Assignment> assignments =
        random.nextBoolean()
            ? List.of()
            : List.of(new Correction.Assignment(Turbines.POWER.id(), Expression.Constant.of(0.25)));
    region.correct(new Correction.ByRule(Correction.Where.of(rows), assignments), schema, now);
    reference.correct(rows, assignments);
    writeAndCheck();
  }

  @Test
  void aRepeatedQueryReadsNoRowsEvenAfterAFlush() {
    ScanPlan plan = new RandomPlans(random).dashboard(0, Long.MAX_VALUE);
    for (; now < 30 * MINUTE; now += TICK) {
      apply(List.<Object[]>of(row(now, 0)));
    }
    region.flush(schema, now);
    // With 12 rows a minute, the second scan makes the totals.
    assertThat(region.rowsRead(plan)).isEqualTo(360);
    assertThat(region.rowsRead(plan)).isEqualTo(360);
    apply(List.<Object[]>of(row(now, 0)));
    assertThat(region.rowsRead(plan)).isZero();
    apply(List.<Object[]>of(row(now + TICK, 0)));
    region.flush(schema, now);
    region.compact(schema, now, true);
    assertThat(region.rowsRead(plan)).isZero();
    check(plan);
  }

  @Test
  void aFirstQueryReadsRowsAndLeavesTheTotalsToItsSequel() {
    ScanPlan plan = writeAnHour();
    region.sequels = new ArrayList<>();
    try (RegionStore.Snapshot snapshot = region.store.pin()) {
      assertSameRows(region.query(plan, snapshot), reference.query(plan));
      long withoutTotals = region.bytesOfMinutes();
      assertThat(region.sequels).hasSize(1);

      run(region.sequels);

      assertThat(region.bytesOfMinutes()).isGreaterThan(withoutTotals);
    }
    assertThat(region.rowsRead(plan)).isZero();
    check(plan);
    assertThat(region.sequels).hasSize(1);
  }

  @Test
  void queriesWaitForASequelOnlyOnceTheyHaveReadAsMuchAsItCosts() {
    // By this clock, every turn is over at its first look.
    var clock = new AtomicLong();
    region = new TestRegion(Runnable::run, 256 << 20, 8 << 20, () -> clock.addAndGet(2_000_000));
    ScanPlan plan = writeAnHour();
    region.sequels = new ArrayList<>();
    Deque<Runnable> turns = new ArrayDeque<>();
    try (RegionStore.Snapshot snapshot = region.store.pin();
        var memory = region.engine.scanMemory().open("")) {
      region.scan(plan, snapshot);
      CompletableFuture<?> sequel = region.sequels.getFirst().run(turns::add, memory);
      turns.remove().run();
      assertThat(sequel).isNotDone();

      List<CompletableFuture<ScanResult>> answers =
          Stream.generate(
                  () -> region.engine.scan(plan, List.of(snapshot), Runnable::run, memory, _ -> {}))
              .limit(6)
              .toList();

      assertThat(answers)
          .extracting(CompletableFuture::isDone)
          .containsExactly(true, true, true, false, false, false);
      while (!turns.isEmpty()) {
        turns.remove().run();
      }
      for (var answer : answers) {
        assertSameRows(
            TestRegion.rowsOf(ScanResults.finish(plan, List.of(answer.join()))),
            reference.query(plan));
      }
    }
  }

  @Test
  void oneSeriesNeverWaitsForTheTotalsOfItsFarm() {
    var clock = new AtomicLong();
    region = new TestRegion(Runnable::run, 256 << 20, 8 << 20, () -> clock.addAndGet(2_000_000));
    ScanPlan farm = writeAFarm(100);
    Deque<Runnable> turns = new ArrayDeque<>();
    try (RegionStore.Snapshot snapshot = region.store.pin();
        var memory = region.engine.scanMemory().open("")) {
      var ofFarm = region.engine.scan(farm, List.of(snapshot), turns::add, memory);
      turns.remove().run();
      assertThat(ofFarm).isNotDone();

      var answer =
          region.engine.scan(ofOneSeries(farm), List.of(snapshot), Runnable::run, memory, _ -> {});

      assertThat(answer).isDone();
      assertThat(answer.join().statistics().rows()).isEqualTo(120);
      while (!turns.isEmpty()) {
        turns.remove().run();
      }
    }
  }

  @Test
  void oneSeriesLeavesManyStaleMinutesOfItsFarmToASequel() {
    ScanPlan farm = writeAFarm(100);
    check(farm);
    apply(IntStream.range(0, 4).mapToObj(minute -> correction(minute * MINUTE)).toList());

    region.sequels = new ArrayList<>();
    try (RegionStore.Snapshot snapshot = region.store.pin()) {
      assertThat(region.scan(ofOneSeries(farm), snapshot).statistics().rows()).isEqualTo(120);
      run(region.sequels);
    }

    assertThat(region.rowsRead(ofOneSeries(farm))).isZero();
    assertThat(region.rowsRead(farm)).isZero();
    check(ofOneSeries(farm));
  }

  @Test
  void oneSeriesOfAGiantFarmIsReadFromItsRowsAndRefreshesNothing() {
    ScanPlan farm = writeAFarm(1100);
    check(farm);
    assertThat(region.rowsRead(farm)).isZero();
    apply(List.<Object[]>of(correction(0)));

    region.sequels = new ArrayList<>();
    try (RegionStore.Snapshot snapshot = region.store.pin()) {
      assertThat(region.scan(ofOneSeries(farm), snapshot).statistics().rows()).isEqualTo(120);
    }
    assertThat(region.sequels).isEmpty();
    check(ofOneSeries(farm));
  }

  /** Each series gets 120 rows. */
  private ScanPlan writeAFarm(int series) {
    blade = "b";
    for (; now < 6 * MINUTE; now += MINUTE / 20) {
      apply(IntStream.range(0, series).mapToObj(turbine -> row(now, turbine)).toList());
    }
    var sum = Turbines.aggregate(Aggregate.Function.SUM, Turbines.POWER);
    return Turbines.plan(new ScanPlan.Groups(List.of(), List.of(sum), 1));
  }

  private Object[] correction(long time) {
    Object[] row = row(time, 0);
    row[Turbines.POWER.id()] = 1000.0;
    return row;
  }

  private ScanPlan ofOneSeries(ScanPlan plan) {
    return plan.ofSeries(
        oneTurbineIn(new ScanPlan.TagFilter(Turbines.FARM.id(), List.of("f"))), null);
  }

  private List<ScanPlan.TagFilter> oneTurbineIn(ScanPlan.TagFilter farms) {
    var turbine = new ScanPlan.TagFilter(Turbines.TURBINE.id(), List.of("t1"));
    return blade == null
        ? List.of(farms, turbine)
        : List.of(farms, turbine, new ScanPlan.TagFilter(Turbines.BLADE.id(), List.of(blade)));
  }

  @Test
  void oneFarmsTotalsDoNotKeepTheOthersFromGettingTheirs() {
    for (; now < 30 * MINUTE; now += TICK) {
      Object[] ofOther = row(now, 1);
      ofOther[Turbines.FARM.id()] = "other";
      apply(List.of(row(now, 0), ofOther));
    }
    ScanPlan all = new RandomPlans(random).dashboard(0, Long.MAX_VALUE);
    var filter = new ScanPlan.TagFilter(Turbines.FARM.id(), List.of("f"));
    ScanPlan one =
        ScanPlan.of(schema, 0, Long.MAX_VALUE, List.of(filter), null, null, all.output());
    check(one);
    check(one);
    assertThat(region.rowsRead(one)).isZero();

    assertThat(region.rowsRead(all)).isEqualTo(360);
    check(all);

    assertThat(region.rowsRead(all)).isZero();
  }

  @Test
  void aLateRowIsAddedAloneUnlessItMayReplaceAnother() {
    ScanPlan plan = new RandomPlans(random).dashboard(0, Long.MAX_VALUE);
    for (; now < 30 * MINUTE; now += TICK) {
      apply(List.<Object[]>of(row(now, 0)));
    }
    region.flush(schema, now);
    region.query(plan);
    region.query(plan);

    apply(List.<Object[]>of(row(20 * MINUTE + TICK / 2, 0)));
    assertThat(region.rowsRead(plan)).isZero();
    apply(List.<Object[]>of(written.getLast()));
    assertThat(region.rowsRead(plan)).isZero();
    apply(List.<Object[]>of(row(20 * MINUTE + TICK / 2, 0)));
    assertThat(region.rowsRead(plan)).isEqualTo(13);
    assertThat(region.rowsRead(plan)).isZero();
    check(plan);
  }

  @Test
  void theFirstQueryAfterAReopeningReadsOnlyTheLastMinutes() {
    region.storedTotals = StoredTotals.ROLLUP;
    ScanPlan plan = askForAnHour();
    region.flush(schema, now);
    region.compact(schema, now, true);
    region.reopen(range);
    assertThat(region.rowsRead(plan)).isEqualTo(60);

    // They last through a flush that nobody asked before, even the minute that it changes.
    region.reopen(range);
    apply(List.<Object[]>of(row(now - 5 * MINUTE, 0)));
    region.flush(schema, now);
    region.reopen(range);
    assertThat(region.rowsRead(plan)).isEqualTo(60);
    check(plan);
  }

  @Test
  void manyFlushesWithLateRowsLeaveAnHourOfMinutesInTwoObjects() {
    region.storedTotals = StoredTotals.ROLLUP;
    ScanPlan plan = withoutFirstValues(new RandomPlans(random).dashboard(0, Long.MAX_VALUE));
    while (now < 60 * MINUTE) {
      apply(List.<Object[]>of(row(now, 0)));
      now += MINUTE / 60;
      if (now % (3 * MINUTE) == 0) {
        apply(List.<Object[]>of(row(Math.max(0, now - 7 * MINUTE), 0)));
        region.query(plan);
        region.flush(schema, now);
      }
    }
    region.compact(schema, now, true);
    region.reopen(range);

    assertThat(region.rowsRead(plan)).isEqualTo(60);
    // The others are the manifest and the rows.
    assertThat(region.store.liveObjects()).hasSize(4);
    check(plan);
  }

  @Test
  void aNewOwnerStopsStoringMinutesThatNobodyAsksFor() {
    region = new TestRegion(Runnable::run, 256 << 20, 8 << 20, () -> now);
    region.storedTotals = StoredTotals.ROLLUP;
    ScanPlan plan = askForAnHour();
    region.flush(schema, now);
    region.reopen(range);
    for (; now < 90 * MINUTE; now += MINUTE / 60) {
      apply(List.<Object[]>of(row(now, 0)));
    }
    region.flush(schema, now);

    assertThat(region.rowsRead(plan)).isEqualTo(60 + 30 * 60);
  }

  @Test
  void aFlushWhoseClockIsBehindStoresNoMinutesOfDeletedRows() {
    ScanPlan plan = askForAnHour();
    TableSchema brief = Turbines.schema(Turbines.ALL, 10 * MINUTE);
    region.storedTotals = StoredTotals.NONE;
    region.flush(brief, now);
    reference.deleteBefore(brief.oldestLiveTime(now));
    apply(List.<Object[]>of(row(now, 0)));
    region.storedTotals = StoredTotals.ROLLUP_AND_PRIMER;
    region.flush(brief, now - 40 * MINUTE);

    // The TTL is raised, and another series uses the old times again.
    region.store.forgetSummaries();
    apply(List.<Object[]>of(row(30 * MINUTE, 1)));
    check(plan);
  }

  @Test
  void noMinutesAreStoredUntilTheyMayBe() {
    ScanPlan plan = askForAnHour();
    region.storedTotals = StoredTotals.NONE;
    region.flush(schema, now);
    region.reopen(range);

    assertThat(region.folder.objects.values()).hasSize(2).allMatch(object -> object[0] == 1);
    assertThat(region.rowsRead(plan)).isEqualTo(3600);
  }

  @Test
  void minutesThatCannotBeReadCostOnlyTime() {
    region.storedTotals = StoredTotals.ROLLUP;
    ScanPlan plan = askForAnHour();
    region.flush(schema, now);
    region.folder.objects.get(region.store.liveObjects().stream().sorted().toList().get(1))[5] ^= 1;
    region.reopen(range);
    assertThat(region.rowsRead(plan)).isEqualTo(3600);
    check(plan);

    write();
    region.flush(schema, now + 20 * MINUTE);
    region.reopen(range);
    assertThat(region.rowsRead(plan)).isLessThan(1800);
    check(plan);
  }

  @Test
  void queriesThatWaitedTogetherMakeASummaryOnceInAnyOrder() {
    ScanPlan plan = askForAnHour();
    region.storedTotals = StoredTotals.NONE;
    region.flush(schema, now);
    region.reopen(range);
    List<RegionStore.Snapshot> waiting = new ArrayList<>();
    for (int second = 0; second < 10; second++) {
      apply(List.<Object[]>of(row(now + second * MINUTE / 60, 0)));
      waiting.add(region.store.pin());
    }
    long rows = 0;
    for (RegionStore.Snapshot snapshot : waiting.reversed()) {
      rows += region.engine.scan(plan, List.of(snapshot)).join().statistics().rows();
    }
    assertThat(rows).isBetween(3600L, 3700L);
  }

  @Test
  void queriesThatWaitedBehindWritesReadNoRows() {
    ScanPlan plan = askForAnHour();
    apply(List.of(row(now, 0), row(now, 1)));
    long bytes = region.bytesOfMinutes();
    for (int second = 1; second < 70; second++) {
      postpone(plan);
      now += MINUTE / 60;
      apply(List.of(row(now, 0), row(now - 7 * MINUTE * (second % 3), 1)));
    }
    // This one makes its minute stale for later snapshots alone.
    apply(List.<Object[]>of(row(20 * MINUTE, 0)));

    while (!postponed.isEmpty()) {
      var snapshots = List.of(postponed.getFirst().snapshot);
      assertThat(region.engine.scan(plan, snapshots).join().statistics().rows()).isZero();
      runPostponed();
    }
    assertThat(region.bytesOfMinutes()).isEqualTo(bytes);
    check(plan);
  }

  @Test
  void aSlidingWindowOfFarmsReadsRowsOnlyAsItEntersAMinute() {
    var groups = (ScanPlan.Groups) askForAnHour().output();
    ScanPlan byFarm =
        Turbines.plan(new ScanPlan.Groups(List.of(Turbines.FARM), groups.aggregates(), 100));
    long rows = 0;
    for (; now < 70 * MINUTE; now += MINUTE / 60) {
      apply(List.of(row(now, 0), row(now, 1)));
      rows += region.rowsRead(byFarm.notBefore(now - 60 * MINUTE));
    }
    assertThat(rows).isEqualTo(10 * (59 + 58));
    check(byFarm.notBefore(now - 60 * MINUTE - TICK));
  }

  @Test
  void totalsStayWithinTheirMemoryAndEndWithTheirRegion() {
    region = new TestRegion(Runnable::run, 3 * 100_000, 8 << 20);
    ScanPlan plan = askForAnHour();
    assertThat(region.bytesOfMinutes()).isPositive();
    region.reopen(range);
    assertThat(region.bytesOfMinutes()).isZero();
    for (int turbine = 0; turbine < 40; turbine++) {
      apply(List.<Object[]>of(row(now, turbine)));
      check(plan);
      assertThat(region.bytesOfMinutes()).isLessThanOrEqualTo(100_000);
    }
  }

  @Test
  void aggregatesThatShareTheirTotalsAreRightWhicheverReadTheStoredOnes() {
    region.storedTotals = StoredTotals.ROLLUP;
    ScanPlan hour = askForAnHour();
    List<ScanPlan> plans =
        Stream.of(Aggregate.Function.SUM, Aggregate.Function.COUNT, Aggregate.Function.AVG)
            .map(function ->
                List.of(
                    Turbines.aggregate(function, Turbines.POWER),
                    Turbines.aggregate(function, Turbines.STATUS)))
            .map(both -> hour.giving(new ScanPlan.Groups(List.of(), both, 1)))
            .toList();
    plans.forEach(this::check);
    region.flush(schema, now);
    for (ScanPlan first : plans) {
      region.reopen(range);
      assertThat(region.rowsRead(first)).isLessThan(1800);
      plans.forEach(this::check);
    }
  }

  private ScanPlan askForAnHour() {
    ScanPlan plan = writeAnHour();
    assertThat(region.rowsRead(plan)).isEqualTo(3600);
    return plan;
  }

  private ScanPlan writeAnHour() {
    for (; now < 60 * MINUTE; now += MINUTE / 60) {
      apply(List.<Object[]>of(row(now, 0)));
    }
    return withoutFirstValues(new RandomPlans(random).dashboard(0, Long.MAX_VALUE));
  }

  /** Those are not stored. */
  private static ScanPlan withoutFirstValues(ScanPlan plan) {
    var all = (ScanPlan.Groups) plan.output();
    return plan.giving(
        new ScanPlan.Groups(
            all.keys(),
            all.aggregates().stream().filter(each -> each.order() == null).toList(),
            1 << 20));
  }

  private void reopen() {
    while (!postponed.isEmpty()) {
      runPostponed();
    }
    region.reopen(range);
  }

  private void changeRarely() {
    switch (random.nextInt(8)) {
      case 0 -> split();
      case 1 -> schema = Turbines.schema(Turbines.ALL.subList(0, Turbines.PITCH.id()), 0);
      case 2, 3 -> flushBehindQueries();
      default -> expireAndRaiseTheTtl();
    }
  }

  /** All series have one farm, so the cut goes between two of their keys. */
  private void split() {
    long key = Turbines.encode(row(0, random.nextInt(3))).key(Turbines.FARM.id());
    if (range.equals(KeyRange.ALL)) {
      range =
          random.nextBoolean() ? new KeyRange(range.first(), key) : new KeyRange(key, range.last());
      reopen();
      reference.keepOnly(range);
    }
  }

  /** The summaries in memory count rows that the flush does not hold. */
  private void flushBehindQueries() {
    region.flushAfter(
        schema,
        now,
        () -> {
          for (int left = random.nextInt(1, 4); left > 0; left--) {
            writeLateRow(random.nextInt(10));
            writeAndCheck();
          }
        });
  }

  private void expireAndRaiseTheTtl() {
    while (!postponed.isEmpty()) {
      runPostponed();
    }
    check(plan());
    TableSchema brief = Turbines.schema(Turbines.ALL, random.nextLong(4 * MINUTE, 14 * MINUTE));
    long oldestLive = brief.oldestLiveTime(now);
    region.flush(brief, now);
    region.compact(brief, now, true);
    reference.deleteBefore(oldestLive);
    if (random.nextBoolean()) {
      // By a clock that is behind, the deleted rows are still live.
      region.query(plan().notBefore(oldestLive));
      write();
      region.flush(brief, now - 20 * MINUTE);
    }
    region.store.forgetSummaries();
    check(plan());
  }

  /** More flushes between two queries than a region remembers, the first with a late row. */
  private void flushOften() {
    writeLateRow(10);
    for (int left = random.nextInt(4) == 0 ? 10 : 2; left > 0; left--) {
      region.flush(schema, now);
      write();
    }
  }

  private void postpone(ScanPlan plan) {
    postponed.add(new Postponed(plan, region.store.pin(), reference.query(plan), List.of()));
  }

  /** Its sequel, if it has one, runs with the postponed queries. */
  private void checkAndPutOffTotals(ScanPlan plan) {
    RegionStore.Snapshot snapshot = region.store.pin();
    List<List<Object>> expected = reference.query(plan);
    region.sequels = new ArrayList<>();
    assertSameRows(region.query(plan, snapshot), expected);
    if (region.sequels.isEmpty()) {
      snapshot.close();
    } else {
      postponed.add(new Postponed(plan, snapshot, expected, region.sequels));
    }
    region.sequels = null;
  }

  private void run(List<Engine.Sequel> sequels) {
    try (var memory = region.engine.scanMemory().open("")) {
      sequels.forEach(sequel -> sequel.run(Runnable::run, memory).join());
    }
  }

  private void runPostponed() {
    if (!postponed.isEmpty()) {
      Postponed query = postponed.remove(random.nextInt(postponed.size()));
      run(query.sequels);
      assertSameRows(region.query(query.plan, query.snapshot), query.expected);
      query.snapshot.close();
    }
  }

  private void writeAndCheck() {
    write();
    check(plan());
  }

  private void writeAtStartOfWindow() {
    ScanPlan plan = plan();
    check(plan);
    apply(List.<Object[]>of(row(plan.minTime(), 0)));
    check(plan);
  }

  private void check(ScanPlan plan) {
    if (putsOffTotals) {
      checkAndPutOffTotals(plan);
    } else {
      assertSameRows(region.query(plan), reference.query(plan));
    }
  }

  private static void assertSameRows(List<List<Object>> actual, List<List<Object>> expected) {
    assertThat(actual).hasSameSizeAs(expected);
    assertThat(new HashSet<>(actual)).isEqualTo(new HashSet<>(expected));
  }

  private ScanPlan plan() {
    long end = now - (random.nextInt(4) == 0 ? random.nextLong(8 * MINUTE) : 0);
    long start = end - List.of(12, 12, 12, 25, 60, 70).get(random.nextInt(6)) * MINUTE;
    ScanPlan plan =
        new RandomPlans(random).dashboard(start, random.nextInt(4) == 0 ? Long.MAX_VALUE : end);
    // Three lists of aggregates, whose stored minutes come and go beside each other.
    var all = (ScanPlan.Groups) (random.nextBoolean() ? plan : withoutFirstValues(plan)).output();
    int first = random.nextBoolean() ? 0 : random.nextInt(3);
    List<Aggregate> aggregates =
        new ArrayList<>(all.aggregates().subList(first, all.aggregates().size()));
    Aggregate.Function sharing =
        random.nextBoolean() ? Aggregate.Function.SUM : Aggregate.Function.COUNT;
    aggregates.addFirst(
        Turbines.aggregate(sharing, random.nextBoolean() ? Turbines.POWER : Turbines.STATUS));
    List<Expression> keys = new ArrayList<>(all.keys());
    if (random.nextBoolean()) {
      keys.add(Turbines.FARM);
    }
    var farm =
        new ScanPlan.TagFilter(
            Turbines.FARM.id(),
            List.of("f", "f2", "", "none").subList(random.nextInt(2), random.nextInt(2, 5)));
    var turbine = new ScanPlan.TagFilter(Turbines.TURBINE.id(), List.of("t1"));
    List<List<ScanPlan.TagFilter>> filters =
        List.of(List.of(), List.of(), List.of(farm), oneTurbineIn(farm), List.of(turbine));
    Expression notFirst =
        Expression.Call.of(
            Operation.NOT_EQUAL, ValueType.BOOLEAN, Turbines.FARM, Expression.Constant.of("f1"));
    return plan.ofSeries(
            filters.get(random.nextInt(filters.size())), random.nextInt(6) == 0 ? notFirst : null)
        .giving(new ScanPlan.Groups(keys, aggregates, 1 << 20));
  }

  private void write() {
    List<Object[]> rows = new ArrayList<>();
    for (int ticks = random.nextInt(1, 6); ticks > 0; ticks--) {
      now += TICK;
      for (int series = 0; series < 3 * farms; series++) {
        int turbine = series % 3;
        // The last turbine is silent for minutes at a time.
        if (random.nextInt(10) > 0 && (turbine < 2 || now / (5 * MINUTE) % 2 == 0)) {
          rows.add(row(now - (random.nextInt(15) == 0 ? random.nextInt(30) * TICK : 0), turbine));
          rows.getLast()[Turbines.FARM.id()] = series < 3 ? "f" : "f" + series / 3;
        }
      }
    }
    apply(rows);
  }

  private void writeLateRow(int minutes) {
    apply(List.<Object[]>of(row(now - minutes * MINUTE, random.nextInt(3))));
  }

  private Object[] row(long time, int turbine) {
    Double power = random.nextInt(8) == 0 ? null : random.nextInt(-400, 400) / 4.0;
    Long status = random.nextInt(3) == 0 ? null : (long) random.nextInt(100);
    return new Object[] {time, "f", "t" + turbine, power, status, null, blade, 1.0};
  }

  private void apply(List<Object[]> rows) {
    rows.stream()
        .filter(row -> range.contains(Turbines.encode(row).key(Turbines.FARM.id())))
        .forEach(reference::write);
    region.apply(Turbines.batch(rows));
    written.addAll(rows);
  }
}
