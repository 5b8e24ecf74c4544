package io.tallow.engine;

import static io.tallow.engine.Turbines.POWER;
import static io.tallow.engine.Turbines.SCHEMA;
import static io.tallow.engine.Turbines.TIME;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.model.expression.Expression;
import io.tallow.model.expression.Operation;
import io.tallow.model.expression.ValueType;
import io.tallow.model.scan.ScanPlan;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Flushes and merges of recent runs pass doubles on as digits, whose forms may differ. */
class QuickRewriteTest {
  private final TestRegion region = new TestRegion();
  private final Map<Long, Double> written = new TreeMap<>();
  private boolean isNegative;

  static IntStream seeds() {
    return IntStream.range(0, Integer.getInteger("tallow.seeds", 200));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void everyValueComesBackAndIsFoundByItsBounds(int seed) {
    Random random = new Random(seed * 7919L);
    isNegative = seed % 4 == 0;
    boolean isMerged = false;
    for (int flush = 0; flush < 12 && !isMerged; flush++) {
      write(flush * 40L - random.nextInt(20), random);
      write(flush * 40L + 20, random);
      region.flush(SCHEMA, 1000);
      check();
      isMerged = region.compact(SCHEMA, 1000, false);
    }
    assertThat(isMerged).isTrue();
    check();
  }

  private void write(long firstTime, Random random) {
    double power = Math.pow(10, random.nextInt(5));
    boolean isFloat = random.nextInt(3) == 0;
    long largest = random.nextInt(6) == 0 ? 1L << random.nextInt(36, 54) : 5000;
    List<Object[]> rows = new ArrayList<>();
    for (long time = firstTime; time < firstTime + 20; time++) {
      double decimal = random.nextLong(-largest, isNegative ? 0 : largest) / power;
      double value = isFloat ? (float) decimal : decimal;
      written.put(time, value);
      rows.add(new Object[] {time, "farm", "turbine", value});
    }
    region.apply(Turbines.batch(rows));
  }

  private void check() {
    List<List<Object>> expected = new ArrayList<>();
    written.forEach((time, value) -> expected.add(List.of(time, value)));
    assertThat(region.query(Turbines.rows(TIME, POWER))).isEqualTo(expected);
    for (double extreme :
        List.of(Collections.min(written.values()), Collections.max(written.values()))) {
      Expression isExtreme =
          Expression.Call.of(
              Operation.EQUAL, ValueType.BOOLEAN, POWER, Expression.Constant.of(extreme));
      ScanPlan.Output output = Turbines.rows(POWER).output();
      assertThat(
              region.query(
                  ScanPlan.of(
                      SCHEMA, Long.MIN_VALUE, Long.MAX_VALUE, List.of(), null, isExtreme, output)))
          .isNotEmpty();
    }
  }
}
