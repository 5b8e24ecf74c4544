package io.tallow.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.wire.Token;
import java.net.InetAddress;
import java.net.Socket;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What has begun under a token ends with it. */
class DroppedTokenTest extends GatewayOnPorts {
  private static final String REFUSAL = "the token is not valid";

  /** Its result is far more than sockets buffer. */
  private static final String LONG_QUERY =
      "SELECT n, '" + "x".repeat(1000) + "' FROM generate_series(1, 100000) n";

  @BeforeEach
  void startWithAToken() throws Exception {
    start("root-secret", 4096L * MEBIBYTE);
    onLoop(() -> coordinator.addToken("secret", north.id(), Token.Right.ADMIN));
  }

  private void dropToken() throws Exception {
    onLoop(coordinator::dropTokens);
    await(() -> gateway.router().mirror().current().tokensByHash().isEmpty());
  }

  @Test
  void aDriversCursorGivesNoFurtherRow() throws Exception {
    try (var session = new WireSession(postgresPort, "north", "secret")) {
      session.run("BEGIN");
      session.send("P", "\0SELECT * FROM generate_series(1, 100)\0\0\0");
      session.send("B", "cursor\0\0\0\0\0\0\0\0");
      assertThat(fetchOne(session)).isEmpty();
      assertThat(session.rows()).isOne();

      dropToken();

      assertThat(fetchOne(session)).contains(REFUSAL);
      assertThat(session.rows()).isZero();
    }
  }

  private static String fetchOne(WireSession session) throws Exception {
    session.send("E", "cursor\0\0\0\0\1");
    session.send("S", "");
    return session.readThrough('Z');
  }

  @Test
  void aCopyToTheClientBreaksOff() throws Exception {
    try (var session = new WireSession(postgresPort, "north", "secret")) {
      session.send("Q", "COPY (" + LONG_QUERY + ") TO STDOUT\0");
      session.readThrough('d');

      dropToken();

      assertThat(session.readThrough('Z')).contains(REFUSAL);
    }
  }

  @Test
  void aCopyFromTheClientStoresNothingMore() throws Exception {
    post("/write?db=north&p=secret", text("m v=1 1"));
    try (var session = new WireSession(postgresPort, "north", "secret")) {
      session.send("Q", "COPY m (time, v) FROM STDIN\0");
      session.readThrough('G');

      dropToken();
      session.send("d", "2020-01-01\t2\n");
      session.send("c", "");

      assertThat(session.readThrough('Z')).contains(REFUSAL);
      assertThat(storage.firstValues()).containsOnlyKeys(1L);
    }
  }

  @Test
  void aStreamedResultBreaksOff() throws Exception {
    try (var socket = new Socket(InetAddress.getLoopbackAddress(), port)) {
      String head = "POST /sql?p=secret HTTP/1.1\r\nConnection: close\r\nContent-Length: ";
      socket
          .getOutputStream()
          .write((head + LONG_QUERY.length() + "\r\n\r\n" + LONG_QUERY).getBytes(UTF_8));
      readThrough(socket, " 200 ");

      dropToken();

      byte[] rest = socket.getInputStream().readAllBytes();
      assertThat(new String(rest, rest.length - 100, 100, UTF_8)).contains(REFUSAL);
    }
  }

  @Test
  void aListingThatWasUnderWayIsRefused() throws Exception {
    onLoop(() -> coordinator.listingGate = new CompletableFuture<>());
    var listing = sendAsync("GET", "/admin/procedures?p=secret");
    await(() -> !coordinator.listings.isEmpty());

    dropToken();
    onLoop(() -> coordinator.listingGate.complete(null));

    assertThat(listing.get().statusCode()).isNotEqualTo(200);
  }
}
