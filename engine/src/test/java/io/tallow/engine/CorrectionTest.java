package io.tallow.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tallow.engine.object.Manifest;
import io.tallow.model.TableSchema;
import io.tallow.model.expression.Expression;
import io.tallow.model.expression.Operation;
import io.tallow.model.expression.ValueType;
import io.tallow.model.scan.Aggregate;
import io.tallow.model.scan.Correction;
import io.tallow.model.scan.ScanPlan;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What the model test cannot show of deletes and updates: their cost, failures and limits. */
class CorrectionTest {
  private static final TableSchema SCHEMA = Turbines.SCHEMA;
  private static final long LATER = TimeUnit.DAYS.toNanos(9);

  private final TestRegion region = new TestRegion(Runnable::run, 256 << 20, 64 << 10);

  @Test
  void compactionFreesTheBytesOfDeletedRowsAndEndsTheMask() {
    write(10, 3000);
    long before = region.store.storedBytes();
    Expression most = call(Operation.GREATER, Turbines.TURBINE, Expression.Constant.of("t0"));
    assertThat(region.correct(rule(most, null), SCHEMA, 1)).isEqualTo(27_000);
    assertThat(region.store.storedBytes()).isEqualTo(before);

    compactAll();
    assertThat(region.store.storedBytes()).isLessThan(before / 5);
    assertThat(region.folder.objects.get(region.store.liveObjects().getFirst())[0])
        .isLessThan((byte) 4);
    assertThat(statuses()).hasSize(3000);
  }

  /** Each update also adds a small run, so some merge is always due. */
  @Test
  void aStreamOfSmallUpdatesLeavesFewMasksAndFewRuns() {
    write(1000, 1);
    for (int turbine = 0; turbine < 300; turbine++) {
      var one = new ScanPlan.TagFilter(Turbines.TURBINE.id(), List.of("t" + turbine));
      region.correct(
          new Correction.ByRule(
              new Correction.Where(0, 0, List.of(one), null, null),
              List.of(new Correction.Assignment(Turbines.STATUS.id(), number(1)))),
          SCHEMA,
          1);
      if (turbine % 12 == 0) {
        region.compact(SCHEMA, 1, false);
      }
      Manifest manifest = region.manifest();
      assertThat(manifest.corrections().masks()).hasSizeLessThan(100);
      assertThat(manifest.runs()).hasSizeLessThan(40);
    }

    assertThat(statuses()).hasSize(1000).filteredOn(List.of(1L)::equals).hasSize(300);
  }

  @Test
  void rowsAreCountedUnreadExceptWhereRunsOverlap() {
    write(2, 100_000);
    write(2, 10);
    ScanPlan count =
        Turbines.plan(
            new ScanPlan.Groups(
                List.of(),
                List.of(
                    new Aggregate(Aggregate.Function.COUNT, null, null),
                    Turbines.aggregate(Aggregate.Function.MAX, Turbines.TIME)),
                1));

    assertThat(region.query(count)).containsExactly(List.of(200_000L, 99_999L));
    // These objects are small, and two that follow each other share a window of rows.
    assertThat(region.rowsRead(count)).isLessThan(50_000);
  }

  @Test
  void anInterruptedCompactionLeavesTheRowsAndFreesItsMemory() {
    write(2, 1000);
    RegionStore.Rewrite compaction = region.store.compact(SCHEMA, 1, true);

    region.store.interruptRewrite();

    assertThatThrownBy(() -> compaction.write().join()).hasMessageContaining("given up");
    compaction.abandon();
    assertThat(region.engine.rewriteMemory().held()).isZero();
    assertThat(region.correct(rule(null, null), SCHEMA, 1)).isEqualTo(2000);
  }

  @Test
  void aDigestBringsNoDeletedRowBack() {
    write(3, 30_000);
    compactAll();
    ScanPlan last =
        Turbines.plan(
            new ScanPlan.Groups(
                List.of(Turbines.TURBINE),
                List.of(Turbines.aggregate(Aggregate.Function.LAST, Turbines.STATUS)),
                10));
    region.correct(rule(null, call(Operation.GREATER, Turbines.STATUS, number(29_990))), SCHEMA, 1);
    assertThat(region.query(last)).hasSize(3).allMatch(row -> row.get(1).equals(29_990L));
  }

