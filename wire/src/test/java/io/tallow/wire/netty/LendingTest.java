package io.tallow.wire.netty;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.wire.runtime.Loop;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class LendingTest {
  private final Queue<Runnable> ownThread = new ArrayDeque<>();
  private final Queue<Runnable> dueTimers = new ArrayDeque<>();
  private final List<String> done = new ArrayList<>();

  /** Its timers are all due, and too late to cancel. */
  private final Lending lending =
      new Lending(
          ownThread::add,
          (_, task) -> {
            dueTimers.add(task);
            return () -> {};
          });

  @Test
  void aBorrowerRunsWhatItsTaskSubmitsAfterThatTaskAndWakesNobody() {
    boolean ran =
        lending.tryRunHere(() -> {
          Loop.Timer timeout = lending.schedule(Duration.ofSeconds(1), () -> done.add("timeout"));
          lending.execute(timeout::cancel);
          lending.execute(() -> done.add("second"));
          done.add("first");
        });

    assertThat(ran).isTrue();
    assertThat(done).containsExactly("first", "second");
    assertThat(ownThread).isEmpty();
    assertThat(dueTimers).isEmpty();
  }

  @Test
  void aBorrowerOvertakesNoQueuedTaskAndInterruptsNoRunningOne() {
    lending.execute(() -> done.add("lent while running: " + lending.tryRunHere(() -> {})));

    assertThat(lending.tryRunHere(() -> done.add("overtook"))).isFalse();
    ownThread.remove().run();
    assertThat(done).containsExactly("lent while running: false");
  }

  @Test
  void aTimerOutlivesTheLoanUnlessItIsCancelled() {
    Loop.Timer due = lending.schedule(Duration.ZERO, () -> done.add("cancelled"));
    lending.tryRunHere(() -> {
      due.cancel();
      lending.schedule(Duration.ZERO, () -> done.add("kept"));
    });

    dueTimers.forEach(Runnable::run);
    assertThat(done).containsExactly("kept");
  }

  @Test
  void anEndlessChainGoesBackToTheLoop() {
    assertThat(lending.tryRunHere(this::submitAgain)).isTrue();
    assertThat(ownThread).hasSize(1);
  }

  private void submitAgain() {
    lending.execute(this::submitAgain);
  }

  @Test
  void tasksOfManyThreadsRunOneAtATimeAndInEachThreadsOrder() {
    int tasks = 20_000;
    List<Integer> order = new ArrayList<>();
    try (NettyLoop loop = NettyLoop.withoutSockets("lent")) {
      IntStream.range(0, 4)
          .mapToObj(thread ->
              CompletableFuture.runAsync(
                  () -> {
                    for (int i = thread * tasks; i < (thread + 1) * tasks; i++) {
                      int number = i;
                      loop.executeHereIfIdle(() -> order.add(number));
                    }
                  },
                  task -> Thread.ofPlatform().start(task)))
          .toList()
          .forEach(CompletableFuture::join);
      CompletableFuture.runAsync(() -> {}, loop).join();
    }

    assertThat(order).hasSize(4 * tasks);
    for (int thread = 0; thread < 4; thread++) {
      int wanted = thread;
      assertThat(order.stream().filter(number -> number / tasks == wanted).toList()).isSorted();
    }
  }
}
