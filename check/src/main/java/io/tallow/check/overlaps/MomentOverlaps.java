package io.tallow.check.overlaps;

import java.io.Closeable;
import java.io.IOException;
import java.time.Duration;

/** The snapshots of several owners are of one moment (S20). */
final class MomentOverlaps {
  static final Overlap LATE_OWNERS =
      new Overlap("S20: owners that hear of a snapshot late", MomentOverlaps::deleteAboveTheCap);

  private static final Duration TIME_LIMIT = Duration.ofSeconds(5);

  /** Without a time column, the script misses owners that do not pause. */
  private static final String TABLE =
      "CREATE TABLE %s (time TIMESTAMPTZ, k TEXT, n BIGINT, PRIMARY KEY (k, time)) WITH (regions = 6)";

  private MomentOverlaps() {}

  /** Each row follows a cap of its own size. A DELETE may fail on such links, but removes none. */
  private static void deleteAboveTheCap(Script script) throws IOException {
    script.run(TABLE.formatted("caps"), TABLE.formatted("t"));
    try (Closeable _ = script.stream(MomentOverlaps::capOrRow);
        Closeable _ = script.rig.delayUnevenly(0)) {
      for (int round = 0; round < 15; round++) {
        script.await(
            script.rig.start(0, "DELETE FROM t WHERE n > (SELECT max(n) FROM caps)", TIME_LIMIT));
      }
    }
    script.expect(script.rows("SELECT max(n) + 1 - count(*) FROM t"), "[[0]]");
  }

  private static String capOrRow(int turn) {
    return "INSERT INTO %s VALUES ('2027-01-01', 'k%d', %d)"
        .formatted(turn % 2 == 0 ? "caps" : "t", turn, turn / 2);
  }
}
