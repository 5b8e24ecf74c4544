package io.tallow.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Drivers' batches grow side by side, and together need more memory than there is. */
class CrowdedBatchesTest extends GatewayOnPorts {
  private static final String PARSE =
      "\0INSERT INTO m (time, s) VALUES ('2020-01-01', '" + "x".repeat(10_000) + "')\0\0\0";

  /** A tenant has room for about 240 rows, and a batch is stored in pieces of 105. */
  private static final int BYTES_PER_ROW = 12 * PARSE.length();

  private static final String REFUSAL = "no INSERT that was waiting in this batch was stored";

  private double heldWithoutRows;

  @BeforeEach
  void createTables() throws Exception {
    start("root", 180L * MEBIBYTE);
    for (String database : new String[] {"north", "south"}) {
      assertThat(post("/write?p=root&db=" + database, text("m s=\"\" 1")).statusCode())
          .isEqualTo(204);
    }
    storage.stored.clear();
  }

  /** With the longer start, the oldest is in its second piece before the others begin. */
  @ParameterizedTest
  @ValueSource(ints = {10, 115})
  void theYoungestIsRefusedSoThatTheOthersFinish(int oldestsHeadStart) throws Exception {
    try (WireSession oldest = open("north");
        WireSession middle = open("north");
        WireSession youngest = open("north");
        WireSession stranger = open("south")) {
      send(oldest, oldestsHeadStart);
      await(
          () -> storage.stored.isEmpty() == oldestsHeadStart < 105 && Math.floor(rowsHeld()) == 10);
      sendUntilHeld(middle, 100, 110);
      sendUntilHeld(youngest, 100, 210);
      sendUntilHeld(stranger, 10, 220);

      send(oldest, 180);

      assertThat(end(oldest)).isEmpty();
      assertThat(end(middle)).isEmpty();
      assertThat(end(stranger)).isEmpty();
      int stored = storage.stored.size();
      assertThat(end(youngest)).contains("53000", REFUSAL);
      assertThat(storage.stored).hasSize(stored);
      send(youngest, 100);
      assertThat(end(youngest)).isEmpty();
    }
  }

  /** One may be refused, or displaced and then sent a query in the place of its Sync. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRefusedBatchHoldsNothingWhileItsEndIsAwaited(boolean displaced) throws Exception {
    try (WireSession oldest = open("north");
        WireSession middle = open("north");
        WireSession youngest = open("north")) {
      sendUntilHeld(oldest, displaced ? 10 : 100, displaced ? 10 : 100);
      sendUntilHeld(middle, 100, displaced ? 110 : 200);
      if (displaced) {
        sendUntilHeld(youngest, 100, 210);
        send(oldest, 90);
        assertThat(end(oldest)).isEmpty();
        await(() -> rowsHeld() < 105);
        assertThat(youngest.run("SELECT 1")).contains(REFUSAL);
      } else {
        send(youngest, 100);
        assertThat(youngest.readThrough('E')).contains(REFUSAL);
        await(() -> rowsHeld() < 210);
        assertThat(end(youngest)).isEmpty();
      }
      assertThat(youngest.run("SELECT 1")).isEmpty();
    }
  }

  private WireSession open(String database) throws IOException {
    var session = new WireSession(postgresPort, database, "root");
    session.send("P", PARSE);
    assertThat(end(session)).isEmpty();
    onLoop(() -> heldWithoutRows = bytesHeld());
    return session;
  }

  private static void send(WireSession session, int rows) throws IOException {
    for (int row = 0; row < rows; row++) {
      session.send("B", "\0".repeat(8));
      session.send("E", "\0".repeat(5));
    }
  }

  private void sendUntilHeld(WireSession session, int rows, int heldInAll) throws Exception {
    send(session, rows);
    await(() -> rowsHeld() >= heldInAll);
  }

  private static String end(WireSession session) throws IOException {
    session.send("S", "");
    return session.readThrough('Z');
  }

  private double rowsHeld() {
    return (bytesHeld() - heldWithoutRows) / BYTES_PER_ROW;
  }

  private double bytesHeld() {
    return gateway.metrics().stream()
        .filter(metric -> metric.labels().containsValue("bodies"))
        .findFirst()
        .orElseThrow()
        .value();
  }
}
