package io.tallow.check.overlaps;

import io.tallow.check.overlaps.Rig.Answer;
import java.io.Closeable;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/** No row is acknowledged in a bucket that a materialized view has sealed (S22). */
final class SealOverlaps {
  static final Overlap BLOCK =
      new Overlap("S22: a block's row whose bucket is sealed", SealOverlaps::sealUnderABlock);
  static final Overlap CLOCKS =
      new Overlap("S22: a sealed time that no clock calls expired", SealOverlaps::setClocksBack);

  private static final String EXPIRING =
      "INSERT INTO t (time, n) VALUES (now() - INTERVAL '57 seconds', %d)";
  private static final String TOTAL = "SELECT sum(n)::bigint FROM v";

  private SealOverlaps() {}

  private static void sealUnderABlock(Script script) throws IOException {
    createTable(script);
    CompletableFuture<Answer> block;
    try (Closeable _ = script.rig.hold("plan")) {
      block = script.startUpTo("plan", "ALTER TABLE t ADD note TEXT; " + EXPIRING.formatted(10));
      writeAndSeal(script);
    }
    String state = Script.decided(script.await(block)).state();
    script.expect(state + " " + script.rows(TOTAL), "40001 [[1]]", "ok [[11]]");
  }

  private static void setClocksBack(Script script) throws IOException {
    createTable(script);
    writeAndSeal(script);
    String state;
    try (Closeable _ = script.rig.setClocksBack()) {
      script.rig.sleep(Duration.ofSeconds(5));
      var write = script.rig.start(0, "INSERT INTO t SELECT time, 10 FROM v");
      state = Script.decided(script.await(write)).state();
    }
    script.expect(state + " " + script.rows(TOTAL), "22023 [[1]]", "ok [[11]]");
  }

  private static void createTable(Script script) throws IOException {
    script.run(
        "ALTER DATABASE " + script.rig.database() + " SET (undrop_window = 'none')",
        "CREATE TABLE t (time TIMESTAMPTZ PRIMARY KEY, n BIGINT) WITH (ttl = '1 minute')",
        "CREATE MATERIALIZED VIEW v AS SELECT date_bin('1 second', time) AS time, sum(n) AS n FROM t GROUP BY 1");
  }

  private static void writeAndSeal(Script script) throws IOException {
    script.run(EXPIRING.formatted(1));
    script.rig.sleep(Duration.ofSeconds(5));
    script.rig.compact("t");
  }
}
