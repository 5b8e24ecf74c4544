package io.tallow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.coordinator.state.Region;
import io.tallow.coordinator.state.Table;
import io.tallow.model.batch.RowBatchReader;
import io.tallow.simulation.TextClient.Answer;
import io.tallow.wire.AdminRequest;
import io.tallow.wire.Role;
import io.tallow.wire.StorageRequest;
import io.tallow.wire.simulated.Machine;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A block refuses before its commit or not at all, and no earlier write passes it (S6, S19). */
final class BlockCommitTest {
  private static final String DATABASE = "south";
  private static final String COLUMNS =
      " (time TIMESTAMP, farm TEXT, n BIGINT, PRIMARY KEY (farm, time))";
  private static final String VIEW =
      "CREATE MATERIALIZED VIEW v AS SELECT date_bin(INTERVAL '1 second', time) AS time, sum(n) FROM t GROUP BY 1";
  private static final String SWAP = "ALTER TABLE t RENAME TO old; ALTER TABLE spare RENAME TO t";
  private static final long FULL = 250 << 10;

  private final Stage stage = new Stage(1, Duration.ofSeconds(2));
  private final TextClient client = new TextClient(stage.world, stage.cluster);

  @BeforeEach
  void createTables() {
    stage.stopLoad();
    run("CREATE DATABASE south WITH (regions = 4)");
    run("CREATE TABLE t" + COLUMNS);
    run("CREATE TABLE spare" + COLUMNS);
    run("CREATE TABLE assets (k TEXT PRIMARY KEY, n BIGINT)");
  }

