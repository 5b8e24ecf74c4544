package io.tallow.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.model.KeyRange;
import io.tallow.model.expression.Expression;
import io.tallow.model.expression.Operation;
import io.tallow.model.expression.ValueType;
import io.tallow.model.scan.Aggregate;
import io.tallow.model.scan.Correction;
import io.tallow.model.scan.ScanPlan;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Short statements that expand into many bytes, on a node with the least memory. */
class CorrectionMemoryTest {
  private static final long MB = 1 << 20;
  private static final String PADDING = "-".repeat(30);

  private final TestRegion region =
      new TestRegion(
          Runnable::run,
          1 << 20,
          () -> 0,
          new EngineMemory(24 * MB, MB, MB, 4 * MB, 8 * MB, MB, 20 * MB, 24 * MB));

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anUpdateMayMakeItsRowsFarLargerThanMemory(boolean isComputed) {
    write(1, 40_000);
    Expression text = Expression.Constant.of("x".repeat(1000));
    // The first rows stay short, so nothing warns of the later ones.
    Expression late =
        Expression.Call.of(Operation.DIVIDE, ValueType.BIGINT, Turbines.STATUS, number(20_000));
    Expression value =
        isComputed ? Expression.Call.of(Operation.REPEAT, ValueType.TEXT, text, late) : text;

    assertThat(
            correct(
                List.of(),
                0,
                Long.MAX_VALUE,
                new Correction.Assignment(Turbines.ALARM.id(), value)))
        .isEqualTo(40_000);

    assertThat(countsBy(Turbines.ALARM))
        .contains(List.of("x".repeat(1000), isComputed ? 20_000L : 40_000L));
    assertThat(region.engine.scanMemory().held()).isZero();
  }

  @Test
  void aLongListLeavesOnlyTheSeriesThatItMatchesInTheManifest() {
    write(10, 3);

    assertThat(correct(evenTurbines(50_000), 1, 1)).isEqualTo(5);

    assertThat(manifestBytes()).isLessThan(2000);
    assertThat(countsBy(Turbines.STATUS))
        .containsExactlyInAnyOrder(List.of(0L, 10L), List.of(1L, 5L), List.of(2L, 10L));
  }

  @ParameterizedTest
  @CsvSource({"30000, false", "30000, true", "40000, false"})
  void aListThatMatchesTooManySeriesForAMaskStillLeavesTheOthers(int turbines, boolean updates) {
    write(turbines, 2);
    long half = turbines / 2;

    long changed =
        updates
            ? correct(
                evenTurbines(turbines),
                1,
                1,
                new Correction.Assignment(Turbines.STATUS.id(), number(0)))
            : correct(evenTurbines(turbines), 1, 1);

    assertThat(changed).isEqualTo(half);
    assertThat(manifestBytes()).isLessThan(512 << 10);
    assertThat(countsBy(Turbines.STATUS))
        .containsExactlyInAnyOrder(List.of(0L, turbines + (updates ? half : 0)), List.of(1L, half));
    assertThat(correct(evenTurbines(turbines), 1, 1)).isEqualTo(updates ? half : 0);
  }

  @Test
  void largeMasksAreCompactedAwayWithoutARest() {
    write(16_000, 12);
    for (long time = 0; time < 11; time++) {
      correct(evenTurbines(8000), time, time);
    }
    region.reopen(KeyRange.ALL);

    for (int rewrites = 0; region.compact(Turbines.SCHEMA, 1, false); rewrites++) {
      assertThat(rewrites).isLessThan(10);
    }

    assertThat(manifestBytes()).isLessThan(2000);
    assertThat(countsBy(Turbines.STATUS))
        .hasSize(12)
        .allMatch(row -> row.get(1).equals(row.get(0).equals(11L) ? 16_000L : 8000L));
  }

  private static List<ScanPlan.TagFilter> evenTurbines(int count) {
    return List.of(
        new ScanPlan.TagFilter(
            Turbines.TURBINE.id(),
            IntStream.range(0, count).mapToObj(each -> PADDING + 2 * each).toList()));
  }

  private long correct(
      List<ScanPlan.TagFilter> filters, long from, long to, Correction.Assignment... assignments) {
    var where = new Correction.Where(from, to, filters, null, null);
    return region.correct(new Correction.ByRule(where, List.of(assignments)), Turbines.SCHEMA, 1);
  }

  /** A row's status is its time. */
  private void write(int turbines, int times) {
    List<Object[]> rows = new ArrayList<>();
    for (int turbine = 0; turbine < turbines; turbine++) {
      for (long time = 0; time < times; time++) {
        rows.add(new Object[] {time, "f", PADDING + turbine, null, time});
      }
    }
    region.apply(Turbines.batch(rows));
    region.flush(Turbines.SCHEMA, 1);
  }

  private List<List<Object>> countsBy(Expression key) {
    return region.query(
        Turbines.plan(
            new ScanPlan.Groups(
                List.of(key), List.of(new Aggregate(Aggregate.Function.COUNT, null, null)), 100)));
  }

  private int manifestBytes() {
    return region.folder.objects.get(region.store.liveObjects().getFirst()).length;
  }

  private static Expression.Constant number(long value) {
    return Expression.Constant.of(ValueType.BIGINT, value);
  }
}
