package io.tallow.engine;

import static io.tallow.engine.Turbines.POWER;
import static io.tallow.engine.Turbines.STATUS;
import static io.tallow.engine.Turbines.TIME;
import static io.tallow.engine.Turbines.TURBINE;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.model.KeyRange;
import io.tallow.model.expression.Expression;
import io.tallow.model.expression.Expression.Constant;
import io.tallow.model.expression.Operation;
import io.tallow.model.expression.ValueType;
import io.tallow.model.scan.ScanPlan;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Filters leave stripes unread, and lose no row by it. */
class SkippingTest {
  private final TestRegion region = new TestRegion();
  private final ReferenceTable reference = new ReferenceTable();

  @Test
  void aFilterOnAnyTagOpensOnlyTheStripesThatHaveItsValues() {
    write(IntStream.range(0, 5000).mapToObj(i -> row(1, i, 1.0, 0L)).toArray(Object[][]::new));
    ScanPlan two =
        plan(List.of(new ScanPlan.TagFilter(TURBINE.id(), List.of("t7", "t4321", "absent"))), null);
    assertThat(region.query(two))
        .hasSize(2)
        .containsExactlyInAnyOrderElementsOf(reference.query(two));
    flush();
    write(IntStream.range(4000, 6000).mapToObj(i -> row(2, i, 2.0, 0L)).toArray(Object[][]::new));
    assertThat(region.query(two))
        .hasSize(3)
        .containsExactlyInAnyOrderElementsOf(reference.query(two));
    assertThat(region.statistics(two).blocks())
        .isLessThan(region.statistics(plan(List.of(), null)).blocks() / 8);
  }

  @Test
  void aValueFilterReadsOnlyTheRowsAroundItsMatches() {
    for (int run = 0; run < 10; run++) {
      write(row(2L * run, 0, (double) run, 0L), row(2L * run + 1, 0, run + 0.1, 0L));
      flush();
    }
    // The later version of a matching row lies outside the range, and must still hide it.
    write(row(19, 0, 0.5, null));
    flush();
    ScanPlan high = plan(List.of(), test(Operation.GREATER, POWER, Constant.of(8.0)));
    assertThat(region.query(high)).extracting(List::getFirst).containsExactly(17L, 18L);
    assertThat(region.rowsRead(high)).isEqualTo(4);
  }

  @Test
  void boundsHoldAtTheEdgesOfEachType() {
    List<Double> doubles =
        List.of(
            Double.NEGATIVE_INFINITY,
            -1e300,
            -0.0,
            0.0,
            1e-300,
            0.1,
            100.0,
            Double.POSITIVE_INFINITY,
            Double.NaN,
            Double.longBitsToDouble(-1));
    List<Long> longs =
        List.of(
            Long.MIN_VALUE,
            -(1L << 53) - 1,
            -(1L << 53),
            0L,
            1L,
            (1L << 24) + 1,
            1L << 53,
            (1L << 53) + 1,
            Long.MAX_VALUE - 1,
            Long.MAX_VALUE);
    List<Constant> constants = new ArrayList<>();
    for (int i = 0; i < doubles.size(); i++) {
      write(row(i, 0, doubles.get(i), longs.get(i)));
      flush();
      constants.addAll(
          List.of(Constant.of(doubles.get(i)), Constant.of(ValueType.BIGINT, longs.get(i))));
    }
    for (Constant constant : constants) {
      Expression column = constant.type() == ValueType.DOUBLE ? POWER : STATUS;
      for (Operation operation :
          List.of(
              Operation.LESS,
              Operation.LESS_OR_EQUAL,
              Operation.EQUAL,
              Operation.NOT_EQUAL,
              Operation.GREATER_OR_EQUAL,
              Operation.GREATER)) {
        for (Expression filter :
            List.of(
                test(operation, column, constant),
                test(operation, constant, column),
                test(Operation.IN, column, constant))) {
          ScanPlan plan = plan(List.of(), filter);
          assertThat(region.query(plan))
              .as("%s", filter)
              .containsExactlyInAnyOrderElementsOf(reference.query(plan));
        }
      }
    }
  }

  private static Object[] row(long time, int turbine, Double power, Long status) {
    return new Object[] {time, "f" + turbine % 2, "t" + turbine, power, status, null, null, null};
  }

  private void write(Object[]... rows) {
    List.of(rows).forEach(reference::write);
    region.apply(Turbines.batch(List.of(rows)));
  }

  /** Forgets the cached indexes too, so that they are read as stored. */
  private void flush() {
    region.flush(Turbines.SCHEMA, 0);
    region.reopen(KeyRange.ALL);
  }

  private static Expression test(Operation operation, Expression... operands) {
    return Expression.Call.of(operation, ValueType.BOOLEAN, operands);
  }

  private static ScanPlan plan(List<ScanPlan.TagFilter> tags, Expression filter) {
    return ScanPlan.of(
        Turbines.SCHEMA,
        Long.MIN_VALUE,
        Long.MAX_VALUE,
        tags,
        null,
        filter,
        ScanPlan.RawRows.inOnePage(List.of(TIME, TURBINE)));
  }
}
