package io.tallow.bench.age;

import io.tallow.bench.load.WrongAnswerException;
import io.tallow.check.cluster.LocalCluster;
import io.tallow.client.Parallel;
import io.tallow.client.Pause;
import io.tallow.client.Rows;
import io.tallow.client.TallowClient;
import java.io.IOException;
import java.time.Duration;
import java.util.OptionalDouble;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * One cluster's table of four farms, with a ten-minute rollup. Its last day has a row every 10 s.
 */
record History(LocalCluster cluster, TallowClient client, long end, int days, int step) {
  static final String DATABASE = "age";
  static final int DAY = 86_400;
  static final int HOUR = 3600;
  static final int LIVE_STEP = 10;
  static final int TURBINES = 80;
  static final int TURBINES_OF_FIRST_FARM = 50;

  private static final int TURBINES_OF_OTHER_FARMS = 10;
  private static final int TIMES_IN_A_REQUEST = 240;

  /** Writes it in order of time, and waits for the rollup. */
  void load() throws IOException {
    client.execute(null, "CREATE DATABASE " + DATABASE);
    execute(
        """
        CREATE TABLE fleet (time TIMESTAMP, farm TEXT, turbine TEXT, power FLOAT8, wind FLOAT8, pitch FLOAT8,
          PRIMARY KEY (farm, turbine, time)) WITH (regions = 4)
        """);
    execute(
        """
        CREATE MATERIALIZED VIEW ten_minutes AS
        SELECT date_bin('10 minutes', time) AS time, farm, turbine, avg(power) AS power, max(wind) AS gust
        FROM fleet GROUP BY 1, 2, 3
        """);
    write(start(), end - DAY, step);
    write(end - DAY, end, LIVE_STEP);
    TallowClient.retrying(() -> client.post("/admin/flush?db=" + DATABASE, new byte[0])).orThrow();
    Pause.until(
        "the rollup to be filled",
        Duration.ofMinutes(30),
        () -> execute("SELECT 1 FROM system.rollups WHERE filled = 1").size() == 1);
  }

  long start() {
    return end - (long) days * DAY;
  }

  private void write(long from, long to, int every) throws IOException {
    long span = (long) every * TIMES_IN_A_REQUEST;
    Parallel.forEach(
        LongStream.iterate(from, first -> first < to, first -> first + span).boxed().toList(),
        4,
        first -> client.store(DATABASE, lines(first, Math.min(to, first + span), every)));
  }

  static String lines(long from, long to, int every) {
    var lines = new StringBuilder();
    for (long second = from; second < to; second += every) {
      for (int turbine = 0; turbine < TURBINES; turbine++) {
        int farm =
            Math.max(
                0, 1 + Math.floorDiv(turbine - TURBINES_OF_FIRST_FARM, TURBINES_OF_OTHER_FARMS));
        long power = powerOf(turbine, second);
        lines.append("fleet,farm=f").append(farm).append(",turbine=t").append(turbine);
        lines.append(" power=").append(power).append(",wind=").append(power / 80);
        lines.append(",pitch=").append(power % 90).append(' ').append(second).append("000000000\n");
      }
    }
    return lines.toString();
  }

  static long powerOf(int turbine, long second) {
    return new SplittableRandom(second * TURBINES + turbine).nextInt(2000);
  }

  /**
   * Adds up the power of the first turbines, over the rows of the last day from some seconds before
   * its end.
   */
  double powerSince(int secondsAgo, int turbines) {
    return LongStream.iterate(
            end - secondsAgo, second -> second < end, second -> second + LIVE_STEP)
        .flatMap(
            second -> IntStream.range(0, turbines).mapToLong(turbine -> powerOf(turbine, second)))
        .asDoubleStream()
        .sum();
  }

  Rows execute(String statement) throws IOException {
    return client.execute(DATABASE, statement);
  }

  /** Checks an answer's rows, and the sum of its first column. */
  void expect(String query, int rows, OptionalDouble total) throws IOException {
    Rows found = execute(query);
    double sum = IntStream.range(0, found.size()).mapToDouble(row -> found.real(row, 0)).sum();
    if (found.size() != rows || sum != total.orElse(sum)) {
      throw new WrongAnswerException(
          query + " gives " + found.size() + " rows that add up to " + sum);
    }
  }
}
