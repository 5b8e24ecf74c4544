package io.tallow.engine;

import static io.tallow.engine.Turbines.FARM;
import static io.tallow.engine.Turbines.TIME;
import static io.tallow.engine.Turbines.TURBINE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.model.KeyRange;
import io.tallow.model.Rollup;
import io.tallow.model.batch.RowBatchWriter;
import io.tallow.model.batch.RowBuilder;
import io.tallow.model.expression.Expression;
import io.tallow.model.expression.ValueType;
import io.tallow.model.scan.Aggregate.Function;
import io.tallow.model.scan.RollupParts;
import io.tallow.model.scan.RollupQuery;
import io.tallow.model.scan.ScanPlan;
import io.tallow.model.scan.ScanResult;
import io.tallow.model.scan.ScanResults;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Times one region on one thread, without parsing, network or disk. See
 * docs/internals/storage-engine.md.
 *
 * <p>Arguments: series, fast fields, slow fields, seconds between rows, rows between flushes, and
 * rounds. One hour is written, with 2% of the rows late and 2% repeated if they come every second.
 */
final class EngineBenchmark {
  private static final long SECOND = 1_000_000_000;
  private static final long START = 1_800_000_000 * SECOND;
  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();
  private static final long[] OTHER_WORK = new long[4 << 20];
  private static final int FARM_SIZE = 50;
  private static final int FIRST_FIELD = 10;
  private static final int SLOW_EVERY = 30;

  /** Asks for no totals by minute, and so times the rows alone. */
  private static final boolean UNASKED = Boolean.getBoolean("tallow.unasked");

  /** In ticks. The first half hold a row back, and the second half repeat it. */
  private static final int[] DELAYS = {3, 20, 90, 400, 2, 2, 2, 2};

  private final int series;
  private final int fastFields;
  private final int fields;
  private final long period;
  private final int ticksPerFlush;
  private final TestRegion region = new TestRegion(Runnable::run, 8L << 30, 8 << 20);
  private final SplittableRandom random = new SplittableRandom(1);
  private final SplittableRandom questions = new SplittableRandom(2);
  private final int[] levels;
  private final byte[][] farms;
  private final byte[][] turbines;
  private final Map<Integer, List<int[]>> lateRowsByTick = new HashMap<>();
  private final LongArrayList farmNanos = new LongArrayList();
  private final LongArrayList fleetNanos = new LongArrayList();
  private long samples;

  private EngineBenchmark(int[] arguments) {
    region.storedTotals =
        RegionStore.StoredTotals.valueOf(System.getProperty("tallow.totals", "ROLLUP_AND_PRIMER"));
    series = arguments[0];
    fastFields = arguments[1];
    fields = fastFields + arguments[2];
    period = arguments[3] * SECOND;
    ticksPerFlush = arguments[4];
    levels = random.ints((long) series * fields, 0, 10_000).toArray();
    farms = new byte[series][];
    turbines = new byte[series][];
    Arrays.setAll(farms, each -> ("farm" + each / FARM_SIZE).getBytes(UTF_8));
    Arrays.setAll(turbines, each -> ("turbine" + each).getBytes(UTF_8));
  }

  public static void main(String[] words) {
    int[] arguments = Arrays.stream(words).mapToInt(Integer::parseInt).toArray();
    for (int round = 0; round < arguments[5]; round++) {
      new EngineBenchmark(arguments).run();
    }
  }

