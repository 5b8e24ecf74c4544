package io.tallow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.coordinator.state.Lease;
import io.tallow.wire.CoordinatorRequest;
import io.tallow.wire.NodeIdentity;
import io.tallow.wire.Role;
import io.tallow.wire.Segment;
import io.tallow.wire.simulated.Machine;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** A disk node gets another address while a change to a segment that names it is under way. */
final class MovedDiskTest {
  private final Stage stage = new Stage(1);
  private final long lease = stage.region().lease();
  private final Machine owner = stage.owner(stage.region());
  private final Segment open = stage.state().leases().get(lease).lastSegment();
  private final NodeIdentity mover = open.replicas().getFirst();
  private final List<Machine> others =
      open.replicas().stream().skip(1).map(disk -> stage.world.machine(disk.name())).toList();

  @Test
  void aSealKeepsTheNewAddress() {
    CompletableFuture<Segment> sealed = new CompletableFuture<>();
    stage.atCommit(
        () -> stage.state().leases().get(lease).phase() == Lease.Phase.SEALED,
        () -> sealed.complete(stage.state().leases().get(lease).lastSegment()));
    others.forEach(Machine::pause);
    owner.kill();
    stage.until("its failover fences", () -> stage.isAt("failover", "fence"));
    stage.world.runFor(Duration.ofMillis(20));

    move();
    others.forEach(Machine::resume);

    assertHasTheNewAddress(stage.await(sealed));
    stage.settle();
  }

  @Test
  void aRollThatArrivesLateTakesTheNewAddress() {
    owner.pause();
    move();

    var next = new Segment(open.id() + 1, lease, open.firstEntry(), Segment.OPEN, open.replicas());
    assertThat(stage.await(stage.ask(new CoordinatorRequest.RollSegment(next))).accepted())
        .isTrue();

    assertHasTheNewAddress(stage.state().leases().get(lease).lastSegment());
  }

  /** At the old addresses nothing answers, so the writer takes both for failing. */
  @Test
  void aWriterIsOfferedItsReplicasAtTheirNewAddresses() {
    List<String> moved = open.replicas().stream().skip(1).map(NodeIdentity::name).toList();
    owner.pause();
    stage.cluster.machines(Role.DISK).stream()
        .filter(disk -> !disk.address().equals(mover.address()))
        .forEach(Machine::kill);
    others.forEach(stage.cluster::moveNode);
    stage.world.runFor(Duration.ofMillis(200));

    var offer = stage.ask(new CoordinatorRequest.ChooseDisks(List.of(mover), moved, lease));
    stage.world.runFor(Duration.ofMillis(200));

    assertThat(offer).isCompleted();
    assertThat(offer.join().disks()).map(NodeIdentity::name).containsAll(moved);
  }

  private void move() {
    stage.cluster.moveNode(stage.world.machine(mover.name()));
    stage.until("it joins", () -> !now().address().equals(mover.address()));
  }

  private NodeIdentity now() {
    return stage.state().node(mover.name()).identity();
  }

  /** It keeps the boot id that it was chosen with (S12). */
  private void assertHasTheNewAddress(Segment segment) {
    assertThat(segment.replicas()).contains(now().withBootId(mover.bootId()));
  }
}
