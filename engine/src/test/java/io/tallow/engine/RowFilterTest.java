package io.tallow.engine;

import static io.tallow.engine.Turbines.ALARM;
import static io.tallow.engine.Turbines.PITCH;
import static io.tallow.engine.Turbines.POWER;
import static io.tallow.engine.Turbines.STATUS;
import static io.tallow.engine.Turbines.TIME;
import static io.tallow.engine.Turbines.TURBINE;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.model.expression.Expression;
import io.tallow.model.expression.Operation;
import io.tallow.model.expression.ValueType;
import io.tallow.model.scan.Aggregate;
import io.tallow.model.scan.Aggregate.Function;
import io.tallow.model.scan.ScanPlan;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Comparisons that run on decoded bits, against the same ones in the evaluator. */
class RowFilterTest {
  private static final double[] DOUBLES = {
    Double.NaN,
    Double.longBitsToDouble(-1),
    Double.longBitsToDouble(0x7ff0_0000_0000_0001L),
    Double.NEGATIVE_INFINITY,
    Double.POSITIVE_INFINITY,
    Double.MIN_VALUE,
    -Double.MIN_VALUE,
    -0.0,
    0.0,
    -7.25,
    0.25,
    1.5
  };
  private static final long[] LONGS = {
    Long.MIN_VALUE, Long.MIN_VALUE + 1, -1, 0, 1, 2, Long.MAX_VALUE - 1, Long.MAX_VALUE
  };
  private static final List<Operation> COMPARISONS =
      List.of(
          Operation.EQUAL,
          Operation.NOT_EQUAL,
          Operation.LESS,
          Operation.LESS_OR_EQUAL,
          Operation.GREATER,
          Operation.GREATER_OR_EQUAL);

  private Random random;

  static IntStream seeds() {
    return IntStream.range(0, Integer.getInteger("tallow.seeds", 8));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void selectsWhatTheEvaluatorDoes(int seed) {
    random = new Random(seed * 7919L);
    TestRegion region = new TestRegion();
    var history = new LongSeries(random, List.of(region), this::anyDouble, this::anyLong);
    for (int step = 0; step < 160; step++) {
      if (step % 10 == 0) {
        history.change();
      }
      List<Expression> tests = Stream.generate(this::test).limit(random.nextInt(1, 4)).toList();
      Expression filter =
          tests.size() == 1
              ? tests.getFirst()
              : new Expression.Call(Operation.AND, tests, ValueType.BOOLEAN);
      LongSeries.Plans plans = history.anyRange();
      ScanPlan.Output output = output();

      assertThat(new HashSet<>(region.query(plans.of(filter, output))))
          .as("%s", filter)
          .isEqualTo(new HashSet<>(region.query(plans.of(LongSeries.disguised(filter), output))));
    }
  }

  private double anyDouble() {
    return DOUBLES[random.nextInt(DOUBLES.length)];
  }

  private long anyLong() {
    return LONGS[random.nextInt(LONGS.length)];
  }

  private Expression test() {
    Expression column = List.of(POWER, POWER, STATUS, PITCH, ALARM).get(random.nextInt(5));
    Expression bound =
        switch (column.type()) {
          case DOUBLE -> Expression.Constant.of(anyDouble());
          case BIGINT -> Expression.Constant.of(ValueType.BIGINT, anyLong());
          default -> Expression.Constant.of("a2");
        };
    Operation comparison = COMPARISONS.get(random.nextInt(COMPARISONS.size()));
    return random.nextBoolean()
        ? Expression.Call.of(comparison, ValueType.BOOLEAN, column, bound)
        : Expression.Call.of(comparison, ValueType.BOOLEAN, bound, column);
  }

  private ScanPlan.Output output() {
    if (random.nextInt(4) == 0) {
      return Turbines.rows(TIME, TURBINE, POWER, STATUS, ALARM).output();
    }
    Expression key =
        List.of(TURBINE, STATUS, new Expression.Bucket(TIME, 50 * LongSeries.TICK, 0))
            .get(random.nextInt(3));
    return new ScanPlan.Groups(
        List.of(key),
        List.of(
            new Aggregate(Function.COUNT, null, null),
            Turbines.aggregate(Function.COUNT, POWER),
            Turbines.aggregate(Function.SUM, PITCH),
            Turbines.aggregate(Function.MAX, ALARM),
            Turbines.aggregate(Function.LAST, STATUS),
            Turbines.aggregate(Function.MIN, TIME)),
        1 << 20);
  }
}
