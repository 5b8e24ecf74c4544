package io.tallow.engine;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tallow.model.Rollup;
import io.tallow.model.TableSchema;
import io.tallow.model.expression.Expression;
import io.tallow.model.expression.Operation;
import io.tallow.model.expression.ValueType;
import io.tallow.model.scan.Aggregate;
import io.tallow.model.scan.Correction;
import io.tallow.model.scan.RollupQuery;
import io.tallow.model.scan.ScanPlan;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What the model test cannot show of rollups: their cost, their failures and their calendar. */
class RollupTest {
  private static final long HOUR = TimeUnit.HOURS.toNanos(1);
  private static final long DAY = 24 * HOUR;
  private static final long STEP = HOUR / 20;
  private static final long END = 100 * DAY;
  private static final Expression.Bucket DAYS = new Expression.Bucket(Turbines.TIME, DAY, 0);
  private static final Expression MONTHS =
      Expression.Call.of(
          Operation.MONTH_BUCKET,
          ValueType.TIMESTAMP,
          Turbines.TIME,
          Expression.Constant.of(ValueType.BIGINT, 1),
          Expression.Constant.of(ValueType.BIGINT, 0));
  private static final Aggregate SUM = Turbines.aggregate(Aggregate.Function.SUM, Turbines.POWER);
  private static final RollupQuery QUERY = new RollupQuery(DAYS, MONTHS, null, List.of(SUM));
  private static final Rollup.Contents CONTENTS =
      new Rollup.Contents(20, QUERY.encode(), Long.MIN_VALUE);

  private final TestRegion region = new TestRegion(Runnable::run, 256 << 20, 32 << 10);
  private TableSchema schema = withTtls(0, 0);

  @Test
  void aLateRowCostsAQueryOfTheTableOneBucket() {
    writeAllDays();
    keep();
    write(5 * DAY + 1, "t", 1);
    write(90 * DAY + 1, "t", 1);
    region.flush(schema, END);
    ScanPlan months = Turbines.plan(new ScanPlan.Groups(List.of(MONTHS), List.of(SUM), 10));

    // The last day still waits for late rows.
    assertThat(region.rowsRead(months)).isEqualTo(97 + 2 * 481 + 480);
    assertThat(region.query(months)).contains(List.of(0L, 31 * 480 + 1.0));
  }

  /** Rows give a few series at a time, and the rollup all at once. */
  @Test
  void aTestOfGroupsReadsTheRowsWhereAllGroupsDoNotFit() {
    for (int farm = 0; farm < 20_000; farm++) {
      String name = "farm" + farm;
      double power = farm;
      region.apply(
          Turbines.batch(
              LongStream.range(0, 12)
                  .mapToObj(at -> new Object[] {at * HOUR, name, "t", power})
                  .toList()));
    }
    region.flush(schema, END);
    keep();
    var sum = new Expression.Column(Turbines.TAGS.size(), ValueType.DOUBLE);
    ScanPlan having =
        Turbines.plan(
            new ScanPlan.WholeSeries(
                new ScanPlan.Groups(List.copyOf(Turbines.TAGS), List.of(SUM), 1_000_000),
                List.of(),
                null,
                List.of(),
                Expression.Call.of(
                    Operation.EQUAL, ValueType.BOOLEAN, sum, Expression.Constant.of(12.0)),
                ScanPlan.RawRows.inOnePage(List.of(sum))));

    List<Long> read = new ArrayList<>();
    for (long bytes = 2 << 20; bytes < 64 << 20; bytes += bytes / 6) {
      TestRegion limited =
          region.movedTo(
              32 << 10, new EngineMemory(Long.MAX_VALUE, 0, 0, 4 << 20, 0, 0, bytes, 64 << 20));
      assertThat(limited.query(having)).as("in %d bytes", bytes).containsExactly(List.of(12.0));
      read.add(limited.rowsRead(having));
    }
    assertThat(read).startsWith(240_000L).endsWith(20_000L);
  }

  @Test
  void expiredRowsAndBucketsAreDeletedByWholePeriods() {
    writeAllDays();
    schema = withTtls(DAY, 50 * DAY);
    keep();

    assertThat(region.store.oldestStoredTime()).isEqualTo(END - DAY);
    assertThat(total(Long.MIN_VALUE)).isEqualTo(69 * 480);
  }

  @Test
  void aDeleteRemovesOnlyTheExpiredPeriodsThatItCoversWhole() {
    writeAllDays();
    schema = withTtls(DAY, 0);
    keep();
    var aroundFebruary = new Correction.Where(10 * DAY, 70 * DAY, List.of(), null, null);

    region.correct(new Correction.ByRule(aroundFebruary, List.of()), schema, END);

    assertThat(total(Long.MIN_VALUE)).isEqualTo(72 * 480);
  }

