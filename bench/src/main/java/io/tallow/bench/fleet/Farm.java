package io.tallow.bench.fleet;

import io.tallow.bench.data.Hashes;
import java.util.List;
import java.util.stream.IntStream;

/**
 * One farm, and the pure rules for what it sends. Its collector makes one batch a second, named by
 * that second.
 */
record Farm(int index, String name, Tenant tenant, int turbines, long seed) {
  static final int MEAN_TURBINES = 50;
  static final int MOST_TURBINES = 400;
  static final List<String> TURBINE_NAMES =
      IntStream.range(0, MOST_TURBINES).mapToObj("t%03d"::formatted).toList();

  /** Of this many rows, one is late and one is sent twice. */
  static final int ONE_IN = 50;

  /** The seconds by which late rows are late. The longest outlasts a flush. */
  static final List<Integer> DELAYS = List.of(3, 20, 90, 400);

  static final int REPEAT_AFTER = 2;

  /** A farm of the same size and tenant, with series of its own. */
  Farm twin(long number) {
    return new Farm(
        index, name + "_" + Long.toString(number, 36), tenant, turbines, Hashes.of(seed, number));
  }

  /** When in each second it samples and sends. A quarter of the farms do so on the tick. */
  int offsetMillis() {
    return Hashes.below(4, seed, -1) == 0 ? 0 : Hashes.below(1000, seed, -2);
  }

  boolean usesGzip() {
    return Hashes.below(2, seed, -3) == 0;
  }

  /** The first of the turbines, fifty apart, whose rows of this second come late. */
  int firstLate(long second) {
    return Hashes.below(ONE_IN, seed, second);
  }

  /** The first of those whose rows of this second are sent twice. */
  int firstRepeated(long second) {
    return (firstLate(second) + 1) % ONE_IN;
  }

  /** How many of its turbines write to a table. */
  int turbinesIn(Table table) {
    return Math.min(turbines, table.turbines());
  }

  long series(List<Table> tables) {
    return tables.stream()
        .mapToLong(table -> (long) turbinesIn(table) * table.fields().size())
        .sum();
  }

  /** Repeated rows are not counted. */
  double samplesPerSecond(List<Table> tables) {
    return tables.stream()
        .mapToDouble(table -> (double) series(List.of(table)) / table.period())
        .sum();
  }

  int delay(long second) {
    return DELAYS.get(Hashes.below(DELAYS.size(), ~seed, second));
  }

  /** The batch that first carries a turbine's rows of this second. */
  long batchOf(int turbine, long second) {
    return turbine % ONE_IN == firstLate(second) ? second + delay(second) : second;
  }

  boolean hasRow(Table table, int turbine, long second) {
    return turbine < turbinesIn(table) && (second + turbine + index) % table.period() == 0;
  }

  /** The position of the turbine's first row at or after this second. Each row adds one. */
  long position(Table table, int turbine, long second) {
    long start = Hashes.of(seed + table.index(), turbine) >>> 16;
    return start + Math.ceilDiv(second + turbine + index, table.period());
  }

  long timeMillis(long second) {
    return second * 1000 + offsetMillis();
  }
}
