package io.tallow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.coordinator.state.Contents;
import io.tallow.coordinator.state.Region;
import io.tallow.model.ObjectName;
import io.tallow.wire.CoordinatorRequest.CommitManifest;
import io.tallow.wire.DiskRequest;
import io.tallow.wire.Operation;
import io.tallow.wire.StorageRequest.RegionState;
import io.tallow.wire.StorageRequest.RegionStatus;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The parts of the safety rules that random faults were not seen to reach. */
final class SafetyRulesTest {
  private final Stage stage = new Stage(1);
  private final Region region = stage.region();

  /** S4. */
  @Test
  void anOwnerThatNeverReleasesLosesItsLease() {
    stage.cluster.distortConfirmations(status ->
        status.state() == RegionState.RELEASED
            ? new RegionStatus(
                status.regionId(), status.epoch(), status.index(), RegionState.RELEASING, 0)
            : status);

    stage.run(new Operation.MoveRegion(region.id(), null));

    assertThat(stage.state().leases().findLive(region.lease())).isNull();
    stage.cluster.distortConfirmations(UnaryOperator.identity());
    stage.settle();
  }

  /** S7. */
  @ParameterizedTest(name = "{0} epochs and {1} changes old")
  @CsvSource({"1, 0", "0, 1000000"})
  void aConfirmationOfEarlierOrdersDoesNotCount(long epochs, long changes) {
    // A sound confirmation, of the heir's name, may still be on its way.
    stage.until(
        "the region is at rest",
        () -> stage.now(region).heir() != 0 && stage.now(region).tenure().isConfirmed());
    stage.cluster.distortConfirmations(status ->
        new RegionStatus(
            status.regionId(),
            status.epoch() - epochs,
            Math.max(1, status.index() - changes),
            status.state(),
            status.endEntry()));
    long confirmedAt = stage.now(region).tenure().confirmedAt();

    CompletableFuture<?> change = stage.change(Stage.addColumn("pitch"));
    stage.world.runFor(Duration.ofSeconds(5));

    assertThat(stage.isAt("alter_table", "await_marks")).isTrue();
    assertThat(stage.now(region).tenure().confirmedAt()).isEqualTo(confirmedAt);
    stage.cluster.distortConfirmations(UnaryOperator.identity());
    stage.await(change);
    stage.settle();
  }

  /** S14. */
  @Test
  void aSplitWhoseObjectsGetOtherDisksMeanwhileRollsBack() {
    Contents before = region.contents();
    var links =
        stage.cluster.holdStorageCalls((_, request) -> request instanceof DiskRequest.LinkObjects);
    stage.atCommit(
        () -> stage.isAt("split_region", "hand_down"),
        () -> stage.start(new Operation.Drain(before.disks().getFirst())));
    stage.atCommit(
        () -> stage.now(region).contents().placementVersion() > before.placementVersion(),
        () -> links.complete(null));

    assertThat(stage.run(new Operation.SplitRegion(region.id())).failure().message())
        .contains("moved meanwhile");
    stage.settle();
  }

  /** S14. */
  @ParameterizedTest(name = "{0} epochs, {1} placements and {2} manifests off")
  @CsvSource({"1, 0, 0", "0, 1, 0", "0, 0, 1"})
  void aManifestForOtherContentsIsRefused(long epochs, long placements, long manifests) {
    stage.stopLoad();
    stage.world.runFor(Duration.ofMinutes(1));
    Contents contents = stage.now(region).contents();
    ObjectName previous = contents.manifest();
    var commit =
        new CommitManifest(
            region.lease(),
            region.id(),
            region.epoch() - epochs,
            contents.placementVersion() - placements,
            new ObjectName(previous.epoch(), previous.sequence() - manifests),
            new ObjectName(region.epoch(), 999),
            999L);

    var reply = stage.await(stage.ask(commit));
    assertThat(reply.accepted()).isFalse();
    assertThat(reply.neverAccepted()).isEqualTo(epochs == 0 && manifests == 0);
    assertThat(stage.now(region).contents()).isEqualTo(contents);
  }
}
