package io.tallow.acceptance.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.check.cluster.ClusterShape;
import io.tallow.client.Parallel;
import io.tallow.client.Rows;
import io.tallow.client.TallowClient;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What the console says while nodes fail. Each test leaves the cluster whole. */
class ConsoleUnderFaultsTest extends ConsoleOnCluster {
  private static final String[] STORAGE = {"storage-1", "storage-2", "storage-3"};
  private static final String[] COORDINATORS = {"coordinator-1", "coordinator-2", "coordinator-3"};

  @BeforeAll
  void startAndFill(@TempDir Path folder) throws Exception {
    start(new ClusterShape(3, 3, 3, 1, 3), folder);
    root.execute(null, "CREATE DATABASE north WITH (regions = 24)");
    root.store(
        "north",
        "turbines,farm=marge power=817.6\nmasts,farm=marge wind=7.5\nalarms,farm=marge code=17i");
  }

  @BeforeEach
  void watchAWholeCluster() {
    signIn(cluster.rootToken());
    page.awaitText("#summary", "72 of 72");
    page.awaitText("#summary", "10 of 10");
  }

  @Test
  void showsAFailoverWithItsCauseAlsoAfterMovesAndANewLeader() throws IOException {
    String victim =
        root.execute(
                null, "SELECT node FROM system.nodes WHERE role = 'storage' ORDER BY regions DESC")
            .text(0, 0);
    cluster.nodes().kill(victim);
    page.awaitText("#summary", "9 of 10");
    page.awaitText("#hosts", "down");
    page.awaitText("#attention", victim);
    page.awaitText("#latest-failovers", "its process is gone");
    page.await("regions that moved", () -> page.count(".region.good.moved") > 0);
    page.screenshot("failover");
    cluster.nodes().restart(victim);

    String killed =
        "SELECT lease, regions, started_at, finished_at, recovery_ms FROM system.failovers"
            + " WHERE cause = 'its process is gone' AND finished_at IS NOT NULL AND node = '"
            + victim
            + "'";
    page.await("the failover's end", () -> root.execute(null, killed).size() == 1);
    Rows recorded = root.execute(null, killed);
    assertThat(recorded.integer(0, 1)).isGreaterThanOrEqualTo(24);
    assertThat(recorded.integer(0, 4))
        .isPositive()
        .isEqualTo(Duration.between(recorded.time(0, 2), recorded.time(0, 3)).toMillis());

    long region = root.execute(null, "SELECT region_id FROM system.regions").integer(0, 0);
    for (int move = 0; move < 10; move++) {
      root.post("/admin/regions/move?region=" + region, new byte[0]);
    }
    String leader = root.execute(null, "SELECT node FROM system.nodes WHERE is_leader").text(0, 0);
    cluster.nodes().restart(leader);
    assertThat(root.execute(null, killed)).isEqualTo(recorded);

    page.open("Failovers");
    page.type("#failovers-filter", "process is gone");
    String started = recorded.time(0, 2).toString().substring(0, 19).replace('T', ' ');
    page.awaitText("#failovers", started + " " + victim);
    assertThat(page.count("#failovers tbody tr")).isEqualTo(1);
    page.type("#failovers-filter", "no such cause");
    page.awaitText("#failovers", "Nothing matches");
    TallowClient tenant = cluster.client(cluster.createToken("curious", "north", "admin"));
    assertThat(tenant.execute(null, "SELECT * FROM system.failovers").rows()).isEmpty();
  }

  @Test
  void nothingServesWhileAllStorageNodesStall() throws IOException {
    String tenant = cluster.createToken("tenant", "north", "admin");
    cluster.nodes().pause(STORAGE);
    try {
      page.await("the outage", () -> page.text("#summary strong").equals("0 of 72"));
      page.awaitText("#status", "72 regions not serving");
      page.awaitText("#attention", "Nodes in doubt");
      assertThat(page.count(".region.good")).isZero();
      page.screenshot("outage");

      signIn(tenant);
      page.awaitText("#summary .bad", "0 of 72");
      assertThat(page.greenElements()).isZero();
      assertThat(root.execute(null, "SELECT count(bytes), count(*) FROM system.tables").rows())
          .hasToString("[[0, 3]]");

      page.open("SQL");
      page.awaitText("#database", "north");
      page.run("INSERT INTO masts (time, farm, wind) VALUES (now(), 'marge', 8)");
      page.awaitText("#outcome.busy", "the outcome is unknown");
    } finally {
      cluster.nodes().resume(STORAGE);
    }
  }

  @Test
  void nothingServesWithoutAQuorumOfDisksEvenIfNobodyAsks() throws IOException {
    cluster.nodes().pause("disk-1", "disk-2");
    try {
      page.awaitText("#status", "72 regions not serving");
      assertThat(page.count(".region.good")).isZero();
    } finally {
      cluster.nodes().resume("disk-1", "disk-2");
    }
  }

  @Test
  void saysThatItIsOutOfDateWhileTheGatewayStalls() throws IOException {
    assertThat(page.greenElements()).isPositive();
    cluster.nodes().pause("gateway-1");
    try {
      page.awaitText("#out-of-date", "Out of date");
      page.awaitText("#status", "State unknown");
      assertThat(page.greenElements()).isZero();
      page.screenshot("stale");

      page.open("SQL");
      page.run("SELECT 1");
      page.awaitText("#out-of-date", "Out of date");
      page.find("#cancel").click();
      page.awaitText("#outcome", "cancelled");
      assertThat(page.greenElements()).isZero();
    } finally {
      cluster.nodes().resume("gateway-1");
    }
    page.await("fresh data", () -> !page.find("#out-of-date").isDisplayed());
  }

  @Test
  void queriesWorkWhileTheCoordinatorsAreAway() throws IOException {
    cluster.nodes().pause(COORDINATORS);
    try {
      page.awaitText("#out-of-date", "no coordinator");
      page.awaitText("#status", "State unknown");
      assertThat(page.greenElements()).isZero();

      page.open("SQL");
      page.reload();
      page.awaitText("#database", "north");
      page.awaitText("#unconfirmed", "No coordinator answers");
      page.run("SELECT power FROM turbines");
      page.awaitText("#result", "817.6");
      page.run("INSERT INTO masts (time, farm, wind) VALUES ('2026-01-02', 'marge', 9)");
      page.awaitText("#outcome", "INSERT 0 1");
    } finally {
      cluster.nodes().resume(COORDINATORS);
    }
  }

  @Test
  void runningTimesIgnoreTheBrowsersClock() throws IOException {
    page.script("const now = Date.now; Date.now = () => now() + 5 * 86400e3");
    root.post("/admin/steps/hold?step=commit&db=north", new byte[0]).orThrow();
    try {
      Parallel.start(() -> root.sql("north", "ALTER TABLE masts ADD COLUMN held BIGINT"));
      page.open("Procedures");
      page.awaitText("#procedures .step.busy", "commit");
      assertThat(page.text("#procedures .step.busy")).matches("commit [0-9.]+ m?s");
    } finally {
      root.post("/admin/steps/release?step=commit&db=north", new byte[0]).orThrow();
    }
  }

  @Test
  void showsTheRateOfWrites() throws IOException {
    page.await(
        "a rate",
        () -> {
          root.store("north", "alarms,farm=marge code=1i 1");
          return page.count("#rates strong") > 0
              && !List.of("0", "–").contains(page.text("#rates strong"));
        });
    assertThat(page.text("#rates")).containsPattern("Write p99\\s+[0-9.]+ m?s");
  }
}
