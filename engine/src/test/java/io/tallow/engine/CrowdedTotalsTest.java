package io.tallow.engine;

import static io.tallow.engine.minutes.Minutes.MINUTE;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.model.memory.MemoryBudget.Reservation;
import io.tallow.model.scan.Aggregate;
import io.tallow.model.scan.ScanPlan;
import io.tallow.model.scan.ScanResult;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One tenant's dashboards start many totals at once, with too little memory for all of them. */
class CrowdedTotalsTest {
  private final Deque<Runnable> turns = new ArrayDeque<>();
  private boolean isQueueing;
  private long clock;

  @ParameterizedTest
  @ValueSource(ints = {2, 3, 4, 6})
  void everyScanEnds(int megabytes) {
    long ample = 64 << 20;
    var limits =
        new EngineMemory(ample, ample, 0, ample, ample, ample, (long) megabytes << 20, ample);
    var region = new TestRegion(this::execute, 4096, () -> clock += 1_000_000, limits);
    for (long time = 0; time < 60 * MINUTE; time += MINUTE / 20) {
      List<Object[]> rows = new ArrayList<>();
      for (int turbine = 0; turbine < 20; turbine++) {
        long value = (time / 1000 * turbine) % 1009;
        rows.add(new Object[] {time, "f", "t" + turbine, (double) value, value, null, null, 1.0});
      }
      region.apply(Turbines.batch(rows));
    }
    region.flush(Turbines.SCHEMA, 60 * MINUTE);

    isQueueing = true;
    List<CompletableFuture<ScanResult>> scans = new ArrayList<>();
    for (int round = 0; round < 2; round++) {
      for (var function :
          List.of(
              Aggregate.Function.AVG,
              Aggregate.Function.MIN,
              Aggregate.Function.MAX,
              Aggregate.Function.FIRST)) {
        for (var field : List.of(Turbines.POWER, Turbines.STATUS, Turbines.PITCH)) {
          scans.add(start(region, Turbines.aggregate(function, field)));
        }
      }
    }
    while (!turns.isEmpty()) {
      turns.remove().run();
    }

    assertThat(scans).allMatch(Future::isDone).anyMatch(scan -> !scan.isCompletedExceptionally());
    assertThat(region.engine.scanMemory().held()).isZero();
  }

  private CompletableFuture<ScanResult> start(TestRegion region, Aggregate aggregate) {
    ScanPlan plan = Turbines.plan(new ScanPlan.Groups(List.of(), List.of(aggregate), 1));
    Reservation memory = region.engine.scanMemory().open("tenant");
    // A node charges each request for its plan and snapshots.
    memory.charge(1024);
    return region
        .engine
        .scan(plan, List.of(region.store.pin()), this::execute, memory)
        .whenComplete((_, _) -> memory.close());
  }

  private void execute(Runnable turn) {
    if (isQueueing) {
      turns.add(turn);
    } else {
      turn.run();
    }
  }
}
