package io.tallow.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.model.KeyRange;
import io.tallow.model.Rollup;
import io.tallow.model.TableSchema;
import io.tallow.model.expression.Expression;
import io.tallow.model.scan.Correction;
import io.tallow.model.scan.ScanPlan;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Seeded histories of writes, flushes, compactions and reopenings, checked against a plain map. */
class RegionModelTest {
  private ReferenceTable reference = new ReferenceTable();

  /** What the rows will be if the staged correction takes effect. Null without one. */
  private ReferenceTable corrected;

  private boolean corrects;
  private RollupModel rollups;

  private final List<Expression.Column> columns = new ArrayList<>(Turbines.ALL);
  private Random random;
  private TestRegion region;
  private KeyRange range = KeyRange.ALL;
  private int turbines;
  private int mostRowsPerBatch;
  private long tick;
  private boolean regular;
  private long ttl;
  private long now;

  static IntStream seeds() {
    return IntStream.range(0, Integer.getInteger("tallow.seeds", 40));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void answersAsTheReferenceDoes(int seed) {
    run(seed, 0);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void answersTheSameThroughASieve(int seed) {
    // In the shortest histories, any row is too large for it.
    run(seed, seed % 8 == 3 ? 1 : seed % 11 < 4 ? 5000 : seed % 11 < 8 ? 50_000 : 500_000);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void answersTheSameUnderDeletesAndUpdates(int seed) {
    corrects = true;
    run(seed, seed % 6 == 5 ? 50_000 : 0);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void keepsRollupsExactAfterTheirRowsExpire(int seed) {
    corrects = true;
    rollups = new RollupModel(new Random(seed * 104_729L));
    run(seed, seed % 12 == 5 ? 50_000 : 0);
  }

  private void run(int seed, long sieveBytes) {
    random = new Random(seed * 7919L);
    // Few long series cross chunks; many short ones cross stripes.
    turbines = seed % 4 == 0 ? 1 : seed % 4 == 1 ? 60 : 3;
    mostRowsPerBatch = seed % 8 == 0 ? 2500 : seed % 8 == 3 ? 60 : 600;
    // A quarter of a second makes series fast enough for minute summaries.
    tick = seed % 3 == 1 ? 1 : seed % 4 == 0 ? 250_000_000 : 50_000_000;
    regular = seed % 16 >= 8;
    mostRowsPerBatch /= rollups == null ? 1 : 4;
    try (ExecutorService workers = Executors.newFixedThreadPool(2)) {
      // Tiny objects also make tiny tiles and slices, and a racing clock ends every turn early.
      AtomicLong clock = new AtomicLong();
      region =
          new TestRegion(
              workers,
              seed % 3 == 0 ? 0 : 1 << 26,
              seed % 5 < 2 ? 500 : seed % 5 == 2 ? 8000 : 1 << 23,
              () -> clock.addAndGet(seed % 7 < 3 ? 1_000_000 : 0));
      region.sieveBytes = sieveBytes;
      for (int step = 0; step < 50; step++) {
        if (corrects && random.nextInt(4) == 0) {
          correct();
        } else {
          change();
        }
        if (rollups == null) {
          check();
        } else if (step >= 4) {
          keepRollups(step);
          checkRollups();
        }
      }
      assertThat(region.engine.scanMemory().held()).isZero();
      assertThat(region.engine.rewriteMemory().held()).isZero();
    }
  }

  private void keepRollups(int step) {
    if (step == 4 || random.nextInt(20) == 0) {
      rollups.create(tick, schema().oldestLiveTime(now));
    }
    if (step == 20 && ttl == 0) {
      ttl = now / 4 + 1;
    }
    int steps = random.nextBoolean() ? 0 : random.nextInt(12);
    while (steps > 0 && region.rollUp(schema(), now, random.nextBoolean())) {
      steps--;
    }
  }

  private void checkRollups() {
    RandomPlans plans = new RandomPlans(random);
    check(rollups.overRollup(plans.next(columns, now, tick)).liveAt(schema(), now));
    check(rollups.rawGroups(plans.next(columns, now, tick), tick).liveAt(schema(), now));
  }

  private void change() {
    switch (random.nextInt(22)) {
      case 0, 1, 2, 3 -> region.flush(schema(), now);
      case 4 -> region.flush(schema(), now, this::writeAndCheck);
      case 5 -> abandonFlush();
      case 6, 7 -> compact();
      case 8 -> region.reopen(range);
      case 9 -> checkOldSnapshot();
      case 10 -> changeRarely();
      default -> write();
    }
  }

  /** Stages a correction or settles it, so that anything else can come in between. */
  private void correct() {
    if (corrected != null) {
      boolean takesEffect = random.nextInt(6) > 0;
      region.settle(1, takesEffect, now);
      reference = takesEffect ? corrected : reference;
      corrected = null;
      return;
    }
    region.flush(schema(), now);
    Object[] upserted = randomRow(1);
    upserted[Turbines.TIME.id()] = now;
    RandomPlans plans = new RandomPlans(random);
    ScanPlan rows = plans.next(columns, now, tick);
    List<Correction.Assignment> assignments = plans.assignments();
    if (rollups != null) {
      rows = RollupModel.inWholeBuckets(rows, tick, schema().oldestLiveTime(now));
    }
    corrected = reference.copy();
    long count = corrected.correct(rows.notBefore(schema().oldestLiveTime(now)), assignments);
    Correction correction = new Correction.ByRule(Correction.Where.of(rows), assignments);
    if (random.nextInt(3) == 0) {

      corrected.write(upserted);
      corrected.keepOnly(range);
      Correction.Listed listed =
          reference.editsTo(
              corrected,
              columns.stream()
                  .filter(each -> each.id() > 0 && !Turbines.TAGS.contains(each))
                  .toList());
      count = listed.edits().size();
      correction = listed;
    } else if (rollups != null && assignments.isEmpty() && rows.rowFilter() == null) {
      corrected.correct(rows, assignments);
    }
    assertThat(region.prepare(1, correction, schema(), now, this::writeAndCompact))
        .isEqualTo(count);
  }

  private void writeAndCompact() {
    for (int i = random.nextInt(3); i > 0; i--) {
      writeAndCheck();
      region.flush(schema(), now);
      compact();
    }
  }

  /** Without a TTL it may be days later, when runs are cold and get a digest. */
  private void compact() {
    long later = ttl == 0 && random.nextBoolean() ? TimeUnit.DAYS.toNanos(9) : 0;
    boolean full = random.nextInt(3) == 0;
    if (region.compact(schema(), now + later, full) && later > 0) {
      region.compact(schema(), now + later, false);
    }
  }

  private void changeRarely() {
    switch (random.nextInt(4)) {
      case 0 -> columns.remove(Turbines.PITCH);
      case 1 -> ttl = ttl == 0 ? now / 2 + 1 : ttl;
      case 2 -> split();
      default -> region.store.warm(now, BitSet.valueOf(new long[] {-1})).join();
    }
  }

  private void split() {
    long middle = (range.first() >> 1) + (range.last() >> 1);
    range =
        random.nextBoolean()
            ? new KeyRange(range.first(), middle)
            : new KeyRange(middle + 1, range.last());
    region.reopen(range);
    reference.keepOnly(range);
    Stream.ofNullable(corrected).forEach(table -> table.keepOnly(range));
  }

  private TableSchema schema() {
    TableSchema table = Turbines.schema(columns, ttl);
    return rollups == null ? table : rollups.addedTo(table);
  }

  private void abandonFlush() {
    RegionStore.Rewrite flush = region.store.flush(schema(), now, region.storedTotals);
    flush.write().join();
    flush.abandon();
  }

  private void checkOldSnapshot() {
    ScanPlan plan =
        Turbines.rows(Turbines.TIME, Turbines.TURBINE, Turbines.POWER)
            .notBefore(schema().oldestLiveTime(now));
    List<List<Object>> expected = reference.query(plan);
    try (RegionStore.Snapshot snapshot = region.store.pin()) {
      write();
      region.flush(schema(), now);
      region.compact(schema(), now, true);
      // This would fill the snapshot's pages again, if they were given away too early.
      write();
      assertThat(counted(region.query(plan, snapshot))).isEqualTo(counted(expected));
    }
  }

  private void writeAndCheck() {
    write();
    check();
  }

  private void write() {
    List<Object[]> rows = new ArrayList<>();
    int sparseness = random.nextInt(4);
    for (int i = random.nextInt(mostRowsPerBatch); i >= 0; i--) {
      Object[] row = randomRow(sparseness);
      if ((Long) row[Turbines.TIME.id()] < region.store.sealedBefore()) {
        continue;
      }
      rows.add(row);
      if (range.contains(Turbines.encode(row).key(Turbines.FARM.id()))) {
        reference.write(row);
        Stream.ofNullable(corrected).forEach(table -> table.write(row));
      }
    }
    region.apply(Turbines.batch(rows));
  }

  /** Doubles are quarters, so that their sums are exact in any order. */
  private Object[] randomRow(int sparseness) {
    now += tick * (regular ? 1 : random.nextInt(3));
    long late =
        random.nextInt(regular ? 3000 : 10) > 0
            ? 0
            : tick * random.nextLong(random.nextInt(regular ? 200 : 2) > 0 ? 20 : now / tick + 10);
    // Regular seeds have a fixed set of series: one, or enough for an index of last values.
    boolean varied = turbines > 1 && !regular;
    Object[] row = {
      now - late,
      varied && random.nextInt(50) == 0
          ? null
          : "f" + random.nextInt(turbines > 1 ? 4 : regular ? 1 : 2),
      "t" + random.nextInt(turbines),
      random.nextInt(-400, 400) / 4.0,
      random.nextInt(30) == 0 ? 1L << 33 : (long) random.nextInt(4),
      "alarm é" + random.nextInt(3),
      varied && now > 200 * tick && random.nextBoolean() ? "b" + random.nextInt(2) : null,
      Math.floorDiv(now, 500 * tick) / 4.0
    };
    for (Expression.Column field :
        List.of(Turbines.POWER, Turbines.STATUS, Turbines.ALARM, Turbines.PITCH)) {
      if (!columns.contains(field) || random.nextInt(3) < sparseness - field.id() % 2) {
        row[field.id()] = null;
      }
    }
    return row;
  }

  private void check() {
    ScanPlan plan = new RandomPlans(random).next(columns, now, tick);
    check(plan.notBefore(schema().oldestLiveTime(now)));
    check(new RandomPlans(random).latest(now).notBefore(schema().oldestLiveTime(now)));
    if (tick > 1) {
      // The same aggregates every time, so that summaries made in one step meet the next step's
      // writes.
      check(new RandomPlans(random).dashboard(now).notBefore(schema().oldestLiveTime(now)));
    }
  }

  private void check(ScanPlan plan) {
    Rollup.Contents rollup = plan.table().rollup();
    List<List<Object>> expected =
        (rollup == null ? reference : RollupModel.bucketsOf(rollup, reference)).query(plan);
    List<List<Object>> actual = region.query(plan);
    if (plan.output() instanceof ScanPlan.Groups groups && groups.firstBuckets() != null) {
      assertThat(counted(firstBuckets(groups, actual)))
          .as("%s", plan)
          .isEqualTo(counted(firstBuckets(groups, expected)));
    } else if (plan.output() instanceof ScanPlan.RawRows raw && raw.limit() < expected.size()) {
      Map<List<Object>, Long> available = counted(expected);
      counted(actual)
          .forEach((row, count) ->
              assertThat(count).isLessThanOrEqualTo(available.getOrDefault(row, 0L)));
      assertThat(actual).as("%s", plan).hasSizeGreaterThanOrEqualTo((int) raw.limit());
      assertThat(topKeys(raw, actual)).as("%s", plan).isEqualTo(topKeys(raw, expected));
    } else {
      assertThat(counted(actual)).as("%s", plan).isEqualTo(counted(expected));
    }
  }

  /** Returns the wanted groups, and those that tie with the last of them. */
  private static List<List<Object>> firstBuckets(ScanPlan.Groups plan, List<List<Object>> rows) {
    ScanPlan.FirstBuckets first = plan.firstBuckets();
    int key = plan.keys().indexOf(first.key());
    Comparator<Long> order = first.newest() ? Comparator.reverseOrder() : Comparator.naturalOrder();
    List<Long> buckets =
        rows.stream().map(row -> (Long) row.get(key)).sorted(order).limit(first.groups()).toList();
    return rows.stream().filter(row -> buckets.contains((Long) row.get(key))).toList();
  }

  /** The first columns are those to order by, the very first perhaps by its bucket. */
  private static List<List<Object>> topKeys(ScanPlan.RawRows plan, List<List<Object>> rows) {
    Comparator<List<Object>> byKeys = (_, _) -> 0;
    for (int i = 0; i < plan.order().size(); i++) {
      int column = i;
      ScanPlan.RowOrder order = plan.order().get(i);
      Comparator<Object> values = ReferenceTable::compare;
      values = order.descending() ? values.reversed() : values;
      values = order.nullsFirst() ? Comparator.nullsFirst(values) : Comparator.nullsLast(values);
      byKeys = byKeys.thenComparing(row -> row.get(column), values);
    }
    return rows.stream()
        .<List<Object>>map(row -> {
          List<Object> keys = new ArrayList<>(row.subList(0, plan.order().size()));
          if (!keys.isEmpty()
              && plan.order().getFirst().key() instanceof Expression.Bucket bucket) {
            keys.set(0, bucket.floor((Long) keys.getFirst()));
          }
          return keys;
        })
        .sorted(byKeys)
        .limit(plan.limit())
        .toList();
  }

  private static Map<List<Object>, Long> counted(List<List<Object>> rows) {
    return rows.stream().collect(Collectors.groupingBy(row -> row, Collectors.counting()));
  }
}
