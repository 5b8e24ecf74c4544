package io.tallow.gateway.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import io.tallow.gateway.catalog.CatalogMirror;
import io.tallow.gateway.query.Resources;
import io.tallow.gateway.routing.Door;
import io.tallow.gateway.security.Authenticator;
import io.tallow.model.ErrorCode;
import io.tallow.model.memory.MemoryBudget;
import io.tallow.wire.fair.SharedWorkers;
import io.tallow.wire.runtime.Loop;
import io.tallow.wire.simulated.World;
import java.io.IOException;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import javax.net.ssl.KeyManagerFactory;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class IdleTlsTest {
  /** Far less than the 11 KB that one takes. */
  private static final int LEAST_BYTES_EACH = 1 << 10;

  private final World world = new World(1);
  private final Loop loop = world.machine("gateway").boot().loop();
  private final MemoryBudget memory = new MemoryBudget("memory", 1 << 20, ErrorCode.OVERLOADED);

  @Test
  @ExpectedToFail(
      value = "only the number of connections bounds what idle ones take",
      withExceptions = AssertionError.class)
  void aCrowdOfSilentConnectionsIsChargedOrClosed() throws GeneralSecurityException, IOException {
    HttpServer server = server();
    List<EmbeddedChannel> crowd = Stream.generate(() -> connect(server)).limit(500).toList();
    world.runFor(Duration.ofSeconds(2));
    for (EmbeddedChannel channel : crowd) {
      channel.advanceTimeBy(2, TimeUnit.SECONDS);
      channel.runPendingTasks();
    }

    long open =
        crowd.stream().filter(channel -> channel.pipeline().get(SslHandler.class) != null).count();
    long held = memory.held();
    crowd.forEach(EmbeddedChannel::close);
    assertThat(held).isGreaterThanOrEqualTo(open * LEAST_BYTES_EACH);
  }

  private static EmbeddedChannel connect(HttpServer server) {
    var channel = new EmbeddedChannel(server);
    channel.freezeTime();
    return channel;
  }

  /** It needs no certificate, since no client begins a handshake. */
  private HttpServer server() throws GeneralSecurityException, IOException {
    var keys = KeyManagerFactory.getInstance(KeyManagerFactory.getDefaultAlgorithm());
    keys.init(null, null);
    return new HttpServer(
        loop,
        new Resources(new Door(loop, 1), new SharedWorkers(loop, 1), memory, memory),
        memory,
        new Endpoints(),
        new BrowserGuard(false),
        new Authenticator(new CatalogMirror(loop, null), null),
        SslContextBuilder.forServer(keys).build());
  }
}