  @Test
  void anUpdateOfManyPiecesChangesEachRowOnce() {
    write(4, 30_000);
    Expression next =
        Expression.Call.of(Operation.ADD, ValueType.BIGINT, Turbines.STATUS, number(1));
    region.correct(
        rule(null, null, new Correction.Assignment(Turbines.STATUS.id(), next)), SCHEMA, 1);
    assertThat(region.query(Turbines.rows(Turbines.TIME, Turbines.STATUS)))
        .hasSize(120_000)
        .allMatch(row -> (Long) row.get(0) + 1 == (Long) row.get(1));
  }

  @Test
  void tooManySeriesToListStillLeaveTheOthers() {
    write(20_000, 1);
    Expression others = call(Operation.NOT_EQUAL, Turbines.TURBINE, Expression.Constant.of("t7"));
    assertThat(region.correct(rule(others, null), SCHEMA, 1)).isEqualTo(19_999);
    assertThat(region.query(Turbines.rows(Turbines.TURBINE, Turbines.STATUS)))
        .containsExactly(List.of("t7", 0L));
  }

  @Test
  void anErrorOnTheLastRowChangesNothing() {
    write(1, 100_000);
    List<List<Object>> before = statuses();
    Expression divisor =
        Expression.Call.of(Operation.SUBTRACT, ValueType.BIGINT, Turbines.STATUS, number(99_999));
    Expression quotient =
        Expression.Call.of(Operation.DIVIDE, ValueType.BIGINT, number(1), divisor);
    Correction update = rule(null, null, new Correction.Assignment(Turbines.STATUS.id(), quotient));
    int objects = region.folder.objects.size();

    assertThatThrownBy(() -> region.prepare(1, update, SCHEMA, 1, () -> {}))
        .hasMessageContaining("division by zero");
    assertThat(statuses()).isEqualTo(before);
    region.settle(1, false, 1);
    assertThat(region.folder.objects).hasSize(objects);
    assertThat(region.engine.scanMemory().held()).isZero();
  }

  @ParameterizedTest
  @CsvSource({"1, 2", "1, ", "5, 5"})
  void aListedRowThatHasChangedFailsTheCorrection(long time, Long statusRead) {
    write(1, 3);
    List<Expression.Constant> tags =
        List.of(
            Expression.Constant.of("f"),
            Expression.Constant.of("t0"),
            Expression.Constant.nullOf(ValueType.TEXT));
    var edit =
        new Correction.Edit(
            tags,
            time,
            statusRead == null ? null : List.of(number(statusRead)),
            List.of(number(9)));
    var listed =
        new Correction.Listed(
            Turbines.TAGS.stream().map(Expression.Column::id).toList(),
            List.of(Turbines.STATUS),
            List.of(Turbines.STATUS),
            List.of(edit));
    assertThatThrownBy(() -> region.correct(listed, SCHEMA, 1))
        .hasMessageContaining("could not serialize");
  }

  /** A row's status is its time. */
  private void write(int turbines, int times) {
    Random random = new Random(1);
    List<Object[]> rows = new ArrayList<>();
    for (int turbine = 0; turbine < turbines; turbine++) {
      for (long time = 0; time < times; time++) {
        rows.add(new Object[] {time, "f", "t" + turbine, random.nextDouble(), time});
      }
    }
    region.apply(Turbines.batch(rows));
    region.flush(SCHEMA, 1);
  }

  private void compactAll() {
    for (int rewrites = 0; region.compact(SCHEMA, LATER, false); rewrites++) {
      assertThat(rewrites).isLessThan(10);
    }
  }

  private List<List<Object>> statuses() {
    return region.query(Turbines.rows(Turbines.STATUS));
  }

  private static Correction rule(
      Expression ofSeries, Expression ofRows, Correction.Assignment... assignments) {
    return new Correction.ByRule(
        new Correction.Where(Long.MIN_VALUE, Long.MAX_VALUE, List.of(), ofSeries, ofRows),
        List.of(assignments));
  }

  private static Expression call(Operation test, Expression left, Expression right) {
    return Expression.Call.of(test, ValueType.BOOLEAN, left, right);
  }

  private static Expression.Constant number(long value) {
    return Expression.Constant.of(ValueType.BIGINT, value);
  }
}
