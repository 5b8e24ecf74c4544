package io.tallow.engine;

import static io.tallow.engine.Turbines.FARM;
import static io.tallow.engine.Turbines.PITCH;
import static io.tallow.engine.Turbines.POWER;
import static io.tallow.engine.Turbines.TIME;
import static io.tallow.engine.Turbines.TURBINE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tallow.model.expression.Expression;
import io.tallow.model.scan.Aggregate;
import io.tallow.model.scan.Aggregate.Function;
import io.tallow.model.scan.ScanPlan;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.DoubleSupplier;
import java.util.function.IntToDoubleFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Aggregates of whole chunks, with stored summaries and without, against a scan of every row. */
class ChunkSummariesTest {
  private static final Expression EVERY_ROW = LongSeries.disguised(Expression.Constant.TRUE);
  private static final double[] ODD = {Double.NaN, Double.POSITIVE_INFINITY, -0.0, 0.0};
  private static final int ROWS = 10_000;

  private final TestRegion with = new TestRegion();
  private final TestRegion without = new TestRegion();

  ChunkSummariesTest() {
    without.folder.takesChunkSummaries = false;
  }

  static IntStream seeds() {
    return IntStream.range(0, Integer.getInteger("tallow.seeds", 18));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void answersAsAScanOfEveryRowDoes(int seed) {
    Random random = new Random(seed * 7919L);
    // Sums of quarters are exact in any order. Those of widened floats and full doubles are not.
    DoubleSupplier usual =
        switch (seed % 3) {
          case 0 -> () -> random.nextInt(-4000, 4000) / 4.0;
          case 1 -> () -> (float) (random.nextInt(20_000) / 10.0);
          default -> random::nextDouble;
        };
    DoubleSupplier values =
        () ->
            seed % 2 == 1 && random.nextInt(4000) == 0
                ? ODD[random.nextInt(4)]
                : usual.getAsDouble();
    var history = new LongSeries(random, List.of(with, without), values, () -> 1);
    for (int step = 0; step < 30; step++) {
      history.change();
      LongSeries.Plans plans = history.anyRange();
      ScanPlan.Groups groups = groups(random);
      List<List<Object>> answer = with.query(plans.of(null, groups));
      assertThat(answer).isEqualTo(without.query(plans.of(null, groups)));
      assertThat(answer)
          .usingRecursiveComparison()
          .withEqualsForType(
              (one, other) ->
                  one.equals(other) || (seed % 3 > 0 && Math.abs(one / other - 1) < 1e-12),
              Double.class)
          .isEqualTo(with.query(plans.of(EVERY_ROW, groups)));
    }
  }

  private static ScanPlan.Groups groups(Random random) {
    long width = LongSeries.TICK * random.nextInt(1, 5000);
    List<Expression> keys =
        new ArrayList<>(List.of(FARM, TURBINE, new Expression.Bucket(TIME, width, 7)));
    keys.removeIf(_ -> random.nextBoolean());
    List<Aggregate> aggregates = new ArrayList<>();
    aggregates.add(new Aggregate(Function.COUNT, null, null));
    aggregates.add(Turbines.aggregate(Function.MIN, TIME));
    aggregates.add(Turbines.aggregate(Function.MAX, TIME));
    for (Function each :
        List.of(Function.COUNT, Function.SUM, Function.AVG, Function.MIN, Function.MAX)) {
      aggregates.add(Turbines.aggregate(each, random.nextInt(4) == 0 ? PITCH : POWER));
    }
    aggregates.removeIf(_ -> random.nextInt(3) == 0);
    return new ScanPlan.Groups(keys, aggregates, 1 << 20);
  }

  @Test
  void decodesNoWholeChunkEvenBesideUnflushedRows() {
    Random random = new Random(1);
    store(_ -> random.nextInt(20_000) / 10.0);
    with.apply(Turbines.batch(List.<Object[]>of(row(ROWS, 1))));

    assertThat(with.rowsRead(sum())).isLessThan(ROWS / 10);
    assertThat(without.rowsRead(sum())).isEqualTo(ROWS);
  }

  @Test
  void aSumThatOverflowsFailsWithinAChunkAndAcrossChunks() {
    Random random = new Random(1);
    for (double size : new double[] {1e306, 1e305}) {
      store(_ -> size * random.nextDouble());
      with.compact(Turbines.SCHEMA, 0, true);

      assertThatThrownBy(() -> with.query(sum())).hasMessageContaining("overflow");
    }
  }

  private void store(IntToDoubleFunction power) {
    byte[] batch =
        Turbines.batch(
            IntStream.range(0, ROWS).mapToObj(i -> row(i, power.applyAsDouble(i))).toList());
    for (TestRegion region : List.of(with, without)) {
      region.apply(batch);
      region.flush(Turbines.SCHEMA, 0);
    }
  }

  private static Object[] row(int tick, double power) {
    return new Object[] {tick * LongSeries.TICK, "f", "t", power};
  }

  private static ScanPlan sum() {
    return Turbines.plan(
        new ScanPlan.Groups(List.of(), List.of(Turbines.aggregate(Function.SUM, POWER)), 1));
  }
}
