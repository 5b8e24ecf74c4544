package io.tallow.model.expression;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Random;
import java.util.function.DoubleSupplier;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ReadingMemoTest {
  private static final int STRETCHES = 100;
  private static final int ROWS = 1000;
  private static final double[] UNUSUAL = {0.0, -0.0, Double.NaN, Double.NEGATIVE_INFINITY};
  private static final Expression WIND = new Expression.Column(0, ValueType.DOUBLE);
  private static final Expression POWER = new Expression.Column(1, ValueType.DOUBLE);

  private final Random random = new Random(1);

  @Test
  void readingsThatRepeatAreSeldomSearchedFor() {
    assertThat(shareSearched(WIND, () -> random.nextInt(250) / 10.0)).isLessThan(0.2);
  }

  @Test
  void readingsThatNeverRepeatStayRight() {
    assertThat(shareSearched(WIND, random::nextDouble)).isGreaterThan(0.9);
  }

  @Test
  void aKeyOfTwoColumnsIsAlwaysSearchedFor() {
    Expression sum = Expression.Call.of(Operation.ADD, ValueType.DOUBLE, WIND, POWER);
    assertThat(shareSearched(sum, () -> random.nextInt(5))).isEqualTo(1);
  }

  /** Also checks every row's number. */
  private double shareSearched(Expression key, DoubleSupplier readings) {
    var memo = new ReadingMemo(List.of(key));
    int[] searched = {0};
    for (int stretch = 0; stretch < STRETCHES; stretch++) {
      Rows rows = Rows.of(ROWS, List.of(columnOf(readings), columnOf(readings)));
      int[] numbers =
          memo.numbersOf(
              rows,
              some -> {
                searched[0] += some.size();
                return search(key, some);
              });
      assertThat(numbers).isEqualTo(search(key, rows));
    }
    return (double) searched[0] / STRETCHES / ROWS;
  }

  private Vector columnOf(DoubleSupplier readings) {
    double[] values = DoubleStream.generate(readings).limit(ROWS).toArray();
    boolean[] nulls = new boolean[ROWS];
    for (double unusual : UNUSUAL) {
      values[random.nextInt(ROWS)] = unusual;
      nulls[random.nextInt(ROWS)] = true;
    }
    return new Vector.Doubles(values, nulls, ROWS);
  }

  private static int[] search(Expression key, Rows rows) {
    var keys = (Vector.Doubles) Evaluator.evaluate(key, rows);
    return IntStream.range(0, rows.size())
        .map(row ->
            keys.isNull(row) ? 99 : Math.floorMod(Double.hashCode(keys.values()[row]), 7) - 1)
        .toArray();
  }
}
