package io.tallow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.model.ColumnDefinition;
import io.tallow.model.Database;
import io.tallow.model.SchemaChange;
import io.tallow.wire.Address;
import io.tallow.wire.Role;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The leader's link takes many seconds to carry one failover's orders. */
class NarrowLinkTest {
  private static final int TABLES = 20;
  private static final long BYTES_A_SECOND = 250_000;

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void aFailoverFinishesAndNeverFillsTheLink(long seed) {
    Stage stage = new Stage(seed);
    addWideTables(stage);
    Address leader = stage.leader().address();
    List<Long> sound = leasesOfOthers(stage);
    stage.world.links().narrow(leader, BYTES_A_SECOND);
    long lost = stage.state().node(stage.firstOwner).lease();

    stage.world.machine(stage.firstOwner).kill();

    stage.until(
        "the failover finishes",
        () -> {
          assertThat(stage.world.links().backlog(leader)).isLessThan(Duration.ofSeconds(1));
          return stage.state().regions().countOwnedBy(lost) == 0
              && stage.state().regions().unconfirmed().isEmpty();
        });
    stage.settle();
    assertThat(sound).allMatch(lease -> stage.state().leases().findLive(lease) != null);
  }

  private static List<Long> leasesOfOthers(Stage stage) {
    return stage.state().nodes(Role.STORAGE).stream()
        .filter(node -> !node.name().equals(stage.firstOwner))
        .map(node -> node.lease())
        .toList();
  }

  static void addWideTables(Stage stage) {
    List<ColumnDefinition> columns = new ArrayList<>(Stage.createTable("any", 1).columns());
    IntStream.range(0, 900)
        .forEach(i -> columns.add(Stage.field("gearbox_bearing_temperature_" + i)));
    stage.await(
        stage.change(new SchemaChange.CreateDatabase("wide", Database.Options.DEFAULT, false)));
    for (int i = 0; i < TABLES; i++) {
      stage.await(
          stage.change(
              new SchemaChange.CreateTable("wide", "t" + i, columns, "farm", 16, 0, false)));
    }
    stage.world.runFor(Duration.ofSeconds(10));
  }
}
