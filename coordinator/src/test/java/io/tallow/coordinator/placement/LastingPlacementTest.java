package io.tallow.coordinator.placement;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.coordinator.state.ClusterState;
import io.tallow.coordinator.state.Lease;
import io.tallow.coordinator.state.Region;
import io.tallow.wire.AdminRequest;
import io.tallow.wire.CoordinatorRequest;
import io.tallow.wire.NodeIdentity;
import io.tallow.wire.Operation;
import io.tallow.wire.Role;
import java.time.Duration;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.ToIntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * What must not grow with a cluster's size or age. {@code -Dtallow.seed} picks another history, and
 * {@code -Dtallow.age} makes it so many times as long.
 */
class LastingPlacementTest {
  private static final long SEED = Long.getLong("tallow.seed", 1);
  private static final int AGE = Integer.getInteger("tallow.age", 1);

  private PaperFleet fleet;

  @Test
  void twoHundredHostsKeepTheirBoundsAndThenMoveNothing() {
    start(200, 75);
    failAndDrain(200, 4 * AGE);
    fleet.run(120);
    fleet.within(60, this::assertBounds);

    long moves = moves();
    long copies = copies();
    fleet.run(300 * AGE);
    assertThat(moves() - moves)
        .as("regions moved in a calm cluster, at 1% in ten minutes")
        .isLessThanOrEqualTo(AGE * state().regions().all().size() / 200);
    assertThat(copies()).isEqualTo(copies);
  }

  @Test
  void unevenWorkThatHarmsNobodyMovesNothing() {
    start(200, 75);
    long moves = moves();
    fleet.run(90);

    assertThat(moves() - moves).isLessThanOrEqualTo(state().regions().all().size() / 100);
  }

  @Test
  void aSaturatedNodeGivesUpWorkAndIsNotRefilled() {
    start(20, 75);
    fleet.run(30);
    long lease = state().node("STORAGE-3").lease();
    int before = state().regions().countOwnedBy(lease);

    fleet.setRegionsThatSaturate(3, before * 3 / 4);
    fleet.run(60);
    long moves = moves();
    fleet.run(400);

    assertThat(state().regions().countOwnedBy(lease)).isBetween(before / 3, before * 3 / 5);
    assertThat(moves()).isEqualTo(moves);
  }

  @Test
  void aSurvivorThatAFailoverSaturatesIsRelievedAtOnce() {
    start(20, 75);
    fleet.run(30);
    long lease = state().node("STORAGE-3").lease();
    int before = state().regions().countOwnedBy(lease);

    fleet.silence(7);
    fleet.setRegionsThatSaturate(3, before / 2);
    fleet.run(12);

    assertThat(state().regions().countOwnedBy(lease)).isLessThan(before);
  }

  @Test
  void nodesWhoseRatesAreNotYetKnownDoNotMakeTheOthersSeemSaturated() {
    start(9, 200);
    fleet.hostsThatReportLoad = 3;
    long before = moves();

    fleet.run(40);

    assertThat(moves()).isEqualTo(before);
  }

  @Test
  void aTenantKeepsItsBoundWhileItsRegionsGoBack() {
    start(200, 75);
    for (int victim : fleet.world.random().ints(6, 0, 200).toArray()) {
      fleet.silence(victim);
      fleet.run(2);
      fleet.restart(victim);
      for (int twentieth = 0; twentieth < 60; twentieth++) {
        fleet.world.runFor(Duration.ofMillis(50));
        assertThat(nodesOfTenants().max().orElseThrow()).isLessThanOrEqualTo(64);
      }
    }
  }

  @Test
  void aThousandHostsKeepTheirBounds() {
    start(1000, 25);
    failAndDrain(1000, AGE);
    fleet.within(120, this::assertBounds);
  }

