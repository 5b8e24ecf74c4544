package io.tallow.coordinator.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.wire.runtime.Loop;
import io.tallow.wire.simulated.World;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import org.junit.jupiter.api.Test;

/** With the greatest patience, a link that loses large packets is still told from a full one. */
class LargePacketsTest {
  private final World world = new World(1);
  private final Loop loop = world.machine("voter").boot().loop();
  private final Patience patience = new Patience(loop::nanoTime);

  LargePacketsTest() {
    patience.heard(loop.nanoTime(), Duration.ofSeconds(150).toNanos());
  }

  @Test
  void aLinkWithPromptPollsIsFoundJammedAsSoonAsEver() {
    var packets =
        new LargePackets(
            loop,
            _ -> patience.current(),
            (_, limit) ->
                loop.sleep(limit)
                    .thenCompose(_ -> CompletableFuture.failedFuture(new TimeoutException())));
    poll(packets, Duration.ofMillis(5));

    assertThat(world.runUntil(() -> !packets.jammed().isEmpty(), Duration.ofSeconds(4))).isTrue();
  }

  @Test
  void aLinkOnWhichEverythingIsSlowIsNotJammed() {
    var packets =
        new LargePackets(
            loop, _ -> patience.current(), (_, _) -> loop.sleep(Duration.ofSeconds(12)));
    poll(packets, Duration.ofSeconds(1));

    assertThat(world.runUntil(() -> !packets.jammed().isEmpty(), Duration.ofSeconds(29))).isFalse();
  }

  private void poll(LargePackets packets, Duration roundTrip) {
    long askedAt = loop.nanoTime();
    loop.schedule(
        roundTrip,
        () -> {
          packets.answeredPoll("peer", askedAt);
          poll(packets, roundTrip);
        });
  }
}
