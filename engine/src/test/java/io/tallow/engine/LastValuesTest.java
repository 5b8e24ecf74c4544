package io.tallow.engine;

import static io.tallow.engine.Turbines.FARM;
import static io.tallow.engine.Turbines.POWER;
import static io.tallow.engine.Turbines.TURBINE;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.model.expression.Expression;
import io.tallow.model.scan.Aggregate;
import io.tallow.model.scan.ScanPlan;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Enough series for the index, which remembers the tags that tell them apart. */
class LastValuesTest {
  private final ReferenceTable reference = new ReferenceTable();
  private TestRegion region = new TestRegion();

  @Test
  void seriesThatShareTheKeysStayOneGroup() {
    write(1, "north", 0, 300);
    write(2, "south", 200, 500);
    region.flush(Turbines.SCHEMA, 3);

    checkTwice(FARM, TURBINE);
    checkTwice(TURBINE);
    checkTwice(FARM);
  }

  @Test
  void aNewSeriesJoinsTheGroupOfAnIndexedOne() {
    write(1, "north", 0, 300);
    region.flush(Turbines.SCHEMA, 2);
    checkTwice(TURBINE);

    write(2, "south", 290, 310);
    checkTwice(TURBINE);
    region.flush(Turbines.SCHEMA, 3);
    checkTwice(TURBINE);
  }

  @Test
  void aFewSeriesWithLaterRowsCostOnlyThemselves() {
    write(1, "north", 0, 1000);
    write(1_000_000, "north", 7, 10);
    write(1_000_000, "south", 0, 1);
    region.flush(Turbines.SCHEMA, 2);
    write(3, "north", 0, 500);
    write(6, "north", 8, 12);

    for (long now = 2; now < 8; now++) {
      checkTwice(lastValues(TURBINE).within(0, now));
      checkTwice(lastValues(FARM).within(2, now));
    }
    region.flush(Turbines.SCHEMA, 8);
    checkTwice(lastValues(TURBINE).within(0, 9));
    assertThat(region.rowsRead(lastValues(TURBINE).within(0, 10))).isEqualTo(3);
  }

  @Test
  void forecastsForEverySeriesAreNotCurrentValues() {
    write(1, "north", 0, 300);
    write(100, "north", 0, 300);
    region.flush(Turbines.SCHEMA, 2);

    checkTwice(lastValues(TURBINE).within(0, 50));
    checkTwice(lastValues(TURBINE).within(0, 100));
  }

  @Test
  void unflushedSeriesNeedNotFitInMemoryTogether() {
    var limits = new EngineMemory(Long.MAX_VALUE, 0, 0, 8 << 20, 0, 1 << 20, 4 << 20, 64 << 20);
    region = new TestRegion(Runnable::run, 256 << 10, () -> 0, limits);
    write(1, "north", 0, 300);
    region.flush(Turbines.SCHEMA, 2);
    write(2, "north", 0, 20_000);
    write(2, "south", 0, 20_000);
    write(3, "north", 7, 8);
    write(4, "south", 11_111, 11_112);

    checkTwice(FARM);
    checkTwice();
  }

  private void write(long time, String farm, int firstTurbine, int endTurbine) {
    List<Object[]> rows =
        IntStream.range(firstTurbine, endTurbine)
            .mapToObj(turbine ->
                new Object[] {
                  time, farm, "t" + turbine, turbine + time / 4.0, null, null, null, null
                })
            .toList();
    rows.forEach(reference::write);
    region.apply(Turbines.batch(rows));
  }

  private void checkTwice(Expression... keys) {
    checkTwice(lastValues(keys));
  }

  private static ScanPlan lastValues(Expression... keys) {
    List<Aggregate> last = List.of(Turbines.aggregate(Aggregate.Function.LAST, POWER));
    return Turbines.plan(new ScanPlan.Groups(List.of(keys), last, 2000));
  }

  private void checkTwice(ScanPlan plan) {
    for (int time = 0; time < 2; time++) {
      assertThat(region.query(plan)).containsExactlyInAnyOrderElementsOf(reference.query(plan));
    }
  }
}
