package io.tallow.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Drivers' batches grow side by side, and together need more memory than there is. */
class CrowdedBatchesTest extends GatewayOnPorts {
  private static final String PARSE =
      "\0INSERT INTO %s (time, s) VALUES ('2020-01-01', '" + "x".repeat(10_000) + "')\0\0\0";

  /** A tenant has room for about 240 rows, and a batch is stored in pieces of 105. */
  private static final int BYTES_PER_ROW = 12 * PARSE.length();

  private static final String REFUSAL = "no INSERT that was waiting in this batch was stored";

  private double heldWithoutRows;

  @BeforeEach
  void createTables() throws Exception {
    start("root", 180L * MEBIBYTE);
    for (String database : new String[] {"north", "south"}) {
      assertThat(post("/write?p=root&db=" + database, text(database + " s=\"\" 1")).statusCode())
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
      assertThat(storedRows()).isEqualTo(oldestsHeadStart + 180 + 100 + 10);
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

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aDisplacedBatchIsToldOfItsStoredPiece(boolean nextRowIsLarge) throws Exception {
    try (WireSession oldest = open("north");
        WireSession middle = open("north");
        WireSession youngest = open("north")) {
      sendUntilHeld(oldest, 10, 10);
      sendUntilHeld(middle, 100, 110);
      send(youngest, 115);
      await(() -> !storage.stored.isEmpty() && Math.floor(rowsHeld()) == 120);
      sendUntilHeld(youngest, 90, 210);
      send(oldest, 90);
      await(() -> Math.floor(rowsHeld()) == 200);

      if (nextRowIsLarge) {
        // Its header alone asks for more room than is left.
        youngest.sendHeader('P', 4 * MEBIBYTE);
      } else {
        send(youngest, 1);
      }

      assertThat(youngest.readThrough('E')).contains("53000", REFUSAL, "105 earlier statements");
      assertThat(end(oldest)).isEmpty();
      assertThat(end(middle)).isEmpty();
      assertThat(storedRows()).isEqualTo(105 + 100 + 100);
    }
  }

  @Test
  void theOldestIsStoredWhileAllSendAtOnce() throws Exception {
    var sessions = new ArrayList<WireSession>();
    try (var senders = Executors.newVirtualThreadPerTaskExecutor()) {
      for (int count = 0; count < 6; count++) {
        sessions.add(open("north"));
      }
      sendUntilHeld(sessions.getFirst(), 10, 10);
      var sending = new ArrayList<Future<WireSession>>();
      for (WireSession session : sessions) {
        sending.add(
            senders.submit(() -> {
              send(session, 90);
              return session;
            }));
      }

      // They end in turn, since a batch that is being stored cannot give way.
      assertThat(end(sending.getFirst().get())).isEmpty();
      int rows = 100;
      for (Future<WireSession> younger : sending.subList(1, sending.size())) {
        String error = end(younger.get());
        assertThat(error).matches(text -> text.isEmpty() || text.contains("53000"));
        rows += error.isEmpty() ? 90 : 0;
      }
      assertThat(storedRows()).isEqualTo(rows);
    } finally {
      for (WireSession session : sessions) {
        session.close();
      }
    }
  }

  private WireSession open(String database) throws IOException {
    var session = new WireSession(postgresPort, database, "root");
    session.send("P", PARSE.formatted(database));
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
}
