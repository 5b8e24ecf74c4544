package io.tallow.acceptance.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.bench.load.SingleServer;
import io.tallow.client.TallowClient;
import java.io.IOException;
import java.net.Socket;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Requests as InfluxDB 3's clients and as forward proxies send them. */
class OtherWritersTest {
  private static SingleServer server;
  private static TallowClient client;

  @BeforeAll
  static void start(@TempDir Path folder) throws IOException {
    server = SingleServer.start(folder, List.of(), "");
    client = server.client();
    client.execute(null, "CREATE DATABASE d");
  }

  @AfterAll
  static void stop() {
    server.close();
  }

  @Test
  void theSizeOfEachTimestampTellsItsUnit() throws IOException {
    byte[] lines =
        "t s=1 1700000000\nt ms=1 1700000000000\nt us=1 1700000000000000\nt ns=1 1700000000000000000"
            .getBytes(UTF_8);
    assertThat(client.post("/api/v3/write_lp?db=d&accept_partial=false", lines).status())
        .isEqualTo(400);
    TallowClient.retrying(() -> client.post("/api/v3/write_lp?db=d", lines)).orThrow();
    assertThat(client.execute("d", "SELECT time FROM t").rows())
        .containsExactly(List.of("2023-11-14T22:13:20Z"));
  }

  @Test
  void aWholeUrlIsServedAsItsPathAtItsHost() throws IOException {
    assertThat(statusOf("http://localhost:1/ping")).isEqualTo("HTTP/1.1 204");
    assertThat(statusOf("http://elsewhere.invalid/ping")).isEqualTo("HTTP/1.1 403");
  }

  private static String statusOf(String target) throws IOException {
    try (var socket = new Socket(client.url().getHost(), client.url().getPort())) {
      socket
          .getOutputStream()
          .write(("GET " + target + " HTTP/1.1\r\nHost: localhost\r\n\r\n").getBytes(UTF_8));
      return new String(socket.getInputStream().readNBytes("HTTP/1.1 200".length()), UTF_8);
    }
  }
}
