package io.tallow.disk.io;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.wire.Done;
import io.tallow.wire.simulated.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class WorkLimitTest {
  private final World world = new World(1);
  private final WorkLimit limit = new WorkLimit(world.machine("disk").boot().loop(), 1, 2);
  private final CompletableFuture<Done> device = new CompletableFuture<>();
  private final List<String> begun = new ArrayList<>();

  @Test
  void cancelledWorkIsNotBegunAndKeepsNoPlace() {
    var running = run("running");
    run("abandoned").cancel(false);
    run("wanted");
    var last = run("last");
    running.cancel(false);
    world.runFor(Duration.ofMillis(10));
    assertThat(begun).containsExactly("running");

    device.complete(Done.DONE);
    world.await(last);

    assertThat(begun).containsExactly("running", "wanted", "last");
  }

  private CompletableFuture<Done> run(String name) {
    return limit.run(() -> {
      begun.add(name);
      return device;
    });
  }
}
