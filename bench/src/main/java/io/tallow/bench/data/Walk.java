package io.tallow.bench.data;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.math.BigDecimal;
import java.util.SplittableRandom;

/**
 * A bounded random walk over decimal numbers. It is kept as running totals, so that the sum of any
 * stretch, which the check of an aggregate needs, costs two look-ups. The text of every possible
 * value is prepared in advance.
 */
public final class Walk implements Signal {
  private static final int LAP_BITS = 21;
  private static final int LAP = 1 << LAP_BITS;
  private static final int TEXT_SLOT = 24;

  /** How a sensor's reading is stored and printed. */
  public enum Notation {
    DECIMAL,
    /** Rounded to a 32-bit float and widened again, as most SCADA values are. */
    FLOAT32,
    INTEGER
  }

  /**
   * Bounds and stride are in units of the last decimal.
   *
   * @param stride the largest change from one value to the next
   * @param holdChance how often a value repeats the one before
   */
  public record Shape(
      Notation notation, int decimals, int lowest, int highest, int stride, double holdChance) {}

  private final Shape shape;
  // Totals of the levels above the lowest. They overflow, but the differences used here do not.
  private final int[] totals = new int[LAP + 1];
  private final double[] values;
  private final byte[] texts;

  public Walk(long seed, Shape shape) {
    this.shape = shape;
    int span = shape.highest() - shape.lowest();
    var random = new SplittableRandom(seed);
    int level = random.nextInt(span + 1);
    for (int position = 0; position < LAP; position++) {
      totals[position + 1] = totals[position] + level;
      if (random.nextDouble() >= shape.holdChance()) {
        level = Math.abs(level + random.nextInt(-shape.stride(), shape.stride() + 1));
        level = level > span ? 2 * span - level : level;
      }
    }
    values = new double[span + 1];
    texts = new byte[(span + 1) * TEXT_SLOT];
    for (int each = 0; each <= span; each++) {
      prepare(each);
    }
  }

  private void prepare(int level) {
    double decimal = BigDecimal.valueOf(shape.lowest() + level, shape.decimals()).doubleValue();
    values[level] = shape.notation() == Notation.FLOAT32 ? (float) decimal : decimal;
    String digits = BigDecimal.valueOf(values[level]).stripTrailingZeros().toPlainString();
    byte[] text = (shape.notation() == Notation.INTEGER ? digits + "i" : digits).getBytes(US_ASCII);
    texts[level * TEXT_SLOT] = (byte) text.length;
    System.arraycopy(text, 0, texts, level * TEXT_SLOT + 1, text.length);
  }

  @Override
  public double value(long position) {
    return values[level(position)];
  }

  @Override
  public void append(LineBuffer lines, long position) {
    int slot = level(position) * TEXT_SLOT;
    lines.append(texts, slot + 1, texts[slot]);
  }

  @Override
  public String sqlType() {
    return shape.notation() == Notation.INTEGER ? "BIGINT" : "DOUBLE PRECISION";
  }

  /** The sum of {@code count} values, at most 65,000, to within {@link #tolerance} of each. */
  public double sum(long position, int count) {
    int levels = total(position + count) - total(position);
    return (levels + (long) shape.lowest() * count) / Math.pow(10, shape.decimals());
  }

  /** How far rounding can move a sum, for each value in it. */
  public double tolerance() {
    double largest = Math.max(Math.abs(values[0]), Math.abs(values[values.length - 1]));
    return largest * (shape.notation() == Notation.FLOAT32 ? 1e-7 : 1e-11);
  }

  int level(long position) {
    int index = (int) position & (LAP - 1);
    return totals[index + 1] - totals[index];
  }

  private int total(long position) {
    return (int) (position >> LAP_BITS) * totals[LAP] + totals[(int) position & (LAP - 1)];
  }
}
