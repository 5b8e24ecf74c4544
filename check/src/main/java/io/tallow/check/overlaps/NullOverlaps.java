package io.tallow.check.overlaps;

import java.io.Closeable;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** A NULL clears its field, whatever else is about to fill it (S23). */
final class NullOverlaps {
  private static final String ORDERS =
      "CREATE TABLE orders (id BIGINT PRIMARY KEY, kw BIGINT, cause TEXT)";
  private static final String CLEARING = "INSERT INTO orders VALUES (1, 1500, NULL)";
  private static final String FILLING = "INSERT INTO orders VALUES (1, NULL, 'grid')";
  private static final String ROW = "SELECT kw, cause FROM orders";
  private static final String CLEARED = "ok ok [[1500, null]]";

  private static final Overtaking WRITE =
      new Overtaking(
          "S23: a NULL beside another write",
          List.of(ORDERS),
          FILLING,
          List.of(CLEARING),
          ROW,
          List.of(CLEARED, "ok ok [[null, grid]]"));

  private static final Overtaking UPDATE =
      new Overtaking(
          "S23: a NULL beside an UPDATE",
          List.of(ORDERS, "INSERT INTO orders VALUES (1, 0, NULL)"),
          "UPDATE orders SET cause = 'grid' WHERE kw = 0",
          List.of(CLEARING),
          ROW,
          List.of(CLEARED));

  private static final Overtaking UPSERT =
      new Overtaking(
          "S23: a NULL beside an upsert",
          List.of(ORDERS),
          FILLING + " ON CONFLICT DO NOTHING",
          List.of(CLEARING),
          ROW,
          List.of(CLEARED));

  private interface Fault {
    Closeable begin() throws IOException;
  }

  /** A fault that can begin and end in any order with another. */
  private static final class Stop implements Closeable {
    private final Fault fault;
    private Closeable end = () -> {};

    Stop(Fault fault) {
      this.fault = fault;
    }

    void begin() throws IOException {
      end = fault.begin();
    }

    void end() throws IOException {
      Closeable begun = end;
      end = () -> {};
      begun.close();
    }

    @Override
    public void close() throws IOException {
      end();
    }
  }

  private NullOverlaps() {}

  static List<Overlap> all() {
    return List.of(
        new Overlap("S23: NULLs that race other writes", NullOverlaps::race),
        new Overlap("S23: a query after a NULL has failed", NullOverlaps::queryAfterAFailure),
        WRITE.inTheLog(),
        UPDATE.at("plan"),
        UPDATE.at("commit"),
        UPSERT.at("plan"),
        UPSERT.at("commit"));
  }

  /**
   * The NULL has a value to clear, so the row is stored by a correction. No hold stops that once it
   * has begun, so each step is stopped by pausing the nodes that it needs.
   */
  private static void queryAfterAFailure(Script script) throws IOException {
    script.run(ORDERS, FILLING);
    // The second gateway must know the table before the coordinators stall.
    script.await(script.rig.start(1, ROW));
    Rig.Answer seen;
    try (var owners = new Stop(script.rig::stallOwners);
        var gateway = new Stop(() -> script.rig.pause(0))) {
      CompletableFuture<Rig.Answer> clearing;
      try (Closeable _ = script.rig.hold("plan")) {
        clearing = script.awaitStep("plan", script.rig.start(0, CLEARING, Duration.ofSeconds(3)));
        owners.begin();
      }
      script.awaitUnheld("await_regions");
      gateway.begin();
      owners.end();
      script.awaitUnheld("commit");
      owners.begin();
      gateway.end();
      script.awaitUnheld("publish");
      try (Closeable _ = script.rig.stallCoordinators()) {
        owners.end();
        script.await(clearing);
        seen = script.await(script.rig.start(1, ROW, Duration.ofSeconds(1)));
      }
    }
    // This change waits for the correction to end.
    script.run("ALTER TABLE orders ADD note TEXT");
    if (seen.succeeded()) {
      script.expect(script.rows(ROW), seen.rows().toString());
    }
  }

  private static void race(Script script) throws IOException {
    script.run(ORDERS);
    String insert = "INSERT INTO orders VALUES (%d, %s)";
    for (int id = 0; id < 30; id++) {
      var filling = script.rig.start(1, insert.formatted(id, "NULL, 'grid'"));
      script.run(insert.formatted(id, "1500, NULL"));
      script.expect(Script.decided(script.await(filling)).state(), Rig.Answer.OK);
    }
    script.expect(
        script.rows("SELECT count(*) FROM orders WHERE (kw IS NULL) <> (cause IS NULL)"), "[[30]]");
  }
}
