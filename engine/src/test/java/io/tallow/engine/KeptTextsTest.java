package io.tallow.engine;

import static io.tallow.engine.Turbines.ALARM;
import static io.tallow.engine.Turbines.FARM;
import static io.tallow.engine.Turbines.TURBINE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tallow.model.expression.Expression;
import io.tallow.model.scan.Aggregate;
import io.tallow.model.scan.ScanPlan;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** Texts that groups and the index of last values keep, long after they were decoded. */
class KeptTextsTest {
  private static final EngineMemory LIMITS =
      new EngineMemory(Long.MAX_VALUE, 0, 0, 4 << 20, 0, 1 << 20, 22_400_000, 24 << 20);

  private final TestRegion region = new TestRegion(new CallersThread(), 3 << 19, () -> 0, LIMITS);

  @ParameterizedTest
  @EnumSource(names = {"MIN", "MAX", "FIRST", "LAST"})
  void groupsAreChargedForTheirTexts(Aggregate.Function function) {
    write(1, 600, 60_000);
    assertOnlyFewGroupsFit(function);
    region.flush(Turbines.SCHEMA, 2);
    assertOnlyFewGroupsFit(function);
  }

  private void assertOnlyFewGroupsFit(Aggregate.Function function) {
    assertThatThrownBy(() -> region.query(plan(function, TURBINE)))
        .hasMessageContaining("memory for queries");
    assertThat(region.query(plan(function, FARM))).hasSize(1);
    assertThat(region.engine.scanMemory().held()).isZero();
  }

  @ParameterizedTest
  @EnumSource(names = {"MAX", "LAST"})
  void anAnswerMayTakeNearlyHalfOfTheMemory(Aggregate.Function function) {
    write(1, 130, 60_000);
    region.flush(Turbines.SCHEMA, 2);

    assertThat(region.query(plan(function, TURBINE)).size()).isEqualTo(130);
  }

  @ParameterizedTest
  @CsvSource({"x, 1", "Ж, 2"})
  void aGatewayCanTellThatGroupsHoldTexts(String character, int bytes) {
    write(1, 100, character.repeat(30_000));

    try (RegionStore.Snapshot snapshot = region.store.pin()) {
      ScanPlan plan = plan(Aggregate.Function.MAX, TURBINE);
      assertThat(region.engine.scan(plan, List.of(snapshot)).join().weight())
          .isBetween(100L * 30_000 * bytes / 32, 100L * 31_000 * bytes / 32);
    }
  }

  @Test
  void lastValuesThatOutgrowTheIndexLeaveIt() {
    ScanPlan last = plan(Aggregate.Function.LAST, TURBINE);
    write(1, 300, 2);
    region.flush(Turbines.SCHEMA, 2);
    assertThat(region.statistics(last).blocks()).isPositive();
    assertThat(region.statistics(last).blocks()).isZero();

    write(2, 300, 20_000);
    assertThat(region.statistics(last).blocks()).isZero();

    assertThat(region.statistics(last).blocks()).isPositive();
  }

  private void write(long time, int turbines, int length) {
    write(time, turbines, "x".repeat(length));
  }

  private void write(long time, int turbines, String filling) {
    region.apply(
        Turbines.batch(
            IntStream.range(0, turbines)
                .mapToObj(turbine ->
                    new Object[] {time, "north", "t" + turbine, null, null, turbine + filling})
                .toList()));
  }

  private static ScanPlan plan(Aggregate.Function function, Expression key) {
    List<Aggregate> aggregates = List.of(Turbines.aggregate(function, ALARM));
    return Turbines.plan(new ScanPlan.Groups(List.of(key), aggregates, 2000));
  }
}
