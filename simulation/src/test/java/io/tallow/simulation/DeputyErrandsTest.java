package io.tallow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.coordinator.state.Region;
import io.tallow.model.AlterAction;
import io.tallow.model.ObjectName;
import io.tallow.model.SchemaChange;
import io.tallow.wire.Address;
import io.tallow.wire.CoordinatorRequest;
import io.tallow.wire.DeputyRequest;
import io.tallow.wire.RegionRequest;
import io.tallow.wire.Request;
import io.tallow.wire.Role;
import io.tallow.wire.StorageRequest;
import io.tallow.wire.simulated.Machine;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** What deputies carry for the leader, and that nothing depends on them. */
final class DeputyErrandsTest {
  private Stage stage;
  private int columns;

  enum Fault {
    KILL((_, deputy) -> deputy.kill()),
    STALL((_, deputy) -> deputy.pause()),
    POWER((stage, deputy) -> stage.cluster.sameHost(deputy).forEach(Machine::losePower)),
    CUT_FROM_COORDINATORS((stage, deputy) -> stage.cut(List.of(deputy), Role.COORDINATOR)),
    CUT_FROM_STORAGE_NODES((stage, deputy) -> stage.cut(List.of(deputy), Role.STORAGE)),
    CUT_FROM_DISK_NODES((stage, deputy) -> stage.cut(List.of(deputy), Role.DISK)),
    CUT_FROM_GATEWAYS((stage, deputy) -> stage.cut(List.of(deputy), Role.GATEWAY));

    @SuppressWarnings("ImmutableEnumChecker") // These hold no state.
    final BiConsumer<Stage, Machine> strike;

    Fault(BiConsumer<Stage, Machine> strike) {
      this.strike = strike;
    }
  }

  /** The table {@code wide} has owners in both. */
  private void startTwoCells() {
    start(26, true);
    assertThat(deputiesOfOwners()).hasSize(2).doesNotContainNull();
  }

  private void start(int hosts, boolean spreadsAlways) {
    stage = new Stage(1, Duration.ofSeconds(5), cluster -> cluster.deputiesAlways = spreadsAlways);
    for (int host = 5; host <= hosts; host++) {
      stage.cluster.addNode("disk-" + host, Role.DISK, "host-" + host);
      stage.cluster.addNode("storage-" + host, Role.STORAGE, "host-" + host);
    }
    stage.slowLoad(Duration.ofMillis(400));
    stage.world.runFor(Duration.ofSeconds(3));
    stage.await(stage.change(Stage.createTable("wide", hosts)));
    stage.world.runFor(Duration.ofSeconds(2));
  }

  private List<Machine> deputiesOfOwners() {
    return stage.regions("wide").stream()
        .map(region -> stage.cluster.deputyOf(stage.owner(region)))
        .distinct()
        .toList();
  }

  /** Until the change is answered, and every gateway has heard of it. */
  private Duration timeToChange() {
    long start = stage.world.nanoTime();
    var add = new AlterAction.AddColumn(Stage.field("added_" + columns++), false);
    long index =
        stage
            .await(
                stage.change(
                    new SchemaChange.AlterTable(Stage.DATABASE, "wide", List.of(add), false)))
            .index();
    stage.until(
        "gateways hear",
        () ->
            stage.cluster.machines(Role.GATEWAY).stream()
                .filter(Machine::isRunning)
                .allMatch(each -> stage.cluster.router(each).mirror().current().index() >= index));
    return Duration.ofNanos(stage.world.nanoTime() - start);
  }

  @Test
  void theLeaderHearsOnlyFromDeputiesAndCallsOnlyThem() {
    startTwoCells();
    List<Request<?>> atLeader = new ArrayList<>();
    List<Request<?>> elsewhere = new ArrayList<>();
    stage
        .world
        .links()
        .observeWith((node, request, _, _) ->
            (node.equals(stage.leader().address()) ? atLeader : elsewhere).add(request));
    stage.world.runFor(Duration.ofSeconds(6));
    timeToChange();

    assertThat(atLeader)
        .noneMatch(CoordinatorRequest.FetchDuties.class::isInstance)
        .noneMatch(CoordinatorRequest.TrimLog.class::isInstance)
        .noneMatch(request ->
            request instanceof CoordinatorRequest.CommitManifest commit && commit.unhurried());
    assertThat(atLeader.stream().filter(CoordinatorRequest.Gathered.class::isInstance))
        .hasSizeBetween(20, 2 * 4 * 7)
        .flatMap(gathered -> ((CoordinatorRequest.Gathered) gathered).requests())
        .anyMatch(CoordinatorRequest.CommitManifest.class::isInstance)
        .anyMatch(CoordinatorRequest.TrimLog.class::isInstance);
    assertThat(elsewhere).anyMatch(DeputyRequest.FollowCatalog.class::isInstance);
    List<DeputyRequest.Spread> spreads =
        elsewhere.stream()
            .filter(DeputyRequest.Spread.class::isInstance)
            .map(DeputyRequest.Spread.class::cast)
            .toList();
    assertThat(spreads).as("a mark and a version, for two cells").hasSize(4);
    assertThat(elsewhere.stream().filter(StorageRequest.ApplyTables.class::isInstance))
        .hasSize(spreads.stream().mapToInt(spread -> spread.deliveries().size()).sum());
  }

