package io.tallow.check.overlaps;

import io.tallow.check.overlaps.Rig.Answer;
import java.io.Closeable;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.StringJoiner;
import java.util.concurrent.CompletableFuture;

/** What ran while a procedure queued must not lead it astray. */
final class QueueOverlaps {
  static final Overlap NEW_VIEW =
      new Overlap("S1: a name that comes to mean a view", QueueOverlaps::replaceATableByAView);
  static final Overlap LONGER_TTL =
      new Overlap(
          "S6: a table that is made while its database's TTL rises",
          QueueOverlaps::createBehindALongerTtl);

  private static final Duration WAY_TO_THE_QUEUE = Duration.ofMillis(300);
  private static final String TABLE = "CREATE TABLE %s (time TIMESTAMPTZ PRIMARY KEY, n BIGINT)";

  private QueueOverlaps() {}

  /** The gateway binds the new table while the database still has its earlier TTL. */
  private static void createBehindALongerTtl(Script script) throws IOException {
    String setTtl = "ALTER DATABASE " + script.rig.database() + " SET (ttl = '%d days')";
    String create = TABLE + " WITH (ttl = 'default')";
    script.run(setTtl.formatted(1), create.formatted("t"));
    List<CompletableFuture<Answer>> answers = new ArrayList<>();
    try (Closeable _ = script.rig.hold("commit")) {
      answers.add(script.startUpTo("commit", setTtl.formatted(30)));
      answers.add(script.rig.start(0, create.formatted("late")));
      script.rig.sleep(WAY_TO_THE_QUEUE);
    }
    for (CompletableFuture<Answer> answer : answers) {
      script.expect(Script.decided(script.await(answer)).state(), "ok");
    }
    script.expect(
        script.rows(
            "SELECT count(*) FROM information_schema.tables WHERE ttl = INTERVAL '30 days'"),
        "[[2]]");
  }

  /** The change of the TTL locks only {@code v}, but a view's TTL is part of its table. */
  private static void replaceATableByAView(Script script) throws IOException {
    script.run(
        TABLE.formatted("t"), TABLE.formatted("v"), "INSERT INTO t VALUES ('2020-01-01', 1)");
    List<CompletableFuture<Answer>> answers = new ArrayList<>();
    try (Closeable _ = script.rig.hold("plan")) {
      answers.add(
          script.startUpTo(
              "plan",
              "BEGIN; DROP TABLE v; CREATE MATERIALIZED VIEW v AS SELECT date_trunc('hour', time) AS hour, sum(n) AS n FROM t GROUP BY 1; COMMIT"));
      for (String change :
          List.of("ALTER TABLE v SET (ttl = '30 days')", "ALTER TABLE t ADD note TEXT")) {
        answers.add(script.rig.start(0, change));
        script.rig.sleep(WAY_TO_THE_QUEUE);
      }
    }
    var states = new StringJoiner(" ");
    for (CompletableFuture<Answer> answer : answers) {
      states.add(Script.decided(script.await(answer)).state());
    }
    states.add(script.rows("SELECT count(*) FROM v"));
    script.expect(states.toString(), "ok ok ok [[0]]", "ok 40001 ok [[1]]");
    script.expect(script.rows("SELECT note FROM t"), "[[null]]");
  }
}
