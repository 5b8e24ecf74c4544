package io.tallow.wire.fair;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.model.ErrorCode;
import io.tallow.model.TallowException;
import io.tallow.wire.runtime.Loop;
import io.tallow.wire.simulated.World;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A window before a cluster that serves writes in order, also those that nobody waits for. */
class OverloadTest {
  private static final int WRITE_BYTES = 100_000;
  private static final Duration SERVICE_TIME = Duration.ofMillis(5);
  private static final Duration PATIENCE = Duration.ofMillis(3500);

  private final World world = new World(1);
  private final Loop loop = world.machine("gateway").boot().loop();
  private final SharedWindow window = new SharedWindow(loop, 8);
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

  private boolean offer(String tenant) {
    Job job = Job.unmetered(loop, tenant);
    job.received(WRITE_BYTES);
    try {
      window.admit(job);
    } catch (TallowException refused) {
      assertThat(refused.code()).isEqualTo(ErrorCode.OVERLOADED);
      return false;
    }
    CompletableFuture<Boolean> write = new CompletableFuture<>();
    loop.schedule(PATIENCE, () -> write.cancel(false));
    window.run(
        job,
        () -> {
          serverFreeAt = Math.max(serverFreeAt, loop.nanoTime()) + SERVICE_TIME.toNanos();
          loop.schedule(
              Duration.ofNanos(serverFreeAt - loop.nanoTime()),
              () -> finishedInTime += write.complete(true) ? 1 : 0);
          return write;
        });
    return true;
  }
}
