package io.tallow.model.expression;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LookupColumnTest {
  private static final @Nullable String[] LABELS = {
    null, null, "", "north", "s\u00fcd", "\ud83c\udf2c"
  };

  @ParameterizedTest
  @ValueSource(ints = {1, 255, 256, 3000})
  void textsAreFoundWhetherOrNotTheyAreJoined(int size) {
    var random = new Random(size);
    @Nullable String[] names = new String[size];
    @Nullable String[] labels = new String[size];
    for (int row = 0; row < size; row++) {
      names[row] = nameOf(2 * row);
      labels[row] = LABELS[random.nextInt(LABELS.length)];
    }
    @Nullable String[] asked = new String[2000];
    @Nullable String[] expected = new String[asked.length];
    for (int row = 0, number = 0; row < asked.length; row++) {
      number = random.nextBoolean() ? number : random.nextInt(2 * size);
      asked[row] = nameOf(number);
      expected[row] = number % 2 == 0 ? labels[number / 2] : null;
    }
    var lookup =
        new Expression.Lookup(
            List.of(new Expression.Column(0, ValueType.TEXT)),
            List.of(LookupColumn.of(new Vector.Texts(names, size))),
            Operation.EQUAL,
            LookupColumn.of(new Vector.Texts(labels, size)),
            ValueType.TEXT,
            0);

    Vector found =
        Evaluator.evaluate(
            lookup, Rows.of(asked.length, List.of(new Vector.Texts(asked, asked.length))));

    assertThat(Arrays.asList(((Vector.Texts) found).values())).isEqualTo(Arrays.asList(expected));
  }

  private static String nameOf(int number) {
    return "\u00e9olienne %05d".formatted(number);
  }
}
