package io.tallow.check.overlaps;

import io.tallow.check.overlaps.Rig.Answer;
import java.io.Closeable;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** No row is judged by what a subquery or a join read before that row was written (S20). */
final class CorrectionOverlaps {
  private static final int CHAINS = 6;
  private static final String RAISE_THE_CAP = "INSERT INTO farms VALUES ('f0', 500)";
  private static final String DELETE = "DELETE FROM t WHERE farm IN (SELECT name FROM farms)";
  private static final String ORPHANS = "FROM chain WHERE parent NOT IN (SELECT id FROM chain)";
  private static final String MARK = "UPDATE t SET mark = (SELECT max(cap) FROM farms)";
  private static final String PARTIAL_WRITE =
      "INSERT INTO t (time, farm, mark) VALUES (to_timestamp(0), 'f0', 7)";

  /** The last column is the view's copy of the first (S22). */
  private static final String ROW =
      "SELECT kw, mark, (SELECT total::bigint FROM v WHERE farm = 'f0') FROM t WHERE farm = 'f0'";

  private static final List<Overtaking> OVERTAKINGS =
      List.of(
          new Overtaking(
              "S20: a row that is sent again after its cap has risen",
              tables(""),
              "UPDATE t SET kw = least(kw, (SELECT max(cap) FROM farms))",
              List.of(RAISE_THE_CAP, "INSERT INTO t VALUES (to_timestamp(0), 'f0', 800, 1)"),
              ROW,
              List.of("ok ok ok [[800, 1, 800]]", "ok ok ok [[500, 1, 500]]")),
          new Overtaking(
              "S20: a write of one field of a deleted row",
              tables(""),
              DELETE,
              List.of(PARTIAL_WRITE),
              ROW,
              List.of("ok ok [[null, 7, null]]", "ok ok []")),
          new Overtaking(
              "S20: a write that relies on a deleted row",
              tables("NOT NULL"),
              DELETE,
              List.of(PARTIAL_WRITE),
              ROW,
              List.of("ok ok []", "ok 23502 []")),
          new Overtaking(
              "S20: a NULL that relies on an empty field",
              tables(""),
              MARK,
              List.of(
                  RAISE_THE_CAP,
                  "INSERT INTO t VALUES (to_timestamp(0), 'f0', 9, NULL) ON CONFLICT (farm, time) DO UPDATE SET kw = EXCLUDED.kw, mark = EXCLUDED.mark"),
              ROW,
              List.of("ok ok ok [[9, null, 9]]", "ok ok ok [[9, 500, 9]]")));

  private CorrectionOverlaps() {}

  static List<Overlap> all() {
    return Stream.concat(
            OVERTAKINGS.stream().flatMap(each -> Stream.of(each.at("plan"), each.at("commit"))),
            Stream.of(
                new Overlap("S20: corrections since a snapshot", CorrectionOverlaps::increment),
                new Overlap("S20: writes after a lost snapshot", CorrectionOverlaps::loseASnapshot),
                new Overlap(
                    "S20: a condition after a lost snapshot",
                    CorrectionOverlaps::deleteAboveTheCap),
                new Overlap("S20: a snapshot of several owners", CorrectionOverlaps::seekOrphans)))
        .toList();
  }

  private static List<String> tables(String constraint) {
    return List.of(
        "CREATE TABLE farms (name TEXT PRIMARY KEY, cap BIGINT)",
        "CREATE TABLE t (time TIMESTAMPTZ, farm TEXT, kw BIGINT %s, mark BIGINT, PRIMARY KEY (farm, time))"
            .formatted(constraint),
        "CREATE MATERIALIZED VIEW v AS SELECT date_trunc('hour', time) AS hour, farm, sum(kw) AS total FROM t GROUP BY 1, 2",
        "INSERT INTO farms SELECT 'f' || g, 100 FROM generate_series(0, 7) g",
        "INSERT INTO t (time, farm, kw) SELECT to_timestamp(0), name, 800 FROM farms");
  }

  /** The stream raises both fields alike, so their gap shows whether an increment was lost. */
  private static void increment(Script script) throws IOException {
    script.run(tables("").toArray(String[]::new));
    script.run("UPDATE t SET mark = kw");
    try (Closeable _ = script.stream(_ -> "UPDATE t SET kw = kw + 1, mark = mark + 1")) {
      for (int round = 0; round < 5; round++) {
        script.run("UPDATE t SET mark = mark + (SELECT max(cap) FROM farms)");
      }
    }
    script.expect(script.rows("SELECT DISTINCT mark - kw FROM t"), "[[500]]");
  }

  /** Each new row follows a cap of its own size, so no row may be marked with a lower one. */
  private static void loseASnapshot(Script script) throws IOException {
    runWithoutASnapshotAsTheCapRises(script, MARK);
    script.expect(script.rows("SELECT kw, mark FROM t WHERE kw >= 1000 AND mark < kw"), "[]");
    script.expect(script.rows("SELECT count(mark) FROM t WHERE kw = 800"), "[[8]]");
  }

  /** No new row is ever above the cap. The latest cap may have no row yet. */
  private static void deleteAboveTheCap(Script script) throws IOException {
    String cap = "(SELECT max(cap) FROM farms)";
    runWithoutASnapshotAsTheCapRises(script, "DELETE FROM t WHERE kw > " + cap);
    script.expect(
        script.rows(
            "SELECT %1$s - 1000 - count(*) FROM t WHERE kw >= 1000 AND kw < %1$s".formatted(cap)),
        "[[0]]");
  }

  private static void runWithoutASnapshotAsTheCapRises(Script script, String statement)
      throws IOException {
    script.run(tables("").toArray(String[]::new));
    CompletableFuture<Answer> update;
    Closeable writes;
    try (Closeable _ = script.rig.hold("plan")) {
      update = script.startUpTo("plan", statement);
      script.rig.moveARegion("t");
      writes =
          script.stream(turn ->
              (turn % 2 == 0
                      ? "INSERT INTO farms VALUES ('f0', %d)"
                      : "INSERT INTO t (time, farm, kw) VALUES ('2027-01-01', 'new%1$d', %1$d)")
                  .formatted(1000 + turn / 2));
    }
    try (writes) {
      script.expect(Script.decided(script.await(update)).state(), Answer.OK);
    }
  }

  /** Each row is written after its parent, so a snapshot of one moment has no orphan. */
  private static void seekOrphans(Script script) throws IOException {
    script.run("CREATE TABLE chain (id BIGINT PRIMARY KEY, parent BIGINT) WITH (regions = 12)");
    for (int round = 0; round < 3 && script.violations.isEmpty(); round++) {
      seekOrphansAmong(script, CHAINS);
      // A row that was taken for an orphan has left its child one.
      script.expect(script.rows("SELECT id " + ORPHANS), "[]");
      script.run("TRUNCATE chain PURGE");
    }
  }

  private static void seekOrphansAmong(Script script, int chainsToStart) throws IOException {
    if (chainsToStart == 0) {
      script.run("DELETE " + ORPHANS);
      return;
    }
    int root = chainsToStart << 20;
    try (Closeable _ =
        script.stream(turn ->
            "INSERT INTO chain VALUES (%d, %d)"
                .formatted(root + turn, root + Math.max(0, turn - 1)))) {
      seekOrphansAmong(script, chainsToStart - 1);
    }
  }
}
