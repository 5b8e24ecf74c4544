package io.tallow.bench.peers;

import io.tallow.bench.load.Clock;
import io.tallow.bench.load.Figures;
import io.tallow.bench.load.Times;
import io.tallow.bench.load.WrongAnswerException;
import io.tallow.bench.peers.Scoreboard.Measure;
import io.tallow.client.Json;
import io.tallow.client.Reply;
import java.io.IOException;
import java.time.Duration;
import java.util.DoubleSummaryStatistics;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

/**
 * Times a dashboard's panels in InfluxQL. Tallow is asked the same in SQL too, in turn.
 *
 * @param totals of each answer's last column, from the first trial. All others must agree.
 */
record InfluxQlTrial(
    Contender contender,
    Database database,
    DataSet data,
    Scoreboard scores,
    Map<String, DoubleSummaryStatistics> totals,
    Duration warmUp,
    Duration time) {
  private static final int VARIANTS = 8;
  private static final int FEWEST_TIMINGS = 3;

  private record Panel(String name, String influxQl, String sql) {}

  private static final List<Panel> PANELS =
      List.of(
          new Panel(
              "One turbine's last value",
              "SELECT last(f00) FROM m00 WHERE $turbine AND $hour",
              "SELECT max(time) FILTER (WHERE f00 IS NOT NULL), last(f00, time) FROM m00 WHERE $turbine AND $hour"),
          new Panel(
              "One turbine by minute",
              "SELECT mean(f00) FROM m00 WHERE $turbine AND $hour GROUP BY time(1m)",
              "SELECT time_bucket_gapfill('1 minute', time), avg(f00) FROM m00 WHERE $turbine AND $hour GROUP BY 1 ORDER BY 1"),
          new Panel(
              "One turbine's rows",
              "SELECT f00, f01, f02 FROM m00 WHERE $turbine AND $hour",
              "SELECT time, f00, f01, f02 FROM m00 WHERE $turbine AND $hour ORDER BY time"),
          new Panel(
              "A farm's turbines by minute",
              "SELECT mean(f00) FROM m00 WHERE $farm AND $hour GROUP BY time(1m), turbine fill(previous) tz('Europe/Berlin')",
              "SELECT turbine, time_bucket_gapfill('1 minute', time), locf(avg(f00)) FROM m00 WHERE $farm AND $hour GROUP BY 1, 2 ORDER BY 1, 2"),
          new Panel(
              "A farm's rates",
              "SELECT non_negative_derivative(max(f14), 1m) FROM m00 WHERE $farm AND $hour GROUP BY time(1m), turbine fill(none)",
              "SELECT * FROM (SELECT turbine, t, (v - lag(v) OVER w) * 60 / extract(epoch FROM t - lag(t) OVER w)::float8 AS rate FROM"
                  + " (SELECT turbine, date_bin('1 minute', time) AS t, max(f14) AS v FROM m00 WHERE $farm AND $hour GROUP BY 1, 2) m"
                  + " WINDOW w AS (PARTITION BY turbine ORDER BY t)) r WHERE rate >= 0 ORDER BY 1, 2"),
          new Panel(
              "A farm's energy",
              "SELECT integral(f00, 1h) FROM m00 WHERE $farm AND $hour GROUP BY turbine",
              "SELECT turbine, integral(f00, time, INTERVAL '1 hour') FROM m00 WHERE $farm AND $hour GROUP BY 1 ORDER BY 1"),
          new Panel(
              "A farm's peaks",
              "SELECT max(f00) FROM m00 WHERE $farm AND $hour GROUP BY turbine",
              "SELECT DISTINCT ON (turbine) turbine, time, f00 FROM m00 WHERE $farm AND $hour ORDER BY turbine, f00 DESC, time"),
          new Panel(
              "A farm's medians",
              "SELECT percentile(f00, 50) FROM m00 WHERE $farm AND $hour GROUP BY time(1m)",
              "SELECT time_bucket_gapfill('1 minute', time), percentile_disc(0.5) WITHIN GROUP (ORDER BY f00) FROM m00 WHERE $farm AND $hour GROUP BY 1 ORDER BY 1"),
          new Panel(
              "A farm's rows",
              "SELECT f00, f01, f02 FROM m00 WHERE $farm AND $hour GROUP BY turbine",
              "SELECT turbine, time, f00, f01, f02 FROM m00 WHERE $farm AND $hour ORDER BY 1, 2"),
          new Panel(
              "The fleet's last values",
              "SELECT last(f00) FROM m00 WHERE $hour GROUP BY turbine",
              "SELECT turbine, max(time) FILTER (WHERE f00 IS NOT NULL), last(f00, time) FROM m00 WHERE $hour GROUP BY 1 ORDER BY 1"),
          new Panel(
              "The fleet's farms by minute",
              "SELECT sum(f00) FROM m00 WHERE $hour GROUP BY time(1m), farm",
              "SELECT farm, time_bucket_gapfill('1 minute', time), sum(f00) FROM m00 WHERE $hour GROUP BY 1, 2 ORDER BY 1, 2"),
          new Panel(
              "The fleet's sum of means",
              "SELECT sum(p) FROM (SELECT mean(f00) AS p FROM m00 GROUP BY time(1m), turbine) WHERE $hour GROUP BY time(1m)",
              "SELECT time_bucket_gapfill('1 minute', t, $ends), sum(p) FROM (SELECT turbine, date_bin('1 minute', time) AS t, avg(f00) AS p"
                  + " FROM m00 WHERE $hour GROUP BY 1, 2) m GROUP BY 1 ORDER BY 1"),
          new Panel(
              "The fleet's turbines by minute",
              "SELECT mean(f00) FROM m00 WHERE $hour GROUP BY time(1m), turbine",
              "SELECT turbine, time_bucket_gapfill('1 minute', time), avg(f00) FROM m00 WHERE $hour GROUP BY 1, 2 ORDER BY 1, 2"),
          new Panel(
              "The fleet's rows",
              "SELECT f00 FROM m00 WHERE $hour GROUP BY farm, turbine",
              "SELECT farm, turbine, time, f00 FROM m00 WHERE $hour ORDER BY 1, 2, 3"));

  void run(Pattern names) throws IOException {
    new Ingest(database.server(), data).run(Duration.ofHours(1), DataSet.LOADED_TICKS);
    database.compact();
    for (Panel panel : PANELS) {
      if (names.matcher(panel.name()).find()) {
        time(panel, warmUp.dividedBy(2), false);
        time(panel, time.dividedBy(4), true);
      }
    }
  }

  private void time(Panel panel, Duration length, boolean counts) throws IOException {
    var influxQl = new Figures();
    var sql = new Figures();
    long end = Clock.now() + length.toMillis() * 1000;
    for (int asked = 0; asked < (counts ? FEWEST_TIMINGS : 1) || Clock.now() < end; asked++) {
      int variant = panel.sql().matches(".*\\$(farm|turbine).*") ? asked % VARIANTS : 0;
      String key = panel.name() + " " + variant;
      // Checking a large answer takes longer than making it, so each is checked once a phase.
      boolean checks = asked == variant;
      String statement = filled(panel.influxQl(), variant);
      long start = System.nanoTime();
      Reply reply = ((InfluxQlServer) database.server()).influxQl(statement).orThrow();
      influxQl.add((System.nanoTime() - start) / 1e6);
      if (checks) {
        JsonNode series = Json.MAPPER.readTree(reply.body()).at("/results/0/series");
        check(key, series.valueStream().flatMap(each -> each.path("values").valueStream()));
      }
      if (database.server() instanceof SqlServer server) {
        statement = filled(panel.sql(), variant);
        start = System.nanoTime();
        reply = server.run(statement).orThrow();
        sql.add((System.nanoTime() - start) / 1e6);
        if (checks) {
          check(key, server.rows(reply).valueStream());
        }
      }
    }
    if (counts) {
      scores.add(
          contender, new Measure(panel.name() + ", ms", false, "InfluxQL"), influxQl.median());
      if (database.server() instanceof SqlServer) {
        var ratio = new Measure(panel.name() + ", times SQL's", false);
        scores.add(contender, ratio, influxQl.median() / sql.median());
      }
    }
  }

  private String filled(String statement, int variant) {
    var turbine = new Question.Raw(variant * (DataSet.TURBINES / VARIANTS));
    return statement
        .replace("$turbine", SqlAnswers.turbine(turbine))
        .replace("$farm", "farm = '" + turbine.farmName() + "'")
        .replace("$hour", SqlAnswers.hour(data))
        .replace("$ends", Times.literal(data.origin) + ", " + Times.literal(data.origin + 3600));
  }

  private void check(String key, Stream<JsonNode> rows) throws WrongAnswerException {
    DoubleSummaryStatistics found =
        rows.mapToDouble(row -> row.get(row.size() - 1).asDouble(0)).summaryStatistics();
    DoubleSummaryStatistics first = totals.computeIfAbsent(key, _ -> found);
    if (found.getCount() == 0
        || found.getCount() != first.getCount()
        || Math.abs(found.getSum() - first.getSum()) > 1e-9 * Math.abs(first.getSum())) {
      throw new WrongAnswerException(
          contender.label + ", " + key + ": " + found + ", not " + first);
    }
  }
}
