package io.tallow.gateway.lineprotocol;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.gateway.lineprotocol.Parsed.Point;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.MathContext;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

/** Seeded random input, judged by the JDK's parsers and by a regular expression of the grammar. */
class LineParserFuzzTest {
  private static final int ROUNDS = Integer.getInteger("tallow.fuzz.rounds", 30_000);
  private static final String KEY = "(?:\\\\[, =]|[^, =\\x00-\\x1f\\x7f])++";
  private static final String VALUE =
      "(?:\"(?:\\\\.|[^\"\\\\])*+\"|-?\\d++i|\\d++u|-?(?:\\d++\\.?\\d*+|\\.\\d++)(?:[eE][-+]?\\d++)?"
          + "|t|T|true|True|TRUE|f|F|false|False|FALSE)";
  private static final Pattern LINE =
      Pattern.compile(
          " *+(?:\\\\[, ]|[^, \\x00-\\x1f\\x7f])++(?:,K=(?:\\\\[, =]|[^, =])++)*+ ++K=V(?:,K=V)*(?: ++-?\\d++)? *"
              .replace("K", KEY)
              .replace("V", VALUE));
  private static final List<String> SEEDS =
      List.of(
          "cpu,host=a-1,region=eu\\ west v=1.5,count=7i,ok=true,note=\"a \\\"b\\\", c\" 1700",
          "cpu,host=b value=-0.25,total=12u",
          "cpu_total,a_rather_long_tag_name=\\,x a_rather_long_field_name=1e3 -5");
  private static final String NOISE = " ,=\"\\.-e0159iut#é\t";

  private final SplittableRandom random = new SplittableRandom(1);

  @Test
  void floatsEqualTheJdksBitForBit() {
    for (int round = 0; round < 10 * ROUNDS; round++) {
      String number = randomFloat();
      assertThat(valueOf(number)).as(number).isEqualTo(Double.valueOf(number));
    }
  }

  private String randomFloat() {
    double any = Double.longBitsToDouble(random.nextLong());
    return switch (random.nextInt(11)) {
      case 0 -> Double.isFinite(any) ? Double.toString(any) : "0";
      case 1 -> new BigDecimal((float) random.nextDouble(2000)).toPlainString();
      case 2 -> sign() + "." + digits(random.nextInt(1, 10));
      case 3 -> sign() + digits(random.nextInt(1, 25));
      case 4 -> sign() + (double) (float) random.nextDouble(1 << random.nextInt(20));
      case 5, 6 -> sign() + nearlyBetweenTwoDoubles();
      default -> sign() + digits(random.nextInt(1, 6)) + "." + digits(random.nextInt(7));
    };
  }

  /** The largest of these are exactly between. */
  private String nearlyBetweenTwoDoubles() {
    double below = Math.scalb(random.nextDouble(1, 2), random.nextInt(-3, 59));
    return new BigDecimal(below)
        .add(new BigDecimal(Math.ulp(below) / 2))
        .round(new MathContext(random.nextInt(16, 20)))
        .toPlainString();
  }

  @Test
  void integersAreExactOrRefused() {
    for (int round = 0; round < ROUNDS; round++) {
      String text = sign() + digits(random.nextInt(1, 23));
      BigInteger number = new BigInteger(text);
      assertThat(valueOf(text + "i"))
          .as(text)
          .isEqualTo(number.bitLength() < 64 ? number.longValue() : null);
      boolean fits = !text.startsWith("-") && number.bitLength() <= 64;
      assertThat(valueOf(text + "u")).as(text).isEqualTo(fits ? number : null);
    }
  }

  @Test
  void aValueMeansTheSameAfterAnInteger() {
    for (int round = 0; round < ROUNDS; round++) {
      var value = new StringBuilder(digits(random.nextInt(1, 8)) + "i");
      if (random.nextBoolean()) {
        value.setCharAt(random.nextInt(value.length()), "-./:iu5é".charAt(random.nextInt(8)));
      }
      String line = "m v=" + value + " 2";
      assertThat(Parsed.of("m v=1i 1\n" + line).points().stream().skip(1).toList())
          .as(line)
          .isEqualTo(Parsed.of(line).points());
    }
  }

  @Test
  void acceptsExactlyTheGrammar() {
    for (int round = 0; round < ROUNDS; round++) {
      String line = mutated();
      Parsed parsed = Parsed.of(line);
      if (line.stripLeading().startsWith("#")
          || parsed.refusals().toString().contains("too large")) {
        continue;
      }
      assertThat(parsed.refusals().isEmpty())
          .as("%s %s", line, parsed)
          .isEqualTo(LINE.matcher(line).matches());
    }
  }

  @Test
  void predictionNeverChangesTheMeaningOfALine() {
    for (int round = 0; round < ROUNDS / 20; round++) {
      List<Point> alone = new ArrayList<>();
      StringBuilder body = new StringBuilder();
      for (int i = 0; i < 40; i++) {
        String line = mutated().replace("\"", "");
        line = line.replace("note=a \\b\\, c", "note=1");
        alone.addAll(Parsed.of(line).points());
        body.append(line).append('\n');
      }
      assertThat(Parsed.of(body.toString()).points()).isEqualTo(alone);
    }
  }

  @Test
  void anyBytesAreParsedOrRefused() {
    for (int round = 0; round < ROUNDS; round++) {
      byte[] bytes = ("x" + mutated() + "\nx" + mutated()).getBytes(UTF_8);
      for (int i = random.nextInt(4); i > 0; i--) {
        bytes[random.nextInt(1, bytes.length)] = (byte) random.nextInt(256);
      }
      Parsed parsed =
          Parsed.of(
              Arrays.copyOf(bytes, random.nextInt(1, bytes.length + 1)), Precision.SECONDS, 0);
      assertThat(parsed.points().size() + parsed.refusals().size()).isPositive();
    }
  }

  private String mutated() {
    StringBuilder line = new StringBuilder(SEEDS.get(random.nextInt(SEEDS.size())));
    for (int edits = random.nextInt(4); edits > 0; edits--) {
      int at = random.nextInt(line.length());
      char noise = NOISE.charAt(random.nextInt(NOISE.length()));
      switch (random.nextInt(3)) {
        case 0 -> line.insert(at, noise);
        case 1 -> line.setCharAt(at, noise);
        default -> line.deleteCharAt(at);
      }
    }
    return line.toString();
  }

  private static Object valueOf(String text) {
    List<Point> points = Parsed.of("m v=" + text + " 1").points();
    return points.isEmpty() ? null : points.getFirst().fields().get("v");
  }

  private String sign() {
    return random.nextInt(3) == 0 ? "-" : "";
  }

  private String digits(int count) {
    return random
        .ints(count, -3, 10)
        .mapToObj(d -> "" + Math.max(d, 0))
        .collect(Collectors.joining());
  }
}
