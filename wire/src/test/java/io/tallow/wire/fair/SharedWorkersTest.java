package io.tallow.wire.fair;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.wire.netty.NettyLoop;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;

class SharedWorkersTest {
  private static final Duration PATIENCE = Duration.ofSeconds(30);

  @Test
  void aJobsTurnsMostlyStayOnTheirThread() {
    try (var loop = new NettyLoop("test")) {
      Executor turns = new SharedWorkers(loop, 1).of(Job.unmetered(loop, "north"));
      var last = new AtomicReference<Thread>();
      var moves = new AtomicInteger();
      var left = new AtomicInteger(1000);
      var done = new CompletableFuture<Boolean>();

      repeat(
          turns,
          () -> {
            Thread thread = Thread.currentThread();
            moves.addAndGet(thread.equals(last.getAndSet(thread)) ? 0 : 1);
            return left.decrementAndGet() > 0 || !done.complete(true);
          });

      assertThat(done).succeedsWithin(PATIENCE);
      // Another thread that looks at the queue between two turns hands the next one on.
      assertThat(moves).hasValueLessThan(250);
    }
  }

  @Test
  void endlessTurnsLeaveThreadsToOtherNodesOfTheProcess() {
    var isWanted = new AtomicBoolean(true);
    try (var loop = new NettyLoop("test")) {
      int threads = 2 * Runtime.getRuntime().availableProcessors();
      Executor turns = new SharedWorkers(loop, threads).of(Job.unmetered(loop, "north"));
      for (int i = 0; i < 4 * threads; i++) {
        repeat(turns, isWanted::get);
      }

      assertThat(CompletableFuture.runAsync(() -> isWanted.set(false), loop.workers()))
          .succeedsWithin(PATIENCE);
    } finally {
      isWanted.set(false);
    }
  }

  private static void repeat(Executor turns, BooleanSupplier turn) {
    turns.execute(() -> {
      if (turn.getAsBoolean()) {
        repeat(turns, turn);
      }
    });
  }
}