  private void run() {
    long[] nanos = new long[4];
    long logBytes = 0;
    long lastFlushNanos = 0;
    long lastFlushBytes = 0;
    long mostUnflushed = 0;
    for (int tick = 0; tick * period < 3600 * SECOND; tick++) {
      byte[] batch = batch(tick);
      long now = START + tick * period;
      logBytes += batch.length;
      nanos[0] += time(() -> region.apply(batch));
      mostUnflushed = Math.max(mostUnflushed, region.store.unflushedBytes());
      if ((tick + ticksPerFlush / 2) % ticksPerFlush == 0 && tick > 0) {
        long before = region.folder.bytesWritten.get();
        lastFlushNanos = time(() -> region.flush(Turbines.SCHEMA, now));
        lastFlushBytes = region.folder.bytesWritten.get() - before;
        nanos[1] += lastFlushNanos;
        nanos[2] += time(() -> region.compact(Turbines.SCHEMA, now, false));
        nanos[3] += Boolean.getBoolean("tallow.rollup") ? time(() -> rollUp(now)) : 0;
      }
      if (tick * period >= 3000 * SECOND && !UNASKED) {
        queryBetweenWrites(now);
      }
    }
    System.out.printf(
        "ns a sample: apply %.1f, flush %.1f, compact %.1f, roll up %.1f; bytes a sample: log %.2f, written %.3f,"
            + " cached %.3f; most unflushed %.1f MB%n",
        perSample(nanos[0]),
        perSample(nanos[1]),
        perSample(nanos[2]),
        perSample(nanos[3]),
        perSample(logBytes),
        perSample(region.folder.bytesWritten.get()),
        perSample(region.engine.cachedBytes()),
        mostUnflushed / 1e6);
    if (UNASKED) {
      scanRows("as written");
      region.flush(Turbines.SCHEMA, START + 3600 * SECOND);
      scanRows("flushed");
      return;
    }
    System.out.printf(
        "  between writes, in microseconds (median, mean, longest): farm %s, fleet %s%n",
        spread(farmNanos), spread(fleetNanos));
    System.out.printf(
        "  last flush: %d ms, %d KB%n", lastFlushNanos / 1_000_000, lastFlushBytes >> 10);
    reopen();
    compareWithTotals();
    query("as written");
    region.flush(Turbines.SCHEMA, START + 3600 * SECOND);
    region.compact(Turbines.SCHEMA, START + 3600 * SECOND, true);
    query("compacted to %.3f bytes a sample".formatted(perSample(region.folder.storedBytes())));
  }

  /** Keeps the mean, the extremes and the variance of every field for each ten minutes. */
  private void rollUp(long now) {
    var bucket = new Expression.Bucket(TIME, 600 * SECOND, 0);
    var parts =
        IntStream.range(FIRST_FIELD, FIRST_FIELD + fields)
            .mapToObj(id -> new Expression.Column(id, ValueType.DOUBLE))
            .flatMap(field ->
                Stream.of(Function.MIN, Function.MAX, Function.VAR_SAMP)
                    .map(each -> Turbines.aggregate(each, field)))
            .flatMap(whole -> RollupParts.of(whole).stream())
            .toList();
    var contents =
        new Rollup.Contents(
            FIRST_FIELD + fields,
            new RollupQuery(bucket, bucket, null, parts).encode(),
            Long.MIN_VALUE);
    var schema =
        Turbines.SCHEMA.withRollups(
            List.of(new Rollup("r", null, contents, 0, Long.MIN_VALUE, null)));
    while (region.rollUp(schema, now, false)) {}
  }

  /** The last 50 minutes, so each query meets new rows and a new start. */
  private static ScanPlan totalsOfTheFleet(int field, long now) {
    Expression value = new Expression.Column(FIRST_FIELD + field, ValueType.DOUBLE);
    var totals =
        new ScanPlan.Groups(
            List.of(FARM, new Expression.Bucket(TIME, 300 * SECOND, 0)),
            List.of(
                Turbines.aggregate(Function.COUNT, value), Turbines.aggregate(Function.AVG, value)),
            1 << 22);
    return Turbines.plan(totals).within(now - 2950 * SECOND, now);
  }

  private void queryBetweenWrites(long now) {
    ScanPlan fleet = totalsOfTheFleet(questions.nextInt(fastFields), now);
    List<ScanPlan.TagFilter> one = List.of(new ScanPlan.TagFilter(FARM.id(), List.of("farm0")));
    ScanPlan farm =
        ScanPlan.of(Turbines.SCHEMA, fleet.minTime(), now, one, null, null, fleet.output());
    coolCaches();
    farmNanos.add(time(() -> scan(farm)));
    coolCaches();
    fleetNanos.add(time(() -> scan(fleet)));
  }