  @Test
  void heirsDoNotSpreadATenantWhileHostsStayAway() {
    start(200, 75);
    fleet.run(3);
    for (int victim : fleet.world.random().ints(10, 0, 200).toArray()) {
      fleet.silence(victim);
      fleet.run(3);
      assertThat(nodesOfTenants().max().orElseThrow()).isLessThanOrEqualTo(64);
    }
  }

  @Test
  void aClusterThatGrowsHostByHostKeepsItsBounds() {
    start(20, 75);
    for (int hosts = 20; hosts < 80; hosts++) {
      fleet.addHosts(1);
    }
    fleet.run(60);
    fleet.within(300, this::assertBounds);
    assertThat(state().nodes(Role.DISK))
        .allMatch(disk -> state().regions().countPlacedOn(disk.name()) > 0);
  }

  @Test
  void aTenantThatOnceHadTheClusterToItselfIsGathered() {
    fleet = new PaperFleet(SEED, 100, _ -> null);
    fleet.addTable("first", "wide", 4000);
    assertThat(nodesOfTenants().max().orElseThrow()).isGreaterThan(64);

    fleet.addTenants(75);
    fleet.within(600, this::assertBounds);
  }

  @Test
  void logsThatRollAtOnceSpreadOut() {
    fleet = new PaperFleet(SEED, 200, _ -> null);
    fleet.silence(7);
    fleet.run(5);
    fleet.restart(7);
    fleet.run(60);

    Map<String, Integer> offers = new TreeMap<>();
    for (Lease lease : List.copyOf(state().leases().all())) {
      List<NodeIdentity> replicas = lease.lastSegment().replicas();
      var request =
          new CoordinatorRequest.ChooseDisks(
              replicas.subList(0, 2), List.of(replicas.getLast().name()), lease.id());
      offers.merge(fleet.await(request).disks().getLast().name(), 1, Integer::sum);
    }
    // The disk that came back has no log, where the others have three, and each is owed one more.
    assertThat(Collections.max(offers.values())).isLessThanOrEqualTo(5);
  }

  @ParameterizedTest
  @CsvSource({"200, 20", "60, 20"})
  void dataMovesToMatchLabelsAndARackThenFailsOverAsOne(int hosts, int hostsOfARack) {
    start(hosts, 25);
    fleet.label(host -> "rack-" + host / hostsOfARack);
    fleet.run(2);
    fleet.within(
        10,
        () ->
            assertThat(rackRisks())
                .anyMatch(risk -> risk.contains("still have two copies in one rack")));
    fleet.within(
        300,
        () -> {
          assertRacksDiffer();
          assertBounds();
        });
    assertThat(rackRisks())
        .containsExactly("each host without --rack counts as a rack of its own: leader");

    IntStream.range(0, hostsOfARack).forEach(fleet::silence);
    fleet.run(3);
    assertThat(state().regions().all())
        .allMatch(region ->
            region.tenure().confirmedAt() > 0
                && !rackOf(state().leases().get(region.lease()).node()).equals("rack-0"));
    assertThat(state().failovers()).hasSize(hostsOfARack);

    fleet.run(40);
    IntStream.range(0, hostsOfARack).forEach(fleet::restart);
    fleet.run(30);
    fleet.within(
        300,
        () -> {
          assertRacksDiffer();
          assertBounds();
        });
  }

  @Test
  void everyCellGetsItsShareOfSmallRacks() {
    start(72, 10);
    List<String> ofOneCell =
        state().sites().inCell(0, Role.DISK).stream()
            .map(disk -> disk.identity().host())
            .limit(6)
            .toList();
    fleet.label(host -> "rack-" + Math.floorDiv(ofOneCell.indexOf("host-" + host), 3));
    fleet.run(2);

    fleet.within(
        300,
        () -> {
          assertRacksDiffer();
          assertBounds();
        });
  }

  private void start(int hosts, int regionsAHost) {
    fleet = new PaperFleet(SEED, hosts, _ -> null);
    fleet.addTenants(regionsAHost);
    fleet.run(3);
  }

