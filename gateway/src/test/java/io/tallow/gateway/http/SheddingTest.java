package io.tallow.gateway.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.tallow.gateway.catalog.CatalogMirror;
import io.tallow.gateway.security.Authenticator;
import io.tallow.model.ErrorCode;
import io.tallow.model.memory.MemoryBudget;
import io.tallow.wire.fair.Job;
import io.tallow.wire.fair.SharedLoop;
import io.tallow.wire.netty.NettyLoop;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;

class SheddingTest {
  @Test
  void aGatewayThatIsBehindWithItsWorkRefusesAndEndsTheConnection() {
    try (var loop = new NettyLoop("test")) {
      var turns = new SharedLoop(loop);
      var endpoints = new Endpoints();
      endpoints.add(Endpoint.open("/work", Response::noContent));
      var server =
          new HttpServer(
              loop,
              turns,
              endpoints,
              new BrowserGuard(false),
              new Authenticator(new CatalogMirror(loop, null), null),
              new MemoryBudget("bodies", 1 << 20, ErrorCode.TOO_LARGE),
              null);
      Runnable longTurn =
          () -> {
            turns.of(Job.unmetered(loop, "")).execute(() -> {});
            long end = loop.nanoTime() + Duration.ofMillis(600).toNanos();
            while (loop.nanoTime() < end) {
              LockSupport.parkNanos(end - loop.nanoTime());
            }
            var connection = new EmbeddedChannel(server);
            connection.writeInbound(Unpooled.copiedBuffer("GET /work HTTP/1.1\r\n\r\n", UTF_8));

            assertThat(connection.<ByteBuf>readOutbound().toString(UTF_8))
                .contains(" 503 ", "connection: close");
            assertThat(connection.isOpen()).isFalse();
          };

      CompletableFuture.completedFuture(longTurn)
          .thenComposeAsync(
              task -> CompletableFuture.runAsync(task, turns.of(Job.unmetered(loop, "other"))),
              loop)
          .join();
    }
  }
}
