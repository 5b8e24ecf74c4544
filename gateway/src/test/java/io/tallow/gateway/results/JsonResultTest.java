package io.tallow.gateway.results;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.model.expression.ValueType;
import io.tallow.model.expression.Vector;
import io.tallow.sql.api.Page;
import io.tallow.sql.api.ResultColumn;
import java.math.BigDecimal;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

class JsonResultTest {
  private final SplittableRandom random = new SplittableRandom(1);

  @Test
  void doublesAreTheShortestDigitsThatReadBack() {
    double[] values = new double[100_000];
    Arrays.setAll(
        values,
        i ->
            i % 2 == 0
                ? random.nextLong() % (1L << (i % 60)) / Math.pow(10, i % 7)
                : random.nextGaussian());
    values[0] = -0.0;
    String json = encode(ValueType.DOUBLE, new Vector.Doubles(values, null, values.length));

    String[] written =
        json.substring(json.indexOf("[[") + 2, json.indexOf("]]")).split("],\\[", -1);
    for (int i = 0; i < values.length; i++) {
      assertThat(Double.valueOf(written[i])).isEqualTo(Double.valueOf(values[i]));
      assertThat(new BigDecimal(written[i])).isEqualByComparingTo(BigDecimal.valueOf(values[i]));
    }
  }

  @Test
  void timesAreSpelledAsTheJdkSpellsThem() {
    long[] times = new long[20_000];
    Arrays.setAll(
        times, i -> random.nextLong() / Math.powExact(10L, i % 12) * Math.powExact(10L, i % 12));
    times[0] = Long.MIN_VALUE;
    JsonNode rows = rows(ValueType.TIMESTAMP, new Vector.Longs(times, null, times.length));

    for (int i = 0; i < times.length; i++) {
      assertThat(rows.get(i).get(0).asString())
          .isEqualTo(Instant.EPOCH.plusNanos(times[i]).toString());
    }
  }

  @Test
  void textStaysText() {
    String[] texts = {"plain", "\"],[\\", "line\nbreak\0", "é風🌬", ""};

    assertThat(
            rows(ValueType.TEXT, new Vector.Texts(texts, texts.length))
                .valueStream()
                .map(row -> row.get(0).asString()))
        .containsExactly(texts);
  }

  @Test
  void extremesSurvive() {
    var longs = new Vector.Longs(new long[] {Long.MIN_VALUE, 0}, new boolean[] {false, true}, 2);
    var doubles = new Vector.Doubles(new double[] {Double.NaN, Double.NEGATIVE_INFINITY}, null, 2);

    assertThat(rows(ValueType.BIGINT, longs)).hasToString("[[-9223372036854775808],[null]]");
    assertThat(rows(ValueType.UNSIGNED, longs)).hasToString("[[9223372036854775808],[null]]");
    assertThat(rows(ValueType.DOUBLE, doubles)).hasToString("[[\"NaN\"],[\"-Infinity\"]]");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 3000})
  void partsInAnyOrderGiveTheSameDocument(int laterLength) {
    String[] texts = new String[60_000];
    // Rows that grow make a part stop early.
    Arrays.setAll(texts, i -> "row " + i + "x".repeat(i % 20_000 > 19_000 ? laterLength : 30));
    Vector vector = new Vector.Texts(texts, texts.length);
    List<ResultColumn> columns = List.of(new ResultColumn("a\"b", ValueType.TEXT));
    JsonResult json = new JsonResult("SELECT", null, columns, false);
    json.start(new Page(List.of(vector), texts.length, true));
    StringBuilder text = new StringBuilder();
    int shared = 0;
    while (!json.isComplete()) {
      if (!json.fillFromPart()) {
        List<? extends Runnable> parts = json.share();
        parts.reversed().forEach(Runnable::run);
        shared += parts.size();
        if (parts.isEmpty()) {
          json.fill(10_000);
        }
      }
      text.append(UTF_8.decode(json.take()));
    }

    assertThat(shared).isGreaterThan(8);
    assertThat(text.toString()).isEqualTo(encode(ValueType.TEXT, vector));
  }

  private static JsonNode rows(ValueType type, Vector vector) {
    return JsonMapper.shared().readTree(encode(type, vector)).get("rows");
  }

  private static String encode(ValueType type, Vector vector) {
    JsonResult json =
        new JsonResult("SELECT", null, List.of(new ResultColumn("a\"b", type)), false);
    StringBuilder text = new StringBuilder();
    json.start(new Page(List.of(vector), vector.size(), true));
    while (!json.isComplete()) {
      json.fill(10_000);
      text.append(UTF_8.decode(json.take()));
    }
    return text.toString();
  }
}
