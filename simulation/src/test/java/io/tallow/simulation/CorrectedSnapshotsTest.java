package io.tallow.simulation;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.wire.Role;
import io.tallow.wire.StorageRequest;
import io.tallow.wire.simulated.Machine;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A correction that reads other rows gives what some order of it and the other clients gives. */
final class CorrectedSnapshotsTest extends SqlStage {
  private static final String LATEST =
      "(SELECT farm, max(time) AS latest FROM t GROUP BY 1) l WHERE l.farm = t.farm";

  @BeforeEach
  void createTables() {
    run(
        "CREATE TABLE farms (name TEXT PRIMARY KEY, cap BIGINT)",
        "CREATE TABLE t (time TIMESTAMPTZ, farm TEXT, kw BIGINT, mark BIGINT, PRIMARY KEY (farm, time)) WITH (regions = 12)",
        "INSERT INTO farms SELECT 'f' || g, 100 FROM generate_series(0, 39) g",
        "INSERT INTO t SELECT to_timestamp(0), name, 800, 0 FROM farms");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "UPDATE t SET kw = least(kw, cap) FROM farms WHERE name = farm",
        "UPDATE t SET kw = least(kw, (SELECT max(cap) FROM farms))",
        "INSERT INTO t SELECT to_timestamp(0), name, cap, 0 FROM farms ON CONFLICT (farm, time) DO UPDATE SET kw = least(t.kw, EXCLUDED.kw)",
        "INSERT INTO t VALUES (to_timestamp(0), 'f0', 0, 0) ON CONFLICT (farm, time) DO UPDATE SET kw = least(t.kw, (SELECT max(cap) FROM farms))"
      })
  void aResentRowIsNotCutToAnOlderCap(String statement) {
    overtake(
        statement,
        "INSERT INTO farms VALUES ('f0', 500)",
        "INSERT INTO t VALUES (to_timestamp(0), 'f0', 800, 0)");
    assertThat(count("t WHERE farm = 'f0' AND kw IN (500, 800)")).isOne();
  }

  @Test
  void aRowThatWasWrittenAfterItCeasedToBeTheLatestIsNotMarked() {
    run(
        "CREATE MATERIALIZED VIEW v AS SELECT date_trunc('hour', time) AS hour, farm, sum(mark) AS n FROM t GROUP BY 1, 2");
    var answer =
        client.sql(DATABASE, "UPDATE t SET mark = 1 FROM " + LATEST + " AND time = latest");
    for (int turn = 1; turn <= 3000 && !answer.isDone(); turn++) {
      for (int time : List.of(turn, Math.max(0, turn - 40))) {
        stage.await(client.write(DATABASE, "t,farm=f" + turn % 40 + " mark=0i " + time));
      }
    }
    assertThat(answer).isCompletedWithValueMatching(TextClient.Answer::succeeded);
    assertThat(count("t, " + LATEST + " AND time < latest AND mark = 1")).isZero();
    assertThat(count("v WHERE n > 0")).isEqualTo(count("t WHERE mark = 1"));
  }

  @Test
  void theLatestRowsAreUpdatedHoweverFastOthersFollow() {
    var answer =
        client.sql(DATABASE, "UPDATE t SET mark = 1 FROM " + LATEST + " AND time = latest");
    for (int turn = 1; turn <= 3000 && !answer.isDone(); turn++) {
      var _ = client.write(DATABASE, "t,farm=f0 kw=1i " + turn);
      stage.world.runFor(Duration.ofNanos(300_000));
    }
    assertThat(answer).isCompletedWithValueMatching(TextClient.Answer::succeeded);
    assertThat(rows("SELECT count(*), count(DISTINCT farm) FROM t WHERE mark = 1"))
        .hasToString("[[40, 40]]");
  }

  @Test
  void aRowIsNeverReadWithoutItsParentOnAnotherOwner() {
    run("CREATE TABLE chain (id BIGINT PRIMARY KEY, parent BIGINT) WITH (regions = 12)");
    boolean[] isOver = {false};
    List<CompletableFuture<Long>> chains =
        LongStream.range(0, 20).mapToObj(n -> extend(n << 20, n << 20, isOver)).toList();
    for (int i = 0; i < 10; i++) {
      assertThat(rows("DELETE FROM chain WHERE parent NOT IN (SELECT id FROM chain) RETURNING id"))
          .isEmpty();
    }
    isOver[0] = true;
    assertThat(chains.stream().mapToLong(stage::await).sum()).isEqualTo(count("chain"));
  }

  private CompletableFuture<Long> extend(long id, long parent, boolean[] isOver) {
    return client
        .sql(DATABASE, "INSERT INTO chain VALUES (%d, %d)".formatted(id, parent))
        .thenCompose(_ ->
            isOver[0] ? completedFuture(0L) : extend(/* id= */ id + 1, /* parent= */ id, isOver))
        .thenApply(later -> later + 1);
  }

  @Test
  void aLaterWriteKeepsOnlyItsOwnFieldsOfADeletedRow() {
    overtake(
        "DELETE FROM t WHERE farm IN (SELECT name FROM farms)",
        "INSERT INTO t (time, farm, mark) VALUES (to_timestamp(0), 'f0', 7)");
    assertThat(rows("SELECT kw, mark FROM t")).hasToString("[[null, 7]]");
    awaitUpkeep();
    assertThat(rows("SELECT kw, mark FROM t")).hasToString("[[null, 7]]");
  }

  @Test
  void aWriteThatReliedOnADeletedRowGoesWithIt() {
    run("ALTER TABLE t ALTER kw SET NOT NULL");
    overtake(
        "DELETE FROM t WHERE farm IN (SELECT name FROM farms)",
        "INSERT INTO t (time, farm, mark) VALUES (to_timestamp(0), 'f0', 7)");
    assertThat(count("t")).isZero();
  }

  @Test
  void aLaterNullDoesNotBecomeTheDefaultOfADeletedRow() {
    run(
        "ALTER TABLE t DROP mark",
        "ALTER TABLE t ADD mark BIGINT DEFAULT 5",
        "UPDATE t SET mark = 0");
    overtake(
        "DELETE FROM t WHERE kw > (SELECT max(cap) FROM farms)",
        "INSERT INTO t VALUES (to_timestamp(0), 'f0', 1, NULL)");
    assertThat(rows("SELECT kw, mark FROM t").toString()).isIn("[[1, 0]]", "[[1, null]]");
  }

  @Test
  void aLaterNullIsNotFilledFromAnOlderCap() {
    run("UPDATE t SET mark = NULL");
    overtake(
        "UPDATE t SET mark = cap FROM farms WHERE name = farm",
        "INSERT INTO farms VALUES ('f0', 500)",
        "INSERT INTO t VALUES (to_timestamp(0), 'f0', 800, NULL) ON CONFLICT (farm, time) DO UPDATE SET kw = EXCLUDED.kw, mark = EXCLUDED.mark");
    assertThat(count("t WHERE farm = 'f0' AND mark = 100")).isZero();
  }

  @Test
  void noIncrementIsLostBesideAStreamOfOthers() {
    var answer = client.sql(DATABASE, "UPDATE t SET mark = mark + (SELECT max(cap) FROM farms)");
    Deque<CompletableFuture<TextClient.Answer>> others = new ArrayDeque<>();
    int sent = 0;
    for (; sent < 60 && !answer.isDone(); sent++) {
      others.add(client.sql(DATABASE, "UPDATE t SET mark = mark + 1"));
      if (others.size() > 2) {
        assertThat(stage.await(others.remove()).error()).isEmpty();
      }
    }
    assertThat(answer).isCompletedWithValueMatching(TextClient.Answer::succeeded);
    others.forEach(stage::await);
    assertThat(count("t WHERE mark = " + (100 + sent))).isEqualTo(40);
  }

  @Test
  void statementsThatReadEachOthersRowsRunOneAfterAnother() {
    IntStream.range(0, 6)
        .mapToObj(n ->
            client.sql(
                DATABASE,
                "UPDATE t SET mark = 1 WHERE farm = 'f%d' AND (SELECT sum(mark) FROM t) < 2"
                    .formatted(n)))
        .toList()
        .forEach(answer -> assertThat(stage.await(answer).error()).isEmpty());
    assertThat(count("t WHERE mark = 1")).isEqualTo(2);
  }

  @Test
  void aStatementOutlastsManyBlocksOnTheTableOfItsSubqueries() {
    Machine gateway = stage.cluster.machines(Role.GATEWAY).getFirst();
    var other =
        new TextClient(stage.world, stage.cluster, stage.cluster.machines(Role.GATEWAY).getLast());
    stage
        .world
        .links()
        .observeWith((_, request, _, _) -> {
          if (request instanceof StorageRequest.Scan) {
            gateway.pause();
          }
        });
    var answer =
        new TextClient(stage.world, stage.cluster, gateway)
            .sql(
                DATABASE,
                "UPDATE t SET mark = (SELECT max(cap) FROM farms) - (SELECT min(cap) FROM farms)");
    for (int cap = 1; cap <= 90 && !answer.isDone(); cap++) {
      stage.until("it reads", () -> !gateway.isAwake() || answer.isDone());
      var block =
          other.sql(DATABASE, "BEGIN; INSERT INTO farms VALUES ('f0', " + cap + "); COMMIT");
      assertThat(stage.await(block).error()).isEmpty();
      gateway.resume();
    }
    stage.world.links().observeWith((_, _, _, _) -> {});
    assertThat(stage.await(answer).error()).isEmpty();
    assertThat(count("t WHERE mark = 10")).isEqualTo(40);
  }

  @Test
  void aRowIsNotJudgedByWhatFollowedItsOverwriting() {
    run("CREATE TABLE closed (mark BIGINT PRIMARY KEY)");
    Machine gateway = stage.cluster.machines(Role.GATEWAY).getFirst();
    var other =
        new TextClient(stage.world, stage.cluster, stage.cluster.machines(Role.GATEWAY).getLast());
    stage.world.runFor(Duration.ofSeconds(1));
    stage
        .world
        .links()
        .observeWith((_, request, _, _) -> {
          if (request instanceof StorageRequest.Scan) {
            gateway.pause();
          }
        });
    var answer =
        new TextClient(stage.world, stage.cluster, gateway)
            .sql(
                DATABASE,
                "DELETE FROM t WHERE kw > (SELECT max(cap) FROM farms) AND mark IN (SELECT mark FROM closed)");
    stage.until("it reads", () -> !gateway.isAwake());
    stage.world.links().observeWith((_, _, _, _) -> {});
    for (String write :
        List.of("t (time, farm, mark) VALUES (to_timestamp(0), 'f0', 9)", "closed VALUES (0)")) {
      assertThat(stage.await(other.sql(DATABASE, "INSERT INTO " + write)).error()).isEmpty();
    }
    gateway.resume();
    assertThat(stage.await(answer).error()).isEmpty();
    assertThat(count("t WHERE mark = 9 AND kw = 800")).isOne();
  }

  @Test
  void aLaterUpdateDoesNotMissARowThatAnUpsertAdds() {
    run("ALTER TABLE t ADD approved INT");
    stage.hold("publish", true);
    var approval = client.sql(DATABASE, "UPDATE t SET approved = 1");
    stage.until("it has committed", () -> stage.isAt("correct_rows", "publish"));
    var upsert =
        client.sql(
            DATABASE,
            "INSERT INTO t SELECT to_timestamp(g), name, 900, 0 FROM farms, generate_series(0, 1) g WHERE name = 'f0' ON CONFLICT (farm, time) DO UPDATE SET kw = EXCLUDED.kw WHERE t.approved IS NULL");
    stage.world.runFor(Duration.ofMillis(300));
    stage.hold("publish", false);
    assertThat(stage.await(approval).error()).isEmpty();
    assertThat(stage.await(upsert).error()).isEmpty();
    assertThat(rows("SELECT kw, approved FROM t WHERE farm = 'f0' ORDER BY time").toString())
        .isIn("[[900, 1], [900, 1]]", "[[800, 1], [900, null]]");
  }

  @ParameterizedTest
  @ValueSource(strings = {"DELETE FROM t WHERE kw < 0", "UPDATE t SET mark = 0 WHERE farm = 'f1'"})
  void correctionsOfOtherRowsDoNotStarveAStatement(String other) {
    String update =
        "UPDATE t SET mark = 1 FROM " + LATEST + " AND time = latest AND t.farm <> 'f1'";
    var answer = client.sql(DATABASE, update);
    var others = new ArrayList<>(List.of(client.sql(DATABASE, other), client.sql(DATABASE, other)));
    for (int turn = 1; turn <= 6000 && !answer.isDone(); turn++) {
      others.replaceAll(each -> each.isDone() ? client.sql(DATABASE, other) : each);
      var _ = client.write(DATABASE, "t,farm=f0 kw=1i " + turn);
      stage.world.runFor(Duration.ofNanos(300_000));
    }
    assertThat(answer).isCompletedWithValueMatching(TextClient.Answer::succeeded);
    others.forEach(each -> assertThat(stage.await(each).error()).isEmpty());
    assertThat(count("t WHERE mark = 1")).isEqualTo(39);
  }

  /** Runs some writes after a statement has read its rows, and before they are staged. */
  private void overtake(String statement, String... writes) {
    stage.hold("plan", true);
    var answer = client.sql(DATABASE, statement);
    stage.world.runFor(Duration.ofMillis(300));
    run(writes);
    stage.hold("plan", false);
    assertThat(stage.await(answer).error()).isEmpty();
  }
}
