package io.tallow.gateway.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.tallow.gateway.catalog.CatalogMirror;
import io.tallow.gateway.query.Resources;
import io.tallow.gateway.routing.Door;
import io.tallow.gateway.security.Authenticator;
import io.tallow.model.ErrorCode;
import io.tallow.model.TallowException;
import io.tallow.model.memory.MemoryBudget;
import io.tallow.wire.fair.SharedWorkers;
import io.tallow.wire.runtime.Loop;
import io.tallow.wire.simulated.World;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class RefusalTest {
  private final World world = new World(1);
  private final Loop loop = world.machine("gateway").boot().loop();
  private final Endpoints endpoints = new Endpoints();
  private final MemoryBudget bodies = new MemoryBudget("bodies", 1 << 20, ErrorCode.TOO_LARGE);
  private final EmbeddedChannel connection =
      new EmbeddedChannel(
          new HttpServer(
              loop,
              new Resources(new Door(loop, 1), new SharedWorkers(loop, 1), bodies, bodies),
              bodies,
              endpoints,
              new BrowserGuard(false),
              new Authenticator(new CatalogMirror(loop, null), null),
              null));

  @Test
  void aRefusalForOverloadComesLateAndKeepsTheConnection() {
    var overloaded = new TallowException(ErrorCode.OVERLOADED, "full");
    endpoints.add(Endpoint.of("POST", "/work", _ -> failedFuture(overloaded)));

    post();

    assertThat(replyWithin(Duration.ofMillis(900))).isEmpty();
    assertThat(replyWithin(Duration.ofMillis(200)))
        .contains(" 503 ", "Retry-After: ", "keep-alive")
        .doesNotContain("Tallow-Repeat");
    assertThat(connection.isOpen()).isTrue();
  }

  @Test
  void aBodyWaitsForMemoryButNotPastTheClientsPatience() {
    endpoints.add(Endpoint.of("POST", "/work", _ -> completedFuture(Response.noContent())));
    var other = bodies.open("other");
    other.charge(bodies.largest());
    bodies.open("third").charge((1 << 20) - bodies.largest());

    post();
    assertThat(replyWithin(Duration.ofSeconds(3))).contains(" 503 ", "Tallow-Repeat: safe");

    post();
    assertThat(replyWithin(Duration.ofSeconds(2))).isEmpty();
    other.close();
    assertThat(replyWithin(Duration.ofMillis(10))).contains(" 204 ");
  }

  private void post() {
    String request = "POST /work HTTP/1.1\r\nContent-Length: 4\r\n\r\nbody";
    connection.writeInbound(Unpooled.copiedBuffer(request, UTF_8));
  }

  private String replyWithin(Duration time) {
    world.runFor(time);
    StringBuilder reply = new StringBuilder();
    for (ByteBuf piece; (piece = connection.readOutbound()) != null; ) {
      reply.append(piece.toString(UTF_8));
    }
    return reply.toString();
  }
}
