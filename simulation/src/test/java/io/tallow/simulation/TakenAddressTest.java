package io.tallow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.wire.Operation;
import io.tallow.wire.Role;
import io.tallow.wire.simulated.Machine;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A node with another name starts at the address of one that is gone. */
class TakenAddressTest {
  @ParameterizedTest
  @CsvSource({"disk-3, DISK", "disk-3, STORAGE", "storage-3, STORAGE", "storage-3, DISK"})
  void theFormerNodeIsDownAndTheNewOneIsLeftInPeace(String former, Role role) {
    Stage stage = new Stage(1);
    stage.cluster.replaceNode(stage.world.machine(former), "new", role, "host-9");
    stage.world.runFor(Duration.ofSeconds(3));
    long lease = stage.state().node("new").lease();
    stage.world.runFor(Duration.ofSeconds(10));

    assertThat(stage.report(former).state()).isEqualTo("down");
    assertThat(stage.state().node("new").lease()).isEqualTo(lease);
    assertThat(stage.state().nodes())
        .extracting(node -> node.identity().address())
        .doesNotHaveDuplicates();
    assertThat(stage.run(new Operation.RemoveNode(former)).failure()).isNull();
    stage.until("the new node is up", () -> stage.report("new").state().equals("up"));
    stage.settle();
  }

  @Test
  void aSecondProcessGetsANodesNameOnlyOnceThatNodeIsGone() {
    Stage stage = new Stage(1);
    Machine clone = stage.world.machine("clone");
    long lease = stage.state().node("storage-3").lease();
    stage.cluster.replaceNode(clone, "storage-3", Role.STORAGE, "host-9");
    stage.world.runFor(Duration.ofSeconds(10));
    assertThat(stage.state().node("storage-3").lease()).isEqualTo(lease);

    stage.cluster.destroy(stage.world.machine("storage-3"));
    stage.until(
        "it joins",
        () -> stage.state().node("storage-3").identity().address().equals(clone.address()));
    stage.settle();
  }

  @Test
  void aNewLeaderGivesNoNameAwayBeforeItHasAskedItsHolder() {
    Stage stage = new Stage(1);
    stage.stopLoad();
    Machine holder = stage.world.machine("disk-3");
    stage.cluster.replaceNode(stage.world.machine("clone"), "disk-3", Role.DISK, "host-9");
    for (int election = 0; election < 10; election++) {
      stage.world.runFor(Duration.ofSeconds(3));
      stage.killForAWhile(stage.leader(), Duration.ofSeconds(1));
      holder.pause();
      stage.world.runFor(Duration.ofMillis(400));
      holder.resume();
    }
    stage.world.runFor(Duration.ofSeconds(3));

    assertThat(stage.state().node("disk-3").identity().address()).isEqualTo(holder.address());
  }

  @ParameterizedTest
  @ValueSource(ints = {300, 5000})
  void theOnlyCopyKeepsItsNameThroughAStallAndAnElection(int millisSideBySide) {
    Stage stage = new Stage(1, null, cluster -> cluster.copies = 1);
    stage.stopLoad();
    String name = stage.region().contents().disks().getFirst();
    Machine holder = stage.world.machine(name);
    stage.cluster.replaceNode(stage.world.machine("clone"), name, Role.DISK, "host-9");
    stage.world.runFor(Duration.ofMillis(millisSideBySide));

    holder.pause();
    stage.killForAWhile(stage.leader(), Duration.ofSeconds(1));
    stage.world.runFor(Duration.ofSeconds(10));
    holder.resume();

    assertThat(stage.state().node(name).identity().address()).isEqualTo(holder.address());
    stage.awaitService();
  }

  @Test
  void aNodeThatRestartsUnderAnotherLabelIsNeverTakenForOneOfItsOldHost() {
    Stage stage = new Stage(1);
    stage.stopLoad();
    for (int i = 0; i < 20; i++) {
      String host = "label-" + i;
      long before = stage.state().node("disk-3").identity().bootId();
      stage.cluster.replaceNode(stage.world.machine("disk-3"), "disk-3", Role.DISK, host);
      stage.until("it joins", () -> stage.state().node("disk-3").identity().bootId() != before);
      stage.world.runFor(Duration.ofSeconds(1));
      assertThat(stage.state().node("disk-3").identity().host()).isEqualTo(host);
    }
  }
}
