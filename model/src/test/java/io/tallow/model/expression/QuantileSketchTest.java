package io.tallow.model.expression;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.util.Arrays;
import java.util.Random;
import java.util.stream.DoubleStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class QuantileSketchTest {
  private final Random random = new Random(1);

  @Test
  void fewDistinctValuesGiveTheExactPercentile() {
    QuantileSketch sketch = of(-3.5, 0, 0, 7, 10);
    assertThat(DoubleStream.of(0, 0.125, 0.5, 0.875, 1).map(sketch::percentile))
        .containsExactly(-3.5, -1.75, 0.0, 8.5, 10.0);
  }

  @ParameterizedTest
  @ValueSource(doubles = {0.001, 1, 3})
  void manyValuesAreWithinAPercentHoweverTheyAreSplit(double spread) {
    double[] values =
        DoubleStream.generate(() -> 50 * Math.exp(spread * random.nextGaussian()))
            .limit(50_001)
            .toArray();
    QuantileSketch merged = new QuantileSketch();
    merged.merge(of(Arrays.copyOfRange(values, 100, values.length)).pack());
    merged.merge(of(Arrays.copyOf(values, 100)).pack());
    assertThat(merged.pack()).isEqualTo(of(values).pack());
    Arrays.sort(values);
    for (int percent = 0; percent <= 100; percent++) {
      assertThat(merged.percentile(percent / 100.0))
          .isCloseTo(values[500 * percent], withinPercentage(1));
    }
  }

  private static QuantileSketch of(double... values) {
    QuantileSketch sketch = new QuantileSketch();
    Arrays.stream(values).forEach(sketch::add);
    return sketch;
  }
}
