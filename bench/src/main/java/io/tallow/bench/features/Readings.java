package io.tallow.bench.features;

import io.tallow.bench.data.Hashes;
import io.tallow.bench.load.Clock;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Thirty days of readings of 100 solar inverters. Row numbers grow with time. Every value is a
 * multiple of a quarter, so sums are exact in any order.
 */
record Readings(long start, int rows) {
  static final int INVERTERS = 100;
  static final long SPAN_SECONDS = Duration.ofDays(30).toSeconds();
  static final List<String> MODES = List.of("tracking", "limited by grid", "idle", "fault: arc");

  /** Starts at midnight, 31 days ago. */
  static Readings of(int rows) {
    return new Readings(Clock.second() / 86_400 * 86_400 - SPAN_SECONDS - 86_400, rows);
  }

  IntStream all() {
    return IntStream.range(0, rows);
  }

  static int inverter(int row) {
    return row % INVERTERS;
  }

  static double watts(int row) {
    return Hashes.below(40_000, 11, row) / 4.0;
  }

  static String mode(int row) {
    return MODES.get(Hashes.below(MODES.size(), 12, row));
  }

  static String site(int row) {
    return "site" + inverter(row) / 10;
  }

  long second(int row) {
    return start + SPAN_SECONDS * (row - inverter(row)) / rows;
  }

  /** A line of this row's series and time. */
  String line(String table, int row, String moreTags, String fields) {
    return table
        + ",inverter=i"
        + inverter(row)
        + ",site="
        + site(row)
        + moreTags
        + " "
        + fields
        + " "
        + second(row)
        + "000000000\n";
  }

  String fullLine(String table, int row) {
    return line(
        table, row, "", "watts=" + watts(row) + ",cycle=" + row + "i,mode=\"" + mode(row) + '"');
  }

  static String definition(String table) {
    return "CREATE TABLE "
        + table
        + " (time TIMESTAMP, site TEXT, inverter TEXT, watts DOUBLE PRECISION, cycle BIGINT,"
        + " mode TEXT, PRIMARY KEY (site, inverter, time))";
  }
}