  @Test
  void aWriteBeforeTheCommitIsAConflictAndIsKept() {
    write("t,farm=a n=1i 1");
    var block = stoppedAt("commit", "ALTER TABLE t ALTER n TYPE FLOAT8; UPDATE t SET n = n / 10");
    write("t,farm=a n=500i 1");
    stage.hold("commit", false);
    assertThat(stage.await(block).error()).contains("serialize");
    assertThat(run("SELECT n FROM t")).hasToString("[[500]]");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"1, 'x')", "1, NULL) ON CONFLICT DO NOTHING", "1, NULL); UPDATE t SET n = 2"})
  void aRowThatExpiresBeforeTheCommitFailsItsBlock(String rest) {
    run("ALTER DATABASE south SET (undrop_window = 'none')");
    run("ALTER TABLE t SET (ttl = '1 minute')");
    run(VIEW);
    stoppedAt(
        "plan",
        "ALTER TABLE t ADD note TEXT; INSERT INTO t VALUES (now() - INTERVAL '55 seconds', 'a', "
            + rest);
    long id = stage.running("block").id();
    for (int second = 0; second < 30; second++) {
      write("t,farm=a n=1i");
      stage.world.runFor(Duration.ofSeconds(1));
    }
    stage.hold("plan", false);
    stage.settle();
    assertThat(stage.ledger().result(id).failure().message()).contains("expired before the commit");
    assertThat(run("SELECT * FROM t")).hasSize(30).allMatch(row -> row.size() == 3);
  }

  @Test
  void aSealedRowFailsNoBlockThatChangesNothingInItsView() {
    run("ALTER DATABASE south SET (undrop_window = 'none')");
    run("ALTER TABLE t SET (ttl = '1 minute')");
    run(VIEW);
    run("INSERT INTO t VALUES (now() - INTERVAL '55 seconds', 'a', 1), (now(), 'a', 7)");
    stoppedAt("plan", "ALTER TABLE t ADD m BIGINT; UPDATE t SET m = n");
    long id = stage.running("block").id();
    for (int second = 0; second < 30; second++) {
      write("t,farm=a n=1i");
      stage.world.runFor(Duration.ofSeconds(1));
    }
    stage.hold("plan", false);
    stage.settle();
    assertThat(stage.ledger().result(id).failure()).isNull();
    assertThat(run("SELECT m FROM t WHERE m IS NOT NULL")).hasToString("[[7]]");
  }

  @Test
  void aLargeBlockReachesEachOwnerInSmallRequests() {
    List<StorageRequest.Write> writes = watchBlocksWrites();
    run(
        "INSERT INTO assets SELECT i, 1 FROM generate_series(1, 200000) i; INSERT INTO assets SELECT i, 2 FROM generate_series(1, 1000) i");
    assertThat(run("SELECT count(*), sum(n)::bigint FROM assets"))
        .hasToString("[[200000, 201000]]");
    assertThat(writes)
        .extracting(write ->
            write.batches().stream()
                .mapToLong(batch -> RowBatchReader.weightOf(batch.rows()))
                .sum())
        .isNotEmpty()
        .allMatch(weight -> weight < 5 << 20);
  }

  @Test
  void aLateCopyOfABlocksRowsDoesNotPassTheNextBlocksHold() {
    List<StorageRequest.Write> writes = watchBlocksWrites();
    run("BEGIN; INSERT INTO assets VALUES ('a', 1); COMMIT");
    run("INSERT INTO assets VALUES ('a', 2)");
    StorageRequest.Write late = writes.getFirst();
    Machine owner =
        stage.owner(stage.state().regions().get(late.batches().getFirst().target().regionId()));
    var next = client.sql(DATABASE, "BEGIN; INSERT INTO assets VALUES ('b', 3); COMMIT");
    while (!next.isDone()) {
      stage.cluster.onAnyGateway(
          router -> router.call(owner.address(), late, Duration.ofSeconds(1)));
      stage.world.runFor(Duration.ofMillis(1));
    }
    assertThat(run("SELECT n FROM assets ORDER BY k")).hasToString("[[2], [3]]");
  }

  @Test
  void aBlockOnFullDisksIsRefusedAndItsTableServes() {
    leaveFree(FULL);
    stage.world.runFor(Duration.ofSeconds(3));
    assertThat(client.decide(DATABASE, "BEGIN; INSERT INTO assets VALUES ('a', 1); COMMIT").error())
        .contains("disks are full");
    assertThat(run("SELECT k FROM assets")).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"DROP TABLE assets PURGE", "DROP DATABASE south"})
  void aBlockWhoseDisksFillAfterItsCommitHoldsUpNoDrop(String drop) {
    long block = stuckAt("block", "store_rows", "BEGIN; UPDATE assets SET n = 2; COMMIT");
    client.sql(DATABASE, "ALTER DATABASE south SET (undrop_window = 'none')");
    stage.world.runFor(Duration.ofSeconds(1));
    run("DROP TABLE spare PURGE");
    assertThat(stage.ledger().result(block)).isNull();
    run(drop);
    stage.until("the block ends", () -> stage.ledger().result(block) != null);
  }

  @Test
  void aBlockIsStillWholeIfTheDropThatOvertookItIsCancelled() {
    stuckAt(
        "block", "store_rows", "ALTER TABLE assets ADD m BIGINT; UPDATE assets SET n = 2, m = 3");
    stage.hold("commit", true);
    client.sql(DATABASE, "DROP TABLE assets PURGE");
    stage.until("the drop has begun", () -> stage.isAt("drop_table", "commit"));
    stage.killForAWhile(stage.leader(), Duration.ofSeconds(1));
    stage.await(stage.ask(new AdminRequest.CancelProcedure(stage.running("drop_table").id())));
    stage.until("the drop has ended", () -> stage.running("drop_table") == null);
    assertThat(stage.await(client.sql(DATABASE, "SELECT * FROM assets")).succeeded()).isFalse();
    leaveFree(1L << 40);
    assertThat(run("SELECT n, m FROM assets")).hasToString("[[2, 3]]");
  }

  @Test
  void anUpdateWhoseDisksFillAfterItsCommitHoldsUpNoDrop() {
    long update = stuckAt("correct_rows", "publish", "UPDATE assets SET n = 2");
    run("DROP TABLE assets PURGE");
    stage.until("the update ends", () -> stage.ledger().result(update) != null);
  }

  @Test
  void anUpdateRollsBackOnFullDisks() {
    run("INSERT INTO assets VALUES ('a', 1)");
    stage.hold("commit", true);
    client.sql(DATABASE, "UPDATE assets SET n = 2");
    stage.until("it is staged", () -> stage.isAt("correct_rows", "commit"));
    leaveFree(1);
    stage.world.runFor(Duration.ofSeconds(3));
    stage.await(stage.ask(new AdminRequest.CancelProcedure(stage.running("correct_rows").id())));
    stage.hold("commit", false);
    stage.until("it has rolled back", () -> stage.running("correct_rows") == null);
    leaveFree(1L << 40);
    stage.world.runFor(Duration.ofSeconds(3));
    run("UPDATE assets SET n = n + 10");
    assertThat(run("SELECT n FROM assets")).hasToString("[[11]]");
  }

  /** The owners hear of the commit only once the disks know that they are full. */
  private long stuckAt(String type, String step, String statements) {
    run("INSERT INTO assets VALUES ('a', 1)");
    CompletableFuture<?> answer = client.sql(DATABASE, statements);
    stage.atCommit(
        () -> stage.isAt(type, step),
        () -> {
          leaveFree(1);
          for (Machine owner : stage.cluster.machines(Role.STORAGE)) {
            owner.pause();
            stage.world.schedule(Duration.ofMillis(1500), owner::resume);
          }
        });
    stage.await(answer);
    assertThat(stage.isAt(type, step)).isTrue();
    return stage.running(type).id();
  }

  private void leaveFree(long bytes) {
    stage.cluster.machines(Role.DISK).forEach(disk -> disk.volume().setFreeBytes(bytes));
  }

  @Test
  void aHeldRollbackHoldsNoTable() {
    stoppedAt("await_marks", "ALTER TABLE assets ALTER n SET NOT NULL");
    run("INSERT INTO assets VALUES ('a', 1)");
    stage.hold("rollback", true);
    stage.hold("await_marks", false);
    stage.world.runFor(Duration.ofSeconds(1));
    assertThat(stage.await(client.sql(DATABASE, "SELECT k FROM assets")).error()).isEmpty();
  }

  @Test
  void aBlackoutThatOutlastsItsHoldDoesNotFailABlock() {
    String block = "ALTER TABLE assets ADD m BIGINT; INSERT INTO assets VALUES ('a', 1, 1)";
    List<Machine> struck = new ArrayList<>();
    stage.atCommit(
        () -> stage.isAt("block", "check_writes"),
        () -> {
          struck.addAll(stage.cluster.machines());
          struck.forEach(each -> stage.killForAWhile(each, Duration.ofSeconds(30)));
        });
    assertThat(client.decide(DATABASE, block).error()).isEmpty();
    assertThat(struck).isNotEmpty();
    assertThat(run("SELECT m FROM assets")).hasToString("[[1]]");
  }

  /** A lone coordinator keeps its term. */
  @Test
  void aPauseThatOutlastsItsHoldDoesNotFailABlock() {
    var host = new LoneHost(2);
    Stage lone = host.stage;
    host.run("CREATE TABLE assets (k TEXT PRIMARY KEY, n BIGINT)");
    lone.world.runFor(Duration.ofSeconds(30));
    String block = "ALTER TABLE assets ADD m BIGINT; INSERT INTO assets VALUES ('a', 1, 1)";
    List<Machine> paused = new ArrayList<>();
    lone.atCommit(
        () -> lone.isAt("block", "check_writes"),
        () -> {
          paused.addAll(lone.cluster.machines());
          paused.forEach(Machine::pause);
        });
    var _ = host.client.sql(DATABASE, block, "key", () -> CompletableFuture.completedFuture(null));
    lone.until("the pause", () -> !paused.isEmpty());
    lone.consensus.delayElection(Duration.ofMinutes(1));
    lone.world.runFor(Duration.ofSeconds(22));
    paused.forEach(Machine::resume);
    var repeat =
        host.client.untilDecided(() ->
            host.client.sql(DATABASE, block, "key", () -> CompletableFuture.completedFuture(null)));
    assertThat(repeat.error()).isEmpty();
    assertThat(host.rows("SELECT m FROM assets")).hasToString("[[1]]");
  }

  @Test
  void aSuspendedBlockHoldsNoTableAndThenComparesItsRowsAgain() {
    run("INSERT INTO assets VALUES ('a', 1)");
    stage.atCommit(
        () -> stage.isAt("block", "check_writes"),
        () -> stage.ask(new AdminRequest.SuspendProcedure(stage.running("block").id(), true)));
    var block = client.sql(DATABASE, "ALTER TABLE assets ADD m BIGINT; UPDATE assets SET m = n");
    stage.world.runFor(Duration.ofSeconds(1));
    assertThat(block).isNotDone();
    run("INSERT INTO assets VALUES ('a', 5)");
    stage.await(stage.ask(new AdminRequest.SuspendProcedure(stage.running("block").id(), false)));
    assertThat(stage.await(block).error()).contains("serialize");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "DROP TABLE t CASCADE",
        "ALTER TABLE t ADD m BIGINT; INSERT INTO t VALUES (now(), 'a', 1, 1)"
      })
  void aViewsNewTtlAndAChangeToItsTableBothEnd(String change) {
    for (int millis = 0; millis < 100; millis += 4) {
      run("DROP TABLE IF EXISTS t CASCADE");
      run("CREATE TABLE t" + COLUMNS);
      run(VIEW);
      var first = client.sql(DATABASE, change);
      stage.world.runFor(Duration.ofMillis(millis));
      var ttl = client.sql(DATABASE, "ALTER MATERIALIZED VIEW v SET (ttl = '9 days')");
      assertThat(List.of(stage.await(first), stage.await(ttl)))
          .allMatch(answer -> List.of(200, 404, 409).contains(answer.status()))
          .anyMatch(Answer::succeeded);
    }
    stage.settle();
  }

  @Test
  void aSwapIsAnsweredAfterTheWritesThatAreInTheLog() {
    List<Machine> disks = stage.cluster.machines(Role.DISK);
    disks.forEach(Machine::pause);
    stage.world.schedule(Duration.ofMillis(700), () -> disks.forEach(Machine::resume));
    var written = client.write(DATABASE, "t,farm=a n=1i 1");
    stage.world.runFor(Duration.ofMillis(50));
    run(SWAP);
    assertThat(written).isCompletedWithValueMatching(Answer::succeeded);
    assertThat(run("SELECT n FROM old")).hasSize(1);
  }

  @ParameterizedTest
  @CsvSource({
    SWAP + ", SELECT n FROM old",
    "ALTER TABLE t RENAME n TO m; ALTER TABLE t ADD n BIGINT, SELECT m FROM t"
  })
  void noPartOfAWriteReachesWhatWasRenamed(String swap, String copy) {
    Machine owner = stage.owner(regions("t").getFirst());
    List<Machine> gateways = stage.cluster.machines(Role.GATEWAY);
    var collector = new TextClient(stage.world, stage.cluster, gateways.getFirst());
    stage.await(collector.write(DATABASE, linesAt(0)));
    stage
        .world
        .links()
        .impair(gateways.getFirst().address(), owner.address(), Duration.ofMillis(200), 0);
    var written = collector.write(DATABASE, linesAt(1));
    stage.world.runFor(Duration.ofMillis(30));
    var migration = new TextClient(stage.world, stage.cluster, gateways.getLast());
    assertThat(stage.await(migration.sql(DATABASE, swap)).error()).isEmpty();
    int copied = stage.await(migration.sql(DATABASE, copy)).rows().size();
    assertThat(copied).isBetween(41, 79);
    assertThat(stage.await(written).status()).isEqualTo(503);
    assertThat(run(copy)).hasSize(copied);
  }

  private static String linesAt(long time) {
    return IntStream.range(0, 40)
        .mapToObj(farm -> "t,farm=f" + farm + " n=1i " + time)
        .collect(Collectors.joining("\n"));
  }

  private List<StorageRequest.Write> watchBlocksWrites() {
    List<StorageRequest.Write> writes = new ArrayList<>();
    stage
        .world
        .links()
        .observeWith((_, request, _, _) -> {
          if (request instanceof StorageRequest.Write write
              && write.batches().stream().anyMatch(batch -> batch.target().version() < 0)) {
            writes.add(write);
          }
        });
    return writes;
  }

  private CompletableFuture<Answer> stoppedAt(String step, String block) {
    stage.hold(step, true);
    CompletableFuture<Answer> answer = client.sql(DATABASE, block);
    stage.until("the block waits", () -> stage.isAt("block", step));
    return answer;
  }

  private Table table(String name) {
    var catalog = stage.state().catalog();
    return catalog.findTable(catalog.database(DATABASE).id(), name);
  }

  private List<Region> regions(String table) {
    return stage.state().regions().ofTable(table(table).id());
  }

  private void write(String lines) {
    assertThat(stage.await(client.write(DATABASE, lines)).error()).isEmpty();
  }

  private List<List<Object>> run(String statements) {
    Answer answer = client.decide(DATABASE, statements);
    assertThat(answer.error()).as(statements).isEmpty();
    return answer.rows().rows();
  }
}
