package io.tallow.gateway.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.tallow.wire.runtime.Loop;
import java.time.Duration;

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
      post(server, "/nowhere?db=none", "refused").finishAndReleaseAll();
    }
    // A statement stops when its client leaves.
    loop.schedule(TIME_TO_ANSWER, post(server, "/sql", STATEMENT)::finishAndReleaseAll);
  }

  private static EmbeddedChannel post(HttpServer server, String target, String body) {
    String request =
        "POST " + target + " HTTP/1.1\r\nHost: localhost\r\nContent-Length: " + body.length();
    var connection = new EmbeddedChannel(server);
    connection.writeInbound(Unpooled.copiedBuffer(request + "\r\n\r\n" + body, UTF_8));
    return connection;
  }
}
