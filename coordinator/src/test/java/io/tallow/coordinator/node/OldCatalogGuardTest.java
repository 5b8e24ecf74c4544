package io.tallow.coordinator.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.coordinator.consensus.Consensus;
import io.tallow.coordinator.leader.Leader;
import io.tallow.coordinator.state.Change;
import io.tallow.coordinator.state.ClusterState;
import io.tallow.coordinator.state.Observer;
import io.tallow.model.Database;
import io.tallow.model.SchemaChange;
import io.tallow.wire.Address;
import io.tallow.wire.AdminRequest;
import io.tallow.wire.CatalogStamp;
import io.tallow.wire.CoordinatorRequest;
import io.tallow.wire.CoordinatorRequest.FetchDuties;
import io.tallow.wire.DiskDuties;
import io.tallow.wire.NodeIdentity;
import io.tallow.wire.Role;
import io.tallow.wire.Segment;
import io.tallow.wire.simulated.Machine;
import io.tallow.wire.simulated.World;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class OldCatalogGuardTest {
  private static final NodeIdentity DISK =
      new NodeIdentity("d", Role.DISK, "h", new Address("d", 1), 1);

  private final World world = new World(1);
  private final Machine machine = world.machine("coordinator");
  private long era;
  private boolean alone = true;
  private int warnings;
  private ClusterState state;
  private OldCatalogGuard guard;

  @Test
  void aCurrentFolderGrantsLeasesOnceADiskHasAsked() {
    CatalogStamp stamp = stampAfter(10);
    startWith(10);
    var lease = new CoordinatorRequest.AcquireLease(DISK, 0);
    assertThat(ask(lease)).isCompletedExceptionally();
    assertThat(ask(duties(stamp))).isCompleted();
    assertThat(ask(lease)).isCompleted();

    commit(5);
    CatalogStamp own = ((DiskDuties) ask(duties(stamp)).join()).stamp();
    assertThat(ask(duties(own))).isCompleted();
    assertThat(guard.failure()).isNotDone();
  }

  @Test
  void nothingIsPromisedOrPublishedBeforeADiskHasAsked() {
    startWith(10);
    List<CoordinatorRequest<?>> requests =
        List.of(
            new CoordinatorRequest.ChangeSchema(
                new SchemaChange.CreateDatabase("d", Database.Options.DEFAULT, false), "key"),
            new CoordinatorRequest.RollSegment(new Segment(2, 1, 0, Segment.OPEN, List.of(DISK))),
            new CoordinatorRequest.FetchCatalog(0, false, 0),
            new AdminRequest.DropToken("readers"),
            new AdminRequest.RaiseVersion(4));

    assertThat(requests).allMatch(request -> ask(request).isCompletedExceptionally());
    assertThat(ask(new AdminRequest.ListNodes())).isCompleted();
    ask(duties(null));
    assertThat(requests).noneMatch(request -> ask(request).isCompletedExceptionally());
  }

  @Test
  void anOlderFolderStaysRefusedHoweverMuchItCommits() {
    CatalogStamp stamp = stampAfter(10);
    startWith(9);
    commit(20);
    assertThat(ask(duties(stamp))).isCompletedExceptionally();
    assertThat(world.await(guard.failure())).hasMessageContaining("older");

    machine.losePower();
    startWith(29);
    assertThat(guard.failure()).isDone();
    assertThat(ask(duties(stamp))).isCompletedExceptionally();
  }

  @Test
  void aRegionThatTheFolderNeverHeardOfShowsItWithoutAStamp() {
    startWith(9);
    assertThat(ask(new FetchDuties("d", List.of(), List.of(state.nextId()))))
        .isCompletedExceptionally();
    assertThat(world.await(guard.failure())).hasMessageContaining("older");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anAcceptanceLastsUntilItsSalvageHasCommitted(boolean isAlone) throws IOException {
    alone = isAlone;
    CatalogStamp stamp = stampAfter(10);
    var lease = new CoordinatorRequest.AcquireLease(DISK, 0);
    machine.volume().create(Consensus.ACCEPT_LOSS).close();
    era = 5;
    // A start that is refused, or that salvages nothing, may pass the stamp.
    for (int changes : List.of(9, 12)) {
      startWith(changes);
      guard.groupHasRun();
      assertThat(ask(duties(stamp))).isCompletedExceptionally();
      assertThat(ask(lease)).isCompletedExceptionally();
      assertThat(guard.acceptance()).isNotNull();
      assertThat(guard.confirmed()).isNotDone();
      assertThat(machine.volume().paths()).contains(Consensus.ACCEPT_LOSS);
    }

    salvage();

    assertThat(ask(lease)).isCompleted();
    assertThat(ask(duties(stamp))).isCompleted();
    assertThat(guard.failure()).isNotDone();
    assertThat(machine.volume().paths()).doesNotContain(Consensus.ACCEPT_LOSS);
  }

  @Test
  void anAcceptanceCoversNoLaterLoss() {
    CatalogStamp stamp = stampAfter(10);
    era = 5;
    startWith(8);
    salvage();

    assertThat(ask(duties(stamp))).isCompletedExceptionally();
    assertThat(world.await(guard.failure())).hasMessageContaining("older");
  }

  @Test
  void renamingOutdatedAcceptsThatLossButNoneAfterARestart() throws IOException {
    CatalogStamp lost = stampAfter(10);
    startWith(9);
    ask(duties(lost));
    assertThat(world.await(guard.failure()))
        .hasMessageContaining("\"outdated\" to \"accept-loss\"");
    machine.volume().rename("outdated", "accept-loss");
    era = 5;
    startWith(9);
    assertThat(guard.failure()).isNotDone();
    salvage();
    commit(5);
    CatalogStamp later = ((DiskDuties) ask(duties(lost)).join()).stamp();

    machine.losePower();
    startWith(9, this::salvage);

    assertThat(guard.acceptance()).isNull();
    assertThat(ask(duties(later))).isCompletedExceptionally();
    assertThat(world.await(guard.failure())).hasMessageContaining("older");
    assertThat(machine.volume().paths()).containsExactly("outdated");
  }

  @Test
  void aGroupsLeaderStopsItsPeersTooButNotIfItWasOnlyDeposed() {
    alone = false;
    CatalogStamp stamp = stampAfter(10);
    startWith(9);
    assertThat(guard.pass(duties(stamp), () -> CompletableFuture.failedFuture(Leader.notLeader())))
        .isCompletedExceptionally();
    world.runFor(Duration.ofSeconds(1));
    assertThat(guard.failure()).isNotDone();

    assertThat(ask(duties(stamp))).isCompletedExceptionally();
    assertThat(world.await(guard.failure())).hasMessageContaining("older");
    assertThat(warnings).isOne();
  }

  @Test
  void aMemberThatLeadsAgainHasCaughtUpWithOtherLeadersStamps() {
    alone = false;
    CatalogStamp stamp = stampAfter(10);
    startWith(9);
    commit(1);
    guard.leading(0);
    assertThat(ask(duties(stamp))).isCompleted();
  }

  @Test
  void aGroupsLeaderWaitsForADiskUnlessAPeerIsOnRecord() {
    alone = false;
    startWith(10);
    var lease = new CoordinatorRequest.AcquireLease(DISK, 0);
    assertThat(ask(lease)).isCompletedExceptionally();

    guard.groupHasRun();
    assertThat(ask(lease)).isCompleted();
  }

  private CatalogStamp stampAfter(int changes) {
    startWith(changes);
    return ((DiskDuties) ask(duties(null)).join()).stamp();
  }

  private void salvage() {
    state.apply(new Change.Salvaged(era), new Observer(_ -> {}, _ -> {}));
    guard.applied();
  }

  private void startWith(int changes) {
    startWith(changes, () -> {});
  }

  private void startWith(int changes, Runnable restOfTheLog) {
    state = new ClusterState(ClusterState.Image.EMPTY);
    commit(changes);
    guard =
        new OldCatalogGuard(
            machine.boot(),
            world.random().nextLong(),
            alone,
            () -> state,
            () -> era,
            () -> CompletableFuture.completedFuture(++warnings));
    guard.start();
    restOfTheLog.run();
    guard.leading(0);
    world.runFor(Duration.ofSeconds(1));
  }

  private void commit(int changes) {
    for (int i = 0; i < changes; i++) {
      state.apply(new Change.NodeJoined(DISK), new Observer(_ -> {}, _ -> {}));
    }
  }

  private static FetchDuties duties(CatalogStamp stamp) {
    return new FetchDuties("d", List.of(), List.of(), stamp, null);
  }

  private CompletableFuture<?> ask(CoordinatorRequest<?> request) {
    CompletableFuture<?> answer =
        guard.pass(
            request,
            () -> CompletableFuture.completedFuture(new DiskDuties(false, List.of(), List.of())));
    world.runFor(Duration.ofSeconds(1));
    return answer;
  }
}
