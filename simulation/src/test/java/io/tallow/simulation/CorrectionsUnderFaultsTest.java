package io.tallow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.coordinator.procedures.CorrectRows;
import io.tallow.coordinator.state.Region;
import io.tallow.gateway.security.Secrets;
import io.tallow.simulation.TextClient.Answer;
import io.tallow.wire.AdminRequest;
import io.tallow.wire.CoordinatorRequest;
import io.tallow.wire.DiskRequest;
import io.tallow.wire.Operation;
import io.tallow.wire.Role;
import io.tallow.wire.Token;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** DELETE and UPDATE take effect once, everywhere or nowhere, and never on later rows (S20). */
final class CorrectionsUnderFaultsTest {
  private static final String DATABASE = "south";
  private static final int FARMS = 12;
  private static final int TIMES = 5;
  private static final Duration DOWN_TIME = Duration.ofSeconds(5);
  private static final List<String> STEPS = List.of("await_regions", "commit", "publish");

  private record Key(String farm, long time) {}

  /** A statement, and what it makes of a row's value. Null stands for no row. */
  private record Statement(String text, BiFunction<Key, Long, Long> effect) {}

  private Stage stage;
  private TextClient client;
  private Random random;
  private Map<Key, Long> rows = new HashMap<>();

  @TempDir Path folder;

