package io.tallow.wire;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.wire.Operation.Restore;
import io.tallow.wire.Operation.RestoreAll;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A request that is repeated amid an upgrade must get one key from gateways of either release. */
class OperationKeysTest {
  @Test
  void theTextsAreThoseOfRelease060() {
    assertThat(
            List.<Operation>of(
                new Operation.MoveRegion(1, null),
                new Operation.SplitRegion(1),
                new Operation.Drain("n"),
                new Operation.Undrain("n"),
                new Operation.RemoveNode("n"),
                new Operation.ForceSeal(1),
                new Operation.Backup("d", "/f"),
                new Restore("d", "/f", null, 0, null, Archived.Wish.LATEST, true),
                new RestoreAll(List.of("d"), "/f", 2, null),
                new Operation.StartArchive("/f"),
                new Operation.StopArchive(),
                new Operation.HandOver(),
                new Operation.CancelHandOver(0),
                new Operation.ForgetHistory("/f", "h")))
        .map(Operation::keyText)
        .containsExactly(
            "MoveRegion[regionId=1, node=null]",
            "SplitRegion[regionId=1]",
            "Drain[nodeOrHost=n]",
            "Undrain[nodeOrHost=n]",
            "RemoveNode[node=n]",
            "ForceSeal[lease=1]",
            "Backup[database=d, folder=/f, incremental=false, keep=0]",
            "Restore[database=d, folder=/f, ttl=null, number=0, source=null,"
                + " wish=Wish[history=null, atMillis=null, beforeProcedure=0, leastRound=0], attach=true]",
            "RestoreAll[databases=[d], folder=/f, number=2, ttl=null, point=null, attach=false]",
            "StartArchive[folder=/f, keepMillis=1209600000]",
            "StopArchive[]",
            "HandOver[]",
            "CancelHandOver[number=0]",
            "ForgetHistory[folder=/f, history=h]");
  }

  /** The gateway looks the number up at each try, so a repeat can find another. */
  @Test
  void aCancellationIsOneRequestWhateverHandOverItFinds() {
    assertThat(new Operation.CancelHandOver(3).keyText())
        .isEqualTo(new Operation.CancelHandOver(0).keyText());
  }

  @Test
  @ExpectedToFail("0.6.0 binds the key to the number, and a key can match only one of the two")
  void aCancellationsTextIsAlsoThatOfRelease060() {
    assertThat(new Operation.CancelHandOver(3).keyText()).isEqualTo("CancelHandOver[number=3]");
  }

  @Test
  void aForcedCancellationIsAnotherRequest() {
    assertThat(new Operation.CancelHandOver(3, true).keyText())
        .isNotEqualTo(new Operation.CancelHandOver(3).keyText());
  }

  @Test
  @ExpectedToFail("0.5.1 and 0.6.0 differ, and a key can match only one of them")
  void aRestoresTextIsAlsoThatOfRelease051() {
    assertThat(new Restore("d", "/f", null).keyText())
        .isEqualTo("Restore[database=d, folder=/f, ttl=null, number=0, source=null]");
  }
}
