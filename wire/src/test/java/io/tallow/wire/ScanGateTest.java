package io.tallow.wire;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.wire.simulated.World;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

final class ScanGateTest {
  private final World world = new World(1);
  private final ScanGate gate =
      new ScanGate(world.machine("node").boot().loop(), 1, Duration.ofSeconds(1));
  private final CompletableFuture<String> slow = new CompletableFuture<>();

  @Test
  void theNewestWaiterGoesFirstAndTheOldestIsRefused() {
    gate.run(() -> slow, "refused");
    CompletableFuture<String> older =
        gate.run(() -> CompletableFuture.completedFuture("ran"), "refused");
    boolean[] newerStarted = {false};
    gate.run(
        () -> {
          newerStarted[0] = true;
          return new CompletableFuture<>();
        },
        "refused");
    assertThat(newerStarted[0]).isFalse();

    slow.complete("ran");

    assertThat(world.await(older)).isEqualTo("refused");
    assertThat(newerStarted[0]).isTrue();
  }

  @Test
  void aLongScanStopsBlockingOthersAndLeavesOnlyOnce() {
    gate.run(() -> slow, "refused");
    world.runFor(Duration.ofSeconds(4));
    assertThat(gate.run(() -> CompletableFuture.completedFuture("ran"), "refused"))
        .isCompletedWithValue("ran");

    slow.complete("ran");
    gate.run(CompletableFuture::new, "refused");

    assertThat(world.await(gate.run(() -> CompletableFuture.completedFuture("ran"), "refused")))
        .isEqualTo("refused");
  }
}
