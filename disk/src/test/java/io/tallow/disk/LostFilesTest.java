package io.tallow.disk;

import static io.tallow.disk.DiskCluster.LEASE;
import static io.tallow.disk.DiskCluster.REGION;
import static io.tallow.disk.DiskCluster.bytes;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tallow.disk.io.FileBytes;
import io.tallow.model.ObjectName;
import io.tallow.wire.CatalogStamp;
import io.tallow.wire.DiskRequest.CopyObjects;
import io.tallow.wire.DiskRequest.FenceLog;
import io.tallow.wire.DiskRequest.PutObject;
import io.tallow.wire.DiskRequest.WitnessPact;
import io.tallow.wire.runtime.Volume;
import io.tallow.wire.simulated.SimulatedVolume;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Files are taken from under a disk node that runs. */
class LostFilesTest {
  private static final ObjectName NAME = new ObjectName(1, 1);

  enum Loss {
    DELETED,
    CUT_SHORT,
    REPLACED_BY_A_COPY
  }

  @ParameterizedTest
  @EnumSource
  void noWriteIsAcknowledgedIntoALostJournal(Loss loss) throws IOException {
    DiskCluster cluster = new DiskCluster(1, 1);
    LogWriter writer = cluster.openWriter();
    cluster.write(writer, "a");
    inflict(loss, cluster);
    var write = DiskCluster.append(writer, "b");
    cluster.run(10_000);
    assertThat(write).isCompletedWithValue(LogWriter.WITHDRAWN);
    assertThat(cluster.node(0).isReady()).isFalse();
  }

  @ParameterizedTest
  @EnumSource
  void anIdleNodeNoticesAndVouchesForNothing(Loss loss) throws IOException {
    DiskCluster cluster = new DiskCluster(1, 1);
    cluster.write(cluster.openWriter(), "a");
    cluster.run(5000);
    inflict(loss, cluster);
    cluster.run(2000);
    assertThat(cluster.node(0).isReady()).isFalse();
    assertThatThrownBy(() -> cluster.ask(0, new FenceLog(LEASE, 0)))
        .hasMessageContaining("lost files");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anOlderCopyThatIsWrittenOverTheJournalIsNoticed(boolean afterARestart) throws IOException {
    DiskCluster cluster = new DiskCluster(1, 1);
    LogWriter writer = cluster.openWriter();
    cluster.write(writer, "a");
    String path = cluster.files(0, "log/").getFirst();
    byte[] older = cluster.contents(0, path);
    cluster.write(writer, "b");
    assertThat(cluster.contents(0, path)).hasSameSizeAs(older);
    if (afterARestart) {
      cluster.disk(0).kill();
      cluster.restart(0);
    }

    FileBytes.write(cluster.disk(0).volume().open(path), 0, older);
    cluster.run(2000);

    assertThatThrownBy(() -> cluster.ask(0, new FenceLog(LEASE, 0)))
        .hasMessageContaining("lost files");
  }

  @Test
  void aLostObjectIsFetchedAgainLongBeforeTheNextScrub() {
    DiskCluster cluster = withObject(3);
    cluster.disk(0).volume().delete("objects");
    cluster.run(5000);
    assertThat(cluster.files(0, "objects/")).hasSize(1);
  }

  @Test
  void oneLostObjectLeadsToTheOthers() {
    DiskCluster cluster = withObject(3);
    for (int i = 2; i <= 400; i++) {
      for (int disk = 0; disk < 3; disk++) {
        cluster.ask(disk, new PutObject(REGION, new ObjectName(1, i), bytes("rows"), null));
      }
    }

    cluster.disk(0).volume().delete("objects");
    cluster.run(8000);

    assertThat(cluster.files(0, "objects/")).hasSize(400);
  }

  @Test
  void aNodeWithALostObjectIsNotReady() {
    DiskCluster cluster = withObject(1);
    cluster.disk(0).volume().delete("objects");
    cluster.run(2000);
    assertThat(cluster.node(0).isReady()).isFalse();
  }

  @Test
  void aLostObjectIsNotConfirmedFromMemory() {
    DiskCluster cluster = withObject(1);
    cluster.disk(0).volume().delete("objects");
    cluster.ask(0, new PutObject(REGION, NAME, bytes("rows"), null));
    assertThat(cluster.files(0, "objects/")).hasSize(1);

    cluster.disk(0).volume().delete("objects");
    assertThatThrownBy(
            () -> cluster.ask(0, new CopyObjects(REGION, List.of(NAME), List.of(), null)))
        .hasMessageContaining("lacks");
  }

  @Test
  void aWitnessOnAnEmptyDiskKnowsOfVoidPactsBeforeItIsReady() {
    DiskCluster cluster = withObject(3);
    cluster.ask(0, new WitnessPact(-7, true, null));
    cluster.ask(1, new WitnessPact(-7, true, null));
    cluster.restartWith(0, new SimulatedVolume());
    cluster.awaitCaughtUp(0);
    cluster.disk(0).losePower();
    cluster.disk(1).kill();
    cluster.disk(2).kill();
    cluster.restart(0);
    assertThat(cluster.ask(0, new WitnessPact(-7, false, null)).isVoid()).isTrue();
    assertThat(cluster.ask(0, new WitnessPact(9, false, null)).isVoid()).isFalse();
  }

  @Test
  void aLoneCoordinatorIsShownItsLastStampAfterAPowerLoss() {
    DiskCluster cluster = new DiskCluster(1, 1);
    var stamp = new CatalogStamp(-3, 42);
    cluster.coordinator.stampGiven = stamp;
    cluster.run(3000);
    cluster.disk(0).losePower();
    cluster.coordinator.stampGiven = null;
    cluster.coordinator.stampShown = null;
    cluster.restart(0);
    cluster.run(100);
    assertThat(cluster.coordinator.stampShown).isEqualTo(stamp);
  }

  /** The first scrub is over by the time it returns. */
  private static DiskCluster withObject(int disks) {
    DiskCluster cluster = new DiskCluster(1, disks);
    var placement = disks == 1 ? cluster.place(REGION, 0) : cluster.place(REGION, 0, 1, 2);
    cluster.world.await(cluster.objects.put(placement, REGION, NAME, bytes("rows")));
    cluster.run(3000);
    cluster.awaitCaughtUp(0);
    return cluster;
  }

  private static void inflict(Loss loss, DiskCluster cluster) throws IOException {
    Volume volume = cluster.disk(0).volume();
    String path = cluster.files(0, "log/").getFirst();
    byte[] contents = cluster.contents(0, path);
    switch (loss) {
      case DELETED -> volume.delete("log");
      case CUT_SHORT -> volume.open(path).truncate(0);
      case REPLACED_BY_A_COPY -> FileBytes.write(volume.create(path), 0, contents);
    }
  }
}
