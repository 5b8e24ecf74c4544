package io.tallow.gateway.admission;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.wire.runtime.Loop;
import io.tallow.wire.simulated.World;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.junit.jupiter.api.Test;

final class BulkLaneTest {
  private static final long LARGE = 1 << 20;

  private final World world = new World(1);
  private final Loop loop = world.machine("gateway").boot().loop();
  private final BulkLane lane = new BulkLane(loop);
  private int running;
  private int mostRunning;
  private int finished;

  @Test
  void aTenantAloneIsNotPaced() {
    keepWriting("north", Duration.ofMillis(200));
    sendBacklog();

    assertThat(mostRunning).isEqualTo(20);
  }

  @Test
  void aBacklogYieldsToSlowSmallWritesOfOthersButGoesOn() {
    keepWriting("south", Duration.ofMillis(200));
    sendBacklog();

    assertThat(mostRunning).isLessThan(5);
    assertThat(finished).isBetween(100, 300);
  }

  @Test
  void smallWritesThatAreAlwaysSlowDoNotHoldLargeOnesBackForLong() {
    keepWriting("south", Duration.ofMillis(60));
    sendBacklog();
    world.runFor(Duration.ofSeconds(30));

    assertThat(mostRunning).isEqualTo(20);
  }

  @Test
  void noLargeWriteWaitsOverTwoSeconds() {
    keepWriting("south", Duration.ofMillis(200));
    world.runFor(Duration.ofSeconds(1));
    for (int connection = 0; connection < 500; connection++) {
      lane.run("north", LARGE, Runnable::run, this::store).thenRun(() -> finished++);
    }
    world.runFor(Duration.ofMillis(2_050));

    assertThat(finished).isEqualTo(500);
  }

  @Test
  void aBacklogThatHarmsNobodyGetsAllThatItAsksFor() {
    keepWriting("south", Duration.ofMillis(5));
    sendBacklog();

    assertThat(mostRunning).isEqualTo(20);
  }

  private void keepWriting(String tenant, Duration latency) {
    lane.run(tenant, 100, Runnable::run, _ -> loop.sleep(latency));
    loop.schedule(Duration.ofMillis(10), () -> keepWriting(tenant, latency));
  }

  private void sendBacklog() {
    world.runFor(Duration.ofSeconds(1));
    for (int connection = 0; connection < 20; connection++) {
      sendLarge();
    }
    world.runFor(Duration.ofSeconds(10));
  }

  private CompletableFuture<Void> store(Executor encoder) {
    return CompletableFuture.runAsync(() -> mostRunning = Math.max(mostRunning, ++running), encoder)
        .thenCompose(_ -> loop.sleep(Duration.ofMillis(20)))
        .thenRun(() -> running--);
  }

  private void sendLarge() {
    lane.run("north", LARGE, Runnable::run, this::store)
        .thenRun(() -> {
          finished++;
          loop.execute(this::sendLarge);
        });
  }
}
