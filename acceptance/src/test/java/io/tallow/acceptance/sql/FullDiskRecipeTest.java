package io.tallow.acceptance.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.tallow.client.Pause;
import io.tallow.client.Ports;
import io.tallow.client.Programs;
import io.tallow.client.TallowClient;
import io.tallow.disk.DiskSettings;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Follows the runbook for full disks, on a server whose small disk another program has filled. */
@Timeout(600)
@Execution(ExecutionMode.CONCURRENT)
class FullDiskRecipeTest {
  private static final String DATABASE = "north";
  private static final long HISTORY_MEGABYTES = 48;
  private static final int ROWS_PER_MEGABYTE = 1024;
  private static final Duration PATIENCE = Duration.ofMinutes(2);

  /** It allows for a busy machine, but not for the minute until a region's next regular upkeep. */
  private static final Duration AT_ONCE = Duration.ofSeconds(20);

  private Process server;
  private File disk;
  private TallowClient client;

  @BeforeAll
  static void requireNamespaces() throws Exception {
    assumeTrue(
        new ProcessBuilder("sh", "-c", "unshare -rm true").start().waitFor() == 0,
        "a small disk needs unshare");
  }

  @BeforeEach
  void startWithHistory(@TempDir Path folder, @TempDir Path logs) throws IOException {
    int port = Ports.freeRange(16);
    String mount = "mount -t tmpfs -o size=700m none \"$0\" && exec \"$@\"";
    var command = new ArrayList<>(List.of("unshare", "-rm", "sh", "-c", mount, folder.toString()));
    command.addAll(
        Programs.tallow(
            List.of("server", "--role=all", "--dir=" + folder.resolve("data"), "--port=" + port)));
    var builder =
        new ProcessBuilder(command)
            .redirectErrorStream(true)
            .redirectOutput(logs.resolve("log").toFile());
    builder.environment().put("TALLOW_JAVA_OPTIONS", "-Xmx1g");
    server = builder.start();
    disk = new File("/proc/" + server.pid() + "/root" + folder);
    client = new TallowClient(URI.create("http://127.0.0.1:" + port));
    Pause.until(
        "the server's start", PATIENCE, () -> client.sql(null, "SHOW DATABASES").status() == 200);

    client.execute(null, "CREATE DATABASE north");
    client.execute(
        DATABASE,
        "CREATE TABLE turbines (time TIMESTAMPTZ, turbine TEXT, power DOUBLE PRECISION, note TEXT, PRIMARY KEY (turbine, time)) WITH (ttl = '1 year')");
    client.execute(
        DATABASE,
        "CREATE MATERIALIZED VIEW hourly AS SELECT date_trunc('hour', time) AS time, turbine, sum(power) AS power FROM turbines GROUP BY 1, 2");
    storeHistory();
  }

  @AfterEach
  void stop() throws InterruptedException {
    server.destroyForcibly().waitFor();
  }

  @ParameterizedTest
  @ValueSource(longs = {236, 0})
  void aShorterTtlFreesSpaceAndTheViewKeepsItsBuckets(long freeMegabytes) throws Exception {
    try (var collector = new Collector(client, DATABASE, "turbines")) {
      fillAndFollow(0, AT_ONCE, freeMegabytes, collector);

      int collected = collector.finish();
      assertThat(power("turbines")).isEqualTo(collected);
      assertThat(power("hourly")).isEqualTo(collected + HISTORY_MEGABYTES * ROWS_PER_MEGABYTE);
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {236, 0})
  void droppingATableFreesSpaceForTheOthers(long freeMegabytes) throws Exception {
    try (var own = new Collector(client, DATABASE, "turbines");
        var other = new Collector(client, DATABASE, "masts")) {
      fillAndFollow(
          1, AT_ONCE.plus(DiskSettings.DEFAULTS.comparisonPeriod()), freeMegabytes, other);

      own.awaitWrite();
      assertThat((long) own.finish()).isGreaterThanOrEqualTo(power("turbines"));
      assertThat((long) other.finish()).isEqualTo(power("masts"));
    }
  }

  private void fillAndFollow(int recipe, Duration limit, long freeMegabytes, Collector collector)
      throws IOException {
    collector.awaitWrite();
    var filler = new File(disk, "filler");
    // The server first frees its log, and the other program takes that room too.
    Pause.until(
        "a disk with no log to free",
        PATIENCE,
        () -> {
          long stored = disk.getTotalSpace() - disk.getUsableSpace() - filler.length();
          long excess = Math.max(0, disk.getUsableSpace() - (freeMegabytes << 20));
          Programs.run(
              List.of(
                  "sh",
                  "-c",
                  "head -c $1 /dev/zero >>\"$0\" || true",
                  filler.toString(),
                  Long.toString(excess)));
          return (stored >> 20) < 2 * HISTORY_MEGABYTES;
        });
    collector.awaitRefusal();
    Pause.until(
        "a count of the history", PATIENCE, () -> megabytesOfObjects() >= HISTORY_MEGABYTES);

    for (String statement :
        Manual.statementsOf(Manual.recipes("operations.md", "DiskFilling").get(recipe))) {
      client.execute(DATABASE, statement);
    }
    Pause.until(
        "the history's deletion",
        limit,
        () ->
            megabytesOfObjects() < HISTORY_MEGABYTES / 8
                && (disk.getUsableSpace() >> 20) > freeMegabytes + HISTORY_MEGABYTES / 2);
    if (freeMegabytes == 0) {
      // The history is smaller than the 256 MB that writes need.
      assertThat(filler.delete()).isTrue();
    }
    collector.awaitWrite();
  }

  private long megabytesOfObjects() throws IOException {
    try (var files = Files.walk(disk.toPath())) {
      return files
              .filter(file -> file.toString().contains("/objects/"))
              .mapToLong(file -> file.toFile().length())
              .sum()
          >> 20;
    } catch (UncheckedIOException deletedMeanwhile) {
      throw deletedMeanwhile.getCause();
    }
  }

  private void storeHistory() throws IOException {
    var random = new SplittableRandom(1);
    byte[] note = new byte[(1 << 20) / ROWS_PER_MEGABYTE];
    long time = System.currentTimeMillis() * 1_000_000 - Duration.ofDays(100).toNanos();
    for (int megabyte = 0; megabyte < HISTORY_MEGABYTES; megabyte++) {
      var lines = new StringBuilder();
      for (int row = 0; row < ROWS_PER_MEGABYTE; row++) {
        random.nextBytes(note);
        time += Duration.ofMinutes(1).toNanos();
        lines.append(
            "turbines,turbine=t%d power=1,note=\"%s\" %d\n"
                .formatted(row % 8, Base64.getEncoder().encodeToString(note), time));
      }
      client.store(DATABASE, lines.toString());
    }
    TallowClient.retrying(() -> client.post("/admin/flush?db=north", new byte[0])).orThrow();
  }

  private long power(String table) throws IOException {
    return Long.parseLong(
        client.execute(DATABASE, "SELECT sum(power)::bigint::text FROM " + table).text(0, 0));
  }
}
