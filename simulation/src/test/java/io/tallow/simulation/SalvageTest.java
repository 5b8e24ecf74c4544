package io.tallow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.wire.AdminRequest;
import io.tallow.wire.Operation;
import io.tallow.wire.Role;
import io.tallow.wire.simulated.Machine;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A lone coordinator goes on from an older folder, while the other nodes keep running. */
final class SalvageTest {
  private static final String DATABASE = "south";

  private final Stage stage =
      new Stage(1, Duration.ofSeconds(2), SimulatedCluster::keepOneCoordinator);
  private final TextClient client = new TextClient(stage.world, stage.cluster);
  private final Machine coordinator = stage.leader();
  private final Runnable loseLaterEntries;

  SalvageTest() {
    stage.stopLoad();
    client.decide(null, "CREATE DATABASE south WITH (regions = 1)");
    sql("CREATE TABLE young (id SERIAL PRIMARY KEY, name TEXT)");
    write("t v=1i 1");
    stage.world.runFor(Duration.ofSeconds(5));
    loseLaterEntries = stage.consensus.rollBackLater();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void rowsAreFoundOnDisksThatTheFolderDoesNotKnow(boolean restarted) throws IOException {
    List<Machine> known = stage.cluster.machines(Role.DISK);
    for (int host = 5; host <= 8; host++) {
      stage.cluster.addDisk("disk-" + host, "host-" + host);
    }
    stage.world.runFor(Duration.ofSeconds(5));
    for (Machine disk : known) {
      assertThat(stage.run(new Operation.Drain(disk.address().host())).failure()).isNull();
    }
    write("t v=2i 2");
    sql("INSERT INTO young (name) VALUES ('a')");
    stage.world.runFor(Duration.ofSeconds(45));
    for (Machine disk : stage.cluster.machines(Role.DISK)) {
      if (restarted && !known.contains(disk)) {
        stage.killForAWhile(disk, Duration.ofSeconds(3));
      }
    }

    acceptTheLoss();
    stage.world.runFor(Duration.ofSeconds(15));

    assertThat(sql("SELECT name FROM young")).isEqualTo("[[a]]");
    assertThat(sql("SELECT count(*) FROM t")).isEqualTo("[[2]]");
  }

  @Test
  void anOwnerUnderLostOrdersAcknowledgesNothingWhileADiskIsAwaited() throws IOException {
    moveTheRegionAndWrite();
    stage.world.machine("disk-4").kill();

    acceptTheLoss();
    stage.world.runFor(Duration.ofSeconds(5));
    assertThat(stage.await(client.write(DATABASE, "t v=3i 3")).status()).isEqualTo(503);

    stage.world.runFor(Duration.ofSeconds(40));
    write("t v=3i 3");
    assertThat(sql("SELECT v FROM t WHERE v = 3")).isEqualTo("[[3]]");
  }

  @Test
  void aWriteIsSafeOnceAllRegionsAreListedAsOpen() throws IOException {
    moveTheRegionAndWrite();

    acceptTheLoss();
    long deadline = stage.world.nanoTime() + Stage.LIMIT.toNanos();
    while (!stage.await(stage.ask(new AdminRequest.ListRegions(null))).regions().stream()
        .allMatch(region -> region.state().equals("open"))) {
      assertThat(stage.world.nanoTime()).isLessThan(deadline);
      stage.world.runFor(Duration.ofMillis(10));
    }
    assertThat(stage.await(client.write(DATABASE, "t v=3i 3")).error()).isEmpty();

    stage.world.runFor(Duration.ofSeconds(15));
    assertThat(sql("SELECT v FROM t WHERE v = 3")).isEqualTo("[[3]]");
  }

  @Test
  void aSerialColumnGoesOnAfterRowsThatAreUndropped() throws IOException {
    // The values that follow those of a reload after the loss.
    sql("INSERT INTO young (id, name) VALUES (268435457, 'a'), (268435458, 'b')");
    stage.world.runFor(Duration.ofSeconds(5));
    acceptTheLoss();
    stage.world.runFor(Duration.ofSeconds(15));

    sql("TRUNCATE young");
    sql("INSERT INTO young (name) VALUES ('reloaded')");
    assertThat(sql("SELECT id FROM young")).isEqualTo("[[268435456]]");
    sql("TRUNCATE young");
    sql("UNDROP TABLE young AS reloaded");
    sql("UNDROP TABLE young");
    sql("INSERT INTO young (name) VALUES ('c')");

    assertThat(sql("SELECT name FROM young ORDER BY id")).isEqualTo("[[a], [b], [c]]");
  }

  @Test
  @ExpectedToFail(
      value = "only the lost catalog knew the value",
      withExceptions = AssertionError.class)
  void aDeletedRowsSerialValueBeyondTheGapIsNotUsedAgain() throws IOException {
    sql("INSERT INTO young (id, name) VALUES (268435455, 'last in the gap')");
    String given = sql("INSERT INTO young (name) VALUES ('gone') RETURNING id");
    sql("DELETE FROM young WHERE id > 0");
    stage.world.runFor(Duration.ofSeconds(5));
    acceptTheLoss();
    stage.world.runFor(Duration.ofSeconds(15));

    assertThat(sql("INSERT INTO young (name) VALUES ('new') RETURNING id")).isNotEqualTo(given);
  }

  private void moveTheRegionAndWrite() {
    var catalog = stage.state().catalog();
    long table = catalog.findTable(catalog.database(DATABASE).id(), "t").id();
    long region = stage.state().regions().ofTable(table).getFirst().id();
    assertThat(stage.run(new Operation.MoveRegion(region, null)).failure()).isNull();
    write("t v=2i 2");
    stage.world.runFor(Duration.ofSeconds(5));
  }

  private void acceptTheLoss() throws IOException {
    stage.acceptLoss(coordinator, loseLaterEntries);
  }

  private void write(String line) {
    assertThat(client.untilDecided(() -> client.write(DATABASE, line)).error()).isEmpty();
  }

  private String sql(String statement) {
    var answer = client.decide(DATABASE, statement);
    assertThat(answer.error()).isEmpty();
    return answer.rows().rows().toString();
  }
}
