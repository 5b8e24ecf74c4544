package io.tallow.wire.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.wire.CatalogDelta;
import io.tallow.wire.CoordinatorRequest.FetchCatalog;
import io.tallow.wire.runtime.Environment;
import io.tallow.wire.simulated.Machine;
import io.tallow.wire.simulated.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** A follower gives the first of three pages, and the leader's probes go on arriving. */
class CatalogReaderTest {
  private final World world = new World(1);
  private final List<String> pagesSent = new ArrayList<>();
  private final Machine follower = coordinator("follower", 1);
  private final Machine leader = coordinator("leader", 2);

  @Test
  void laterPagesComeFromTheCoordinatorThatHasTheirEdition() {
    read(() -> {});

    assertThat(pagesSent).containsExactly("follower 0", "follower 1", "follower 2");
  }

  @Test
  void anotherBeginsAgainIfThatOneIsLost() {
    read(follower::kill);

    assertThat(pagesSent).containsExactly("follower 0", "leader 0", "leader 1", "leader 2");
  }

  private void read(Runnable afterFirstPage) {
    Environment node = world.machine("gateway").boot();
    var client =
        new CoordinatorClient(
            node.loop(), node.network(), List.of(follower.address(), leader.address()));
    var reader =
        new CatalogReader((_, _) -> {
          client.heardFrom(leader.address());
          if (pagesSent.size() == 1) {
            afterFirstPage.run();
          }
        });
    world.await(reader.read(new FetchCatalog(0, false, 0), client, Duration.ofSeconds(10)));
  }

  private Machine coordinator(String name, long edition) {
    Machine machine = world.machine(name);
    machine
        .boot()
        .network()
        .serve(request -> {
          CatalogDelta.Page wanted = Objects.requireNonNull(((FetchCatalog) request).page());
          int number = wanted.edition() == edition ? wanted.number() : 0;
          pagesSent.add(name + " " + number);
          return CompletableFuture.completedFuture(
              CatalogDelta.toFill(1, true, 5, 0, null)
                  .as(new CatalogDelta.Page(edition, number, 3)));
        });
    return machine;
  }
}
