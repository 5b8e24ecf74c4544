package io.tallow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.coordinator.raft.SimulatedVoters;
import io.tallow.coordinator.state.Lease;
import io.tallow.model.ColumnDefinition;
import io.tallow.model.Database;
import io.tallow.model.SchemaChange;
import io.tallow.wire.Address;
import io.tallow.wire.Role;
import io.tallow.wire.StorageRequest.Brief;
import io.tallow.wire.simulated.Machine;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The worst case for the orders' pace: no heir has a schema, and no two tables are alike. */
final class FirstVolleyTest {
  private SimulatedVoters voters;

  @ParameterizedTest(name = "{0} storage nodes behind {1} Mbit/s")
  @CsvSource({"8, 4", "32, 8", "80, 16"})
  void aFailoverBehindANarrowLinkDeposesNobody(int nodes, int megabits) {
    var stage = new Stage(1, null, cluster -> voters = cluster.holdRealElections());
    stage.slowLoad(Duration.ofSeconds(2));
    stage.cluster.holdStorageRequests(Brief.class::isInstance);
    for (int node = 5; node <= nodes; node++) {
      stage.cluster.addNode("storage-" + node, Role.STORAGE, "host-" + (1 + (node - 1) % 4));
    }
    stage.world.runFor(Duration.ofSeconds(2));
    addUnlikeTables(stage);
    Address leader = stage.leader().address();
    int leaders = voters.leaders().size();
    List<Long> lost = stage.state().leases().liveOn("host-4").stream().map(Lease::id).toList();
    long firstNewLease = stage.state().nextId();
    stage.world.links().narrow(leader, megabits * 125_000L);

    stage.cluster.onHost("host-4").forEach(Machine::kill);

    stage.until(
        "the failovers finish",
        () -> {
          assertThat(stage.world.links().backlog(leader)).isLessThan(Duration.ofSeconds(1));
          return lost.stream().allMatch(id -> stage.state().regions().countOwnedBy(id) == 0)
              && stage.state().regions().unconfirmed().isEmpty();
        });
    assertThat(voters.leaders()).hasSize(leaders);
    assertThat(stage.state().leases().all().stream().filter(Lease::isLive))
        .hasSize(nodes - lost.size())
        .allMatch(lease -> lease.id() < firstNewLease);
  }

  private static void addUnlikeTables(Stage stage) {
    stage.await(
        stage.change(new SchemaChange.CreateDatabase("wide", Database.Options.DEFAULT, false)));
    for (int table = 0; table < 12; table++) {
      String prefix = "bearing_" + table + "_temperature_";
      List<ColumnDefinition> columns = new ArrayList<>(Stage.createTable("any", 1).columns());
      IntStream.range(0, 900).forEach(i -> columns.add(Stage.field(prefix + i)));
      stage.await(
          stage.change(
              new SchemaChange.CreateTable("wide", "t" + table, columns, "farm", 16, 0, false)));
    }
    stage.world.runFor(Duration.ofSeconds(10));
  }
}
