package io.tallow.check.overlaps;

import java.io.Closeable;
import java.io.IOException;
import java.time.Duration;
import java.util.List;

/** A transaction that has lost its lock cannot commit, even after an unlock (S21). */
final class LockOverlaps {
  private static final Duration PAST_EXPIRY = Duration.ofSeconds(10);
  private static final Duration TIME_TO_RECONNECT = Duration.ofSeconds(3);
  private static final String LOCK = "SELECT pg_advisory_lock(1)";
  private static final String UNLOCK = "SELECT pg_advisory_unlock(1)";

  private LockOverlaps() {}

  static List<Overlap> all() {
    return List.of(
        new Overlap("S21: an unlock of a lost lock", script -> commitAfterALoss(script, true)),
        new Overlap(
            "S21: an unlock that no leader answers", script -> commitAfterALoss(script, false)));
  }

  private static void commitAfterALoss(Script script, boolean isAnswered) throws IOException {
    script.run("CREATE TABLE history (version BIGINT PRIMARY KEY, author TEXT)");
    try (Rig.Connection first = script.rig.connect(0);
        Rig.Connection next = script.rig.connect(1)) {
      script.run(first, "BEGIN", LOCK, "INSERT INTO history VALUES (1, 'first')");
      try (Closeable _ = script.rig.isolate(0)) {
        script.rig.sleep(PAST_EXPIRY);
        script.run(next, LOCK, "INSERT INTO history VALUES (1, 'next')", UNLOCK);
        if (!isAnswered) {
          script.run(first, UNLOCK);
        }
      }
      script.rig.sleep(TIME_TO_RECONNECT);
      if (isAnswered) {
        script.run(first, UNLOCK);
      }
      String state = Script.decided(first.send("COMMIT")).state();
      script.expect(state + " " + script.rows("SELECT author FROM history"), "40001 [[next]]");
    }
  }
}
