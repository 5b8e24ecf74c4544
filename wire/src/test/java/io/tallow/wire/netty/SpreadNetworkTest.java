package io.tallow.wire.netty;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.wire.Address;
import io.tallow.wire.Done;
import io.tallow.wire.PeerRequest;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class SpreadNetworkTest {
  private static final Duration LONG = Duration.ofSeconds(30);

  private final NettyLoop node = new NettyLoop("node");
  private final NettyLoop helper = new NettyLoop("helper");
  private final NettyLoop callers = new NettyLoop("callers");

  @AfterEach
  void stop() {
    List.of(node, helper, callers).forEach(NettyLoop::close);
  }

  @Test
  void laterConnectionsAreReadByAHelperAndAnsweredOnTheNodesLoop() throws IOException {
    Address address = FreePorts.next();
    Transport transport = transport();
    NettyNetwork own = transport.network(node, address);
    NettyNetwork other = transport.network(helper, address);
    own.listen(address.host());
    var onOwnLoop = new AtomicInteger();
    new SpreadNetwork(own, List.of(other))
        .serve(_ -> {
          onOwnLoop.addAndGet(node.eventLoop().inEventLoop() ? 1 : 0);
          return completedFuture(Done.DONE);
        });

    int connections = ConnectionSharing.KEPT + 3;
    for (int i = 0; i < connections; i++) {
      pingOverANewConnection(address);
    }
    assertThat(onOwnLoop).hasValue(connections);

    var onHelper = new AtomicInteger();
    other.serve(_ -> {
      onHelper.addAndGet(helper.eventLoop().inEventLoop() ? 1 : 0);
      return completedFuture(Done.DONE);
    });
    pingOverANewConnection(address);
    assertThat(onHelper).hasValue(1);
  }

  @Test
  void tasksKeepTheirOrderWhileBatchesBeginAndEnd() throws InterruptedException {
    var passing = new HelperLoop(node, helper);
    List<Integer> returned = new ArrayList<>();
    var done = new Semaphore(0);
    int sent = 0;

    // Floods make the helper batch, and single tasks make it stop.
    for (int burst : List.of(HelperLoop.BUSY_TASKS, 1, HelperLoop.BUSY_TASKS, 1)) {
      for (int round = 0; round < 30; round++) {
        for (int i = 0; i < burst; i++) {
          int number = sent++;
          Runnable end =
              () -> {
                returned.add(node.eventLoop().inEventLoop() ? number : -1);
                done.release();
              };
          node.execute(() -> passing.toHelper(() -> passing.toNode(end)));
        }
        done.acquire(burst);
        Thread.sleep(5);
      }
    }

    assertThat(returned).hasSize(sent).isSorted().doesNotContain(-1);
  }

  private void pingOverANewConnection(Address to) {
    NettyNetwork caller = transport().network(callers, new Address(to.host(), 0));
    completedFuture(0)
        .thenComposeAsync(_ -> caller.call(to, new PeerRequest.Ping(), LONG), callers)
        .join();
  }

  private static Transport transport() {
    var transport = new Transport(Optional.empty());
    transport.join("one");
    return transport;
  }
}
