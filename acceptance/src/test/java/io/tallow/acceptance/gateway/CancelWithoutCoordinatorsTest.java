package io.tallow.acceptance.gateway;

import static io.tallow.acceptance.gateway.PostgresMessages.cancelAt;
import static io.tallow.acceptance.gateway.PostgresMessages.postgresPortOf;
import static io.tallow.acceptance.gateway.PostgresMessages.readUntil;
import static io.tallow.acceptance.gateway.PostgresMessages.send;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.check.cluster.ClusterShape;
import io.tallow.check.cluster.LocalCluster;
import io.tallow.client.Pause;
import io.tallow.client.TallowClient;
import java.io.IOException;
import java.net.Socket;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** It needs a cluster of its own, whose gateways have never had cause to list each other. */
class CancelWithoutCoordinatorsTest {
  private static final String ENDLESS =
      "SELECT count(*) FROM generate_series(1, 100000) a, generate_series(1, 100000) b"
          + " WHERE (a + b) % 7 = 9\0";

  @Test
  void aDriversCancelReachesAnotherGateway() throws IOException {
    try (var cluster = LocalCluster.start(new ClusterShape(1, 1, 1, 2, 1))) {
      List<TallowClient> gateways = cluster.clients();
      gateways.getFirst().execute(null, "CREATE DATABASE north");
      try (Socket session = postgresPortOf(gateways.getFirst())) {
        send(session, "", "\0\3\0\0user\0any\0database\0north\0\0".getBytes(UTF_8));
        byte[] key = readUntil(session, "K");
        readUntil(session, "Z");
        send(session, "Q", "SET statement_timeout = '10min'\0".getBytes(UTF_8));
        readUntil(session, "Z");
        send(session, "Q", ENDLESS.getBytes(UTF_8));

        // Nothing shows when the query has begun, or the leader has named the gateways.
        Pause.until(
            "the cancel to arrive",
            Duration.ofSeconds(40),
            () -> {
              Pause.sleep(Duration.ofSeconds(2));
              cluster.pause("coordinator-1");
              try {
                cancelAt(gateways.getLast(), key);
                Pause.sleep(Duration.ofSeconds(1));
                return session.getInputStream().available() > 0;
              } finally {
                cluster.resume("coordinator-1");
              }
            });

        assertThat(readUntil(session, "EC")).asString(UTF_8).contains("due to user request");
      }
    }
  }
}
