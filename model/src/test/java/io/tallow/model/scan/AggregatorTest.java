package io.tallow.model.scan;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;

import io.tallow.model.expression.Expression;
import io.tallow.model.expression.Rows;
import io.tallow.model.expression.ValueType;
import io.tallow.model.expression.Vector;
import io.tallow.model.scan.Aggregate.Function;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** Each value goes through an aggregator of its own, so that every answer is also a merge. */
class AggregatorTest {
  @Test
  void sumsOfIntegersAreExactPast64Bits() {
    assertThat(ofLongs(Function.SUM, ValueType.BIGINT, Long.MAX_VALUE, 5, -6).asText())
        .isEqualTo("9223372036854775806");
    assertThat(ofLongs(Function.SUM, ValueType.BIGINT, Long.MAX_VALUE, 1).asText())
        .isEqualTo("9223372036854775808");
    assertThat(ofLongs(Function.AVG, ValueType.BIGINT, Long.MIN_VALUE, Long.MIN_VALUE).asText())
        .isEqualTo("-9223372036854775808");
    assertThat(ofLongs(Function.SUM_OF_SQUARES, ValueType.BIGINT, Long.MIN_VALUE, -3).asText())
        .isEqualTo("85070591730234615865843651857942052873");
  }

  @Test
  void unsignedValuesUseAll64Bits() {
    assertThat(ofLongs(Function.MAX, ValueType.UNSIGNED, 1, -1).asLong()).isEqualTo(-1);
    assertThat(ofLongs(Function.AVG, ValueType.UNSIGNED, -1, -1).asText())
        .isEqualTo("18446744073709551615");
    assertThat(ofLongs(Function.SUM, ValueType.UNSIGNED, -1, 1).asText())
        .isEqualTo("18446744073709551616");
    assertThat(ofLongs(Function.SUM_OF_SQUARES, ValueType.UNSIGNED, -1, -1).asText())
        .isEqualTo("680564733841876926852962238568698216450");
  }

  @Test
  void aSumOfDoublesIsInfiniteOnlyIfOneOfThemIs() {
    assertThatThrownBy(() -> ofDoubles(Function.SUM, 1e308, 1e308, -1e308))
        .hasMessageContaining("overflow");
    assertThat(ofDoubles(Function.SUM, 1e308, Double.POSITIVE_INFINITY).asDouble()).isInfinite();
  }

  @Test
  void nanIsAboveEveryNumber() {
    double negativeNan = Double.longBitsToDouble(0xFFF8_0000_0000_0000L);
    assertThat(ofDoubles(Function.MAX, 1, negativeNan, Double.POSITIVE_INFINITY).asDouble())
        .isNaN();
    assertThat(ofDoubles(Function.MIN, -1, negativeNan, -2).asDouble()).isEqualTo(-2);
  }

  @Test
  void varianceStaysAccurateAroundALargeMean() {
    assertThat(ofDoubles(Function.VAR_SAMP, 1e9 + 4, 1e9 + 7, 1e9 + 13, 1e9 + 16).asDouble())
        .isCloseTo(30, within(1e-6));
    assertThat(ofDoubles(Function.VAR_POP, 0.1, 0.1, 0.1).asDouble()).isZero();
    assertThat(ofDoubles(Function.VAR_SAMP, 1).hasValue()).isFalse();
  }

  @Test
  void noRowsCountAsZeroAndSumToNull() {
    assertThat(ofDoubles(Function.COUNT).asLong()).isZero();
    assertThat(ofDoubles(Function.SUM).hasValue()).isFalse();
  }

  @Test
  void rowsThatWereNotHashedAreFoundByLaterOnes() {
    List<Expression> key = List.of(new Expression.Column(0, ValueType.TEXT));
    var count = new Aggregate(Function.COUNT, null, null);
    var aggregator = new Aggregator(new ScanPlan.Groups(key, List.of(count), 10), -1);

    aggregator.addDistinct(texts("a", null, "b"));
    aggregator.addDistinct(texts("c", "b", null));

    List<Vector> columns = aggregator.finish().columns();
    assertThat(columns.getFirst().size()).isEqualTo(4);
    assertThat(((Vector.Texts) columns.getFirst()).values()).startsWith("a", null, "b", "c");
    assertThat(((Vector.Longs) columns.getLast()).values()).startsWith(1, 2, 2, 1);
  }

  private static Rows texts(@Nullable String... values) {
    return Rows.of(values.length, List.of(new Vector.Texts(values, values.length)));
  }

  private static Expression.Constant ofLongs(Function function, ValueType type, long... values) {
    return merged(function, type, new Vector.Longs(values, null, values.length));
  }

  private static Expression.Constant ofDoubles(Function function, double... values) {
    return merged(function, ValueType.DOUBLE, new Vector.Doubles(values, null, values.length));
  }

  private static Expression.Constant merged(Function function, ValueType type, Vector values) {
    Aggregate aggregate = new Aggregate(function, new Expression.Column(0, type), null);
    ScanPlan.Groups plan = new ScanPlan.Groups(List.of(), List.of(aggregate), 1);
    Aggregator all = new Aggregator(plan, -1);
    for (int row = 0; row < values.size(); row++) {
      Aggregator one = new Aggregator(plan, -1);
      one.add(Rows.of(1, List.of(values.take(new int[] {row}))));
      all.merge(one.toPartial(ScanStatistics.NONE));
    }
    return Expression.Constant.at(aggregate.resultType(), all.finish().columns().getFirst(), 0);
  }
}
