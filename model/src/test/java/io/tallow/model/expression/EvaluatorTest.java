package io.tallow.model.expression;

import static io.tallow.model.expression.ValueType.BIGINT;
import static io.tallow.model.expression.ValueType.BOOLEAN;
import static io.tallow.model.expression.ValueType.DOUBLE;
import static io.tallow.model.expression.ValueType.TIMESTAMP;
import static io.tallow.model.expression.ValueType.UNSIGNED;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tallow.model.expression.Expression.Call;
import io.tallow.model.expression.Expression.Constant;
import java.math.BigInteger;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

/** Seeded checks of the shortcuts against plainer means. Others compare SQL with PostgreSQL. */
class EvaluatorTest {
  private final Random random = new Random(1);

  @Test
  void aGuardKeepsRowsFromAnOperandThatWouldFail() {
    Expression x = new Expression.Column(0, BIGINT);
    // The null row holds a zero too, and the array is longer than the vector.
    Vector values =
        new Vector.Longs(
            new long[] {0, 5, 0, 50, 0}, new boolean[] {false, false, true, false, false}, 4);
    Expression quotient = Call.of(Operation.DIVIDE, BIGINT, Constant.of(BIGINT, 100), x);
    Expression large = Call.of(Operation.GREATER, BOOLEAN, quotient, Constant.of(BIGINT, 10));
    Expression guard = Call.of(Operation.NOT_EQUAL, BOOLEAN, x, Constant.of(BIGINT, 0));
    Rows rows = Rows.of(4, List.of(values));

    assertThat(Evaluator.select(Call.of(Operation.AND, BOOLEAN, guard, large), rows))
        .containsExactly(1);
    assertThatThrownBy(() -> Evaluator.select(large, rows)).hasMessage("division by zero");
  }

  @Test
  void likeAgreesWithARegularExpression() {
    for (int round = 0; round < 20_000; round++) {
      String text = randomText("a", "b", "😀");
      String pattern = randomText("a", "b", "😀", "%", "%", "_");
      Expression like =
          Call.of(
              Operation.LIKE, BOOLEAN, Constant.of(text), Constant.of(pattern), Constant.of(""));
      assertThat(Evaluator.fold(like).equals(Constant.TRUE))
          .as("%s LIKE %s", text, pattern)
          .isEqualTo(text.matches(pattern.replace("%", ".*").replace("_", ".")));
    }
  }

  @Test
  void valuesReadBackFromTheirText() {
    ZoneId zone = ZoneId.of("Europe/Amsterdam");
    for (int round = 0; round < 5000; round++) {
      long bits = random.nextLong() >> random.nextInt(64);
      for (ValueType type : List.of(BIGINT, UNSIGNED, DOUBLE, TIMESTAMP, ValueType.INTERVAL)) {
        Constant value =
            type == ValueType.INTERVAL
                ? Values.constant(type, new Interval(bits >> 40, (short) bits, bits))
                : Constant.of(type, type == DOUBLE ? random.nextLong() : bits);
        String text = ValueText.format(type, value.repeat(1), 0, zone);
        if (!text.equals("NaN")) {
          assertThat(ValueText.parse(type, text, ZoneOffset.UTC)).as(text).isEqualTo(value);
        }
      }
    }
  }

  @Test
  void rememberedOffsetsHoldForTimesInAnyOrder() {
    ZoneId zone = ZoneId.of("Australia/Lord_Howe");
    long[] times = random.longs(5000, 0, 20_000 * Timestamps.DAY).toArray();
    Arrays.sort(times, 0, times.length / 2);
    Expression local =
        Call.of(
            Operation.TO_LOCAL,
            TIMESTAMP,
            new Expression.Column(0, TIMESTAMP),
            Constant.of(zone.getId()));
    Rows rows = Rows.of(times.length, List.of(new Vector.Longs(times, null, times.length)));

    long[] readings = ((Vector.Longs) Evaluator.evaluate(local, rows)).values();

    for (int row = 0; row < times.length; row++) {
      LocalDateTime expected = LocalDateTime.ofInstant(Instant.EPOCH.plusNanos(times[row]), zone);
      assertThat(readings[row])
          .isEqualTo(ChronoUnit.NANOS.between(LocalDate.EPOCH.atStartOfDay(), expected));
    }
  }

  @Test
  void unsignedIntegersRoundToTheNearestDouble() {
    for (int round = 0; round < 5000; round++) {
      long value = random.nextLong() & (random.nextBoolean() ? -1 : ~0x3feL);
      assertThat(
              Evaluator.fold(Call.of(Operation.CAST, DOUBLE, Constant.of(UNSIGNED, value)))
                  .asDouble())
          .isEqualTo(new BigInteger(Long.toUnsignedString(value)).doubleValue());
    }
  }

  private String randomText(String... pieces) {
    return random
        .ints(random.nextInt(7), 0, pieces.length)
        .mapToObj(i -> pieces[i])
        .collect(Collectors.joining());
  }
}
