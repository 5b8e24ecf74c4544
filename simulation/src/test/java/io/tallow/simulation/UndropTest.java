package io.tallow.simulation;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.client.Rows;
import io.tallow.coordinator.procedures.ParkTable;
import io.tallow.coordinator.procedures.Task;
import io.tallow.coordinator.state.Region;
import io.tallow.model.SchemaChange;
import io.tallow.procedure.Procedure;
import io.tallow.simulation.EveryStepTest.Fault;
import io.tallow.simulation.TextClient.Answer;
import io.tallow.wire.Operation;
import io.tallow.wire.Role;
import io.tallow.wire.simulated.Machine;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Dropped and truncated tables come back whole, or not at all once they are purged. */
final class UndropTest {
  private static final String DATABASE = "south";
  private static final Duration DOWN_TIME = Duration.ofSeconds(4);

  /** A table of 200 rows, half of them only in the log. */
  private static final class Scene {
    final Stage stage;
    final TextClient client;

    Scene(long seed) {
      stage = new Stage(seed);
      client = new TextClient(stage.world, stage.cluster);
      run("CREATE DATABASE south WITH (regions = 4)");
      write(0, 100);
      stage.run(new Operation.MoveRegion(regions().getFirst().id(), null));
      stage.run(new Operation.SplitRegion(regions().getLast().id()));
      write(100, 200);
    }

    List<Region> regions() {
      return stage.state().regionsOf(stage.state().catalog().database(DATABASE).id());
    }

    static String lines(int from, int to) {
      return IntStream.range(from, to)
          .mapToObj(n -> "t,farm=f%d n=%di %2$d".formatted(n % 16, n))
          .collect(joining("\n"));
    }

    void write(int from, int to) {
      assertThat(client.untilDecided(() -> client.write(DATABASE, lines(from, to))).error())
          .isEmpty();
    }

    void run(String statement) {
      assertThat(client.decide(DATABASE, statement).error()).as(statement).isEmpty();
    }

    /** The rows as text, or else the error. */
    String ask(String statement) {
      Answer answer = client.decide(DATABASE, statement);
      return answer.error().isEmpty() ? answer.rows().rows().toString() : answer.error();
    }

    void expect(String table, int from, int to) {
      assertThat(ask("SELECT count(DISTINCT n), min(n), max(n) FROM " + table))
          .isEqualTo("[[%d, %d, %d]]".formatted(to - from, from, to - 1));
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"DROP TABLE t", "TRUNCATE t"})
  void everyRowComesBackDespiteAFaultAfterAnyEntry(String mistake) {
    Stream.of(Fault.values())
        .parallel()
        .forEach(fault -> {
          int entries = 0;
          while (strikeAfter(entries, mistake, fault)) {
            entries++;
          }
          assertThat(entries).as("entries struck by %s", fault).isGreaterThan(3);
        });
  }

  /** Returns false if the table was back before that many entries. */
  private static boolean strikeAfter(int entries, String mistake, Fault fault) {
    Scene scene = new Scene(entries);
    Stage stage = scene.stage;
    int[] seen = {0};
    Supplier<Procedure<Task>> running =
        () ->
            Stream.of("undrop_table", ParkTable.TYPE)
                .map(stage::running)
                .filter(Objects::nonNull)
                .findFirst()
                .orElse(null);
    stage.atCommit(
        () -> running.get() != null && seen[0]++ == entries,
        () -> EveryStepTest.strike(stage, fault, running.get().id()));
    scene.run(mistake);
    String outcome = scene.ask("UNDROP TABLE t");
    if (!outcome.equals("[]")) {
      assertThat(fault).as("%s after %d entries", outcome, entries).isEqualTo(Fault.CANCEL);
      scene.run("UNDROP TABLE t");
    }
    scene.expect("t", 0, 200);
    scene.write(200, 300);
    stage.world.runFor(DOWN_TIME);
    stage.settle();
    scene.expect("t", 0, 300);
    assertThat(scene.ask("SELECT * FROM system.dropped_tables")).isEqualTo("[]");
    return seen[0] > entries;
  }

  @Test
  void aWriteThatRacesTheUndoingOfATruncationIsNeverLost() {
    Set<Boolean> outcomes = new HashSet<>();
    for (int delay = 0; delay < 24; delay++) {
      Scene scene = new Scene(delay);
      scene.run("TRUNCATE t");
      scene.stage.settle();
      CompletableFuture<Answer> undone = scene.client.sql(DATABASE, "UNDROP TABLE t");
      scene.stage.world.runFor(Duration.ofNanos(300_000L * delay * delay));
      scene.write(200, 216);

      boolean back = scene.stage.await(undone).status() == 200;
      scene.expect("t", back ? 0 : 200, 216);
      scene.stage.settle();
      if (!back) {
        assertThat(undone.join().error()).contains("has new rows");
        scene.run("UNDROP TABLE t AS old");
        scene.expect("old", 0, 200);
      }
      outcomes.add(back);
    }
    assertThat(outcomes).hasSize(2);
  }

