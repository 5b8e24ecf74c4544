package io.tallow.engine;

import static io.tallow.engine.Turbines.FARM;
import static io.tallow.engine.Turbines.POWER;
import static io.tallow.engine.Turbines.SCHEMA;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.model.scan.Aggregate;
import io.tallow.model.scan.ScanPlan;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A query's groups nearly fill a storage node's memory for queries. */
class ManyGroupsTest {
  private static final int OBJECT_BYTES = 256 << 10;
  private static final long STEP_BYTES = 100_000;
  private static final ScanPlan PLAN =
      Turbines.plan(
          new ScanPlan.Groups(
              List.of(FARM),
              List.of(Turbines.aggregate(Aggregate.Function.SUM, POWER)),
              1_000_000));

  private final Deque<Runnable> tasks = new ArrayDeque<>();
  private final TestRegion stored =
      new TestRegion(this::execute, OBJECT_BYTES, this::hurriedClock, limits(64 << 20));
  private boolean isScanning;
  private long nanos;

  @Test
  @ExpectedToFail(
      value = "the pages that other workers hold at the moment count against the answer",
      withExceptions = AssertionError.class)
  void whetherTheyFitDoesNotDependOnTheWorkersTiming() {
    var random = new SplittableRandom(1);
    for (int farm = 0; farm < 10_000; farm++) {
      String name = "farm" + farm;
      stored.apply(
          Turbines.batch(
              LongStream.range(0, 50)
                  .mapToObj(time -> new Object[] {time, name, "t", random.nextDouble()})
                  .toList()));
    }
    stored.flush(SCHEMA, 0);
    long enough =
        LongStream.iterate(1 << 20, bytes -> bytes < 32 << 20, bytes -> bytes + STEP_BYTES)
            .filter(bytes -> fitsIn(bytes, tasks::removeLast))
            .findFirst()
            .orElseThrow();

    assertThat(fitsIn(enough, tasks::removeFirst)).isTrue();
  }

  /** Taking the last task runs one worker after the other, and the first runs them side by side. */
  private boolean fitsIn(long scanBytes, Supplier<Runnable> nextTask) {
    TestRegion region = stored.movedTo(OBJECT_BYTES, limits(scanBytes));
    try (RegionStore.Snapshot snapshot = region.store.pin()) {
      isScanning = true;
      var answer = region.engine.scan(PLAN, List.of(snapshot));
      while (!tasks.isEmpty()) {
        nextTask.get().run();
      }
      isScanning = false;
      return answer.isDone() && !answer.isCompletedExceptionally();
    }
  }

  private void execute(Runnable task) {
    if (isScanning) {
      tasks.add(task);
    } else {
      task.run();
    }
  }

  /** It ends a worker's turn early. */
  private long hurriedClock() {
    nanos += isScanning ? 100_000 : 0;
    return nanos;
  }

  private static EngineMemory limits(long scanBytes) {
    return new EngineMemory(Long.MAX_VALUE, 0, 0, 4 << 20, 0, 0, scanBytes, 64 << 20);
  }
}
