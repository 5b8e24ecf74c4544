package io.tallow.check.bench.fleet;

import io.tallow.check.bench.data.Hashes;
import java.util.List;
import java.util.stream.IntStream;

/**
 * One farm, and the pure rules for what it sends. Its collector makes one batch a second, named by
 * that second.
 */
record Farm(int index, String name, Tenant tenant, long seed) {
  static final int TURBINES = 50;
  static final List<String> TURBINE_NAMES =
      IntStream.range(0, TURBINES).mapToObj("t%02d"::formatted).toList();

  /** The seconds by which late rows are late. The longest outlasts a flush. */
  static final List<Integer> DELAYS = List.of(3, 20, 90, 400);

  static final int REPEAT_AFTER = 2;

  /** When in each second it samples and sends. A quarter of the farms do so on the tick. */
  int offsetMillis() {
    return Hashes.below(4, seed, -1) == 0 ? 0 : Hashes.below(1000, seed, -2);
  }

  boolean usesGzip() {
    return Hashes.below(2, seed, -3) == 0;
  }

  /** The one turbine in fifty whose rows of this second come late. */
  int lateTurbine(long second) {
    return Hashes.below(TURBINES, seed, second);
  }

  /** The one turbine in fifty whose rows of this second are sent twice. */
  int repeatedTurbine(long second) {
    return (lateTurbine(second) + 1) % TURBINES;
  }

  int delay(long second) {
    return DELAYS.get(Hashes.below(DELAYS.size(), ~seed, second));
  }

  /** The batch that first carries a turbine's rows of this second. */
  long batchOf(int turbine, long second) {
    return turbine == lateTurbine(second) ? second + delay(second) : second;
  }

  boolean hasRow(Table table, int turbine, long second) {
    return turbine < table.turbines() && (second + turbine + index) % table.period() == 0;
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
