package io.tallow.wire.netty;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.wire.runtime.Chain;
import io.tallow.wire.simulated.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class CallTimeoutsTest {
  private final World world = new World(1);
  private final CallTimeouts timeouts = new CallTimeouts(world.machine("caller").boot().loop());
  private final List<Long> expiredAtMillis = new ArrayList<>();

  @Test
  void eachUnansweredCallExpiresAtItsOwnDeadline() {
    watch(900);
    watch(100).remove();
    watch(300);
    world.runFor(Duration.ofMillis(400));
    watch(500);
    world.runFor(Duration.ofSeconds(2));

    assertThat(expiredAtMillis).containsExactly(300L, 500L, 900L);
  }

  private Chain.Link<?> watch(long untilMillis) {
    var call =
        new CallTimeouts.Call() {
          Chain.Link<?> link;

          @Override
          public long deadline() {
            return Duration.ofMillis(untilMillis).toNanos();
          }

          @Override
          public void expire() {
            link.remove();
            expiredAtMillis.add(Duration.ofNanos(world.nanoTime()).toMillis());
          }
        };
    call.link = timeouts.watch(call);
    return call.link;
  }
}
