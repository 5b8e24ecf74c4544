package io.tallow.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.sun.net.httpserver.Headers;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpRequest;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A statement is sent again only where that is safe. */
class RetryTest {
  enum FirstReply {
    UNAVAILABLE,
    SAFE_TO_REPEAT,
    LOST
  }

  @ParameterizedTest
  @CsvSource({
    "INSERT INTO t SELECT * FROM t, UNAVAILABLE, false",
    "INSERT INTO t SELECT * FROM t, LOST, false",
    "INSERT INTO t SELECT * FROM t, SAFE_TO_REPEAT, true",
    "/* /* */ SELECT */ INSERT INTO t SELECT * FROM t, LOST, false",
    "WITH w AS (SELECT 1) UPDATE t SET n = n + 1, LOST, false",
    "WITH w AS (SELECT 1) DELETE FROM t, UNAVAILABLE, false",
    "WITH w AS (SELECT 1) SELECT * FROM w, LOST, true",
    "SELECT in words that only a later release knows, LOST, false",
    "/* a note */ (SELECT 1), LOST, true",
    "truncate t, UNAVAILABLE, true"
  })
  void afterAFailure(String statement, FirstReply first, boolean repeated) throws IOException {
    var requests = new AtomicInteger();
    var server = HttpServer.create(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0), 0);
    server.createContext(
        "/sql",
        exchange -> {
          try (exchange) {
            if (requests.incrementAndGet() > 1) {
              answer(exchange, 200, "{\"columns\": [], \"rows\": []}");
            } else if (first != FirstReply.LOST) {
              if (first == FirstReply.SAFE_TO_REPEAT) {
                exchange.getResponseHeaders().add("Tallow-Repeat", "safe");
              }
              answer(exchange, 503, "{\"error\": \"busy\"}");
            }
          }
        });
    server.start();
    try {
      var client =
          new TallowClient(URI.create("http://127.0.0.1:" + server.getAddress().getPort()));
      Throwable failure = catchThrowable(() -> client.execute("d", statement));
      assertThat(requests).hasValue(repeated ? 2 : 1);
      if (repeated) {
        assertThat(failure).isNull();
      } else {
        assertThat(failure).hasMessageContaining("may have taken effect");
      }
    } finally {
      server.stop(0);
    }
  }

  /** A time-out takes a minute. Whether a key may have expired, the gateway judges by its age. */
  @ParameterizedTest
  @CsvSource({"61, TRUNCATE t", "1200, TRUNCATE t", "1200, SELECT 1"})
  void aSlowTryIsRepeatedOnce(int seconds, String statement) {
    var tries = new AtomicInteger();
    TallowClient.Attempt lost =
        () -> {
          tries.incrementAndGet();
          throw new IOException("lost");
        };
    var retries =
        new Retries(Sql.retriesOf(statement), () -> SECONDS.toNanos(seconds) * tries.get());

    assertThat(catchThrowable(() -> retries.of(lost))).hasMessage("lost");
    assertThat(tries).hasValue(2);
  }

  @Test
  void aLongTryIsFollowedByAWholeMinuteOfRepeats() {
    var tries = new AtomicInteger();
    TallowClient.Attempt lost =
        () -> {
          tries.incrementAndGet();
          throw new IOException("lost");
        };
    var retries =
        new Retries(
            Retries.Kind.REPEATABLE,
            () -> SECONDS.toNanos(tries.get() == 0 ? 0 : 600 + 25L * tries.get()));

    assertThat(catchThrowable(() -> retries.of(lost))).hasMessage("lost");
    assertThat(tries).hasValue(4);
  }

  @Test
  void aGatewayThatDiedInItsFirstReplyIsNoWrongUrl() throws IOException {
    var server = HttpServer.create(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0), 0);
    server.createContext(
        "/sql",
        exchange -> {
          answer(exchange, 200, "a,b");
          exchange.getResponseBody().flush();
        });
    server.start();
    var client =
        new TallowClient(URI.create("http://127.0.0.1:" + server.getAddress().getPort()))
            .doubtingItsUrl(null);

    assertThat(catchThrowable(() -> client.post("/sql", new byte[0], _ -> server.stop(0))))
        .isInstanceOf(IOException.class);
    assertThat(catchThrowable(() -> client.get("/ping"))).isInstanceOf(GatewayAwayException.class);
  }

  @Test
  void aRepeatedChangeGivesItsKeysAge() throws IOException {
    List<Headers> sent = new CopyOnWriteArrayList<>();
    var server = HttpServer.create(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0), 0);
    server.createContext(
        "/sql",
        exchange -> {
          try (exchange) {
            sent.add(exchange.getRequestHeaders());
            answer(exchange, sent.size() > 1 ? 200 : 503, "{\"columns\": [], \"rows\": []}");
          }
        });
    server.start();
    try {
      new TallowClient(URI.create("http://127.0.0.1:" + server.getAddress().getPort()))
          .execute("d", "TRUNCATE t");
    } finally {
      server.stop(0);
    }

    assertThat(sent.getLast().getFirst("Idempotency-Key"))
        .isNotNull()
        .isEqualTo(sent.getFirst().getFirst("Idempotency-Key"));
    assertThat(Long.valueOf(sent.getLast().getFirst("Tallow-Key-Age")))
        .isGreaterThanOrEqualTo(Retries.PAUSE.toMillis());
  }

  @Test
  void aKeyAgesWhileItsMachineSleeps() {
    var now = new AtomicReference<>(Instant.EPOCH);
    var key = new IdempotencyKey(now::get);
    HttpRequest.Builder request = HttpRequest.newBuilder(URI.create("http://127.0.0.1/"));
    key.addTo(request);

    now.set(Instant.EPOCH.plus(Duration.ofHours(1)));
    key.addTo(request);

    assertThat(request.build().headers().firstValue("Tallow-Key-Age")).hasValue("3600000");
  }

  @Test
  @Timeout(90)
  void aReplyThatFallsSilentIsAskedForAgain() throws IOException {
    var requests = new AtomicInteger();
    var server = HttpServer.create(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0), 0);
    server.createContext(
        "/sql",
        exchange -> {
          answer(exchange, 200, "{\"columns\": [], ");
          exchange.getResponseBody().flush();
          if (requests.incrementAndGet() > 1) {
            exchange.getResponseBody().write("\"rows\": [[]]}".getBytes(UTF_8));
            exchange.close();
          }
        });
    server.start();
    try {
      var client =
          new TallowClient(URI.create("http://127.0.0.1:" + server.getAddress().getPort()))
              .withTimeout(Duration.ofSeconds(1));
      assertThat(client.execute("d", "SELECT 1").size()).isOne();
    } finally {
      server.stop(0);
    }
  }

  private static void answer(HttpExchange exchange, int status, String body) throws IOException {
    exchange.sendResponseHeaders(status, 0);
    exchange.getResponseBody().write(body.getBytes(UTF_8));
  }
}