  /** A real node's caches are cold by the time of its next query. */
  private static void coolCaches() {
    for (int i = 0; i < OTHER_WORK.length; i += 8) {
      OTHER_WORK[i]++;
    }
  }

  /** Leaves out the first, which finds nothing prepared. */
  private static String spread(LongArrayList nanos) {
    long[] sorted =
        nanos
            .longStream()
            .skip(nanos.size() > 1 ? 1 : 0)
            .map(each -> each / 1000)
            .sorted()
            .toArray();
    return "%d, %d, %d"
        .formatted(
            sorted[sorted.length / 2],
            Arrays.stream(sorted).sum() / sorted.length,
            sorted[sorted.length - 1]);
  }

  /** Buckets that are off by a nanosecond cannot use totals by minute. */
  private void scanRows(String state) {
    Expression value = new Expression.Column(FIRST_FIELD, ValueType.DOUBLE);
    Expression day = new Expression.Bucket(TIME, 86_400 * SECOND, 1);
    Expression minute = new Expression.Bucket(TIME, 60 * SECOND, 1);
    double thousands = series * 3575.0 * SECOND / period / 1000;
    System.out.printf(
        "  %s, in ns a value: sum %.2f, by farm and minute %.2f; last %d microseconds%n",
        state,
        median(List.of(), groups(List.of(day), Function.SUM, value)) / thousands,
        median(List.of(), groups(List.of(FARM, minute), Function.SUM, value)) / thousands,
        median(List.of(), groups(List.of(TURBINE), Function.LAST, value)));
  }

  private double perSample(long total) {
    return (double) total / samples;
  }

  private byte[] batch(int tick) {
    RowBatchWriter writer = new RowBatchWriter(FARM.id(), 1024);
    RowBuilder row = new RowBuilder();
    for (int each = 0; each < series; each++) {
      int fate = period == SECOND ? random.nextInt(200) : Integer.MAX_VALUE;
      if (fate < DELAYS.length) {
        lateRowsByTick
            .computeIfAbsent(tick + DELAYS[fate], _ -> new ArrayList<>())
            .add(new int[] {each, tick});
      }
      if (fate >= DELAYS.length / 2) {
        writer.append(fill(row, each, tick), START + tick * period);
      }
    }
    for (int[] late : lateRowsByTick.getOrDefault(tick, List.of())) {
      writer.append(fill(row, late[0], late[1]), START + late[1] * period);
    }
    samples += writer.sampleCount();
    return writer.toBytes();
  }

  /** Of 20 fields, 15 walk with even steps, 2 change rarely and 3 are constant. */
  private RowBuilder fill(RowBuilder row, int each, int tick) {
    row.clear();
    row.tag(FARM.id(), farms[each], 0, farms[each].length);
    row.tag(TURBINE.id(), turbines[each], 0, turbines[each].length);
    for (int field = 0; field < (tick % SLOW_EVERY == 0 ? fields : fastFields); field++) {
      int kind = field % 20;
      boolean moves = kind < 15 || (kind < 17 && random.nextInt(100) == 0);
      levels[each * fields + field] += moves ? random.nextInt(-13, 14) : 0;
      row.decimalField(FIRST_FIELD + field, levels[each * fields + field], 1 + field % 3);
    }
    return row;
  }

