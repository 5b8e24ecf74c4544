package io.tallow.gateway.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.tallow.wire.Done;
import io.tallow.wire.runtime.Loop;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/**
 * Sends a server requests from memory, before there are clients. A cold gateway that is short of
 * processor time could not even refuse requests as fast as they come.
 */
public final class WarmUp {
  /** The JVM compiles a method after 200 calls. */
  private static final int REFUSALS = 300;

  private static final Duration TIME_TO_ANSWER = Duration.ofSeconds(5);

  private static final String STATEMENT =
      "SELECT date_bin(INTERVAL '1 minute', now()), 1.5 * count(*), max('a') WHERE 1 IN (1, 2)"
          + " GROUP BY 1 ORDER BY 2 LIMIT 1";

  private WarmUp() {}

  /** The server must ask for no token and no TLS. Call it on the server's loop. */
  public static void run(HttpServer server, Loop loop) {
    for (int i = 0; i < REFUSALS; i++) {
      post(new EmbeddedChannel(server), "/nowhere?db=none", "refused").finishAndReleaseAll();
    }
    var _ = ask(server, loop, STATEMENT);
  }

  /** Sends a statement and drops its reply. It completes on the loop, also if none comes. */
  public static CompletableFuture<Done> ask(HttpServer server, Loop loop, String statement) {
    var over = new CompletableFuture<Done>();
    var connection =
        new EmbeddedChannel(server) {
          @Override
          protected void handleOutboundMessage(Object reply) {
            super.handleOutboundMessage(reply);
            loop.execute(() -> over.complete(Done.DONE));
          }
        };
    Loop.Timer limit = loop.schedule(TIME_TO_ANSWER, () -> over.complete(Done.DONE));
    post(connection, "/sql/query", statement);
    // A statement stops when its client leaves.
    return over.whenComplete((_, _) -> {
      limit.cancel();
      connection.finishAndReleaseAll();
    });
  }

  private static EmbeddedChannel post(EmbeddedChannel connection, String target, String text) {
    byte[] body = text.getBytes(UTF_8);
    String head =
        "POST " + target + " HTTP/1.1\r\nHost: localhost\r\nContent-Length: " + body.length;
    connection.writeInbound(Unpooled.wrappedBuffer((head + "\r\n\r\n").getBytes(UTF_8), body));
    return connection;
  }
}
