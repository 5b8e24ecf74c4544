package io.tallow.cli.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tallow.client.TallowClient;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.zip.GZIPOutputStream;

/** The requests of a {@link Rehearsal}: those of collectors, dashboards and migrations. */
final class RehearsalLoad {
  /** The rounds then span many minutes, so that nodes summarize and store some. */
  private static final Duration STEP = Duration.ofSeconds(5);

  private static final List<String> QUERIES =
      List.of(
          "SELECT date_bin(INTERVAL '1 minute', time), farm, avg(power), max(speed), count(*) FROM turbines"
              + " WHERE time > now() - INTERVAL '1 hour' GROUP BY 1, 2 ORDER BY 1 LIMIT 100",
          "SELECT turbine, last(power, time), sum(status) FROM turbines WHERE farm = 'f1' GROUP BY turbine",
          "SELECT time, power FROM turbines WHERE farm = 'f2' AND turbine = 't3' AND RANGE ORDER BY time",
          "SELECT * FROM turbines WHERE turbine = 't4' AND RANGE ORDER BY time DESC LIMIT 20",
          "SELECT farm, turbine, last(speed, time), max(time) FROM turbines WHERE RANGE GROUP BY 1, 2",
          "SELECT turbine, time_bucket('10 minutes', time), min(power), avg(speed), count(speed)"
              + " FROM turbines WHERE farm IN ('f3', 'f4', 'f5') AND RANGE GROUP BY 1, 2");

  private static final List<String> SCHEMA_CHANGES =
      List.of(
          "ALTER TABLE turbines ADD COLUMN extra BIGINT",
          "ALTER TABLE turbines RENAME COLUMN extra TO spare",
          "ALTER TABLE turbines DROP COLUMN spare",
          "CREATE TABLE meters (time TIMESTAMP, meter TEXT, energy BIGINT, PRIMARY KEY (meter, time))",
          "ALTER TABLE meters SET (ttl = '7 days')",
          "ALTER TABLE meters RENAME TO old_meters",
          "TRUNCATE old_meters",
          "DROP TABLE old_meters");

  private final TallowClient client;
  private final String database;
  private Instant time;
  private int round;

  /** The rows of so many rounds reach the present. */
  RehearsalLoad(TallowClient client, String database, int rounds) {
    this.database = database;
    this.client = client;
    time = Instant.now().truncatedTo(ChronoUnit.SECONDS).minus(STEP.multipliedBy(rounds));
  }

  void begin() throws IOException {
    client.execute(null, "CREATE DATABASE " + database);
    client.execute(
        database,
        "CREATE TABLE turbines (time TIMESTAMP, farm TEXT, turbine TEXT, power DOUBLE PRECISION,"
            + " PRIMARY KEY (farm, turbine, time)) WITH (regions = 3, ttl = '30 days')");
  }

  /** Sends one write and one query. */
  void round() throws IOException {
    time = time.plus(STEP);
    if (round++ % 2 == 0) {
      client.store(database, lines());
    } else {
      storeCompressed(lines());
    }
    String range = "time >= '%s' AND time < '%s'".formatted(time.minusSeconds(3600), time);
    client.execute(database, QUERIES.get(round % QUERIES.size()).replace("RANGE", range));
  }

  void flush() throws IOException {
    client.post("/admin/flush?db=" + database, new byte[0]);
  }

  void compact() throws IOException {
    client.post("/admin/compact?db=" + database, new byte[0]);
  }

  void askEverything() throws IOException {
    for (int i = 0; i < QUERIES.size(); i++) {
      round();
    }
  }

  void changeSchemas() throws IOException {
    for (String change : SCHEMA_CHANGES) {
      client.execute(database, change);
    }
  }

  void end() throws IOException {
    client.get("/health");
    for (String table : List.of("nodes", "regions", "procedures")) {
      client.execute(null, "SELECT * FROM system." + table);
    }
    client.execute(null, "DROP DATABASE " + database);
  }

  private void storeCompressed(String lines) throws IOException {
    var body = new ByteArrayOutputStream();
    try (var gzip = new GZIPOutputStream(body)) {
      gzip.write(lines.getBytes(UTF_8));
    }
    client.withHeader("Content-Encoding", "gzip").write(database, "ns", body.toByteArray());
  }

  private String lines() {
    var lines = new StringBuilder();
    long nanos = time.toEpochMilli() * 1_000_000;
    for (int device = 0; device < 300; device++) {
      lines
          .append("turbines,farm=f" + device / 10 + ",turbine=t" + device % 10)
          .append(" power=" + (round * 37 + device) % 900 / 10.0)
          .append(",speed=" + Math.sqrt(round + device))
          .append(",pitch=" + (double) ((round + device) / 10f))
          .append(",status=" + device % 3 + "i ")
          // A few rows come late.
          .append(device == round ? nanos - Duration.ofSeconds(62).toNanos() : nanos)
          .append('\n');
    }
    return lines.append("events,farm=f1 text=\"round " + round + "\" " + nanos + "\n").toString();
  }
}
