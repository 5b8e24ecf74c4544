package io.tallow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.coordinator.state.Region;
import io.tallow.wire.Briefing;
import io.tallow.wire.DiskRequest;
import io.tallow.wire.Operation;
import io.tallow.wire.RegionSpec;
import io.tallow.wire.Role;
import io.tallow.wire.StorageRequest;
import io.tallow.wire.simulated.Machine;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Regions open on their heirs without reading from the disks. The stage checks every answer. */
final class HeirTest {
  /** Longer than the pause between two briefings. */
  private static final Duration BRIEFED = Duration.ofSeconds(6);

  private final Stage stage = new Stage(3, Duration.ofHours(1));
  private final Region region = stage.region();
  private final List<DiskRequest<?>> reads = new ArrayList<>();

  @Test
  void anHeirOpensAndAnswersFromWhatItHolds() {
    storeObjectsAndLog();
    long heir = stage.now(region).heir();
    var cells = stage.cells(Stage.DATABASE, "fleet");

    noteReads();
    failOver();

    assertThat(stage.now(region).lease()).isEqualTo(heir);
    assertThat(stage.now(region).contents().replay()).isNotEmpty();
    assertThat(stage.cells(Stage.DATABASE, "fleet")).isEqualTo(cells);
    assertThat(reads).isEmpty();
    assertThat(stage.cluster.takeovers()).isPositive();
  }

  @Test
  void anIdleRegionIsBriefedHalfAsOftenAndItsHeirStaysReady() {
    storeObjectsAndLog();
    List<Briefing> briefings = new ArrayList<>();
    stage
        .world
        .links()
        .observeWith((_, request, _, _) -> {
          if (request instanceof StorageRequest.Brief brief) {
            briefings.addAll(brief.briefings());
          }
        });
    stage.world.runFor(Duration.ofSeconds(72));
    noteReads();

    failOver();

    assertThat(briefings).filteredOn(each -> each.regionId() == region.id()).hasSizeBetween(7, 14);
    assertThat(reads).isEmpty();
  }

  @Test
  void anHeirReadsFromTheDisksWhatItHasNotHeardOf() {
    storeObjectsAndLog();
    stage.world.links().allowRelays(false);
    stage.world.links().cutBothWays(stage.owner(region).address(), heir().address());
    writeAWhile();
    var cells = stage.cells(Stage.DATABASE, "fleet");

    noteReads();
    failOver();

    assertThat(stage.cells(Stage.DATABASE, "fleet")).isEqualTo(cells);
    assertThat(reads).isNotEmpty();
  }

  @Test
  void aLostHeirIsReplacedAndTheNextCatchesUp() {
    storeObjectsAndLog();
    long lost = stage.now(region).heir();
    heir().kill();
    stage.world.runFor(BRIEFED);
    long next = stage.now(region).heir();
    assertThat(next).isNotIn(lost, 0L, region.lease());

    noteReads();
    failOver();
    stage.cells(Stage.DATABASE, "fleet");

    assertThat(stage.now(region).lease()).isEqualTo(next);
    assertThat(reads).isEmpty();
  }

  @Test
  void theHeirOfANewOwnerAlsoHoldsTheLogOfTheOld() {
    storeObjectsAndLog();
    failOver();
    stage.world.runFor(BRIEFED);

    noteReads();
    failOver();

    assertThat(stage.now(region).contents().replay()).isNotEmpty();
    assertThat(reads).isEmpty();
  }

  @Test
  void losingOwnerAndHeirTogetherCostsOnlyTime() {
    stage.world.runFor(BRIEFED);
    heir().kill();
    failOver();
    stage.settle();
  }

  @Test
  void theTargetOfAMoveHasThePagesBeforeTheOwnerLetsGo() {
    storeObjectsAndLog();
    String target =
        stage.cluster.machines(Role.STORAGE).stream()
            .filter(machine -> machine != stage.owner(region) && machine != heir())
            .findFirst()
            .orElseThrow()
            .address()
            .host();
    // Or the old or the next heir might be briefed, and its reads be taken for the target's.
    stage.world.links().allowRelays(false);
    stage.cut(List.of(heir()), Role.STORAGE);
    stage.atCommit(
        () -> stage.isAt("move_region", "reassign"),
        () -> {
          stage.cut(stage.cluster.machines(Role.STORAGE), Role.STORAGE);
          noteReads();
        });

    stage.run(new Operation.MoveRegion(region.id(), target));
    stage.cells(Stage.DATABASE, "fleet");

    assertThat(stage.ownerName(stage.now(region))).isEqualTo(target);
    assertThat(reads).isEmpty();
  }

  @Test
  void aChangeThatWaitsForAFailoverLetsTheWaitingRequestsGoFirst() {
    stage.owner(region).pause();
    var change = stage.change(Stage.addColumn("pitch"));

    stage.until(
        "the region opens elsewhere",
        () ->
            stage.now(region).epoch() > region.epoch() && stage.now(region).tenure().isConfirmed());

    assertThat(stage.state().catalog().table(region.tableId()).mark())
        .isEqualTo(RegionSpec.Mark.NONE);
    assertThat(stage.schema("fleet").column("pitch")).isNull();
    stage.await(change);
    assertThat(stage.schema("fleet").column("pitch")).isNotNull();
  }

  @Test
  void regionsFromASplitGetHeirs() {
    stage.run(new Operation.SplitRegion(region.id()));
    stage.world.runFor(Duration.ofSeconds(2));

    assertThat(stage.state().regions().all())
        .allMatch(each ->
            each.heir() != each.lease() && stage.state().leases().findLive(each.heir()) != null);
  }

  /** Leaves the region with a manifest and with rows after it, and its heir told of both. */
  private void storeObjectsAndLog() {
    stage.until("a flush", () -> stage.now(region).contents().manifest() != null);
    stage.stopLoad();
    writeAWhile();
    stage.world.runFor(BRIEFED);
  }

  private void writeAWhile() {
    for (int i = 0; i < 4; i++) {
      stage.awaitService();
    }
  }

  private void failOver() {
    long epoch = stage.now(region).epoch();
    stage.owner(stage.now(region)).kill();
    stage.until(
        "the region opens elsewhere",
        () -> stage.now(region).epoch() > epoch && stage.now(region).tenure().isConfirmed());
  }

  private Machine heir() {
    return stage.world.machine(stage.state().leases().get(stage.now(region).heir()).node().name());
  }

  /** From now on, notes each read of the region that brings anything. */
  private void noteReads() {
    stage
        .world
        .links()
        .observeWith((_, request, reply, _) -> {
          if (request instanceof DiskRequest.GetObject get && get.regionId() == region.id()) {
            reads.add(get);
          } else if (request instanceof DiskRequest.ReadRecords read
              && read.regionId() == region.id()
              && reply instanceof DiskRequest.Page page
              && !page.items().isEmpty()) {
            reads.add(read);
          } else if (request instanceof DiskRequest.ReadRecordsTogether(var each)
              && reply instanceof DiskRequest.Pages(var pages)) {
            for (int i = 0; i < pages.size(); i++) {
              if (each.get(i).regionId() == region.id() && !pages.get(i).items().isEmpty()) {
                reads.add(each.get(i));
              }
            }
          }
        });
  }
}
