package io.tallow.model.scan;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.model.expression.Expression;
import io.tallow.model.expression.ValueType;
import io.tallow.model.expression.Vector;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class KeyTableTest {

  @ParameterizedTest
  @ValueSource(ints = {3, 250, 2000})
  void eachValueKeepsTheNumberOfItsFirstAppearance(int distinct) {
    var random = new Random(distinct);
    double[] choices = random.doubles(distinct).toArray();
    choices[0] = 0.0;
    choices[1] = -0.0;
    var table = new KeyTable(List.of(new Expression.Column(0, ValueType.DOUBLE)));
    Map<Double, Integer> expected = new HashMap<>();
    for (int batch = 1; batch <= 20; batch++) {
      double[] values = new double[500];
      boolean[] nulls = new boolean[values.length];
      int[] numbers = new int[values.length];
      for (int row = 0; row < values.length; row++) {
        boolean repeats = batch % 3 == 0 && row % 25 > 0;
        values[row] =
            repeats ? values[row - 1] : choices[random.nextInt(Math.min(distinct, 30 * batch))];
        nulls[row] = random.nextInt(40) == 0;
        numbers[row] =
            expected.computeIfAbsent(nulls[row] ? null : values[row] + 0.0, _ -> expected.size());
      }

      assertThat(
              table.numbersOf(
                  new Vector[] {new Vector.Doubles(values, nulls, values.length)}, values.length))
          .isEqualTo(numbers);
    }
  }
}
