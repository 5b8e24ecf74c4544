package io.tallow.wire.netty;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.Test;

class PlaceThreadsTest {
  /** Each stands for a thread, until the test runs it. */
  private final Deque<Runnable> running = new ArrayDeque<>();

  private final PlaceThreads threads = new PlaceThreads(running::add);
  private final List<String> ended = new ArrayList<>();

  @Test
  void placesThatAreUsedInTurnShareTheirThreads() {
    Set<Thread> used = ConcurrentHashMap.newKeySet();
    for (int task = 0; task < 2000; task++) {
      CompletableFuture.runAsync(
              () -> used.add(Thread.currentThread()), Pools.of("folder" + task / 20))
          .join();
    }

    assertThat(used.size()).isLessThan(PlaceThreads.MOST_PLACES + PlaceThreads.MOST_BEYOND_FIRST);
  }

  @Test
  void placesThatHangLeaveAThreadForAnother() {
    add(100, 20);
    assertThat(running).hasSize(100 + PlaceThreads.MOST_BEYOND_FIRST);

    threads.execute("other", () -> ended.add("other"));
    running.removeLast().run();

    assertThat(ended).containsExactly("other");
  }

  @Test
  void anyNumberOfPlacesTakeABoundedNumberOfThreadsAndAllTheirTasksRun() {
    add(1000, 3);
    while (!running.isEmpty()) {
      assertThat(running.size())
          .isLessThanOrEqualTo(PlaceThreads.MOST_PLACES + PlaceThreads.MOST_BEYOND_FIRST);
      running.remove().run();
    }

    assertThat(ended).hasSize(3000);
  }

  private void add(int places, int tasksEach) {
    for (int task = 0; task < places * tasksEach; task++) {
      String place = "folder" + task / tasksEach;
      threads.execute(place, () -> ended.add(place));
    }
  }
}
