package io.tallow.simulation;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.coordinator.state.StatementKeys;
import io.tallow.model.StatementTry;
import io.tallow.simulation.TextClient.Answer;
import io.tallow.wire.CoordinatorRequest;
import io.tallow.wire.Role;
import io.tallow.wire.simulated.Machine;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** An INSERT that is sent again under its idempotency key, to any gateway, takes effect once. */
final class RepeatedInsertTest {
  private static final String DATABASE = "south";
  private static final String INCREMENT = "INSERT INTO t SELECT time, farm, n + 1 FROM t";
  private static final String LITERAL = "INSERT INTO t VALUES ('2026-01-01', 'f1', -5)";

  private Stage stage;
  private TextClient client;

  private void start(long seed) {
    stage = new Stage(seed);
    stage.stopLoad();
    client = new TextClient(stage.world, stage.cluster);
    run("CREATE DATABASE south WITH (regions = 4)");
    run("CREATE TABLE t (time TIMESTAMP, farm TEXT, n BIGINT, PRIMARY KEY (farm, time))");
    run("INSERT INTO t SELECT timestamptz '2026-01-01', 'f' || i, 0 FROM generate_series(1, 16) i");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "INSERT INTO t SELECT time, farm, n + 1 FROM t WHERE farm = 'f1'",
        "INSERT INTO t VALUES (now(), 'f1', 1)",
        "INSERT INTO t VALUES ('now', 'f1', 1)",
        "INSERT INTO t VALUES ('2026-01-01', 'f1', (SELECT max(n) + 1 FROM t))"
      })
  void triesAtOnceAndAfterALeadersDeathHaveOneEffect(String statement) {
    start(1);
    List<CompletableFuture<Answer>> tries = new ArrayList<>();
    for (int i = 0; i < 6; i++) {
      tries.add(send(statement));
    }
    assertThat(tries.stream().map(each -> stage.await(each).status()))
        .contains(200)
        .isSubsetOf(200, 409);
    stage.killForAWhile(stage.leader(), Duration.ofSeconds(2));
    stage.world.runFor(Duration.ofSeconds(5));
    assertThat(decide(statement).status()).isEqualTo(200);
    assertThat(run("SELECT sum(n)::bigint FROM t")).isEqualTo("[[1]]");
  }

  @ParameterizedTest
  @CsvSource({"east, west", "east, south", "south, east"})
  void theSameTextWithAnotherDatabasesTablesGetsNoFalseSuccess(String first, String second) {
    start(1);
    for (String source : List.of("east", "west")) {
      run("CREATE DATABASE " + source);
      run(
          "CREATE TABLE %s.t (time TIMESTAMP, farm TEXT, n BIGINT, PRIMARY KEY (farm, time))"
              .formatted(source));
      run("INSERT INTO %s.t VALUES ('2026-01-01', '%1$s', 1)".formatted(source));
    }
    Function<String, Answer> copyFrom =
        source ->
            client.untilDecided(() ->
                client.sql(
                    source,
                    "INSERT INTO south.t SELECT * FROM t",
                    "today",
                    () -> completedFuture(null)));
    assertThat(copyFrom.apply(first).status()).isEqualTo(200);

    Answer other = copyFrom.apply(second);

    assertThat(other.status()).isEqualTo(409);
    assertThat(other.error()).contains("another db");
    assertThat(copyFrom.apply(first).status()).isEqualTo(200);
  }

  /** The wait for the key is followed by one for the write, or for the key's outcome. */
  @ParameterizedTest
  @CsvSource({"STORAGE", "COORDINATOR"})
  void allItsWaitsEndWithinFourSeconds(Role silentNext) {
    start(1);
    int before = stage.state().statementKeys().count();
    List<Machine> coordinators = stage.cluster.machines(Role.COORDINATOR);
    stage.world.links().allowRelays(false);
    Machine gateway = stage.cluster.machines(Role.GATEWAY).getFirst();
    for (Machine coordinator : coordinators) {
      stage
          .world
          .links()
          .impair(coordinator.address(), gateway.address(), Duration.ofSeconds(2), 0);
    }
    stage.atCommit(
        () -> stage.state().statementKeys().count() > before,
        () ->
            stage
                .cluster
                .machines(silentNext)
                .forEach(node -> stage.world.links().cut(gateway.address(), node.address())));

    var answer =
        new TextClient(stage.world, stage.cluster, gateway)
            .timed(DATABASE, "INSERT INTO t VALUES (now(), 'f1', 1)", "key");
    stage.world.runFor(Duration.ofSeconds(4));

    assertThat(answer).isCompletedWithValueMatching(reply -> reply.status() == 503);
  }

  /** The storage nodes answer in 0.2 s, so a write that is begun too late is left in doubt. */
  @ParameterizedTest
  @ValueSource(ints = {2000, 2400, 2600, 3350, 3450})
  void aKeyThatComesLateIsNotSpoiled(int lateMillis) {
    start(1);
    stage.world.links().allowRelays(false);
    Machine gateway = stage.cluster.machines(Role.GATEWAY).getFirst();
    var slow = new TextClient(stage.world, stage.cluster, gateway);
    String insert = "INSERT INTO t VALUES (now(), 'f1', 1)";
    stage.world.runFor(Duration.ofSeconds(1));
    delayReplies(Role.COORDINATOR, gateway, lateMillis);
    delayReplies(Role.STORAGE, gateway, 200);
    stage.await(slow.timed(DATABASE, insert, "key of " + insert));
    delayReplies(Role.COORDINATOR, gateway, 0);
    stage.world.runFor(Duration.ofSeconds(10));

    assertThat(decide(insert).error()).isEmpty();
    assertThat(run("SELECT sum(n)::bigint FROM t")).isEqualTo("[[1]]");
  }

  @Test
  void aTryWhoseWriteNeverLeftDoesNotSpoilItsKey() {
    start(1);
    run("ALTER DATABASE south SET (max_samples_per_second = 1)");
    client =
        new TextClient(stage.world, stage.cluster, stage.cluster.machines(Role.GATEWAY).getFirst());
    assertThat(decide("INSERT INTO t SELECT * FROM t").error()).isEmpty();
    assertThat(stage.await(send(INCREMENT)).error()).contains("quota");

    assertThat(decide(INCREMENT).error()).isEmpty();
    assertThat(run("SELECT min(n), max(n) FROM t")).isEqualTo("[[1, 1]]");
  }

  private void delayReplies(Role from, Machine gateway, int millis) {
    for (Machine node : stage.cluster.machines(from)) {
      stage.world.links().impair(node.address(), gateway.address(), Duration.ofMillis(millis), 0);
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6})
  void noFaultDuringTheFirstTryMakesARowCountTwice(long seed) {
    start(seed);
    int before = stage.state().statementKeys().count();
    Role role = List.of(Role.GATEWAY, Role.DISK, Role.COORDINATOR).get((int) seed % 3);
    stage.atCommit(
        () -> stage.state().statementKeys().count() > before,
        () ->
            stage.world.schedule(
                Duration.ofMillis(seed),
                () ->
                    stage
                        .cluster
                        .machines(role)
                        .forEach(each -> stage.killForAWhile(each, Duration.ofSeconds(6)))));
    Answer answer = decide(INCREMENT);
    stage.world.runFor(Duration.ofSeconds(10));
    Answer again = decide(INCREMENT);
    assertThat(List.of(answer.status(), again.status())).isSubsetOf(200, 409);
    assertThat(run("SELECT count(*) FROM t WHERE n > 1")).isEqualTo("[[0]]");
    if (answer.status() == 200) {
      assertThat(run("SELECT count(*) FROM t WHERE n = 1")).isEqualTo("[[16]]");
    } else {
      assertThat(answer.error()).contains("first try", "may have stored rows");
    }
  }

  @Test
  void aTryThatStoredNothingLeavesItsKeyToTheNext() {
    start(2);
    String statement = "INSERT INTO t SELECT time, farm, n + 1 FROM u";
    assertThat(decide(statement).status()).isEqualTo(404);
    run("CREATE VIEW u AS SELECT * FROM t");
    assertThat(decide(statement).status()).isEqualTo(200);
    assertThat(run("SELECT min(n), max(n) FROM t")).isEqualTo("[[1, 1]]");
  }

  @Test
  void aRepeatUndoesNoLaterCorrectionUntilItsKeyExpires() {
    start(3);
    assertThat(decide(LITERAL).status()).isEqualTo(200);
    run(LITERAL.replace("-5", "7"));
    stage.world.runFor(Duration.ofMinutes(14));
    assertThat(decide(LITERAL).status()).isEqualTo(200);
    assertThat(run("SELECT n FROM t WHERE farm = 'f1'")).isEqualTo("[[7]]");
    stage.world.runFor(Duration.ofMinutes(3));
    assertThat(stage.state().statementKeys().count()).isZero();
    assertThat(stage.state().statementKeys().countOf(DATABASE)).isZero();
  }

  @Test
  void noKeyIsTakenOnTrustWhileTheCoordinatorsAreAway() {
    start(4);
    stage.cluster.machines(Role.COORDINATOR).forEach(each -> each.kill());
    assertThat(stage.await(send(INCREMENT)).status()).isEqualTo(503);
    assertThat(stage.await(send(LITERAL)).status()).isEqualTo(503);
    assertThat(run("SELECT min(n), max(n) FROM t")).isEqualTo("[[0, 0]]");
    assertThat(stage.await(client.sql(DATABASE, LITERAL)).status()).isEqualTo(200);
    assertThat(run("SELECT min(n), max(n) FROM t")).isEqualTo("[[-5, 0]]");
  }

  @Test
  void aSuccessIsReportedOnlyOnceItsKeyHoldsIt() {
    start(5);
    stage.world.links().allowRelays(false);
    List<Machine> gateways = stage.cluster.machines(Role.GATEWAY);
    stage.atCommit(
        () -> isNoted(LITERAL),
        () ->
            gateways.forEach(
                each -> stage.world.links().cut(each.address(), stage.leader().address())));
    assertThat(stage.await(send(LITERAL)).status()).isEqualTo(503);
    assertThat(run("SELECT min(n) FROM t")).isEqualTo("[[-5]]");
    assertThat(stage.await(client.sql(DATABASE, LITERAL.replace("-5", "7"))).status())
        .isEqualTo(200);
    stage.world.links().heal();
    stage.world.runFor(Duration.ofSeconds(10));
    assertThat(decide(LITERAL).status()).isEqualTo(200);
    assertThat(run("SELECT n FROM t WHERE farm = 'f1'")).isEqualTo("[[7]]");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      quoteCharacter = '"',
      value = {
        "VALUES ('2026-01-01', 'serviced today', 1); 200",
        "(farm, time) VALUES ('now'::text, '2026-01-01'); 200",
        "(farm, time) VALUES ('now'::timestamptz::text, '2026-01-01'); 409",
        "(farm, time) VALUES ('a', 'today'); 409"
      })
  void aWordForATimeIsALiteralInAText(String rows, int status) {
    start(7);
    String statement = "INSERT INTO t " + rows;
    stage.cut(stage.cluster.machines(Role.GATEWAY), Role.STORAGE);
    stage.world.links().allowRelays(false);
    assertThat(stage.await(send(statement)).status()).isEqualTo(503);
    stage.world.links().heal();
    assertThat(decide(statement).status()).isEqualTo(status);
  }

  @Test
  void aRefusedTryFreesItsKeyHoweverLongTheCoordinatorsAreAway() {
    start(6);
    stage.world.links().allowRelays(false);
    stage.atCommit(
        () -> isNoted(INCREMENT),
        () -> stage.cut(stage.cluster.machines(Role.GATEWAY), Role.COORDINATOR));
    assertThat(stage.await(send(INCREMENT)).status()).isEqualTo(503);
    stage.world.runFor(Duration.ofMinutes(2));
    stage.world.links().heal();
    stage.world.runFor(Duration.ofSeconds(10));
    assertThat(decide(INCREMENT).status()).isEqualTo(200);
    assertThat(run("SELECT min(n), max(n) FROM t")).isEqualTo("[[1, 1]]");
  }

  @Test
  void aLateBeginningOfATryThatGaveUpTakesNoKey() {
    start(8);
    StatementTry first = StatementTry.begun(1);
    StatementTry second = StatementTry.begun(2);
    for (StatementTry note :
        List.of(
            first.ended(StatementTry.Phase.HARMLESS, ""),
            second,
            second.ended(StatementTry.Phase.HARMLESS, ""),
            first)) {
      stage.await(
          stage.ask(new CoordinatorRequest.NoteTry(DATABASE, "key of " + INCREMENT, note, 0)));
    }
    assertThat(decide(INCREMENT).status()).isEqualTo(200);
  }

  @Test
  void anUpsertOfOnlyAKeyRunsOnce() {
    start(1);
    run("CREATE TABLE visits (time TIMESTAMPTZ PRIMARY KEY)");
    for (int tries = 0; tries < 2; tries++) {
      assertThat(decide("INSERT INTO visits VALUES (now()) ON CONFLICT DO NOTHING").error())
          .isEmpty();
    }
    assertThat(run("SELECT count(*) FROM visits")).isEqualTo("[[1]]");
  }

  private boolean isNoted(String statement) {
    var key = new StatementKeys.Key(DATABASE, "key of " + statement);
    return stage.state().statementKeys().find(key) != null;
  }

  private CompletableFuture<Answer> send(String statement) {
    return client.sql(DATABASE, statement, "key of " + statement, () -> completedFuture(null));
  }

  private Answer decide(String statement) {
    return client.untilDecided(() -> send(statement));
  }

  private String run(String statement) {
    Answer answer = client.decide(DATABASE, statement);
    assertThat(answer.error()).as(statement).isEmpty();
    return answer.rows().rows().toString();
  }
}