  private void query(String state) {
    List<Expression.Column> five = new ArrayList<>(List.of(TIME));
    for (int field = 0; field < Math.min(5, fields); field++) {
      five.add(new Expression.Column(FIRST_FIELD + field, ValueType.DOUBLE));
    }
    Expression minute = new Expression.Bucket(TIME, 60 * SECOND, 0);
    var farm = new ScanPlan.TagFilter(FARM.id(), List.of("farm0"));
    var turbine = new ScanPlan.TagFilter(TURBINE.id(), List.of("turbine7"));
    System.out.printf(
        "  %s, in microseconds: last %d, raw %d, farm %d, fleet %d%n",
        state,
        median(List.of(), groups(List.of(TURBINE), Function.LAST, five.get(1))),
        median(
            List.of(farm, turbine), Turbines.rows(five.toArray(Expression.Column[]::new)).output()),
        median(List.of(farm), groups(List.of(TURBINE, minute), Function.AVG, five.get(1))),
        median(List.of(), groups(List.of(FARM, minute), Function.SUM, five.get(1))));
  }

  /** As after a failover, but with objects that take no time to fetch. */
  private void reopen() {
    long opening = time(() -> region.reopen(KeyRange.ALL));
    region.folder.bytesRead.set(0);
    Expression value = new Expression.Column(FIRST_FIELD, ValueType.DOUBLE);
    ScanPlan totals = totalsOfTheFleet(0, START + 3600 * SECOND);
    long first = time(() -> scan(totals));
    long second = time(() -> scan(totals));
    ScanPlan latest = Turbines.plan(groups(List.of(TURBINE), Function.LAST, value));
    long firstLatest = time(() -> scan(latest));
    System.out.printf(
        "  reopened, in microseconds: replay %d, fleet %d and then %d, last %d, from %d%% of the"
            + " stored bytes%n",
        opening / 1000,
        first / 1000,
        second / 1000,
        firstLatest / 1000,
        region.folder.bytesRead.get() * 100 / region.folder.storedBytes());
  }

  /**
   * Buckets that are off by a nanosecond cannot use totals by minute, and each field has its own.
   */
  private void compareWithTotals() {
    LongArrayList[] nanos = {new LongArrayList(), new LongArrayList(), new LongArrayList()};
    for (int field = 0; field < fastFields; field++) {
      Expression value = new Expression.Column(FIRST_FIELD + field, ValueType.DOUBLE);
      for (int turn = 0; turn < nanos.length; turn++) {
        Expression minute = new Expression.Bucket(TIME, 60 * SECOND, turn == 0 ? 1 : 0);
        ScanPlan plan =
            Turbines.plan(groups(List.of(FARM, minute), Function.AVG, value))
                .within(START + 25 * SECOND, START + 3600 * SECOND);
        long first = time(() -> scan(plan));
        // Slow series get their totals from the second scan.
        nanos[turn].add(turn == 1 ? Math.max(first, time(() -> scan(plan))) : first);
      }
    }
    System.out.printf(
        "  fleet, in microseconds: from rows %s; making totals %s; from totals %s%n",
        spread(nanos[0]), spread(nanos[1]), spread(nanos[2]));
  }

  private static ScanPlan.Groups groups(
      List<Expression> keys, Function function, Expression input) {
    return new ScanPlan.Groups(keys, List.of(Turbines.aggregate(function, input)), 1 << 22);
  }

  private long median(List<ScanPlan.TagFilter> filters, ScanPlan.Output output) {
    ScanPlan plan =
        ScanPlan.of(
            Turbines.SCHEMA,
            START + 25 * SECOND,
            START + 3600 * SECOND,
            filters,
            null,
            null,
            output);
    LongArrayList times = new LongArrayList();
    for (long spent = 0;
        spent < SECOND / 2 || times.size() < 3;
        spent += times.getLong(times.size() - 1)) {
      times.add(time(() -> scan(plan)));
    }
    times.sort(null);
    return times.getLong(times.size() / 2) / 1000;
  }

  private void scan(ScanPlan plan) {
    try (RegionStore.Snapshot snapshot = region.store.pin()) {
      ScanResult result = region.engine.scan(plan, List.of(snapshot)).join();
      assertThat(ScanResults.finish(plan, List.of(result)).size()).isPositive();
    }
  }

  private static long time(Runnable work) {
    long start = THREADS.getCurrentThreadCpuTime();
    work.run();
    return THREADS.getCurrentThreadCpuTime() - start;
  }
}
