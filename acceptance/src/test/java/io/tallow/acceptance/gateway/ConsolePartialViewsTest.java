package io.tallow.acceptance.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.check.cluster.ClusterShape;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What the console knows only in part, or not at all, it never shows as well, empty or small. */
class ConsolePartialViewsTest extends ConsoleOnCluster {
  @BeforeAll
  void startAndFill(@TempDir Path folder) throws Exception {
    start(new ClusterShape(1, 1, 1, 2, 1), folder);
    root.execute(null, "CREATE DATABASE north WITH (regions = 3)");
    root.execute(null, "CREATE DATABASE bare");
    root.store("north", "masts v=7.5");
  }

  @BeforeEach
  void watchAWholeCluster() {
    signIn(cluster.rootToken());
    page.awaitText("#summary", "3 of 3");
    page.awaitText("#summary", "5 of 5");
  }

  @Test
  void aWriteTokenIsToldThatItSeesNothing() throws IOException {
    signIn(cluster.createToken("collector", "north", "write"));
    for (String view : List.of("Overview", "Failovers", "Queries", "Tenants", "Procedures")) {
      page.open(view);
      page.awaitText("#out-of-date", "may only write");
      assertThat(page.greenElements()).isZero();
      assertThat(page.text("main")).doesNotContain("No ", "no database", "None");
    }
  }

  @Test
  void aTenantWithoutRegionsIsNotToldThatAllIsWell() throws IOException {
    signIn(cluster.createToken("newcomer", "bare", "read"));
    page.awaitText("#summary", "0 of 0");
    assertThat(page.greenElements()).isZero();
    page.open("Failovers");
    page.awaitText("#failovers", "Only a token for all databases");
    assertThat(page.text("#failovers")).doesNotContain("No failover");
  }

  @Test
  void aLargeClusterIsDrawnFromCountsAlone() {
    page.script(
"""
const real = fetch;
window.fetch = (path, options) => real(path, {...options, body: options.body?.replace(
    'regions FROM system.region_counts', '5000 * regions AS regions FROM system.region_counts')});\
""");
    page.awaitText("#summary", "15,000 of 15,000");
    assertThat(page.text("#hosts")).contains(",600 more");
    assertThat(page.script("return document.querySelector('#hosts .region').title"))
        .isEqualTo("open");
  }

  @Test
  void filteringAListThatWasNeverLoadedDoesNotCallItEmpty() {
    page.holdReplies("system.");
    for (String list : List.of("failovers", "queries", "tenants")) {
      page.open(Character.toUpperCase(list.charAt(0)) + list.substring(1));
      page.type("#" + list + "-filter", "north");
      assertThat(page.text("#" + list)).as(list).isEmpty();
    }
  }

  @Test
  void anAnswerThatWasHeldUpIsNotShownAsFresh() {
    page.holdReplies("system.regions");
    page.awaitHeldReplies(1);
    page.script("window.releaseFirst = releaseReplies");
    page.holdReplies("system.regions");
    // The console's patience is 5 s at the most.
    page.script(
        """
        window.wasFresh = false;
        new MutationObserver(() => wasFresh ||= !summary.classList.contains('stale'))
            .observe(summary, {attributes: true});
        setTimeout(releaseFirst, 5100);\
        """);
    page.awaitHeldReplies(1);
    assertThat(page.script("return wasFresh")).isEqualTo(false);
  }

  @Test
  void whatLacksASilentGatewaySaysSo() throws IOException {
    cluster.nodes().pause("gateway-2");
    try {
      page.awaitText(
          "#overview-view", "the rates, latencies and charts lack the requests of 1 gateway");
      assertThat(page.text("#rates strong")).startsWith("≥");
      page.screenshot("partial");
      page.open("Tenants");
      page.awaitText("#tenants-view", "lack requests of 1 gateway");
      page.open("Queries");
      page.awaitText("#queries-view", "nothing is known of the statements on gateway-2");
      assertThat(page.text("#queries")).doesNotContain("No statement is running");
      assertThat(
              root.execute(null, "SELECT gateway, state FROM system.queries WHERE id IS NULL")
                  .rows())
          .hasToString("[[gateway-2, unknown]]");
    } finally {
      cluster.nodes().resume("gateway-2");
    }
    page.awaitText("#queries", "No statement is running");
    page.open("Overview");
    page.await("whole rates", () -> page.text("#rates strong").matches("[0-9.,]+"));
  }

  @Test
  void anOutageThatNoLeaderWatchedGetsNoLength() throws IOException {
    cluster.nodes().kill("coordinator-1");
    cluster.nodes().kill("storage-1");
    cluster.nodes().restart("coordinator-1");
    cluster.nodes().restart("storage-1");

    String silentFor = "#latest-failovers tbody td:nth-child(6)";
    String total = "#latest-failovers tbody td:nth-child(8)";
    page.awaitText(silentFor, "unknown");
    page.awaitText(total, "unknown");
  }

  @Test
  void aKilledProcessIsNotADeadHostAndItsRegionsStayOnTheMap() throws IOException {
    cluster.nodes().kill("storage-1");
    try {
      page.awaitText("#attention", "failing over");
      assertThat(page.count(".region.bad")).isEqualTo(3);
      page.awaitText("#attention", "storage-1 on host-1 dead");
      page.screenshot("ownerless");
    } finally {
      cluster.nodes().restart("storage-1");
    }
  }
}
