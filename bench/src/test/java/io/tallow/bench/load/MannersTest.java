package io.tallow.bench.load;

import static io.tallow.bench.load.Clock.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpServer;
import io.tallow.client.Reply;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.Test;

class MannersTest {
  private static final Request QUERY = Request.sql("north", "SELECT 1");

  @Test
  void onlyAHastyClientIgnoresRetryAfter() throws IOException {
    HttpServer server =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext(
        "/",
        exchange -> {
          exchange.getResponseHeaders().add("Retry-After", "7");
          exchange.sendResponseHeaders(503, -1);
          exchange.close();
        });
    server.start();
    try (Endpoint endpoint = endpoint(server.getAddress().getPort(), Duration.ofMinutes(1))) {
      Reply refusal = endpoint.post(QUERY);

      assertThat(Manners.PATIENT.pauseAfterRefusal(refusal, 0)).isEqualTo(7 * SECOND);
      assertThat(Manners.PATIENT.hasty().pauseAfterRefusal(refusal, 60 * SECOND))
          .isBetween(1L, 400_000L);
    } finally {
      server.stop(0);
    }
  }

  @Test
  void aClientGivesUpOnAServerThatDoesNotEvenRead() throws IOException {
    try (var deaf = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
        var gateways = new Gateways(List.of(endpoint(deaf.getLocalPort(), Duration.ofHours(1))))) {
      Request large = Request.post("/write", new byte[32 << 20]);

      assertThatThrownBy(() -> gateways.send(large, new Manners(SECOND / 5, 0, 0)))
          .isInstanceOf(GaveUpException.class)
          .hasMessageContaining("timed out");
    }
  }

  @Test
  void theShareOfAGatewayThatIsGoneIsSpreadOverTheOthers() throws IOException {
    List<HttpServer> servers = new ArrayList<>();
    Map<Integer, Integer> served = new ConcurrentHashMap<>();
    for (int i = 0; i < 4; i++) {
      var server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
      server.createContext(
          "/",
          exchange -> {
            served.merge(server.getAddress().getPort(), 1, Integer::sum);
            exchange.sendResponseHeaders(204, -1);
            exchange.close();
          });
      server.start();
      servers.add(server);
    }
    try (var gateways =
        new Gateways(
            servers.stream()
                .map(server -> endpoint(server.getAddress().getPort(), Duration.ofMinutes(1)))
                .toList())) {
      servers.getFirst().stop(0);
      for (int lane = 0; lane < 120; lane++) {
        gateways.send(lane, QUERY, Manners.PROBE);
      }

      assertThat(served.values()).hasSize(3).allMatch(count -> Math.abs(count - 40) <= 1);
    } finally {
      servers.forEach(server -> server.stop(0));
    }
  }

  private static Endpoint endpoint(int port, Duration timeout) {
    return new Endpoint(URI.create("http://127.0.0.1:" + port), timeout);
  }
}
