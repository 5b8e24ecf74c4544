package io.tallow.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.model.Database;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** However a COPY ends after it has stored rows, its client learns how many. */
class EndedCopyTest extends GatewayOnPorts {
  /** Too short to be charged as it arrives. */
  private static final String ROW = "2020-01-01," + "x".repeat(9000) + "\n";

  /** A message of this length takes 12 MiB of the 60 for bodies. */
  private static final int LONGEST = 4 * MEBIBYTE;

  private final List<WireSession> sessions = new ArrayList<>();
  private WireSession copy;

  @BeforeEach
  void storeSomeRows() throws Exception {
    start("root", 180L * MEBIBYTE);
    onLoop(() -> coordinator.addDatabase("west", Database.Options.DEFAULT));
    assertThat(post("/write?p=root&db=north", text("m s=\"\" 1")).statusCode()).isEqualTo(204);
    storage.stored.clear();
    copy = open("north");
    copy.send("Q", "COPY m (time, s) FROM STDIN CSV\0");
    copy.readThrough('G');
    for (int row = 0; row < 1000; row++) {
      copy.send("d", ROW);
    }
    await(() -> storedRows() > 900 && bytesHeld() < 4 * MEBIBYTE);
  }

  @AfterEach
  void closeSessions() throws IOException {
    for (WireSession session : sessions) {
      session.close();
    }
  }

  @Test
  void dataFindsNoMemory() throws Exception {
    open("north").sendHeader('Q', LONGEST);
    open("north").sendHeader('Q', LONGEST);
    await(() -> bytesHeld() > 24 * MEBIBYTE);

    copy.send("d", ROW.repeat(400));
    copy.send("c", "");

    assertThat(copy.readThrough('Z')).contains("ERROR", "53000", count());
    assertThat(copy.run("SELECT 1")).isEmpty();
  }

  @Test
  void aMessageIsTooLong() throws Exception {
    copy.sendHeader('d', LONGEST + 1);

    assertThat(copy.readThrough('E')).contains("FATAL", "08P01", count());
  }

  @Test
  void connectionsKeepTooMuch() throws Exception {
    copy.sendHeader('d', LONGEST);
    open("north").sendHeader('Q', LONGEST - 10_000);
    await(() -> bytesHeld() > 24 * MEBIBYTE);
    open("south").sendHeader('Q', LONGEST);
    open("west").sendHeader('Q', LONGEST);

    assertThat(copy.readThrough('E')).contains("FATAL", "unfinished messages", count());
  }

  private String count() {
    return "the first " + storedRows() + " rows were stored;";
  }

  private WireSession open(String database) throws IOException {
    sessions.add(new WireSession(postgresPort, database, "root"));
    return sessions.getLast();
  }
}
