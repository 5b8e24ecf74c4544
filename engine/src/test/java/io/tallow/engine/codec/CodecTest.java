package io.tallow.engine.codec;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.model.bytes.ByteSink;
import io.tallow.model.bytes.ByteSource;
import io.tallow.model.bytes.Bytes;
import java.math.BigDecimal;
import java.math.MathContext;
import java.util.Arrays;
import java.util.Random;
import java.util.function.DoubleSupplier;
import java.util.function.LongToDoubleFunction;
import java.util.stream.DoubleStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class CodecTest {
  private static final int TRIALS = Integer.getInteger("tallow.seeds", 40) * 100;
  private static final long[] EXTREME_LONGS = {
    0, 1, -1, Long.MIN_VALUE, Long.MAX_VALUE, 1L << 53, 1L << 33
  };
  private static final long[] EXTREME_DOUBLES = {
    0x8000_0000_0000_0000L, // -0.0
    0x7FF0_0000_0000_0002L, // Prometheus's stale marker, a signalling NaN
    0xFFF8_0000_0000_0000L,
    0x7FF8_0000_0000_0000L,
    0x7FF0_0000_0000_0000L,
    0xFFF0_0000_0000_0000L,
    0x7FEF_FFFF_FFFF_FFFFL,
    0x43E0_0000_0000_0000L, // 2^63
    1
  };

  private final RoundTrips roundTrips = new RoundTrips();
  private final Random random = new Random(1);

  @Test
  void anyLongsComeBack() {
    for (int trial = 0; trial < TRIALS; trial++) {
      roundTrips.ofIntegers(sprinkled(randomLongs(65), EXTREME_LONGS));
    }
  }

  @Test
  void anyBitPatternsComeBackAsDoubles() {
    for (int trial = 0; trial < TRIALS / 4; trial++) {
      roundTrips.ofDoubles(sprinkled(randomLongs(65), EXTREME_DOUBLES));
    }
  }

  @Test
  void decimalsComeBackByEveryRoute() {
    for (int trial = 0; trial < TRIALS / 2; trial++) {
      double power = Math.pow(10, random.nextInt(random.nextBoolean() ? 4 : 18));
      int digits = new int[] {0, 0, 8, 15, 17}[random.nextInt(5)];
      long[] bits =
          Arrays.stream(randomLongs(random.nextBoolean() ? 16 : 60))
              .mapToDouble(each -> digits == 0 ? each / power : printed(each / power, digits))
              .mapToLong(Double::doubleToRawLongBits)
              .toArray();
      roundTrips.ofDoubles(sprinkled(bits, EXTREME_DOUBLES));
    }
  }

  @Test
  void everyDistributionCodesEveryResidual() {
    long[] residuals = LongStream.range(0, 200).map(i -> random.nextLong() >>> (i % 64)).toArray();
    for (int id = 0; id < Distribution.COUNT; id++) {
      ByteSink sink = new ByteSink(0);
      EntropyTable.of(id).encode(residuals, residuals.length, new long[residuals.length], sink);
      long[] decoded = new long[residuals.length];
      EntropyTable.of(id)
          .decode(
              new ByteSource(sink.array(), 0),
              new Reconstruction(0, 0, -1, 0),
              decoded,
              0,
              decoded.length);
      assertThat(Arrays.stream(decoded).map(Bytes::zigzag).toArray()).isEqualTo(residuals);
    }
  }

  @Test
  void textsComeBack() {
    for (int distinct : new int[] {1, 3, 1000}) {
      String[] texts = new String[500];
      Arrays.setAll(texts, _ -> "\uD83D\uDE00 é\0".repeat(random.nextInt(distinct)));
      ByteSink sink = new ByteSink(0);
      TextCodec.encode(texts, 0, texts.length, new IntegerEncoder(Effort.THOROUGH), sink);
      sink.putLong(0);
      String[] newest = new String[300];
      TextCodec.decode(
          new ByteSource(sink.toArray(), 0), 500, 300, new IntegerDecoder(), newest, 0, 300);
      assertThat(newest).isEqualTo(Arrays.copyOfRange(texts, 200, 500));
      String[] middle = new String[50];
      TextCodec.decode(
          new ByteSource(sink.toArray(), 0), 500, 300, new IntegerDecoder(), middle, 0, 50);
      assertThat(middle).isEqualTo(Arrays.copyOfRange(texts, 200, 250));
    }
  }

  @Test
  void randomWalksCostLittleMoreThanTheirEntropy() {
    for (int stride : new int[] {1, 3, 13, 100, 5000}) {
      double even = bitsPerValue(() -> random.nextInt(-stride, stride + 1), level -> level / 100.0);
      assertThat(even).as("even steps of %d", stride).isLessThan(log2(2 * stride + 1) + 0.2);
      double bell = bitsPerValue(() -> random.nextGaussian() * stride, level -> level / 100.0);
      assertThat(bell).as("bell steps of %d", stride).isLessThan(log2(stride * 4.133) + 0.2);
    }
  }

  @Test
  void decimalsThatPassedThroughFloatCostNoMore() {
    for (int digits : new int[] {8, 15, 17}) {
      double bits =
          bitsPerValue(() -> random.nextInt(-13, 14), level -> printed(level / 100.0, digits));
      assertThat(bits).as("%d digits", digits).isLessThan(log2(27) + 0.3);
    }
  }

  @Test
  void regularTimesAndConstantsTakeAFewBytes() {
    assertThat(
            roundTrips.ofIntegers(LongStream.range(-4095, 1).map(i -> i * 1_000_000_000).toArray()))
        .isLessThanOrEqualTo(8);
    assertThat(roundTrips.ofDoubles(DoubleStream.generate(() -> 817.6).limit(4096).toArray()))
        .isLessThanOrEqualTo(4);
  }

  private double bitsPerValue(DoubleSupplier step, LongToDoubleFunction value) {
    double[] walk =
        LongStream.iterate(0, level -> level + Math.round(step.getAsDouble()))
            .limit(4096)
            .mapToDouble(value)
            .toArray();
    return roundTrips.ofDoubles(walk) * 8.0 / walk.length;
  }

  private static double log2(double value) {
    return Math.log(value) / Math.log(2);
  }

  private static double printed(double decimal, int digits) {
    return new BigDecimal((float) decimal).round(new MathContext(digits)).doubleValue();
  }

  /** Noise, walks and ramps of any width, with repeats and a common factor. */
  private long[] randomLongs(int widthBound) {
    long[] values = new long[1 + random.nextInt(random.nextBoolean() ? 20 : 700)];
    int width = random.nextInt(widthBound);
    long factor = random.nextInt(4) == 0 ? random.nextLong(1, 1_000_000) : 1;
    long drift = random.nextInt(3) == 0 ? signed(random.nextInt(widthBound)) : 0;
    double changeChance = new double[] {1, 1, 0.5, 0.05}[random.nextInt(4)];
    boolean walks = random.nextBoolean();
    long level = signed(random.nextInt(widthBound));
    long step = 0;
    for (int i = 0; i < values.length; i++) {
      step = random.nextDouble() < changeChance ? signed(width) * factor : walks ? 0 : step;
      level += drift + (walks ? step : 0);
      values[i] = level + (walks ? 0 : step);
    }
    return values;
  }

  private long signed(int width) {
    return width == 0 ? 0 : random.nextLong() >> (Long.SIZE - width);
  }

  private long[] sprinkled(long[] values, long[] extremes) {
    int count = new int[] {0, 0, 1, 3, values.length}[random.nextInt(5)];
    for (int i = 0; i < count; i++) {
      values[random.nextInt(values.length)] = extremes[random.nextInt(extremes.length)];
    }
    return values;
  }
}
