package io.tallow.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeFalse;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Drivers' batches grow side by side, and together need more memory than there is. */
class CrowdedBatchesTest extends GatewayOnPorts {
  private static final String TEXT = "x".repeat(10_000);

  /** It is skipped if they happen not to overlap. */
  @Test
  @ExpectedToFail(
      value = "they grow side by side, and run out of memory together",
      withExceptions = AssertionError.class)
  void allAreStored() throws Exception {
    start("root", 180L * MEBIBYTE);
    List<Callable<String>> batches = new ArrayList<>();
    for (String database : List.of("north", "south")) {
      assertThat(post("/write?p=root&db=" + database, text("m s=\"\" 1")).statusCode())
          .isEqualTo(204);
      for (int i = 0; i < 4; i++) {
        batches.add(() -> sendBatch(database));
      }
    }

    try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
      List<String> errors = threads.invokeAll(batches).stream().map(Future::resultNow).toList();
      assumeFalse(errors.stream().allMatch(String::isEmpty));

      assertThat(errors).containsOnly("");
    }
  }

  private String sendBatch(String database) throws Exception {
    try (var session = new WireSession(postgresPort, database, "root")) {
      session.send("P", "\0INSERT INTO m (time, s) VALUES ('2020-01-01', '" + TEXT + "')\0\0\0");
      // It is stored in two pieces.
      for (int row = 0; row < 190; row++) {
        session.send("B", "\0".repeat(8));
        session.send("E", "\0".repeat(5));
      }
      // So that they overlap, however fast each is.
      Thread.sleep(500);
      session.send("S", "");
      return session.readThrough('Z');
    }
  }
}
