package io.tallow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.coordinator.procedures.ParkTable;
import io.tallow.coordinator.state.Region;
import io.tallow.wire.Role;
import io.tallow.wire.StorageRequest.RegionState;
import io.tallow.wire.StorageRequest.RegionStatus;
import io.tallow.wire.simulated.Machine;
import java.time.Duration;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A region cannot open, since the only copy of its objects is away. */
final class LostRegionTest {
  private static final String DATABASE = "south";
  private static final String CREATE =
      "CREATE TABLE t (time TIMESTAMP, k TEXT, v BIGINT, PRIMARY KEY (k, time))";
  private static final String INSERT = "INSERT INTO t (time, k, v) VALUES ('2020-01-01', 'a', 7)";

  private final Stage stage = new Stage(1, Duration.ofSeconds(1), cluster -> cluster.copies = 1);
  private final TextClient client = new TextClient(stage.world, stage.cluster);
  private Region region;
  private Machine disk;

  @BeforeEach
  void takeTheOnlyCopyAway() {
    stage.stopLoad();
    sql("DROP DATABASE " + Stage.DATABASE);
    sql("CREATE DATABASE south WITH (regions = 1)");
    sql(CREATE);
    sql(INSERT);
    stage.world.runFor(Duration.ofSeconds(10));
    restartTheOwnerWithoutTheCopy();
  }

  private void restartTheOwnerWithoutTheCopy() {
    region = stage.state().regionsOf(stage.state().catalog().database(DATABASE).id()).getFirst();
    disk = stage.world.machine(region.contents().disks().getFirst());
    // Its heir has copies, and its owner's log must be sealed while all disks are there.
    stage.cluster.machines(Role.STORAGE).forEach(Machine::kill);
    stage.until("the seal", () -> stage.state().leases().findLive(region.lease()) == null);
    stage.world.runFor(Duration.ofSeconds(5));
    disk.kill();
    stage.cluster.machines(Role.STORAGE).forEach(stage.cluster::bootIfDown);
    stage.until("a new owner", () -> stage.now(region).epoch() > region.epoch());
    stage.world.runFor(Duration.ofSeconds(2));
    assertThat(stage.now(region).tenure().confirmedAt()).isZero();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "DROP TABLE t; " + CREATE,
        "DROP TABLE t PURGE; " + CREATE,
        "DROP DATABASE south; CREATE DATABASE south; " + CREATE,
        "TRUNCATE t",
        "ALTER TABLE t RENAME TO lost; " + CREATE,
        "ALTER TABLE t ADD COLUMN w BIGINT; ALTER DATABASE south SET (max_future = '1 day'); TRUNCATE t",
        "DROP TABLE t; UNDROP TABLE t; DROP TABLE t; " + CREATE
      })
  void itsNameCanBeUsedAgain(String statements) {
    for (String statement : statements.split("; ", -1)) {
      sql(statement);
    }

    sql(INSERT);
    assertThat(sql("SELECT v FROM t")).isEqualTo("[[7]]");
    stage.world.runFor(Duration.ofSeconds(10));
    stage.until("it holds up no other parking", () -> stage.running(ParkTable.TYPE) == null);
  }

  @Test
  void itKeepsNoGatewayClosedThoughItsOwnersCoresAreFull() {
    stage.cluster.bootIfDown(disk);
    assertThat(sql("SELECT v FROM t")).isEqualTo("[[7]]");
    GatewayStartTest.crowdTheStorageNodes(stage);
    restartTheOwnerWithoutTheCopy();

    var opened = GatewayStartTest.restartAGateway(stage);
    stage.world.runFor(Duration.ofSeconds(2));

    assertThat(opened).isCompleted();
  }

  @Test
  void itOpensUnderTheChangesThatDidNotWait() {
    sql("ALTER TABLE t RENAME COLUMN v TO w");
    sql("DROP TABLE t");
    sql("UNDROP TABLE t");
    sql("ALTER TABLE t ADD COLUMN v BIGINT");

    stage.cluster.bootIfDown(disk);

    assertThat(sql("SELECT w, v FROM t")).isEqualTo("[[7, null]]");
    stage.settle();
  }

  @Test
  void itIsKeptForUndropOnceItOpens() {
    sql("DROP TABLE t");

    stage.cluster.bootIfDown(disk);
    stage.settle();

    sql("UNDROP TABLE t");
    assertThat(sql("SELECT v FROM t")).isEqualTo("[[7]]");
  }

  /** S7. */
  @ParameterizedTest(name = "{0} epochs and {1} changes old")
  @CsvSource({"1, 0", "0, 1000000"})
  void aReportOfEarlierOrdersDoesNotCount(long epochs, long changes) {
    stage.world.runFor(Duration.ofSeconds(10));
    stage.cluster.distortConfirmations(status ->
        new RegionStatus(
            status.regionId(),
            status.epoch() - epochs,
            Math.max(1, status.index() - changes),
            RegionState.OPENING,
            status.endEntry()));

    client.sql(DATABASE, "DROP TABLE t");
    stage.world.runFor(Duration.ofSeconds(20));

    assertThat(stage.isAt("drop_table", "await_marks")).isTrue();
    stage.cluster.distortConfirmations(UnaryOperator.identity());
    stage.until("the drop", () -> stage.running("drop_table") == null);
  }

  private String sql(String statement) {
    TextClient.Answer answer = client.decide(DATABASE, statement);
    assertThat(answer.error()).as(statement).isEmpty();
    return answer.rows().rows().toString();
  }
}
