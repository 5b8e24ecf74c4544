package io.tallow.coordinator.raft;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.coordinator.consensus.Replica.Witnesses;
import io.tallow.coordinator.raft.RaftConfig.Peer;
import io.tallow.disk.DiskSettings;
import io.tallow.disk.node.DiskNode;
import io.tallow.wire.Address;
import io.tallow.wire.NodeIdentity;
import io.tallow.wire.RaftRequest.Pact;
import io.tallow.wire.RaftRequest.Standing;
import io.tallow.wire.Role;
import io.tallow.wire.node.CoordinatorClient;
import io.tallow.wire.runtime.Environment;
import io.tallow.wire.simulated.World;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** While a pact is being replaced the partner cannot restart, so it is replaced only for cause. */
class AbsencesTest {
  private static final Duration POLL = Duration.ofMillis(250);
  private static final Duration TWO_REVIEWS = Duration.ofSeconds(100);

  private final World world = new World(1);
  private final Environment holder = world.machine("holder").boot();
  private final PactWitnesses witnesses = new PactWitnesses(holder.network());
  private final OldDiskGuard guard = new OldDiskGuard(2);
  private final List<NodeIdentity> disks = new ArrayList<>();
  private final List<Peer> members =
      List.of(onHostOf("a", "holder"), onHostOf("b", "partner"), onHostOf("c", "absent"));
  private final RaftConfig config = new RaftConfig("holder", members, Path.of("unused"), 1);
  private final Absences absences =
      new Absences(
          config,
          holder.loop(),
          guard,
          witnesses,
          () -> completedFuture(new Witnesses(disks, Set.of("a", "b", "c"))));
  private Pact first;

  private void makeAPact() {
    Stream.of("a", "b", "c").forEach(this::startDisk);
    hearThePartnerFor(Duration.ofSeconds(50));
    first = guard.pact();
    assertThat(first.vouches()).isTrue();
  }

  @Test
  void aPactOutlastsAWitnessThatNoOtherCanReplace() {
    makeAPact();
    world.machine("a").kill();

    hearThePartnerFor(TWO_REVIEWS);

    assertThat(guard.pact()).isEqualTo(first);
  }

  @Test
  void aPactOutlastsAStallOfItsWitnesses() {
    makeAPact();
    world.machine("b").pause();
    world.machine("c").pause();

    hearThePartnerFor(TWO_REVIEWS);

    assertThat(guard.pact()).isEqualTo(first);
  }

  @Test
  void aVoidPactIsReplaced() {
    makeAPact();
    assertThat(world.await(witnesses.makeVoid(first))).isTrue();

    hearThePartnerFor(TWO_REVIEWS);

    assertThat(world.await(witnesses.uphold(guard.pact()))).isTrue();
  }

  @Test
  void aNewDiskBecomesAWitness() {
    makeAPact();
    startDisk("d");

    hearThePartnerFor(TWO_REVIEWS);

    assertThat(guard.pact().vouches()).isTrue();
    assertThat(guard.pact().witnessNames()).containsExactlyInAnyOrder("a", "b", "c", "d");
  }

  /** After a host's reboot, its coordinator makes a pact before its disk node answers. */
  @Test
  void aFourthWitnessIsTakenWithinSeconds() {
    makeAPact();
    startDisk("d");
    hearThePartnerFor(Duration.ofSeconds(6));
    world.machine("a").kill();

    assertThat(world.await(witnesses.makeVoid(guard.pact()))).isTrue();
  }

  @Test
  void aPartnerThatRestartsDuringAReviewIsStillVouchedFor() {
    makeAPact();
    startDisk("d");
    world.runFor(config.leaveOutAfter());
    hearThePartner(true);

    hearThePartner(false);

    assertThat(guard.pact()).isEqualTo(first);
  }

  @Test
  void withFourWitnessesAPactIsMadeWithinSeconds() {
    Stream.of("a", "b", "c", "d").forEach(this::startDisk);
    world.machine("a").losePower();

    hearThePartnerFor(Duration.ofMillis(3500));

    assertThat(world.await(witnesses.uphold(guard.pact()))).isTrue();
    assertThat(world.await(witnesses.makeVoid(guard.pact()))).isTrue();
  }

  /** The loss of the holder's host would leave a pact that nobody can void. */
  @Test
  void withFewerAShortAbsenceMakesNone() {
    Stream.of("a", "b", "c").forEach(this::startDisk);

    hearThePartnerFor(Duration.ofSeconds(40));

    assertThat(guard.pact()).isNull();
  }

  /** It will come back as a restarted member, which needs both others with or without a pact. */
  @Test
  void aMemberWhoseProcessIsGoneIsSoonLeftOutWithAnyWitnesses() {
    Stream.of("a", "b", "c").forEach(this::startDisk);
    absences.refused("absent");

    hearThePartnerFor(Duration.ofSeconds(3));

    assertThat(guard.pact().vouches()).isTrue();
  }

  @Test
  void aFirewallThatRefusesAWholeHostIsNoSignOfThat() {
    Stream.of("a", "b", "c").forEach(this::startDisk);
    world.machine("c").kill();
    absences.refused("absent");

    hearThePartnerFor(Duration.ofSeconds(40));

    assertThat(guard.pact()).isNull();
  }

  @Test
  void onThreeRacksWitnessesBesideTheCoordinatorsHostsAreEnough() {
    Stream.of("a", "b", "c").forEach(name -> startDisk(name, "rack-" + name));
    Stream.of("a", "b", "c").forEach(name -> startDisk(name + "2", "rack-" + name));

    hearThePartnerFor(Duration.ofSeconds(3));

    assertThat(guard.pact().witnessNames()).containsExactly("a2", "b2", "c2");
  }

  /** As in containers, or on hosts with several network cards. */
  @Test
  void aWitnessWithAnAddressOfItsOwnMayStillShareAMembersHost() {
    Stream.of("a", "b", "c").forEach(host -> startDisk("beside-" + host, host, null));

    hearThePartnerFor(Duration.ofSeconds(40));

    assertThat(guard.pact()).isNull();
  }

  private void hearThePartnerFor(Duration time) {
    for (long poll = 0; poll < time.dividedBy(POLL); poll++) {
      hearThePartner(true);
    }
  }

  private Peer onHostOf(String disk, String name) {
    return new Peer(name, new Address(world.machine(disk).address().host(), 2));
  }

  private void hearThePartner(boolean admitted) {
    Pact own = guard.pact();
    long promise = own == null || !admitted ? 0 : own.id();
    var partner =
        new Standing(
            1, 1, 1, 1, 1, admitted, false, false, null, promise, List.of(), false, false, null,
            false);
    guard.reported("partner", partner, partner, false);
    absences.answered("partner", partner, true, Set.of("partner"));
    world.runFor(POLL);
  }

  private void startDisk(String name) {
    startDisk(name, null);
  }

  private void startDisk(String name, String rack) {
    startDisk(name, name, rack);
  }

  private void startDisk(String name, String host, String rack) {
    Environment own = world.machine(name).boot();
    var self = new NodeIdentity(name, Role.DISK, host, world.machine(name).address(), 1, rack);
    var client =
        new CoordinatorClient(own.loop(), own.network(), List.of(members.getFirst().address()));
    world.await(new DiskNode(own, self, client, DiskSettings.SMALL).start());
    disks.add(self);
  }
}
