package io.tallow.gateway.lineprotocol;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.gateway.lineprotocol.Parsed.Point;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class LineParserTest {
  @Test
  void passesOverCommentsBlankLinesAndCarriageReturns() {
    Parsed parsed = Parsed.of("# a=\"x\r\n\r\n  m,t=a  v=1   5 \r\n \nm v=2\r\n#end");

    assertThat(parsed.refusals()).isEmpty();
    assertThat(parsed.points())
        .containsExactly(
            new Point("m", Map.of("t", "a"), Map.of("v", 1.0), 5),
            new Point("m", Map.of(), Map.of("v", 2.0), Parsed.NOW));
  }

  @Test
  void numbersLinesThroughStringsThatHoldNewlines() {
    Parsed parsed = Parsed.of("m s=\"a\nb\"\nm v=x\nm v=1\nm\n");

    assertThat(parsed.points()).hasSize(2);
    assertThat(parsed.refusals())
        .containsExactly(
            "3: field 'v': 'x' is not a number, a boolean or a quoted string",
            "5: the line has no fields");
  }

  @Test
  void theStringOfABadLineIsNotReadAsLines() {
    Parsed parsed = Parsed.of("m v=bad,s=\"\nsmuggled v=1\n\"\nm v=2 7");

    assertThat(parsed.points()).extracting(Point::table).containsExactly("m");
    assertThat(parsed.refusals()).hasSize(1);
  }

  @Test
  void anUnclosedStringCostsOnlyItsOwnLine() {
    Parsed parsed = Parsed.of("m s=\"open\nm v=1\nm s=\"whole\"\n");

    assertThat(parsed.points()).hasSize(2);
    assertThat(parsed.refusals()).singleElement().asString().startsWith("1: field 's'");
  }

  @Test
  void aRepeatedTagIsRefusedEachTime() {
    assertThat(Parsed.of("m,a=1,a=2 v=1\nm,a=1,a=2 v=1").refusals()).hasSize(2);
    assertThat(Parsed.of("m,a=1 a=2\nm,a=1,a=2 v=1").refusals()).hasSize(1);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          m,t= v=1                     | tag 't': the value is missing
          m,t v=1                      | tag 't' has no value
          m v=1,                       | a field name is missing
          m v=1e999                    | too large for a float
          m v=9223372036854775808i     | does not fit in 64 bits
          m v=+1                       | is not a number
          m v=1 12.5                   | is not a whole number
          m v=1 1 2                    | more after the timestamp
          m v=1 9223372036854775807    | outside the years
          """)
  void namesTheCause(String line, String cause) {
    assertThat(Parsed.of(line).refusals()).singleElement().asString().contains(cause);
  }

  @Test
  void refusesATimeThatOverflowsWhenScaled() {
    byte[] lines = "m v=1 9223372036\nm v=1 9223372037\nm v=1 -9223372037".getBytes(UTF_8);
    Parsed parsed = Parsed.of(lines, Precision.SECONDS, 0);

    assertThat(parsed.points()).extracting(Point::time).containsExactly(9_223_372_036_000_000_000L);
    assertThat(parsed.refusals()).hasSize(2);
  }

  @Test
  void refusesWhatIsPastALimit() {
    String tag = "x".repeat(LineParser.MAX_TAG_VALUE_BYTES);
    String string = "x".repeat(LineParser.MAX_STRING_BYTES);
    String name = "x".repeat(Names.MAX_NAME_BYTES);
    assertThat(Parsed.of(name + ",t=" + tag + " " + name + "=\"" + string + "\"").points())
        .hasSize(1);

    for (String line :
        List.of(
            "m,t=x" + tag + " v=1",
            "m s=\"x" + string + "\"",
            "m x" + name + "=1",
            "m " + "v=1,".repeat(LineParser.MAX_VALUES_IN_LINE) + "v=1",
            "m " + ("s=\"" + string + "\",").repeat(16) + "v=1")) {
      Parsed parsed = Parsed.of(line + "\nm v=1");
      assertThat(parsed.refusals()).singleElement().asString().containsAnyOf(" bytes", "more than");
      assertThat(parsed.points()).hasSize(1);
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "m s=\" 17 yaw fault\" 5",
        "m s=\" \"",
        "m s=\" 17\" 5",
        "m s=\",a=1\" 5",
        "m s=\",a=\",b=\" x\" 5",
        "m s=\"above\nbelow\" 5",
        "m,pipe=5\" v=1 5",
        "m,pipe=5\",t=a v=1"
      })
  void aQuoteOfALaterLineDoesNotCloseAString(String later) {
    String good = "m v=1 1\nm v=2 2\n" + later + "\nm s=\"last\" 9\n";
    for (String bad : List.of("m s=\"cut off 1\n", "m v=x,s=\"cut\n", "m s=\"cut\\\n")) {
      Parsed parsed = Parsed.of(bad + good);

      assertThat(parsed.points()).hasSize(4).isEqualTo(Parsed.of(good).points());
      assertThat(parsed.refusals()).singleElement().asString().startsWith("1: ");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"", " 5", ",v=1 5", ",t=\" a\" 5", ",t=\"\n\"", ",t=\"a\\\nb\" 5"})
  void aStringOfSeveralLinesMayEndInAnEqualsSign(String rest) {
    String string = "s=\"\nsmuggled v=1\nYQ==\"" + rest + "\nm s=\" next\"";
    assertThat(Parsed.of("m " + string).points())
        .extracting(Point::table)
        .containsExactly("m", "m");

    Parsed parsed = Parsed.of("m v=NaN," + string);
    assertThat(parsed.points()).extracting(Point::table).containsExactly("m");
    assertThat(parsed.refusals()).singleElement().asString().contains("runs on in a string");
  }

  @ParameterizedTest
  @ValueSource(strings = {"AQ==", "AQE=", "two words==", " AQE=", "    AQE="})
  void aQuoteInACommentSaysNothingOfTheStringAbove(String end) {
    Parsed parsed = Parsed.of("m s=\"MIIB\n" + end + "\" 1\n# pipe of 5\"\nm s=\"ok\" 2\n");

    assertThat(parsed.refusals()).isEmpty();
    assertThat(parsed.points()).hasSize(2);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "m s=\"\nbelow\" 5",
        "m s=\"\r\nbelow\",v=1 5",
        "m s=\" 17\nbelow\"",
        "m,k=y s=\"\nMIIB\nAQ==\" 1",
        "m s=\"\n#4 is hot\" 6",
        "m,k=y s=\"\n#4 is hot\"",
        "m s=\" 17\n # below\" 6",
        "other s=\"\n#4 is hot\"",
        "other s=\"\n#4 is hot\",v=1 6",
        "m s=\"\nlet x=\"",
        "other s=\" \nlet x=\" 6",
        "m s=\"\nlet x=\" 6\nm s=\"\nlet y=\" 7",
        "  other  s=\"\n#4 is hot\"",
        "let x=\" 6"
      })
  void nothingIsStoredFromAStringThatEndsWhereAnotherCouldBegin(String later) {
    for (String cut : List.of("m,k=x s=\"cut off\n", "m v=bad,s=\"cut off\n")) {
      String inDoubt = cut + "m v=1 5\n" + later + "\n";
      String last = "m s=\"last\" 9\n";
      Parsed parsed = Parsed.of("m v=0 1\n" + inDoubt + last);

      assertThat(parsed.points()).isEqualTo(Parsed.of("m v=0 1\n" + last).points());
      assertThat(parsed.refusals()).hasSize((int) inDoubt.lines().count());
      assertThat(parsed.refusals().getFirst()).startsWith("2: ").contains("cut off", "INSERT");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"m v=1 1", "m s=\"a\" 1", "m s=\"a\nb\" 1", "# 5\" pipe in use"})
  void aMessageThatEndsLikeAFieldsNameCostsOnlyItsOwnLines(String next) {
    String rest = next + "\nm v=2 2\nm s=\"last\" 9";
    Parsed parsed = Parsed.of("log text=\"login failed\nreason=timeout user=\" 7\n" + rest);

    assertThat(parsed.points()).isEqualTo(Parsed.of(rest).points());
    assertThat(parsed.refusals()).hasSize(2);
  }

  @Test
  @Timeout(30)
  void manyStringsInDoubtTakeLinearTime() {
    Parsed parsed =
        Parsed.of("m a=\",b=\"\n".repeat(50_000) + "m s=\"\n".repeat(50_000) + "m v=1 1");

    assertThat(parsed.points()).endsWith(Parsed.of("m v=1 1").points().getFirst());
  }

  @Test
  void aCutStringNeverChangesWhatOtherLinesStore() {
    var random = new Random(1);
    List<String> texts = List.of("a", "", " 17", "\nb", " 17\n# c", ",v=1\nAQ==", "a\nx v=1", "\n");
    for (int round = 0; round < 5000; round++) {
      var rest = new StringBuilder();
      for (int count = random.nextInt(1, 5); count > 0; count--) {
        rest.append(
            "%s s=\"%s\"%s\n"
                .formatted(
                    random.nextBoolean() ? "m" : "other",
                    texts.get(random.nextInt(texts.size())),
                    random.nextBoolean() ? " 5" : ""));
      }
      rest.append("m v=1 1\n");
      Parsed parsed = Parsed.of("m s=\"cut off\n" + rest);

      assertThat(parsed.refusals()).as(rest.toString()).isNotEmpty();
      assertThat(parsed.points()).as(rest.toString()).isNotEmpty();
      assertThat(Parsed.of(rest.toString()).points())
          .as(rest.toString())
          .endsWith(parsed.points().toArray(Point[]::new));
      // The first line is refused, and each other is either refused or part of a stored row.
      long storedLines =
          parsed.points().stream()
              .mapToLong(point ->
                  1
                      + String.valueOf(point.fields().get("s"))
                          .chars()
                          .filter(c -> c == '\n')
                          .count())
              .sum();
      assertThat(parsed.refusals().size() + storedLines)
          .as(rest.toString())
          .isEqualTo(1 + rest.toString().lines().count());
    }
  }

  @Test
  void wholeStringsOfSeveralLinesAreReadInAnyOrder() {
    var random = new Random(1);
    List<String> starts = List.of("", " ", " 17", "a");
    List<String> ends = List.of("x=", "let x =", "# 5", "AQ==", "b");
    for (int round = 0; round < 5000; round++) {
      var lines = new ArrayList<String>();
      for (int count = random.nextInt(2, 6); count > 0; count--) {
        lines.add(
            "m s=\"%s\n%s\"%s\n"
                .formatted(
                    starts.get(random.nextInt(starts.size())),
                    ends.get(random.nextInt(ends.size())),
                    random.nextBoolean() ? " 5" : ""));
      }
      String body = String.join("", lines);
      assertThat(Parsed.of(body).points())
          .as(body)
          .hasSameSizeAs(lines)
          .isEqualTo(lines.stream().flatMap(line -> Parsed.of(line).points().stream()).toList());
    }
  }

  @Test
  void namesLoseTheBackslashesThatInfluxDbsExportAdds() {
    assertThat(Parsed.of("a\\\"\\= p\\\"=1 1\na\\\"\\=,p\\\"=x p\\\"=2 2\na\"= p\"=3 3").points())
        .containsExactly(
            new Point("a\"=", Map.of(), Map.of("p\"", 1.0), 1),
            new Point("a\"=", Map.of("p\\\"", "x"), Map.of("p\"", 2.0), 2),
            new Point("a\"=", Map.of(), Map.of("p\"", 3.0), 3));
  }

  @Test
  void aByteOrderMarkIsNoPartOfATablesName() {
    Parsed parsed = Parsed.of("\uFEFFm v=1 1\n\uFEFF# joined\n\uFEFFm v=2 2\n\uFEFF");

    assertThat(parsed).isEqualTo(Parsed.of("m v=1 1\nm v=2 2"));
  }
}