  /** In each round of 15 s, one host in twenty is away for 5 s, and one is drained. */
  private void failAndDrain(int hosts, int rounds) {
    for (int round = 0; round < rounds; round++) {
      for (int victim :
          fleet.world.random().ints(0, hosts).distinct().limit(hosts / 20).toArray()) {
        fleet.silence(victim);
        fleet.world.schedule(Duration.ofSeconds(5), () -> fleet.restart(victim));
        fleet.world.runFor(Duration.ofSeconds(15).dividedBy(hosts / 20));
      }
      fleet.run(5);
      String drained = "STORAGE-" + fleet.world.random().nextInt(hosts);
      fleet.operate(new Operation.Drain(drained));
      fleet.operate(new Operation.Undrain(drained));
    }
  }

  /** A node calls its disks and its heirs, and is called by those whose heir it is. */
  private void assertBounds() {
    assertThat(most(this::disksOf)).as("disks of a node").isLessThanOrEqualTo(24);
    assertThat(most(owner -> heirsOf(owner).size())).as("heirs of a node").isLessThanOrEqualTo(8);
    assertThat(most(this::fellowsOf)).as("storage nodes that a node talks to").isLessThan(24);
    assertThat(nodesOfTenants().max().orElseThrow())
        .as("nodes of a tenant")
        .isLessThanOrEqualTo(64);
  }

  private void assertRacksDiffer() {
    for (Region region : state().regions().all()) {
      Lease owner = state().leases().get(region.lease());
      Lease heir = state().leases().findLive(region.heir());
      assertThat(countRacks(state().placement(region).disks())).as("racks of copies").isEqualTo(3);
      assertThat(countRacks(owner.lastSegment().replicas()))
          .as("racks of a log")
          .isEqualTo(Math.min(4, state().sites().countRacks()));
      assertThat(heir != null && countRacks(List.of(owner.node(), heir.node())) == 2)
          .as("an heir in another rack")
          .isTrue();
    }
  }

  private List<String> rackRisks() {
    return fleet.await(new AdminRequest.ListNodes()).rackRisks();
  }

  private long countRacks(List<NodeIdentity> nodes) {
    return nodes.stream().map(this::rackOf).distinct().count();
  }

  private String rackOf(NodeIdentity node) {
    return state().node(node.name()).identity().rack();
  }

  private int most(ToIntFunction<Lease> measure) {
    return state().leases().all().stream()
        .filter(Lease::isLive)
        .mapToInt(measure)
        .max()
        .orElseThrow();
  }

  private int disksOf(Lease owner) {
    Set<String> disks = new HashSet<>();
    state().regions().ownedBy(owner.id()).forEach(each -> disks.addAll(each.contents().disks()));
    Stream.ofNullable(owner.lastSegment())
        .forEach(log -> log.replicas().forEach(replica -> disks.add(replica.name())));
    return disks.size();
  }

  private Set<Long> heirsOf(Lease owner) {
    return state().regions().ownedBy(owner.id()).stream()
        .map(Region::heir)
        .filter(heir -> state().leases().findLive(heir) != null)
        .collect(Collectors.toCollection(HashSet::new));
  }

  private int fellowsOf(Lease node) {
    Set<Long> fellows = heirsOf(node);
    state().regions().leftTo(node.id()).forEach(region -> fellows.add(region.lease()));
    return fellows.size();
  }

  private IntStream nodesOfTenants() {
    return state().catalog().databases().stream()
        .mapToInt(tenant -> state().regions().ownersOfDatabase(tenant.id()).size());
  }

  private long moves() {
    return state().regions().all().stream().mapToLong(Region::epoch).sum();
  }

  private long copies() {
    return state().regions().all().stream()
        .mapToLong(each -> each.contents().placementVersion())
        .sum();
  }

  private ClusterState state() {
    return fleet.state();
  }
}
