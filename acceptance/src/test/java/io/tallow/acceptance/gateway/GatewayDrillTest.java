package io.tallow.acceptance.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.check.cluster.LocalCluster;
import io.tallow.client.Pause;
import io.tallow.client.Ports;
import io.tallow.client.TallowClient;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A gateway that returns runs its code before clients do, and tenants notice nothing of it. */
@Timeout(300)
class GatewayDrillTest {
  @TempDir Path folder;

  @Test
  void itsQueriesSucceedAndItsRowsAreNotStored() throws IOException {
    var cluster = LocalCluster.attach(folder);
    try {
      cluster.run(
          "up",
          "--port=" + Ports.freeRange(12),
          "--memory=3g",
          "--coordinators=1",
          "--disk=1",
          "--storage=1",
          "--gateways=2",
          "--slow-query=1ms");
      TallowClient client = cluster.client();
      client.execute(null, "CREATE DATABASE north");
      client.store("north", "order,farm=a,select=b power=1.5");

      cluster.restart("gateway-2");

      Path log = folder.resolve("logs/gateway-2.log");
      Pause.until("a drill", Duration.ofSeconds(30), () -> !drilled(log).isEmpty());
      Pause.until(
          "its end",
          Duration.ofMinutes(1),
          () -> cluster.clients().getLast().get("/health") != null);
      assertThat(drilled(log)).allMatch(line -> line.contains("outcome=ok database=\"\""));
      assertThat(client.execute("north", "SELECT count(*) FROM \"order\"").integer(0, 0)).isOne();
    } finally {
      cluster.blackOut();
    }
  }

  private static List<String> drilled(Path log) throws IOException {
    return Files.readAllLines(log).stream().filter(line -> line.contains("/* warm-up */")).toList();
  }
}
