package io.tallow.check.overlaps;

import io.tallow.check.overlaps.Rig.Answer;
import java.io.Closeable;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** A block takes effect at one instant or not at all, and no write passes it (S6, S19). */
final class BlockOverlaps {
  private static final String ASSETS = "CREATE TABLE assets (id BIGINT PRIMARY KEY, n BIGINT)";
  private static final String FIRST_ASSET = "INSERT INTO assets VALUES (1, 1)";
  private static final String NUMBERS = "SELECT n FROM assets ORDER BY id";
  private static final String READINGS = "CREATE TABLE t (time TIMESTAMPTZ PRIMARY KEY, n BIGINT)";
  private static final String REQUIRE = "ALTER TABLE assets ALTER n SET NOT NULL";
  private static final String LACKING = "INSERT INTO assets (id) VALUES (2)";
  private static final String LATER_WRITE = "INSERT INTO assets (id, n) VALUES (1, 500)";
  private static final String EMPTYING =
      "BEGIN; TRUNCATE assets; CREATE VIEW v AS SELECT 1; COMMIT";
  private static final String KEY = "once";

  private static final Overtaking READ_ROW =
      new Overtaking(
          "S19: a write to a row that a block has read",
          List.of(ASSETS, FIRST_ASSET),
          "BEGIN; UPDATE assets SET n = n + 1; COMMIT",
          List.of(LATER_WRITE),
          NUMBERS,
          List.of("40001 ok [[500]]", "ok ok [[500]]", "ok ok [[501]]"));

  private static final Overtaking UNCHECKED_ROW =
      new Overtaking(
          "S19: a row that a new constraint has not checked",
          List.of(ASSETS, FIRST_ASSET),
          REQUIRE,
          List.of(LACKING),
          NUMBERS,
          List.of("40001 ok [[1], [null]]", "23502 ok [[1], [null]]", "ok 23502 [[1]]"));

  private BlockOverlaps() {}

  static List<Overlap> all() {
    return List.of(
        new Overlap("S6: a rename behind a write in the log", BlockOverlaps::renameBehindAWrite),
        READ_ROW.at("plan"),
        READ_ROW.at("commit"),
        UNCHECKED_ROW.at("plan"),
        UNCHECKED_ROW.at("commit"),
        new Overlap("S19: a write after a failed COMMIT", BlockOverlaps::writeAfterAFailedCommit),
        new Overlap("S19: a write after a failed reload", BlockOverlaps::writeAfterAFailedReload),
        writeAfterAFailedKeyedBlock("truncation", EMPTYING),
        writeAfterAFailedKeyedBlock("insert", "BEGIN; " + FIRST_ASSET + "; COMMIT"),
        new Overlap("S19: a keyed block that its repeat awaits", BlockOverlaps::awaitedByARepeat),
        new Overlap("S19: a keyed block that is repeated late", BlockOverlaps::repeatedLate));
  }

  private static void renameBehindAWrite(Script script) throws IOException {
    script.run(READINGS);
    CompletableFuture<Answer> write;
    CompletableFuture<Answer> rename;
    boolean isAnsweredFirst;
    try (Closeable _ = script.rig.stallDisks()) {
      write = script.rig.start(0, "INSERT INTO t VALUES ('2027-01-01', 1)");
      script.rig.sleep(Duration.ofMillis(150));
      rename = script.rig.start(1, "ALTER TABLE t RENAME TO old");
      isAnsweredFirst = script.waitUpTo(Duration.ofMillis(500), rename::isDone) && !write.isDone();
    }
    script.expect(Script.decided(script.await(rename)).state(), Answer.OK);
    boolean isStored = Script.decided(script.await(write)).succeeded();
    script.expect(script.rows("SELECT n FROM old"), isStored ? "[[1]]" : "[]");
    if (isStored && isAnsweredFirst) {
      script.violations.add("a row reached the table after its rename had been answered");
    }
  }

  /** A reload's rows go to a hidden table first, which takes a procedure of its own. */
  private static void writeAfterAFailedReload(Script script) throws IOException {
    script.run(ASSETS);
    try (Rig.Connection loader = script.rig.connect(0)) {
      script.run(
          loader, "BEGIN", "TRUNCATE assets", FIRST_ASSET, "SET LOCAL statement_timeout = '2s'");
      try (Closeable _ = script.rig.hold("plan")) {
        loader.send("COMMIT");
        script.run(LATER_WRITE);
      }
    }
    expectTheLaterWrite(script);
  }

  private static void writeAfterAFailedCommit(Script script) throws IOException {
    script.run(ASSETS);
    try (Closeable _ = script.rig.hold("plan")) {
      var commit = script.rig.start(0, "BEGIN; " + FIRST_ASSET + "; COMMIT", Duration.ofSeconds(2));
      script.await(script.awaitStep("plan", commit));
      script.run(LATER_WRITE);
    }
    expectTheLaterWrite(script);
  }

  private static Overlap writeAfterAFailedKeyedBlock(String kind, String block) {
    return new Overlap(
        "S19: a write after a failed keyed " + kind,
        script -> {
          script.run(ASSETS);
          try (Closeable _ = script.rig.hold("plan")) {
            failUnderKey(script, block);
            script.run(LATER_WRITE);
          }
          expectTheLaterWrite(script);
        });
  }

  /** Otherwise a block that takes longer than one try could never commit. */
  private static void awaitedByARepeat(Script script) throws IOException {
    script.run(ASSETS, FIRST_ASSET);
    CompletableFuture<Answer> repeat;
    try (Closeable _ = script.rig.hold("plan")) {
      failUnderKey(script, EMPTYING);
      repeat = script.rig.startUnderKey(1, EMPTYING, KEY);
      script.rig.sleep(Duration.ofSeconds(1));
    }
    expectOneEmptying(script, repeat);
    script.expect(
        script.rows(
            "SELECT count(*) FROM system.procedures WHERE database = '%s' AND state = 'rolled_back'"
                .formatted(script.rig.database())),
        "[[0]]");
  }

  private static void repeatedLate(Script script) throws IOException {
    script.run(ASSETS, FIRST_ASSET);
    try (Closeable _ = script.rig.hold("plan")) {
      failUnderKey(script, EMPTYING);
    }
    awaitTheBlock(script);
    expectOneEmptying(script, script.rig.startUnderKey(1, EMPTYING, KEY));
  }

  private static void failUnderKey(Script script, String block) throws IOException {
    script.await(script.awaitStep("plan", script.rig.startUnderKey(0, block, KEY)));
  }

  private static void expectOneEmptying(Script script, CompletableFuture<Answer> repeat)
      throws IOException {
    script.expect(Script.decided(script.await(repeat)).state(), Answer.OK);
    script.expect(script.rows(NUMBERS), "[]");
    script.run(LATER_WRITE);
    Answer again = script.await(script.rig.startUnderKey(0, EMPTYING, KEY));
    script.expect(Script.decided(again).state(), Answer.OK);
    script.expect(script.rows(NUMBERS), "[[500]]");
  }

  /** This change waits for the block's locks. */
  private static void awaitTheBlock(Script script) throws IOException {
    script.run("ALTER TABLE assets ADD note TEXT");
  }

  private static void expectTheLaterWrite(Script script) throws IOException {
    awaitTheBlock(script);
    script.expect(script.rows(NUMBERS), "[[500]]");
  }
}
