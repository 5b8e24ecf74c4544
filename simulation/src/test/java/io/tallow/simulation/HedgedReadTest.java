package io.tallow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.gateway.catalog.TableView;
import io.tallow.gateway.routing.Router;
import io.tallow.wire.Role;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Heirs answer for a silent owner. The stage checks every answer. */
final class HedgedReadTest {
  @Test
  void someQueriesOfASilentOwnerDoNotWaitForTheVerdict() {
    List<Long> millis = new ArrayList<>();
    for (long seed = 1; seed <= 40; seed++) {
      Stage stage = new Stage(seed);
      stage.world.runFor(Duration.ofSeconds(3));
      stage.owner(stage.region()).pause();
      Router router = stage.cluster.router(stage.cluster.machines(Role.GATEWAY).getFirst());
      TableView table =
          router.mirror().current().databases().get(Stage.DATABASE).tables().get("fleet");
      long start = stage.world.nanoTime();
      assertThat(stage.await(stage.client.read(router, table, true))).isTrue();
      millis.add(Duration.ofNanos(stage.world.nanoTime() - start).toMillis());
      stage.settle();
    }
    Collections.sort(millis);
    System.out.println("ms: " + millis);
    assertThat(millis.getFirst()).isLessThan(150);
  }
}