  @Test
  void theLeaderCallsOwnersItselfUntilChangesComeTooFast() {
    start(60, false);
    stage.stopLoad();
    List<String> tables = IntStream.range(0, 10).mapToObj(i -> "table_" + i).toList();
    tables.forEach(name -> stage.await(stage.change(Stage.createTable(name, 60))));
    List<Request<?>> requests = new ArrayList<>();
    stage.world.links().observeWith((_, request, _, _) -> requests.add(request));

    timeToChange();
    assertThat(requests).noneMatch(DeputyRequest.Spread.class::isInstance);

    for (int i = 0;
        i < 1000 && requests.stream().noneMatch(DeputyRequest.Spread.class::isInstance);
        i++) {
      requests.clear();
      var add = new AlterAction.AddColumn(Stage.field("added_" + columns++), false);
      stage.change(
          new SchemaChange.AlterTable(Stage.DATABASE, tables.get(i % 10), List.of(add), false));
      stage.world.runFor(Duration.ofMillis(2));
    }
    assertThat(requests).anyMatch(DeputyRequest.Spread.class::isInstance);
  }

  @ParameterizedTest
  @EnumSource
  void changesAndFlushesGoOnWhenADeputyFails(Fault fault) {
    startTwoCells();
    stage.world.links().allowRelays(false);
    Machine feeder = feedingDeputy();
    fault.strike.accept(stage, feeder);

    for (int i = 0; i < 4; i++) {
      assertThat(timeToChange()).isLessThan(Duration.ofMillis(2500));
    }
    List<ObjectName> before = manifests();
    stage.until(
        "regions flush",
        () -> manifests().stream().filter(each -> !before.contains(each)).count() > 3);
    stage.world.links().heal();
    feeder.resume();
    stage.cluster.machines().forEach(stage.cluster::bootIfDown);
    stage.settle();
  }

  private Machine feedingDeputy() {
    List<Machine> feeders = new ArrayList<>();
    stage
        .world
        .links()
        .observeWith((node, request, _, _) -> {
          if (request instanceof DeputyRequest.FollowCatalog) {
            feeders.add(stage.world.machine(node.host()));
          }
        });
    stage.until("a deputy feeds a gateway", () -> !feeders.isEmpty());
    return feeders.getFirst();
  }

  private List<ObjectName> manifests() {
    return stage.state().regions().all().stream()
        .map(region -> region.contents().manifest())
        .filter(Objects::nonNull)
        .toList();
  }

  /** S7. */
  @Test
  void aDeputyReportsAnOwnerThatConfirmsEarlierOrders() {
    startTwoCells();
    Region odd = stage.regions("wide").getLast();
    stage.cluster.distortConfirmations(status ->
        status.regionId() == odd.id()
            ? new StorageRequest.RegionStatus(odd.id(), status.epoch(), 1, status.state(), 0)
            : status);
    var add = new AlterAction.AddColumn(Stage.field("pitch"), false);
    var change =
        stage.change(new SchemaChange.AlterTable(Stage.DATABASE, "wide", List.of(add), false));
    stage.world.runFor(Duration.ofSeconds(3));

    assertThat(stage.isAt("alter_table", "await_marks")).isTrue();
    stage.cluster.distortConfirmations(status -> status);
    stage.await(change);
  }

  @Test
  void deputiesAskForTheLoadOfAllStorageNodes() {
    startTwoCells();
    List<Address> surveyed = new ArrayList<>();
    List<Address> asked = new ArrayList<>();
    stage
        .world
        .links()
        .observeWith((node, request, _, _) -> {
          if (request instanceof DeputyRequest.Survey survey) {
            surveyed.addAll(survey.nodes());
          } else if (request instanceof RegionRequest.ReportLoad) {
            asked.add(node);
          }
        });
    stage.world.runFor(Duration.ofSeconds(10));

    assertThat(Set.copyOf(asked)).hasSize(26);
    assertThat(asked).containsExactlyInAnyOrderElementsOf(surveyed);

    stage.world.links().allowRelays(false);
    Machine hidden = stage.owner(stage.regions("wide").getLast());
    stage.world.links().cut(stage.cluster.deputyOf(hidden).address(), hidden.address());
    asked.clear();
    stage.until("the leader asks it itself", () -> asked.contains(hidden.address()));
  }
}
