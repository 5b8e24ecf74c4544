package io.tallow.gateway.admission;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.gateway.routing.Router;
import io.tallow.model.ErrorCode;
import io.tallow.model.TallowException;
import io.tallow.wire.runtime.Loop;
import io.tallow.wire.simulated.Machine;
import io.tallow.wire.simulated.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class OverloadTest {
  private static final int WRITE_BYTES = 100_000;
  private static final Duration SERVICE_TIME = Duration.ofMillis(5);

  private final World world = new World(1);
  private final Machine machine = world.machine("gateway");
  private final Loop loop = machine.boot().loop();
  private final WriteBacklog backlog = new WriteBacklog(loop);
  private long serverFreeAt;
  private int finishedInTime;

  @Test
  void threeTimesTheCapacityStillGetsTheCapacity() {
    for (int i = 0; i < 6000; i++) {
      IntStream.range(0, 3).forEach(_ -> offer("greedy"));
      world.runFor(SERVICE_TIME);
    }

    assertThat(finishedInTime).isGreaterThan(5900);
    assertThat(offer("quiet")).isTrue();
  }

  @Test
  void aBurstIsAdmittedWhole() {
    assertThat(IntStream.range(0, 500).allMatch(_ -> offer("sudden"))).isTrue();
  }

  @Test
  void aLoopThatIsLateAgainAndAgainRefusesButOnePauseDoesNot() {
    LoopPressure pressure = new LoopPressure(loop);
    pressure.admit();
    List<Long> admitted = new ArrayList<>();
    for (int turn = 0; turn < 4; turn++) {
      machine.pause();
      world.runFor(Duration.ofSeconds(1));
      admitted.add(IntStream.range(0, 100).filter(_ -> passes(pressure::admit)).count());
      machine.resume();
      world.runFor(Duration.ofMillis(50));
    }
    world.runFor(Duration.ofSeconds(1));

    assertThat(admitted).containsExactly(100L, 100L, 8L, 8L);
    assertThat(IntStream.range(0, 100).allMatch(_ -> passes(pressure::admit))).isTrue();
  }

  @Test
  void theFirstLongTurnIsCutShortAlready() {
    LoopPressure pressure = new LoopPressure(loop);
    pressure.admit();
    machine.pause();
    int admitted = 0;
    for (int request = 0; request < 500; request++) {
      world.runFor(Duration.ofMillis(20));
      admitted += passes(pressure::admit) ? 1 : 0;
    }
    machine.resume();
    world.runFor(Duration.ofSeconds(1));

    assertThat(admitted).isBetween(25, 35);
    assertThat(IntStream.range(0, 100).allMatch(_ -> passes(pressure::admit))).isTrue();
  }

  /** Offers a write to a cluster that serves them in order, and that also serves expired ones. */
  private boolean offer(String tenant) {
    if (!passes(() -> backlog.admit(tenant))) {
      return false;
    }
    CompletableFuture<Boolean> write = new CompletableFuture<>();
    backlog.track(tenant, WRITE_BYTES, write);
    serverFreeAt = Math.max(serverFreeAt, loop.nanoTime()) + SERVICE_TIME.toNanos();
    loop.schedule(
        Duration.ofNanos(serverFreeAt - loop.nanoTime()),
        () -> finishedInTime += write.complete(true) ? 1 : 0);
    loop.schedule(Router.PATIENCE, () -> write.cancel(false));
    return true;
  }

  private static boolean passes(Runnable admission) {
    try {
      admission.run();
      return true;
    } catch (TallowException refused) {
      assertThat(refused.code()).isEqualTo(ErrorCode.OVERLOADED);
      return false;
    }
  }
}
