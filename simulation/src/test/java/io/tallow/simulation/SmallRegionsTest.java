package io.tallow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.coordinator.state.Region;
import io.tallow.wire.DiskRequest;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A table for each metric, as Prometheus makes them, puts thousands of small regions on a node. */
final class SmallRegionsTest {
  private static final int TABLES = 400;
  private static final int TABLES_A_WRITE = 200;

  private final Stage stage = new Stage(1, Duration.ofHours(1));
  private final TextClient client =
      new TextClient(stage.world, stage.cluster, stage.world.machine("gateway-1"));

  @Test
  void theyShareTheCallsThatReadTheirLog() {
    stage.stopLoad();
    stage.await(client.sql("metrics", "CREATE DATABASE metrics WITH (regions = 1)"));
    for (int first = 0; first < TABLES; first += TABLES_A_WRITE) {
      String lines =
          IntStream.range(first, first + TABLES_A_WRITE)
              .mapToObj(table -> "m" + table + " v=" + table + "i 1")
              .collect(Collectors.joining("\n"));
      assertThat(stage.await(client.write("metrics", lines)).status()).isEqualTo(204);
    }

    Region first = stage.region();
    List<Region> lost = stage.state().regions().ownedBy(first.lease());
    AtomicInteger calls = countLogReads();
    stage.owner(first).kill();
    stage.until(
        "all have opened",
        () ->
            lost.stream()
                .map(stage::now)
                .allMatch(each -> each.lease() != first.lease() && each.tenure().isConfirmed()));

    assertThat(calls).hasValueBetween(1, lost.size() / 2);
    for (int table = 0; table < TABLES; table += 7) {
      assertThat(stage.await(client.sql("metrics", "SELECT v FROM m" + table)).rows().rows())
          .hasToString("[[" + table + "]]");
    }
  }

  @Test
  void aDatabaseWithManyTablesSpreadsFurtherOnesWithOneRegionEach() {
    stage.stopLoad();
    stage.await(client.sql("metrics", "CREATE DATABASE metrics"));
    for (int table = 0; table < 200; table++) {
      assertThat(stage.await(client.write("metrics", "m" + table + " v=1i 1")).status())
          .isEqualTo(204);
    }
    stage.await(client.sql("metrics", "CREATE TABLE big (time TIMESTAMP) WITH (regions = 3)"));

    assertThat(regionsOf("m63")).hasSizeGreaterThan(1);
    assertThat(regionsOf("big")).hasSize(3);
    List<Region> later =
        IntStream.range(64, 200)
            .mapToObj(table -> regionsOf("m" + table))
            .flatMap(List::stream)
            .toList();
    assertThat(later).hasSize(200 - 64);
    // They are all of one group, which may fill a node only a little past the average.
    var regions = stage.state().regions();
    assertThat(later.stream().map(region -> regions.countOwnedBy(region.lease())))
        .allMatch(count -> count < 1.5 * regions.countOwned() / regions.countOwners());
  }

  private List<Region> regionsOf(String table) {
    var catalog = stage.state().catalog();
    long id = catalog.findTable(catalog.database("metrics").id(), table).id();
    return stage.state().regions().ofTable(id);
  }

  private AtomicInteger countLogReads() {
    var calls = new AtomicInteger();
    stage
        .world
        .links()
        .observeWith((_, request, _, _) -> {
          if (request instanceof DiskRequest.ReadRecords
              || request instanceof DiskRequest.ReadRecordsTogether) {
            calls.incrementAndGet();
          }
        });
    return calls;
  }
}
