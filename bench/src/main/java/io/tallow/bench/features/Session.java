package io.tallow.bench.features;

import io.tallow.bench.load.Clock;
import io.tallow.bench.load.Endpoint;
import io.tallow.bench.load.Figures;
import io.tallow.bench.load.Gateways;
import io.tallow.bench.load.WrongAnswerException;
import io.tallow.client.Rows;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import java.util.regex.Pattern;

/** One size of input on one server: the ways to reach it, and the timings so far. */
final class Session {
  static final String DATABASE = "features";

  /** The median time of one run of a feature, which handled this many rows. */
  record Timing(String feature, double seconds, long rows) {}

  interface Work {
    void run() throws IOException;
  }

  final Readings readings;
  final Path folder;
  final URI url;
  final Gateways http;

  private final Pattern wanted;
  private final Consumer<Timing> results;

  Session(Readings readings, Path folder, URI url, Pattern wanted, Consumer<Timing> results) {
    this.readings = readings;
    this.folder = folder;
    this.url = url;
    this.http = new Gateways(List.of(new Endpoint(url, Duration.ofMinutes(5))));
    this.wanted = wanted;
    this.results = results;
  }

  boolean wants(String feature) {
    return wanted.matcher(feature).find();
  }

  Rows execute(String statement) throws IOException {
    return http.execute(DATABASE, statement);
  }

  Connection connectPostgres() throws SQLException {
    return DriverManager.getConnection(
        "jdbc:postgresql://%s:%d/%s?user=tallow&reWriteBatchedInserts=true"
            .formatted(url.getHost(), url.getPort() + 1, DATABASE));
  }

  /** Runs the work at least once, and again while a second has not passed. */
  void timeRepeatedly(String feature, long rows, Work work) throws IOException {
    var seconds = new Figures();
    long deadline = Clock.now() + Clock.SECOND;
    do {
      seconds.add(secondsOf(work));
    } while (Clock.now() < deadline);
    report(feature, seconds.median(), rows);
  }

  void timeOnce(String feature, long rows, Work work) throws IOException {
    report(feature, secondsOf(work), rows);
  }

  void report(String feature, double seconds, long rows) {
    results.accept(new Timing(feature, seconds, rows));
  }

  static double secondsOf(Work work) throws IOException {
    long start = Clock.now();
    work.run();
    return Clock.secondsSince(start);
  }

  /** Checks that a table holds the first rows of the readings. */
  void requireRows(String table, String column, int rows) throws IOException {
    Rows answer = execute("SELECT count(*), sum(%s) FROM %s".formatted(column, table));
    double sum = readings.all().limit(rows).mapToDouble(Readings::watts).sum();
    if (answer.integer(0, 0) != rows || answer.real(0, 1) != sum) {
      throw new WrongAnswerException(
          "%s should hold %d rows with sum %s, not %s".formatted(table, rows, sum, answer.rows()));
    }
  }
}
