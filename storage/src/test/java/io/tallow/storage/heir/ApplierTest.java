package io.tallow.storage.heir;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.disk.SharedLog;
import io.tallow.model.KeyRange;
import io.tallow.wire.Briefing;
import io.tallow.wire.LogSpan;
import io.tallow.wire.Placement;
import io.tallow.wire.StorageRequest.Brief;
import io.tallow.wire.fair.BackgroundBudget;
import io.tallow.wire.runtime.Loop;
import io.tallow.wire.simulated.Cores;
import io.tallow.wire.simulated.Machine;
import io.tallow.wire.simulated.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class ApplierTest implements Follower {
  /** Entries hold one to three batches each. */
  private static final long[] ENTRIES =
      LongStream.range(0, 150)
          .flatMap(e -> LongStream.generate(() -> e).limit(1 + e % 3))
          .toArray();

  private final World world = new World(1);
  private final List<Long> applied = new ArrayList<>();
  private LogSpan next = new LogSpan(1, 0, Long.MAX_VALUE, List.of());

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aLongLogIsAppliedWholeWithoutHoldingUpTheLoop(boolean urgent) {
    Machine machine = world.machine("heir");
    machine.runOn(new Cores(world, 1));
    Loop loop = machine.boot().loop();
    machine.warmUp();
    var inheritances =
        new Inheritances(
            loop,
            null,
            null,
            new BackgroundBudget(loop),
            () -> 1 << 24,
            (_, _, _, _) -> completedFuture(this));
    var origin = new Briefing.Origin(KeyRange.ALL, 1, null, 0);
    var hot =
        new Briefing.Hot(new Placement(1, List.of()), new int[0], List.of(), List.of(), origin);
    var rows =
        new Briefing.Rows(1, 0, 160, ENTRIES, Collections.nCopies(ENTRIES.length, new byte[9]));
    var briefing = new Briefing(7, new Briefing.Flushed(1, 0), hot, List.of(rows));
    loop.execute(() -> inheritances.brief(new Brief(List.of(briefing), urgent)));

    for (int look = 0; look < 200; look++) {
      long askedAt = world.nanoTime();
      world.await(completedFuture(null).thenRunAsync(() -> {}, loop));
      assertThat(Duration.ofNanos(world.nanoTime() - askedAt)).isLessThan(Duration.ofMillis(20));
      world.runFor(Duration.ofMillis(2));
    }

    assertThat(applied).isEqualTo(LongStream.of(ENTRIES).boxed().toList());
    assertThat(next.firstEntry()).isEqualTo(160);
  }

  @Override
  public LogSpan next() {
    return next;
  }

  @Override
  public void apply(SharedLog.Page page) {
    world.spend("batches", 1_000_000L * page.payloads().size());
    LongStream.of(page.entries()).forEach(applied::add);
    next = page.rest();
  }

  @Override
  public long heapBytes() {
    return 0;
  }

  @Override
  public void close() {}
}
