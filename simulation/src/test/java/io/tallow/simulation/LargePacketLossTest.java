package io.tallow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.coordinator.state.Region;
import io.tallow.wire.Operation;
import io.tallow.wire.Role;
import io.tallow.wire.simulated.Machine;
import io.tallow.wire.simulated.SimulatedVolume;
import java.time.Duration;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A host loses the large packets between itself and other hosts' disk nodes. */
final class LargePacketLossTest {
  private static final String DATABASE = "south";
  private static final int LARGEST_MESSAGE = 1400;

  private final Stage stage = new Stage(1, Duration.ofMinutes(3));
  private final TextClient client = new TextClient(stage.world, stage.cluster);
  private final Region region;
  private final String largeLine;

  LargePacketLossTest() {
    stage.stopLoad();
    client.decide(null, "CREATE DATABASE south WITH (regions = 1)");
    assertThat(client.untilDecided(() -> client.write(DATABASE, "t v=\"\" 1")).error()).isEmpty();
    stage.world.runFor(Duration.ofSeconds(5));
    var catalog = stage.state().catalog();
    long table = catalog.findTable(catalog.database(DATABASE).id(), "t").id();
    region = stage.state().regions().ofTable(table).getFirst();
    byte[] noise = new byte[2 * LARGEST_MESSAGE];
    stage.world.random().nextBytes(noise);
    largeLine = "t v=\"" + HexFormat.of().formatHex(noise) + "\" 2";
  }

  @Test
  void itsRegionsServeAgainWithinTheLimit() {
    loseLargePackets(stage.owner(region));
    long start = stage.world.nanoTime();

    while (!stage.await(client.write(DATABASE, largeLine)).succeeded()) {
      assertThat(Duration.ofNanos(stage.world.nanoTime() - start)).isLessThan(Stage.LIMIT);
    }

    assertThat(rows()).isEqualTo(2);
  }

  /** No large write reaches its log, so it never finds that it cannot reach its disks. */
  @Test
  void aHostThatLosesThemFromGatewaysTooIsEmptiedUntilThatEnds() {
    String owner = "storage-4";
    if (!stage.ownerName(stage.now(region)).equals(owner)) {
      stage.run(new Operation.MoveRegion(region.id(), owner));
    }
    stage.world.runFor(Duration.ofSeconds(5));
    loseAllLargePackets("host-4");

    long start = stage.world.nanoTime();
    while (!stage.await(client.write(DATABASE, largeLine)).succeeded()) {
      assertThat(Duration.ofNanos(stage.world.nanoTime() - start))
          .isLessThan(Duration.ofSeconds(12));
    }
    stage.world.runFor(Duration.ofSeconds(60));

    assertThat(stage.results("failover")).hasSize(1);
    assertThat(stage.regionsOn(owner)).isZero();
    assertThat(stage.report("disk-4").doubt()).isEqualTo("host-4 loses large packets");
    assertThat(rows()).isEqualTo(2);
    stage.world.links().repair();
    stage.until("it has regions again", () -> stage.regionsOn(owner) > 0);
  }

  @Test
  @ExpectedToFail("small pings pass, so the call counts as being worked on")
  void aQueryWhoseAnswerIsLostGetsAReplyWithinFourSeconds() {
    if (!stage.ownerName(stage.now(region)).equals("storage-4")) {
      stage.run(new Operation.MoveRegion(region.id(), "storage-4"));
    }
    assertThat(client.untilDecided(() -> client.write(DATABASE, largeLine)).error()).isEmpty();
    stage.world.runFor(Duration.ofSeconds(5));
    Duration longest = Duration.ZERO;
    loseAllLargePackets("host-4");

    for (int i = 0; i < 5; i++) {
      long start = stage.world.nanoTime();
      var _ = stage.await(client.sql(DATABASE, "SELECT v FROM t"));
      longest = Collections.max(List.of(longest, Duration.ofNanos(stage.world.nanoTime() - start)));
    }

    assertThat(longest).isLessThan(Duration.ofSeconds(4));
  }

  @Test
  void aLeaderThatLosesThemBlamesNoOtherHost() {
    String host = stage.cluster.hostOf(stage.leader());
    loseAllLargePackets(host);

    for (int i = 0; i < 10; i++) {
      stage.await(client.write(DATABASE, largeLine));
      stage.world.runFor(Duration.ofSeconds(2));
      assertThat(stage.state().nodes())
          .filteredOn(node -> !node.identity().host().equals(host))
          .noneMatch(node ->
              stage.state().leases().findLive(node.lease()) == null && node.role() == Role.STORAGE);
    }
  }

  private void loseAllLargePackets(String host) {
    List<Machine> jammed = stage.cluster.onHost(host);
    for (Machine other : stage.cluster.machines()) {
      if (!jammed.contains(other)) {
        jammed.forEach(one ->
            stage.world.links().loseLargerThan(LARGEST_MESSAGE, one.address(), other.address()));
      }
    }
  }

  /** S12: three replicas lack the row, although it was acknowledged. */
  @Test
  void aSealWaitsForItsDiskIfTheOtherTwoCopiesWereDestroyed() {
    Machine owner = stage.owner(region);
    List<Machine> disks = stage.cluster.machines(Role.DISK);
    stage.world.links().loseLargerThan(LARGEST_MESSAGE, owner.address(), disks.get(3).address());
    assertThat(stage.await(client.write(DATABASE, largeLine)).error()).isEmpty();
    owner.kill();
    for (Machine disk : disks.subList(1, 3)) {
      disk.replaceVolume(new SimulatedVolume());
      stage.cluster.bootIfDown(disk);
    }
    loseLargePackets(disks.getFirst());
    stage.world.runFor(Stage.LIMIT);

    stage.world.links().repair();
    assertThat(rows()).isEqualTo(2);
  }

  private void loseLargePackets(Machine onHost) {
    List<Machine> host = stage.cluster.sameHost(onHost);
    for (Machine disk : stage.cluster.machines(Role.DISK)) {
      if (!host.contains(disk)) {
        host.forEach(one ->
            stage.world.links().loseLargerThan(LARGEST_MESSAGE, one.address(), disk.address()));
      }
    }
  }

  private long rows() {
    return client.decide(DATABASE, "SELECT count(*) FROM t").rows().integer(0, 0);
  }
}
