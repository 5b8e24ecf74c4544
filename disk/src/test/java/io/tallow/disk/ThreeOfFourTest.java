package io.tallow.disk;

import static io.tallow.disk.DiskCluster.append;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tallow.wire.simulated.SimulatedVolume;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Rules S10, S12 and S13 for a segment of four replicas with a quorum of three. */
class ThreeOfFourTest {
  private final DiskCluster cluster = new DiskCluster(2, 4);
  private LogWriter writer;

  @BeforeEach
  void openASegmentThatCannotRoll() {
    cluster.coordinator.copies = 4;
    writer = cluster.openWriter();
    cluster.write(writer, "a");
    cluster.feedThirdReplica();
    cluster.cut(cluster.writerMachine, cluster.coordinatorMachine);
  }

  @Test
  void twoReplicasConfirmAQueryButAcknowledgeNoWrite() {
    cluster.disk(0).pause();
    cluster.disk(1).pause();
    CompletableFuture<Long> appended = append(writer, "b");
    cluster.world.await(writer.confirmOpen());
    cluster.run(2000);
    assertThat(appended).isNotDone();

    cluster.disk(1).resume();
    assertThat(cluster.world.await(appended)).isEqualTo(1);
  }

  @ParameterizedTest
  @CsvSource({"0, 1", "1, 2", "2, 0", "3, 0", "0, 3"})
  void sealsAfterABlackoutWithOneReplicaAbsentAndOneEmptied(int absent, int emptied) {
    cluster.cut(cluster.writerMachine, cluster.disk(3));
    cluster.write(writer, "b");
    cluster.writerMachine.losePower();
    IntStream.range(0, 4).forEach(disk -> cluster.disk(disk).losePower());
    cluster.disk(emptied).replaceVolume(new SimulatedVolume());
    IntStream.range(0, 4).filter(disk -> disk != absent).forEach(cluster::restart);

    assertThat(cluster.sealAndReplay()).containsExactly("a", "b");
  }

  @Test
  void twoFencedReplicasAreTooFewSinceTheOthersCouldConfirmAQuery() {
    cluster.disk(0).pause();
    cluster.disk(1).pause();
    assertThatThrownBy(cluster::sealAndReplay).hasMessageContaining("too few disk nodes");
  }

  @Test
  void twoEmptyReplicasWaitForBothSurvivors() {
    cluster.cut(cluster.writerMachine, cluster.disk(3));
    cluster.write(writer, "b");
    cluster.writerMachine.kill();
    cluster.disk(2).pause();
    for (int destroyed = 0; destroyed < 2; destroyed++) {
      cluster.restartWith(destroyed, new SimulatedVolume());
      cluster.run(100);
      cluster.restart(destroyed);
    }
    assertThatThrownBy(cluster::sealAndReplay).hasMessageContaining("no answer from [disk-2]");

    cluster.disk(2).resume();
    assertThat(cluster.sealAndReplay()).containsExactly("a", "b");
  }

  @Test
  void aSealedTailOutlivesTwoDisks() {
    cluster.cut(cluster.writerMachine, cluster.disk(2));
    cluster.cut(cluster.writerMachine, cluster.disk(3));
    append(writer, "b");
    cluster.run(500);
    cluster.writerMachine.kill();
    cluster.disk(3).kill();

    cluster.world.await(cluster.startSeal());
    cluster.disk(0).kill();
    cluster.disk(1).kill();
    assertThat(cluster.replay()).containsExactly("a", "b");
  }

  @Test
  void aDamagedEntryThatThreeRestartedReplicasLackIsLeftOut() {
    IntStream.range(1, 4).forEach(disk -> cluster.cut(cluster.writerMachine, cluster.disk(disk)));
    append(writer, "never acknowledged");
    cluster.run(500);
    cluster.writerMachine.kill();
    cluster.damage(0, "never acknowledged");
    assertThatThrownBy(() -> cluster.replay(DiskCluster.REGION, DiskCluster.EPOCH, 1, 2));
    IntStream.range(1, 4).forEach(cluster::restart);

    assertThat(cluster.sealAndReplay()).containsExactly("a");
  }
}
