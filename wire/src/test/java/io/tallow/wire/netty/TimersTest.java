package io.tallow.wire.netty;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.wire.runtime.Loop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class TimersTest {
  private final List<Object> fired = new ArrayList<>();

  private final class Due extends Timers.Entry {
    final long at;

    Due(long at) {
      this.at = at;
    }

    @Override
    public void run() {
      fired.add(at);
    }
  }

  @Test
  void eachEntryThatIsNotRemovedRunsAtItsOwnDeadlineAndInOrder() {
    var random = new Random(1);
    var timers = new Timers();
    List<Due> waiting = new ArrayList<>();
    // The clock overflows on the way.
    long origin = Long.MAX_VALUE - 1000;
    for (long now = 0; now < 3000; now++) {
      for (int i = random.nextInt(4); i > 0; i--) {
        waiting.add(new Due(now + random.nextInt(500)));
        timers.add(waiting.getLast(), origin + waiting.getLast().at);
      }
      if (!waiting.isEmpty() && random.nextBoolean()) {
        Due unwanted = waiting.remove(random.nextInt(waiting.size()));
        timers.remove(unwanted);
        timers.remove(unwanted);
      }
      if (now % 7 == 0) {
        long time = now;
        fired.clear();
        timers.passDueTo(Runnable::run, origin + now);
        assertThat(fired)
            .isEqualTo(
                waiting.stream().map(due -> due.at).filter(at -> at <= time).sorted().toList());
        waiting.removeIf(due -> due.at <= time);
      }
    }
  }

  /** A gateway that has stalled must find that out before it sends a write (S9). */
  @Test
  void timersThatAreDueRunBeforeWhatWaitedForThePollUnlessTheyAreCancelled() {
    try (var loop = new NettyLoop("test")) {
      var polled = new CompletableFuture<List<Object>>();
      loop.execute(() -> {
        loop.afterPoll(() -> polled.complete(List.copyOf(fired)));
        List<Loop.Timer> later = new ArrayList<>();
        loop.schedule(
            Duration.ZERO,
            () -> {
              fired.add("due");
              later.getFirst().cancel();
            });
        later.add(loop.schedule(Duration.ofNanos(1), () -> fired.add("cancelled")));
      });
      assertThat(polled.join()).containsExactly("due");
    }
  }
}
