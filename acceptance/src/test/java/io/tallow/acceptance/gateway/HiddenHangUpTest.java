package io.tallow.acceptance.gateway;

import static io.tallow.acceptance.gateway.PostgresMessages.readUntil;
import static io.tallow.acceptance.gateway.PostgresMessages.send;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.bench.load.SingleServer;
import io.tallow.client.Pause;
import io.tallow.client.TallowClient;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.nio.ByteBuffer;
import java.nio.channels.SocketChannel;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A client whose hang-up waits in its own machine, behind what the gateway has yet to read. */
class HiddenHangUpTest {
  private static final String BIND_AND_EXECUTE = "B\0\0\0\14\0\0\0\0\0\0\0\0E\0\0\0\11\0\0\0\0\0";

  private SingleServer server;
  private TallowClient client;
  private SocketChannel channel;
  private Socket session;

  @BeforeEach
  void start(@TempDir Path folder) throws IOException {
    server = SingleServer.start(folder, List.of(), "");
    client = server.client();
    client.execute(null, "CREATE DATABASE d");
    client.execute("d", "CREATE TABLE t (time TIMESTAMP PRIMARY KEY, v BIGINT)");
    channel =
        SocketChannel.open(
            new InetSocketAddress(client.url().getHost(), client.url().getPort() + 1));
    session = channel.socket();
    session.setSoTimeout(60_000);
    send(session, "", "\0\3\0\0user\0anyone\0database\0d\0\0".getBytes(UTF_8));
    readUntil(session, "Z");
  }

  @AfterEach
  void stop() throws IOException {
    channel.close();
    server.close();
  }

  @Test
  void aSlowBatchIsDropped() throws IOException {
    String slow = "(SELECT max(n) FROM generate_series(1, 50000) AS n)";
    send(session, "P", ("\0INSERT INTO t VALUES (now(), " + slow + ")\0\0\0").getBytes(UTF_8));
    send(session, "S", new byte[0]);
    readUntil(session, "Z");
    ByteBuffer rows = ByteBuffer.wrap(BIND_AND_EXECUTE.repeat(1 << 20).getBytes(UTF_8));
    channel.configureBlocking(false);
    Pause.until(
        "the batch grows",
        Duration.ofMinutes(1),
        () -> {
          boolean grows = heldBytes() > 100_000;
          channel.write(rows);
          return grows;
        });
    assertThat(rows.hasRemaining()).isTrue();
    // With bytes unread, closing would send a reset.
    channel.read(ByteBuffer.allocate(1 << 20));

    channel.close();

    Pause.until("the connection ends", Duration.ofMinutes(1), () -> heldBytes() == 0);
    assertThat(client.execute("d", "SELECT count(*) FROM t").integer(0, 0)).isZero();
  }

  @Test
  void aCopyThatStoresBeforeItsEndSendsNotices() throws IOException {
    send(session, "Q", "COPY t FROM STDIN CSV\0".getBytes(UTF_8));
    readUntil(session, "G");
    for (int i = 0; i < 800; i++) {
      send(session, "d", "2024-01-01,1\n".repeat(1000).getBytes(UTF_8));
    }
    send(session, "c", new byte[0]);

    assertThat(new String(readUntil(session, "NSCE"), UTF_8)).contains("COPY is under way");
    assertThat(new String(readUntil(session, "SCE"), UTF_8)).contains("COPY 800000");
  }

  @Test
  void aRequestThatHasEndedHoldsNoRowsOfItsCheckOfUnique() throws IOException {
    client.execute("d", "CREATE TABLE assets (id INT PRIMARY KEY, code TEXT UNIQUE)");
    client.execute("d", "INSERT INTO assets SELECT i, 'c' || i FROM generate_series(1, 2000) i");
    Pause.until("the memory to be freed", Duration.ofSeconds(10), () -> heldBytes() < 100_000);
  }

  private double heldBytes() throws IOException {
    return new TallowClient(URI.create("http://127.0.0.1:" + (client.url().getPort() + 2)))
        .get("/metrics")
        .text()
        .lines()
        .filter(line -> line.startsWith("tallow_gateway_held_bytes") && line.contains("bodies"))
        .mapToDouble(line -> Double.parseDouble(line.substring(line.lastIndexOf(' '))))
        .findFirst()
        .orElseThrow();
  }
}