  @Test
  void aWriteThatRacesADropIsAcknowledgedOnlyIfAllOfItComesBack() {
    Scene scene = new Scene(8);
    scene.stage.stopLoad();
    scene.run("ALTER DATABASE south SET (auto_create = false)");
    Map<Integer, CompletableFuture<Answer>> writes = new TreeMap<>();
    for (int round = 0; round < 20; round++) {
      CompletableFuture<Answer> dropped = scene.client.sql(DATABASE, "DROP TABLE t");
      while (!dropped.isDone()) {
        int from = 1600 + 16 * writes.size();
        writes.put(from, scene.client.write(DATABASE, Scene.lines(from, from + 16)));
        scene.stage.world.runFor(Duration.ofMillis(1));
      }
      scene.run("UNDROP TABLE t");
    }
    List<Integer> acknowledged =
        writes.keySet().stream()
            .filter(from -> scene.stage.await(writes.get(from)).status() / 100 == 2)
            .toList();

    Rows whole =
        scene
            .client
            .decide(DATABASE, "SELECT min(n) FROM t GROUP BY n / 16 HAVING count(*) = 16")
            .rows();
    assertThat(IntStream.range(0, whole.size()).mapToObj(row -> (int) whole.integer(row, 0)))
        .containsAll(acknowledged);
    assertThat(acknowledged).isNotEmpty();
  }

  /** A lagging gateway's query makes the old regions ask for the table's version. */
  @ParameterizedTest
  @ValueSource(strings = {"DROP COLUMN n", "SET (ttl = '1 hour'); SET (ttl = 'none')"})
  void keptRowsIgnoreChangesToTheEmptiedTable(String changes) {
    for (int delay = 0; delay < 250; delay += 50) {
      Scene scene = new Scene(delay);
      Stage stage = scene.stage;
      stage.stopLoad();
      stage.world.runFor(Duration.ofMillis(1000 + delay));
      List<Machine> gateways = stage.cluster.machines(Role.GATEWAY);
      TextClient current = new TextClient(stage.world, stage.cluster, gateways.getFirst());
      TextClient lagging = new TextClient(stage.world, stage.cluster, gateways.getLast());
      stage.world.links().allowRelays(false);
      for (Machine coordinator : stage.cluster.machines(Role.COORDINATOR)) {
        stage.world.links().cut(coordinator.address(), gateways.getLast().address());
      }

      assertThat(stage.await(current.sql(DATABASE, "TRUNCATE t")).error()).isEmpty();
      for (String change : changes.split(";", -1)) {
        assertThat(stage.await(current.sql(DATABASE, "ALTER TABLE t " + change)).error()).isEmpty();
      }
      stage.await(lagging.sql(DATABASE, "SELECT * FROM t"));
      stage.world.links().heal();
      stage.settle();

      scene.run("UNDROP TABLE t AS old");
      scene.expect("old", 0, 200);
    }
  }

  @Test
  void keptRowsOutliveTheirOwnersAndADisk() {
    Scene scene = new Scene(1);
    Stage stage = scene.stage;
    String disk = scene.regions().getFirst().contents().disks().getFirst();
    scene.run("DROP TABLE t");
    scene.write(500, 510);
    stage.settle();
    stage
        .cluster
        .machines(Role.STORAGE)
        .forEach(node -> stage.killForAWhile(node, Duration.ofSeconds(1)));
    stage.world.machine(disk).kill();
    stage.world.runFor(DOWN_TIME);
    assertThat(stage.run(new Operation.RemoveNode(disk)).failure()).isNull();
    assertThat(stage.state().regions().placedOn(disk)).isEmpty();

    assertThat(scene.ask("UNDROP TABLE t")).contains("already exists");
    scene.run("UNDROP TABLE t AS old");
    scene.expect("old", 0, 200);
    scene.expect("t", 500, 510);
  }

  @Test
  void aTableThatCannotBeFlushedHoldsNoProcedureAndStillComesBack() {
    Scene scene = new Scene(6);
    Stage stage = scene.stage;
    stage.stopLoad();
    scene.write(200, 300);
    stage.cluster.machines(Role.DISK).forEach(disk -> disk.volume().setFreeBytes(1 << 17));
    stage.world.runFor(Duration.ofSeconds(2));
    scene.run("DROP TABLE t");
    stage.until("a try at parking has ended", () -> !stage.results(ParkTable.TYPE).isEmpty());
    assertThat(stage.state().catalog().tables())
        .anyMatch(table -> table.dropped() != null && !table.dropped().parked());

    scene.run("UNDROP TABLE t");
    scene.expect("t", 0, 300);
    stage.cluster.machines(Role.DISK).forEach(disk -> disk.volume().setFreeBytes(1L << 40));
    scene.write(300, 310);
    scene.expect("t", 0, 310);
  }

