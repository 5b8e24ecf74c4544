package io.tallow.engine;

import static io.tallow.engine.minutes.Minutes.MINUTE;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.model.expression.Expression;
import io.tallow.model.memory.MemoryBudget.Reservation;
import io.tallow.model.scan.Aggregate;
import io.tallow.model.scan.ScanPlan;
import io.tallow.model.scan.ScanResults;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Totals that do not fit in a scan's memory at once are made a few farms at a time. */
class TotalsInPartsTest {
  private static final int FARMS = 40;
  private static final long AMPLE = 64 << 20;

  private final ReferenceTable reference = new ReferenceTable();
  private final Deque<Runnable> turns = new ArrayDeque<>();
  private long clock;
  private final TestRegion region =
      new TestRegion(
          Runnable::run,
          1 << 20,
          () -> clock += 1_000_000,
          new EngineMemory(AMPLE, AMPLE, 0, AMPLE, AMPLE, AMPLE, 3 << 20, AMPLE));
  private final ScanPlan plan =
      Turbines.plan(
          new ScanPlan.Groups(
              List.of(Turbines.FARM, new Expression.Bucket(Turbines.TIME, 5 * MINUTE, 0)),
              List.of(Turbines.aggregate(Aggregate.Function.SUM, Turbines.POWER)),
              1 << 20));

  static IntStream seeds() {
    return IntStream.range(0, Integer.getInteger("tallow.seeds", 8));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void theyAreRightWhateverIsWrittenBetweenTheParts(int seed) {
    Random random = new Random(seed * 104_729L);
    writeFarmsThatComeAndGo(random);
    List<List<Object>> expected = reference.query(plan);
    // The first scan of slow series only counts its rows.
    assertThat(new HashSet<>(region.query(plan))).isEqualTo(new HashSet<>(expected));

    try (RegionStore.Snapshot snapshot = region.store.pin();
        Reservation memory = region.engine.scanMemory().open("")) {
      var answer = region.engine.scan(plan, List.of(snapshot), turns::add, memory);
      while (!turns.isEmpty()) {
        turns.remove().run();
        if (seed > 0 && random.nextInt(4) == 0) {
          long time = random.nextLong(51 * MINUTE);
          apply(List.<Object[]>of(row(time, random.nextInt(FARMS + 5), 0, random)));
        }
      }
      assertThat(TestRegion.rowsOf(ScanResults.finish(plan, List.of(answer.join()))))
          .containsExactlyInAnyOrderElementsOf(expected);
    }

    if (seed > 0) {
      assertThat(region.query(plan)).containsExactlyInAnyOrderElementsOf(reference.query(plan));
    }
    assertThat(region.rowsRead(plan)).isZero();
    assertThat(region.query(plan)).containsExactlyInAnyOrderElementsOf(reference.query(plan));
  }

  private void writeFarmsThatComeAndGo(Random random) {
    List<Object[]> rows = new ArrayList<>();
    for (int farm = 0; farm < FARMS; farm++) {
      int turbines = farm == 0 ? 60 : 1 + random.nextInt(8);
      long first = random.nextInt(3) == 0 ? random.nextInt(25) * MINUTE : 0;
      long end = (random.nextInt(3) == 0 ? 26 + random.nextInt(24) : 50) * MINUTE;
      for (long time = first; time < end; time += MINUTE / 6) {
        for (int turbine = 0; turbine < turbines; turbine++) {
          rows.add(row(time, farm, turbine, random));
        }
      }
    }
    apply(rows);
    region.flush(Turbines.SCHEMA, 50 * MINUTE);
  }

  private static Object[] row(long time, int farm, int turbine, Random random) {
    return new Object[] {
      time, "f" + farm, "t" + turbine, random.nextInt(400) / 4.0, null, null, null, null
    };
  }

  private void apply(List<Object[]> rows) {
    region.apply(Turbines.batch(rows));
    rows.forEach(reference::write);
  }
}