  @Test
  void aBucketThatOverflowsKeepsItsRowsUntilItIsDeleted() {
    writeAllDays();
    write(40 * DAY, "t", Double.MAX_VALUE);
    write(40 * DAY + STEP, "t", Double.MAX_VALUE);
    region.flush(schema, END);
    schema = withTtls(DAY, 0);

    assertThatThrownBy(this::keep)
        .hasMessageContaining("\"r\" cannot compute its bucket at 1970-02-10");
    keep();
    assertThat(region.store.oldestStoredTime()).isBetween(DAY, 40 * DAY);
    assertThat(total(41 * DAY)).isEqualTo(59 * 480);
    assertThatThrownBy(() -> total(0)).hasMessageContaining("overflow");

    region.correct(
        new Correction.ByRule(
            new Correction.Where(31 * DAY, 59 * DAY - 1, List.of(), null, null), List.of()),
        schema,
        END);
    keep();
    assertThat(region.store.oldestStoredTime()).isEqualTo(END - DAY);
  }

  @ParameterizedTest
  @CsvSource({"nothing, 2", "write, 7", "delete, 1"})
  void aBucketThatOutlivesItsStepIsStoredOnlyIfItsRowsAreUnchanged(String meanwhile, int sum) {
    write(0, "t", 1);
    write(STEP, "t", 1);
    region.flush(schema, END);
    Deque<Runnable> waiting = new ArrayDeque<>();
    RegionStore.Rewrite step =
        requireNonNull(
            region.store.rollUp(
                new RegionStore.Upkeep(schema, schema, END, false, waiting::add), 0));
    var written = step.write();
    waiting.remove().run();
    region.store.interruptRewrite();
    assertThat(written).isCompletedExceptionally();
    step.abandon();
    assertThat(region.store.bucketsComputed()).isNotDone();

    if (meanwhile.equals("write")) {
      write(2 * STEP, "t", 5);
      region.flush(schema, END);
    } else if (meanwhile.equals("delete")) {
      region.correct(
          new Correction.ByRule(new Correction.Where(0, 0, List.of(), null, null), List.of()),
          schema,
          END);
    }
    region.run(requireNonNull(region.store.compact(schema, END, true)), () -> {});
    region.run(
        requireNonNull(
            region.store.rollUp(
                new RegionStore.Upkeep(schema, schema, END, false, waiting::add), 0)),
        () -> {
          while (!waiting.isEmpty()) {
            waiting.remove().run();
          }
        });

    assertThat(region.rollUp(schema, END, false)).isFalse();
    assertThat(total(Long.MIN_VALUE)).isEqualTo(sum);
  }

  @Test
  void oneBucketOfManySeriesIsTakenInPieces() {
    IntStream.range(0, 10_000).forEach(turbine -> write(0, "t" + turbine, 1));
    ScanPlan rows = Turbines.rows(Turbines.TURBINE).reading(CONTENTS);
    assertThat(region.query(rows)).hasSize(10_000).doesNotHaveDuplicates();
    region.flush(schema, END);
    assertThat(total(0)).isEqualTo(10_000);
    schema = withTtls(DAY, 0);
    keep();

    assertThat(region.store.oldestStoredTime()).isEqualTo(Long.MAX_VALUE);
    assertThat(total(0)).isEqualTo(10_000);
    assertThat(region.store.storedBytes()).isPositive();
    assertThat(region.store.sampleKeys()).isNotEmpty();
  }

  private static TableSchema withTtls(long ofRows, long ofBuckets) {
    return Turbines.schema(Turbines.ALL, ofRows)
        .withRollups(List.of(new Rollup("r", null, CONTENTS, ofBuckets, Long.MIN_VALUE, null)));
  }

  private void writeAllDays() {
    LongStream.range(0, END / STEP).forEach(step -> write(step * STEP, "t", 1));
    region.flush(schema, END);
  }

  private void write(long time, String turbine, double power) {
    region.apply(Turbines.batch(List.<Object[]>of(new Object[] {time, "f", turbine, power})));
  }

  private void keep() {
    while (region.compact(schema, END, false) || region.rollUp(schema, END, false)) {}
  }

  private double total(long from) {
    Aggregate sums = Turbines.aggregate(Aggregate.Function.SUM, QUERY.column(CONTENTS, 0));
    return (Double)
        region
            .query(
                Turbines.plan(new ScanPlan.Groups(List.of(), List.of(sums), 1))
                    .reading(CONTENTS)
                    .notBefore(from))
            .getFirst()
            .getFirst();
  }
}
