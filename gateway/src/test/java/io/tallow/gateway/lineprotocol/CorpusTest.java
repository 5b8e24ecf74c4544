package io.tallow.gateway.lineprotocol;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.tallow.gateway.lineprotocol.Parsed.Point;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.assertj.core.api.SoftAssertions;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** InfluxData's line protocol corpus, without its fuzz cases. */
class CorpusTest {
  @Test
  void agreesWithEveryCase() {
    Path file =
        Path.of(System.getProperty("tallow.shared", ""), "data/line_protocol_decode_nonfuzz.json");
    assumeTrue(Files.exists(file), "the corpus is not at " + file);
    JsonNode cases = JsonMapper.shared().readTree(file).get("decode");
    assertThat(cases.size()).isEqualTo(240);

    SoftAssertions softly = new SoftAssertions();
    for (JsonNode each : cases) {
      JsonNode input = each.get("input");
      JsonNode text = input.get("text");
      Parsed parsed =
          Parsed.of(
              text.isString() ? text.asString().getBytes(UTF_8) : text.get("binary").binaryValue(),
              Precision.named(input.get("precision").asString().substring(1)).orElseThrow(),
              input.get("defaultTime").asLong());
      JsonNode output = each.get("output");
      if (output.has("error")) {
        softly.assertThat(parsed.refusals()).as("%.200s", text).isNotEmpty();
      } else {
        softly.assertThat(parsed.refusals()).as("%.200s", text).isEmpty();
        List<Point> expected = output.get("result").valueStream().map(CorpusTest::pointOf).toList();
        softly.assertThat(parsed.points()).as("%.200s", text).isEqualTo(expected);
      }
    }
    softly.assertAll();
  }

  private static Point pointOf(JsonNode point) {
    return new Point(
        point.get("name").asString(),
        valuesOf(point.get("tags")),
        valuesOf(point.get("fields")),
        point.get("time").asLong());
  }

  private static Map<String, Object> valuesOf(JsonNode pairs) {
    Map<String, Object> values = new HashMap<>();
    pairs.forEach(pair -> values.put(pair.get("key").asString(), valueOf(pair.get("value"))));
    return values;
  }

  private static Object valueOf(JsonNode value) {
    if (value.isString()) {
      return value.asString();
    }
    var typed = value.properties().iterator().next();
    return switch (typed.getKey()) {
      case "float" -> typed.getValue().numberValue().doubleValue();
      case "int" -> typed.getValue().asLong();
      case "uint" -> typed.getValue().bigIntegerValue();
      case "bool" -> typed.getValue().asBoolean();
      default -> typed.getValue().asString();
    };
  }
}
