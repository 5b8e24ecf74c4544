package io.tallow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.coordinator.state.Region;
import io.tallow.wire.Role;
import io.tallow.wire.simulated.Machine;
import java.time.Duration;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Hosts restart in turn, which cuts every log into many segments, and all nodes answer late. */
final class FaultsInARowTest {
  private static final int TABLES = 400;

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void aFailoverTakesFewRoundTripsHoweverManySegmentsItReplays(long seed) {
    Stage stage = new Stage(seed, Duration.ofHours(1));
    var client = new TextClient(stage.world, stage.cluster, stage.world.machine("gateway-1"));
    stage.stopLoad();
    stage.await(client.sql("metrics", "CREATE DATABASE metrics WITH (regions = 1)"));
    List<Machine> disks = stage.cluster.machines(Role.DISK);
    int rounds = 4 * disks.size();
    for (int round = 1; round <= rounds; round++) {
      stage.killForAWhile(disks.get(round % disks.size()), Duration.ofSeconds(2));
      write(stage, client, round);
      stage.world.runFor(Duration.ofSeconds(6));
    }
    for (Machine storage : stage.cluster.machines(Role.STORAGE)) {
      for (Machine disk : disks) {
        stage.world.links().impair(storage.address(), disk.address(), Duration.ofMillis(300), 0);
      }
    }
    Region first = stage.region();
    List<Region> lost = stage.state().regions().ownedBy(first.lease());
    long start = stage.world.nanoTime();

    stage.owner(first).kill();
    stage.until(
        "all have opened",
        () ->
            lost.stream()
                .map(stage::now)
                .allMatch(each -> each.lease() != first.lease() && each.tenure().isConfirmed()));

    assertThat(Duration.ofNanos(stage.world.nanoTime() - start))
        .isLessThan(Duration.ofMillis(2700));
    stage.world.links().repair();
    for (int table = 0; table < TABLES; table += 7) {
      String query = "SELECT count(*), max(v), min(v) FROM m" + table;
      assertThat(stage.await(client.sql("metrics", query)).rows().rows())
          .hasToString("[[%d, %d, 2]]", rounds, rounds);
    }
  }

  /** Each round adds a row to each table, and overwrites the one before. */
  private static void write(Stage stage, TextClient client, int round) {
    for (int first = 0; first < TABLES; first += 200) {
      String lines =
          IntStream.range(first, first + 200)
              .mapToObj(table ->
                  "m%1$d v=%2$di %2$d\nm%1$d v=%2$di %3$d"
                      .formatted(table, round, Math.max(1, round - 1)))
              .collect(Collectors.joining("\n"));
      assertThat(stage.await(client.write("metrics", lines)).status()).isEqualTo(204);
    }
  }
}
