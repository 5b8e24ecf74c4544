package io.tallow.gateway.connection;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.embedded.EmbeddedChannel;
import io.tallow.model.ErrorCode;
import io.tallow.model.memory.MemoryBudget;
import io.tallow.model.memory.MemoryBudget.Reservation;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class LastingMemoryTest {
  private final MemoryBudget bodies = new MemoryBudget("bodies", 1000, ErrorCode.LIMIT_EXCEEDED);
  private final ConnectionLimiter places = new ConnectionLimiter(100);
  private final List<String> closed = new ArrayList<>();

  /** The first, whose loop has the timer. */
  private final Client polite = new Client("polite", 10);

  @Test
  void theTenantThatKeepsMostLosesItsLargestConnection() {
    new Client("a", 200);
    new Client("a", 250);
    new Client("b", 300);
    new Client("c", 240);

    pass(3);

    assertThat(closed).containsExactly("a 250");
    assertThat(bodies.held()).isEqualTo(750);
  }

  @Test
  void whatComesAndGoesDoesNotCount() {
    List<Client> loaders = List.of(new Client("a", 450), new Client("b", 450));
    for (int second = 0; second < 3; second++) {
      pass(1);
      for (Client loader : loaders) {
        loader.memory.release(450);
        loader.place.noteMessageHandled(0);
        loader.memory.charge(450);
      }
    }

    assertThat(closed).isEmpty();
  }

  @Test
  void preparedStatementsCountAtOnce() {
    new Client("a", 450).place.noteMessageHandled(450);
    new Client("b", 300).place.noteMessageHandled(300);
    assertThat(closed).isEmpty();

    new Client("c", 100).place.noteMessageHandled(100);

    assertThat(closed).containsExactly("a 450");
  }

  private void pass(int seconds) {
    for (int second = 0; second < seconds; second++) {
      polite.channel.advanceTimeBy(1, TimeUnit.SECONDS);
      polite.channel.runScheduledPendingTasks();
    }
  }

  private final class Client {
    final EmbeddedChannel channel = new EmbeddedChannel(new ChannelInboundHandlerAdapter());
    final ConnectionLimiter.Place place = places.enter(channel);
    final Reservation memory;

    Client(String tenant, long bytes) {
      channel.freezeTime();
      memory = bodies.open(tenant);
      memory.charge(bytes);
      channel.closeFuture().addListener(_ -> memory.close());
      place.watch(memory, () -> 0, _ -> closed.add(tenant + " " + bytes));
    }
  }
}
