package io.tallow.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.model.Rollup;
import io.tallow.model.TableSchema;
import io.tallow.model.expression.Expression;
import io.tallow.model.scan.Aggregate;
import io.tallow.model.scan.RollupQuery;
import io.tallow.model.scan.ScanPlan;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A farm's series lie in a four-billionth of the keys, however many they are. */
class LargeFarmTest {
  private static final long HOUR = TimeUnit.HOURS.toNanos(1);
  private static final int SERIES = 40_000;
  private static final Expression.Bucket HOURS = new Expression.Bucket(Turbines.TIME, HOUR, 0);
  private static final Aggregate SUM = Turbines.aggregate(Aggregate.Function.SUM, Turbines.POWER);
  private static final RollupQuery QUERY = new RollupQuery(HOURS, HOURS, null, List.of(SUM));
  private static final Rollup.Contents CONTENTS =
      new Rollup.Contents(20, QUERY.encode(), Long.MIN_VALUE);

  private final TestRegion region =
      new TestRegion(
          Runnable::run,
          64 << 10,
          () -> 0,
          new EngineMemory(Long.MAX_VALUE, 0, 0, 16 << 20, 0, 0, 4 << 20, 64 << 20));

  @ParameterizedTest
  @ValueSource(ints = {1, 10})
  void itsBucketIsReadAndStoredInLessMemoryThanItTakes(int runs) {
    for (int run = 0; run < runs; run++) {
      region.flush(withTtl(0), 9 * HOUR);
      IntStream.range(SERIES * run / runs, SERIES * (run + 1) / runs)
          .mapToObj(n -> new Object[] {0L, n % 1000 == 0 ? "small" + n : "large", "t" + n, 1.0})
          .forEach(row -> region.apply(Turbines.batch(List.<Object[]>of(row))));
    }
    assertWhole();
    region.flush(withTtl(0), 9 * HOUR);
    assertWhole();

    while (region.rollUp(withTtl(HOUR), 9 * HOUR, false)
        || region.compact(withTtl(HOUR), 9 * HOUR, false)) {}

    assertThat(region.store.oldestStoredTime()).isEqualTo(Long.MAX_VALUE);
    assertWhole();
  }

  private void assertWhole() {
    Aggregate sums = Turbines.aggregate(Aggregate.Function.SUM, QUERY.column(CONTENTS, 0));
    ScanPlan total = Turbines.plan(new ScanPlan.Groups(List.of(), List.of(sums), 1));
    assertThat(region.query(total.reading(CONTENTS))).containsExactly(List.of((double) SERIES));
    assertThat(region.query(Turbines.rows(Turbines.TURBINE).reading(CONTENTS)))
        .hasSize(SERIES)
        .doesNotHaveDuplicates();
  }

  private static TableSchema withTtl(long nanos) {
    return Turbines.schema(Turbines.ALL, nanos)
        .withRollups(List.of(new Rollup("r", null, CONTENTS, 0, Long.MIN_VALUE, null)));
  }
}
