package io.tallow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

final class LostSnapshotTest {
  private static final String DATABASE = "south";

  @Test
  void aCorrectionWhoseSnapshotWentWithItsOwnerStartsAgain() {
    Stage stage = new Stage(1);
    stage.stopLoad();
    var client = new TextClient(stage.world, stage.cluster);
    client.decide(null, "CREATE DATABASE south WITH (regions = 1)");
    client.untilDecided(() -> client.write(DATABASE, "t,k=a v=1i 1\nt,k=b v=2i 1"));
    var catalog = stage.state().catalog();
    long table = catalog.findTable(catalog.database(DATABASE).id(), "t").id();
    var owner = stage.owner(stage.state().regions().ofTable(table).getFirst());
    stage.atCommit(() -> stage.running("correct_rows") != null, owner::kill);

    var update = client.sql(DATABASE, "UPDATE t SET v = v + 10 WHERE v = (SELECT max(v) FROM t)");

    stage.until("the statement ends", update::isDone);
    assertThat(owner.isRunning()).isFalse();
    assertThat(update.join().error()).isEmpty();
    assertThat(client.decide(DATABASE, "SELECT v FROM t ORDER BY v").rows().rows())
        .hasToString("[[1], [12]]");
  }
}