  static IntStream seeds() {
    return IntStream.range(0, Integer.getInteger("tallow.seeds", 6));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void aKeyedStatementTakesEffectOnceAndKeepsConcurrentWrites(int seed) {
    begin(seed);
    for (int round = 0; round < 8; round++) {
      Statement statement = randomStatement();
      strikeAt(STEPS.get(random.nextInt(STEPS.size())));
      Map<Key, Long> after = applied(statement);
      // This row is written after the regions have fixed the statement's place.
      Key concurrent = new Key("f1", 1);
      var written = new CompletableFuture<Answer>();
      stage.atCommit(
          () -> stage.isAt(CorrectRows.TYPE, "publish"),
          () -> client.write(DATABASE, lineOf(concurrent, 1000)).thenAccept(written::complete));

      run(statement.text);
      if (!stage.await(written).succeeded()) {
        write(Map.of(concurrent, 1000L));
      }
      after.put(concurrent, 1000L);
      assertThat(read(DATABASE)).as(statement.text).isEqualTo(after);
      recover();
      assertThat(read(DATABASE)).as(statement.text).isEqualTo(after);
      rows = after;
    }
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void aStatementThatFailsIsWholeOrAbsentAndSparesLaterRows(int seed) {
    begin(100 + seed);
    for (int round = 0; round < 8; round++) {
      Statement statement = randomStatement();
      strikeAt(STEPS.get(random.nextInt(STEPS.size())));
      Map<Key, Long> after = applied(statement);
      Answer answer = stage.await(client.sql(DATABASE, statement.text));
      after.putAll(writeAt(random.nextInt(TIMES)));
      recover();

      Map<Key, Long> found = read(DATABASE);
      assertThat(found)
          .as(statement.text)
          .isIn(answer.succeeded() ? List.of(after) : List.of(after, rows));
      rows = found;
    }
  }

  @ParameterizedTest
  @CsvSource({
    "plan, DELETE FROM t WHERE n >= 0",
    "await_regions, UPDATE t SET n = -1",
    "commit, UPDATE t SET n = -1",
    "commit, DELETE FROM t"
  })
  void aStatementWhoseClientWasAnsweredRollsBack(String step, String statement) {
    begin(1);
    stage.hold(step, true);
    CompletableFuture<Answer> answer = client.sql(DATABASE, statement);
    stage.until("it is held", () -> stage.isAt(CorrectRows.TYPE, step));
    stage.cluster.machines(Role.COORDINATOR).forEach(node -> stage.killForAWhile(node, DOWN_TIME));
    assertThat(stage.await(answer).status()).isEqualTo(503);
    writeAt(0);

    stage.hold(step, false);
    recover();
    assertThat(read(DATABASE)).isEqualTo(rows);
  }

  @Test
  void concurrentUpdatesOfOneRowAllCount() {
    begin(2);
    run("CREATE TABLE counter (name TEXT PRIMARY KEY, n BIGINT)");
    run("INSERT INTO counter VALUES ('a', 0)");
    List<String> ways =
        List.of(
            "UPDATE counter SET n = n + 1",
            "UPDATE counter SET n = n + 1 RETURNING n",
            "INSERT INTO counter VALUES ('a', 1) ON CONFLICT (name) DO UPDATE SET n = counter.n + excluded.n");
    var answers =
        IntStream.range(0, 12).mapToObj(i -> client.sql(DATABASE, ways.get(i % 3))).toList();
    answers.forEach(answer -> assertThat(stage.await(answer).error()).isEmpty());
    assertThat(run("SELECT n FROM counter").rows().rows()).containsExactly(List.of(12L));
  }

  @Test
  void aBackupHoldsAllOfAStatementOrNone() {
    begin(3);
    Statement update = new Statement("UPDATE t SET n = n + 1", (_, n) -> n + 1);
    Region slow = regions().getLast();
    stage.atCommit(
        () -> stage.isAt(CorrectRows.TYPE, "publish"),
        () ->
            stage.cluster.dropStorageCalls((_, call) ->
                call instanceof DiskRequest.PutObject put && put.regionId() == slow.id()));
    var _ = client.sql(DATABASE, update.text);
    stage.until("it has committed", () -> stage.isAt(CorrectRows.TYPE, "publish"));
    stage.world.runFor(Duration.ofSeconds(1));
    // The next leader holds the statement, and the next owner has it staged but not in effect.
    stage.hold("publish", true);
    stage.killForAWhile(stage.leader(), Duration.ofSeconds(1));
    stage.killForAWhile(stage.owner(slow), Duration.ofSeconds(1));
    stage.cluster.dropStorageCalls((_, _) -> false);
    stage.world.runFor(DOWN_TIME);
    assertThat(read(DATABASE)).isNotIn(rows, applied(update));
    stage.world.schedule(
        DOWN_TIME, () -> stage.ask(new AdminRequest.HoldStep("publish", null, false)));

    assertThat(stage.run(new Operation.Backup(DATABASE, folder.toString())).failure()).isNull();
    assertThat(stage.run(new Operation.Restore("copy", folder.toString(), null)).failure())
        .isNull();
    assertThat(read("copy")).isEqualTo(applied(update));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRegionDiscardsItsStageOnlyIfTheStatementRolledBackWithoutIt(boolean rollsBack) {
    begin(7);
    Statement update = new Statement("UPDATE t SET n = n + 1", (_, n) -> n + 1);
    Region region = regions().getLast();
    String step = rollsBack ? "commit" : "publish";
    stage.hold(step, true);
    var _ = client.sql(DATABASE, update.text);
    stage.until("it is held", () -> stage.isAt(CorrectRows.TYPE, step));
    if (rollsBack) {
      stage.cluster.dropStorageCalls(
          (_, call) -> call instanceof DiskRequest.GetObject get && get.regionId() == region.id());
      stage.killForAWhile(stage.owner(region), Duration.ofSeconds(1));
      stage
          .cluster
          .machines(Role.GATEWAY)
          .forEach(node -> stage.killForAWhile(node, Duration.ofSeconds(1)));
      stage.hold(step, false);
      stage.until("it has rolled back", () -> !stage.results(CorrectRows.TYPE).isEmpty());
    }
    int[] questions = {0};
    stage.cluster.dropStorageCalls((_, call) -> {
      questions[0] += call instanceof CoordinatorRequest.DiscardStage ? 1 : 0;
      return false;
    });
    stage.world.runFor(Duration.ofSeconds(30));
    // A region asks again at each look for as long as it has the stage.
    assertThat(questions[0]).isBetween(rollsBack ? 1 : 8, rollsBack ? 1 : Integer.MAX_VALUE);
    stage.hold(step, false);
    recover();
    assertThat(read(DATABASE)).isEqualTo(rollsBack ? rows : applied(update));
  }

  @Test
  void aCollectorAddsColumnsWhileAStatementRuns() {
    begin(4);
    stage.hold("await_regions", true);
    CompletableFuture<Answer> update = client.sql(DATABASE, "UPDATE t SET n = 1");
    stage.until("it is held", () -> stage.isAt(CorrectRows.TYPE, "await_regions"));

    assertThat(stage.await(client.write(DATABASE, "t,farm=f0,blade=b m=5i 0")).error()).isEmpty();
    stage.hold("await_regions", false);
    assertThat(stage.await(update).error()).isEmpty();
    assertThat(run("SELECT sum(n)::bigint, max(m) FROM t").rows().rows())
        .containsExactly(List.of(FARMS * TIMES + 1L, 5L));
  }

  @ParameterizedTest
  @CsvSource({"READ, 403", "WRITE, 403", "ADMIN, 200"})
  void onlyAnAdministratorDeletesOrUpdates(Token.Right right, int status) {
    begin(5);
    stage.await(
        stage.ask(new AdminRequest.CreateToken("some", DATABASE, right, Secrets.hash("secret"))));
    client.withToken("secret");
    for (String statement :
        List.of(
            "UPDATE t SET n = 0",
            "DELETE FROM t WHERE farm = 'f0'",
            "DELETE FROM t",
            "INSERT INTO t VALUES (now(), 'f0', 1) ON CONFLICT (farm, time) DO UPDATE SET n = t.n + 1",
            "INSERT INTO t VALUES (now(), 'f0') RETURNING n")) {
      assertThat(client.decide(DATABASE, statement).status()).as(statement).isEqualTo(status);
    }
  }

  @Test
  void aGatewayThatHasHeardOfNoLeaderAsksForAnotherTry() {
    begin(6);
    stage
        .cluster
        .machines(Role.COORDINATOR)
        .forEach(node -> stage.killForAWhile(node, DOWN_TIME.multipliedBy(2)));
    stage
        .cluster
        .machines(Role.GATEWAY)
        .forEach(node -> stage.killForAWhile(node, Duration.ofMillis(100)));
    stage.world.runFor(Duration.ofSeconds(1));
    assertThat(stage.await(client.timed(DATABASE, "UPDATE t SET n = 1", "key")).status())
        .isEqualTo(503);
  }

  private void begin(int seed) {
    random = new Random(seed * 7919L);
    stage = new Stage(seed);
    stage.slowLoad(Duration.ofSeconds(1));
    client = new TextClient(stage.world, stage.cluster);
    run("CREATE DATABASE south");
    run(
        "CREATE TABLE t (time TIMESTAMP, farm TEXT, n BIGINT, PRIMARY KEY (farm, time)) WITH (regions = 4)");
    IntStream.range(0, TIMES).forEach(this::writeAt);
  }

  private Statement randomStatement() {
    String farm = "f" + random.nextInt(FARMS);
    int rest = random.nextInt(7);
    return switch (random.nextInt(5)) {
      case 0 ->
          new Statement(
              "DELETE FROM t WHERE farm = '" + farm + "'",
              (key, n) -> key.farm.equals(farm) ? null : n);
      case 1 ->
          new Statement("DELETE FROM t WHERE n % 7 = " + rest, (_, n) -> n % 7 == rest ? null : n);
      case 2 ->
          new Statement(
              "UPDATE t SET n = n * 2 WHERE n % 7 <> " + rest, (_, n) -> n % 7 == rest ? n : n * 2);
      case 3 ->
          new Statement("UPDATE t SET n = n + step FROM (VALUES (3)) AS v (step)", (_, n) -> n + 3);
      default -> new Statement("UPDATE t SET n = n + 1", (_, n) -> n + 1);
    };
  }

  private Map<Key, Long> applied(Statement statement) {
    Map<Key, Long> after = new HashMap<>(rows);
    rows.keySet().forEach(key -> after.computeIfPresent(key, statement.effect));
    return after;
  }

  private List<Region> regions() {
    return stage.state().regionsOf(stage.state().catalog().database(DATABASE).id());
  }

  private void strikeAt(String step) {
    Region region = regions().get(random.nextInt(regions().size()));
    Runnable fault =
        switch (random.nextInt(6)) {
          case 0 -> () -> stage.killForAWhile(stage.leader(), DOWN_TIME);
          case 1 ->
              () ->
                  stage
                      .cluster
                      .machines(Role.COORDINATOR)
                      .forEach(node -> stage.killForAWhile(node, DOWN_TIME));
          case 2 ->
              () ->
                  stage
                      .cluster
                      .machines(Role.GATEWAY)
                      .forEach(node -> stage.killForAWhile(node, Duration.ofSeconds(1)));
          case 3 -> () -> stage.start(new Operation.SplitRegion(region.id()));
          default -> () -> stage.killForAWhile(stage.owner(region), DOWN_TIME);
        };
    Duration delay = Duration.ofNanos(random.nextLong(10_000_000));
    stage.atCommit(
        () -> stage.isAt(CorrectRows.TYPE, step), () -> stage.world.schedule(delay, fault));
  }

  /** It also leaves time for compactions. */
  private void recover() {
    stage.world.runFor(DOWN_TIME.multipliedBy(3));
    stage.settle();
  }

  private Map<Key, Long> writeAt(long time) {
    Map<Key, Long> written = new LinkedHashMap<>();
    IntStream.range(0, FARMS)
        .forEach(farm -> written.put(new Key("f" + farm, time), random.nextLong(100)));
    write(written);
    return written;
  }

  private void write(Map<Key, Long> written) {
    String lines =
        written.entrySet().stream()
            .map(row -> lineOf(row.getKey(), row.getValue()))
            .collect(Collectors.joining("\n"));
    assertThat(client.untilDecided(() -> client.write(DATABASE, lines)).error()).isEmpty();
    rows.putAll(written);
  }

  private static String lineOf(Key key, long value) {
    return "t,farm=%s n=%di %d".formatted(key.farm, value, key.time);
  }

  private Map<Key, Long> read(String database) {
    Answer answer = client.decide(database, "SELECT farm, time, n FROM t");
    assertThat(answer.error()).isEmpty();
    return answer.rows().rows().stream()
        .collect(
            Collectors.toMap(
                row -> new Key((String) row.get(0), (Long) row.get(1)), row -> (Long) row.get(2)));
  }

  private Answer run(String statement) {
    Answer answer = client.decide(DATABASE, statement);
    assertThat(answer.error()).as(statement).isEmpty();
    return answer;
  }
}
