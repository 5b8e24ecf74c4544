package io.tallow.bench.features;

import static java.util.stream.Collectors.joining;

import io.tallow.bench.data.Hashes;
import io.tallow.bench.data.LineBuffer;
import io.tallow.bench.load.Request;
import io.tallow.bench.load.Times;
import io.tallow.client.Parallel;
import java.io.IOException;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.sql.Timestamp;
import java.time.Instant;
import java.util.ArrayList;
import java.util.stream.IntStream;

/** Every way to write, and every awkward shape of row. */
final class WriteFeatures {
  private static final String WRITE = "/write?db=" + Session.DATABASE;
  private static final int CONNECTIONS = 4;
  private static final int REQUESTS_PREPARED = 200;

  /** Makes the request that writes some rows to a table. */
  private interface Encoder {
    Request encode(String table, int from, int to) throws IOException;
  }

  private final Session session;
  private final Readings readings;
  private int tables;

  WriteFeatures(Session session) {
    this.session = session;
    this.readings = session.readings;
  }

  void run() throws IOException {
    int rows = readings.rows();
    time("write: 1 field", rows, 5_000, lines((table, row) -> line(table, row, "", "")));
    time("write: 3 fields", rows, 5_000, lines(readings::fullLine));
    time("write: 3 fields, gzip", rows, 5_000, this::gzipped);
    time("write: 1,000 fields", rows / 100, 100, lines(this::wideLine));
    time("write: sparse, with strings", rows, 1_000, lines(this::sparseLine));
    time(
        "write: shuffled backfill",
        rows,
        5_000,
        lines((table, row) -> readings.fullLine(table, shuffled(row))));
    time(
        "write: a new series each row",
        rows / 10,
        5_000,
        lines((table, row) -> line(table, row, ",serial=" + row, "")));
    time("write: one line a request", rows / 100, 1, lines(readings::fullLine));
    time("write: Prometheus remote write", rows, 2_000, this::remoteWrite);
    time("write: INSERT over HTTP", rows / 10, 500, this::insert);
    if (session.wants("write: INSERT over PostgreSQL")) {
      session.execute(Readings.definition("inserted"));
      session.timeOnce("write: INSERT over PostgreSQL", rows / 10, () -> insertBatches(rows / 10));
      session.requireRows("inserted", "watts", rows / 10);
    }
  }

  /** Fills the table that queries and exports read. */
  void fill(String table) throws IOException {
    session.execute(Readings.definition(table));
    send(table, readings.rows(), 5_000, lines(readings::fullLine));
  }

  private void time(String feature, int rows, int rowsARequest, Encoder encoder)
      throws IOException {
    if (session.wants(feature)) {
      String table = "written" + tables++;
      if (feature.contains("INSERT")) {
        session.execute(Readings.definition(table));
      }
      session.report(feature, send(table, rows, rowsARequest, encoder), rows);
      session.requireRows(table, feature.contains("Prometheus") ? "value" : "watts", rows);
      session.execute("DROP TABLE " + table + " PURGE");
    }
  }

  /** Returns the seconds that sending took, without those of making the requests. */
  private double send(String table, int rows, int rowsARequest, Encoder encoder)
      throws IOException {
    double seconds = 0;
    for (int from = 0; from < rows; ) {
      var requests = new ArrayList<Request>();
      for (; from < rows && requests.size() < REQUESTS_PREPARED; from += rowsARequest) {
        requests.add(encoder.encode(table, from, Math.min(rows, from + rowsARequest)));
      }
      seconds +=
          Session.secondsOf(() ->
              Parallel.forEach(requests, CONNECTIONS, each -> session.http.send(each).orThrow()));
    }
    return seconds;
  }

  private interface LineMaker {
    String line(String table, int row);
  }

  private static Encoder lines(LineMaker maker) {
    return (table, from, to) -> Request.post(WRITE, render(maker, table, from, to).toBytes());
  }

  private static LineBuffer render(LineMaker maker, String table, int from, int to) {
    var lines = new LineBuffer();
    IntStream.range(from, to).forEach(row -> lines.append(maker.line(table, row)));
    return lines;
  }

  private Request gzipped(String table, int from, int to) throws IOException {
    return Request.post(WRITE, render(readings::fullLine, table, from, to).gzipped())
        .with("Content-Encoding", "gzip");
  }

  private String line(String table, int row, String moreTags, String moreFields) {
    return readings.line(table, row, moreTags, "watts=" + Readings.watts(row) + moreFields);
  }

  private String wideLine(String table, int row) {
    var fields = new StringBuilder();
    for (int field = 1; field < 1_000; field++) {
      fields.append(",bin").append(field).append('=').append(Readings.watts(row + field));
    }
    return line(table, row, "", fields.toString());
  }

  /** As from an OPC UA server: one of many fields, and a string on every row. */
  private String sparseLine(String table, int row) {
    int node = Hashes.below(300, 13, row);
    return line(
        table,
        row,
        ",id=ns\\=3;s\\=Node" + node,
        ",Node[" + node + "]=" + row + "i,Quality=\"OK (0x0)\"");
  }

  /** Multiplying by a prime above the number of rows permutes them. */
  private int shuffled(int row) {
    return (int) (row * 2_147_483_647L % readings.rows());
  }

  private Request remoteWrite(String table, int from, int to) throws IOException {
    return Request.post(
            "/api/v1/write?db=" + Session.DATABASE, RemoteWrite.encode(table, readings, from, to))
        .with("Content-Encoding", "snappy")
        .with("Content-Type", "application/x-protobuf");
  }

  private Request insert(String table, int from, int to) {
    String tuples =
        IntStream.range(from, to)
            .mapToObj(row ->
                "(%s, '%s', 'i%d', %s)"
                    .formatted(
                        Times.literal(readings.second(row)),
                        Readings.site(row),
                        Readings.inverter(row),
                        Readings.watts(row)))
            .collect(joining(", "));
    return Request.sql(
        Session.DATABASE,
        "INSERT INTO " + table + " (time, site, inverter, watts) VALUES " + tuples);
  }

  private void insertBatches(int rows) throws IOException {
    String insert = "INSERT INTO inserted (time, site, inverter, watts) VALUES (?, ?, ?, ?)";
    try (Connection connection = session.connectPostgres();
        PreparedStatement statement = connection.prepareStatement(insert)) {
      for (int row = 0; row < rows; row++) {
        statement.setTimestamp(1, Timestamp.from(Instant.ofEpochSecond(readings.second(row))));
        statement.setString(2, Readings.site(row));
        statement.setString(3, "i" + Readings.inverter(row));
        statement.setDouble(4, Readings.watts(row));
        statement.addBatch();
        if (row % 1_024 == 1_023 || row == rows - 1) {
          statement.executeBatch();
        }
      }
    } catch (SQLException failure) {
      throw new IOException(failure.getMessage(), failure);
    }
  }
}
