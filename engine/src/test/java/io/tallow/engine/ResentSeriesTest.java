package io.tallow.engine;

import static io.tallow.engine.Turbines.POWER;
import static io.tallow.engine.Turbines.SCHEMA;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.model.expression.Vector;
import io.tallow.model.memory.MemoryBudget.Reservation;
import io.tallow.model.scan.Aggregate;
import io.tallow.model.scan.ScanPlan;
import io.tallow.model.scan.ScanResults;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Runs that hold the same series at the same time, so that no cut can part their objects. */
class ResentSeriesTest {
  private static final int SERIES = 60_000;
  private static final int OBJECT_BYTES = 256 << 10;

  /** Queries have as many objects' worth as on a small storage node. */
  private static final EngineMemory LIMITS =
      new EngineMemory(Long.MAX_VALUE, 0, 0, 8 << 20, 0, 0, 20L * OBJECT_BYTES, 64 << 20);

  private static final ScanPlan SUM =
      Turbines.plan(
          new ScanPlan.Groups(
              List.of(), List.of(Turbines.aggregate(Aggregate.Function.SUM, POWER)), 1));

  private long tickNanos;
  private final AtomicLong clock = new AtomicLong();
  private final TestRegion region =
      new TestRegion(Runnable::run, OBJECT_BYTES, () -> clock.addAndGet(tickNanos), LIMITS);

  @Test
  void seriesThatWereSentOnceCanBeSummed() {
    assertSumAfterSending(1);
  }

  @Test
  void seriesThatWereSentAgainCanBeSummed() {
    assertSumAfterSending(6);
  }

  @Test
  void seriesThatWereSentManyTimesCanBeSummed() {
    assertSumAfterSending(16);
  }

  private void assertSumAfterSending(int times) {
    for (int sent = 1; sent <= times; sent++) {
      double power = sent;
      region.apply(
          Turbines.batch(
              IntStream.range(0, SERIES)
                  .mapToObj(series -> new Object[] {1L, "f" + series, "t" + series, power})
                  .toList()));
      region.flush(SCHEMA, 0);
    }

    // The workers take turns, so all are under way at once.
    tickNanos = 1_000_000;
    Queue<Runnable> turns = new ArrayDeque<>();
    try (RegionStore.Snapshot snapshot = region.store.pin();
        Reservation memory = region.engine.scanMemory().open("north")) {
      var result = region.engine.scan(SUM, List.of(snapshot), turns::add, memory);
      while (!turns.isEmpty()) {
        turns.remove().run();
      }

      assertThat(result).isCompleted();
      var sums = ScanResults.finish(SUM, List.of(result.join())).columns().getFirst();
      assertThat(((Vector.Doubles) sums).values()[0]).isEqualTo((double) times * SERIES);
    }
  }
}