  @Test
  void aGatewayThatMissedTheDropFindsTheTableAgain() {
    Scene scene = new Scene(2);
    Machine sleeper = scene.stage.cluster.machines(Role.GATEWAY).getFirst();
    sleeper.pause();
    for (SchemaChange change :
        List.of(
            new SchemaChange.DropTable(DATABASE, "t", false),
            new SchemaChange.UndropTable(DATABASE, "t", null),
            new SchemaChange.TruncateTable(DATABASE, "t"),
            new SchemaChange.UndropTable(DATABASE, "t", "old"))) {
      scene.stage.await(scene.stage.change(change));
    }
    sleeper.resume();
    for (int tries = 0; tries < 10; tries++) {
      scene.expect("old", 0, 200);
      assertThat(scene.ask("SELECT count(*) FROM t")).isEqualTo("[[0]]");
    }
  }

  @Test
  void rowsThatHadExpiredStayGoneThoughTheTtlWasLifted() {
    Scene scene = new Scene(7);
    for (String statement :
        List.of(
            "INSERT INTO t (time, n) VALUES (now(), 900)",
            "ALTER TABLE t SET (ttl = '1 day')",
            "ALTER DATABASE " + DATABASE + " SET (undrop_window = 'none')",
            "ALTER DATABASE " + DATABASE + " SET (undrop_window = '1 hour')",
            "TRUNCATE t",
            "ALTER TABLE t SET (ttl = 'none')",
            "INSERT INTO t (time, n) VALUES ('1990-01-01', 1)",
            "TRUNCATE t",
            "UNDROP TABLE t AS aside",
            "UNDROP TABLE t")) {
      scene.run(statement);
    }
    scene.expect("t", 900, 901);
  }

  @Test
  void aTtlThatTheEmptiedTableHadMeanwhileHidesNothing() {
    Scene scene = new Scene(7);
    for (String statement :
        List.of(
            "TRUNCATE t",
            "ALTER TABLE t SET (ttl = '1 hour')",
            "ALTER TABLE t SET (ttl = 'none')",
            "UNDROP TABLE t")) {
      scene.run(statement);
    }
    scene.expect("t", 0, 200);
  }

  @Test
  void aLeaderThatIsBehindDoesNotShortenTheWindow() {
    for (String statement : List.of("DROP TABLE t", "TRUNCATE t")) {
      Scene scene = new Scene(5);
      Stage stage = scene.stage;
      stage.leader().shiftWallClock(Duration.ofHours(-2));
      stage.world.runFor(DOWN_TIME);
      scene.run(statement);
      stage.leader().shiftWallClock(Duration.ZERO);
      stage.world.runFor(DOWN_TIME);

      scene.run("UNDROP TABLE t");
      scene.expect("t", 0, 200);
    }
  }

  @Test
  void mistakesAreUndoneLatestFirstAcrossRenamesAndAlters() {
    Scene scene = new Scene(3);
    for (String statement :
        List.of(
            "TRUNCATE t",
            "ALTER TABLE t ADD extra BIGINT, RENAME TO u",
            "DROP TABLE u",
            "UNDROP TABLE u",
            "UNDROP TABLE u")) {
      scene.run(statement);
    }
    scene.expect("u WHERE extra IS NULL", 0, 200);
    assertThat(scene.ask("UNDROP TABLE u")).contains("nothing is kept");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "DROP TABLE t PURGE",
        "TRUNCATE t PURGE",
        "TRUNCATE t; DROP TABLE t; PURGE TABLE t",
        "DROP TABLE t; ALTER DATABASE south SET (undrop_window = 'none')",
        "DROP TABLE t; DROP DATABASE south"
      })
  void aPurgeKeepsNothing(String statements) {
    Scene scene = new Scene(4);
    List<Long> ids = scene.regions().stream().map(Region::id).toList();
    Stream.of(statements.split("; ")).forEach(scene::run);
    scene.stage.until(
        "the regions are gone", () -> scene.stage.state().regions().findAll(ids).isEmpty());
    assertThat(scene.ask("UNDROP TABLE t")).containsAnyOf("nothing is kept", "database not found");
  }

  @Test
  void theWindowEndsAfterAnHourButNotByOneWrongClock() {
    Scene scene = new Scene(5);
    Stage stage = scene.stage;
    String listing =
        "SELECT table_name, cause, (kept_until - dropped_at)::text FROM system.dropped_tables";
    scene.run("DROP TABLE t");
    stage.cluster.machines().forEach(machine -> machine.shiftWallClock(Duration.ofMinutes(58)));
    stage.leader().shiftWallClock(Duration.ofDays(1));
    stage.world.runFor(DOWN_TIME);
    assertThat(scene.ask(listing)).isEqualTo("[[t, drop, 01:00:00]]");

    stage.cluster.machines().forEach(machine -> machine.shiftWallClock(Duration.ofMinutes(62)));
    stage.world.runFor(DOWN_TIME);
    assertThat(scene.ask(listing)).isEqualTo("[]");
  }
}
