package io.tallow.simulation;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.wire.DiskRequest;
import io.tallow.wire.Role;
import io.tallow.wire.StorageRequest;
import io.tallow.wire.simulated.Machine;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A gateway asks the disks about all the owners that have answered a wide query (S13). */
final class DeposedOwnerTest {
  private static final String OWNER = "storage-5";
  private static final int FARMS = 200;

  private final Stage stage = Stage.onSevenHosts(1);
  private final List<Machine> gateways = stage.cluster.machines(Role.GATEWAY);
  private final Machine reader = gateways.getLast();
  private final Machine owner = stage.world.machine(OWNER);

  @BeforeEach
  void fill() {
    stage.stopLoad();
    setEveryPowerTo(1);
  }

  @Test
  void itTakesOneCallForEachDiskAndNoneFromTheOwners() {
    Map<Class<?>, Integer> calls = new HashMap<>();
    stage
        .world
        .links()
        .observeWith((_, request, _, _) -> calls.merge(request.getClass(), 1, Integer::sum));
    for (int i = 0; i < 10; i++) {
      assertThat(total()).isEqualTo("[[" + FARMS + "]]");
    }

    assertThat(calls.get(StorageRequest.Scan.class)).isEqualTo(70);
    assertThat(calls.get(DiskRequest.ConfirmLogs.class)).isLessThanOrEqualTo(70);
    // Idle logs check their replicas too, at most once in this time.
    assertThat(calls.getOrDefault(DiskRequest.ConfirmOpen.class, 0)).isLessThanOrEqualTo(7 * 4);
  }

  @ParameterizedTest
  @ValueSource(strings = {"all fenced", "one missed by the fence", "all restarted"})
  void theAnswerOfAnOwnerThatDoesNotKnowOfItsSuccessorIsNotUsed(String replicas) {
    List<Machine> disks =
        stage
            .state()
            .leases()
            .get(stage.state().node(OWNER).lease())
            .lastSegment()
            .replicas()
            .stream()
            .map(disk -> stage.world.machine(disk.name()))
            .toList();
    stage.world.links().allowRelays(false);
    stage.cut(List.of(owner, reader), Role.COORDINATOR);
    stage.cut(List.of(owner), Role.DISK);
    if (replicas.equals("one missed by the fence")) {
      stage.cut(disks.subList(0, 1), Role.COORDINATOR);
    }
    stage.world.runFor(Duration.ofSeconds(20));
    assertThat(stage.regionsOn(OWNER)).isZero();
    if (replicas.equals("all restarted")) {
      for (Machine disk : disks) {
        stage.killForAWhile(disk, Duration.ofMillis(100));
        stage.world.runFor(Duration.ofSeconds(2));
      }
    }
    setEveryPowerTo(2);
    List<Object> staleAnswers = new ArrayList<>();
    stage
        .world
        .links()
        .observeWith((node, _, reply, _) -> {
          if (node.equals(owner.address())
              && reply instanceof StorageRequest.Scanned scanned
              && scanned.result() != null) {
            staleAnswers.add(scanned);
          }
        });
    stage.world.schedule(Duration.ofMillis(500), stage.world.links()::heal);

    assertThat(total()).isEqualTo("[[" + 2 * FARMS + "]]");
    assertThat(staleAnswers).hasSize(1);
  }

  @Test
  void aGatewayThatReachesNoDiskLeavesItToTheOwners() {
    stage.world.links().allowRelays(false);
    stage.cut(List.of(reader), Role.DISK);

    assertThat(total()).isEqualTo("[[" + FARMS + "]]");
  }

  private void setEveryPowerTo(int power) {
    String lines =
        IntStream.range(0, FARMS)
            .mapToObj(farm -> "wide,farm=own%d power=%di 1".formatted(farm, power))
            .collect(joining("\n"));
    var client = new TextClient(stage.world, stage.cluster, gateways.getFirst());
    assertThat(stage.await(client.write(Stage.DATABASE, lines)).status()).isEqualTo(204);
  }

  private String total() {
    var client = new TextClient(stage.world, stage.cluster, reader);
    var reply =
        stage.await(
            client.sql(Stage.DATABASE, "SELECT sum(power) FROM wide WHERE farm LIKE '%own%'"));
    assertThat(reply.status()).isEqualTo(200);
    return reply.rows().rows().toString();
  }
}
