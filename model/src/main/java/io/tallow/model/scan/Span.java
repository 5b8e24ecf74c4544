package io.tallow.model.scan;

import io.tallow.model.expression.ValueType;
import io.tallow.model.expression.Vector;

/**
 * Consecutive samples of one series, reduced to the first, the last and the amount between them.
 * Values are bits, as in {@link Samples}.
 *
 * @param amount the area under the samples, with time in nanoseconds; or a counter's increase
 * @param covered the nanoseconds between the samples that count, as an unsigned number
 */
public record Span(
    long firstTime, long firstValue, long lastTime, long lastValue, double amount, long covered) {

  /**
   * The value of a sample at which its series ends, until another sample starts it again. It is a
   * NaN that no arithmetic gives.
   */
  public static final long END = 0x7ff8_0000_454e_4421L;

  public static Span ofSample(long time, Vector values, int row) {
    long bits =
        values instanceof Vector.Doubles doubles
            ? Accumulator.toBits(doubles.values()[row])
            : ((Vector.Longs) values).values()[row];
    return new Span(time, bits, time, bits, 0, 0);
  }

  /** The nanoseconds from one time to a later one, which can be more than a long holds. */
  public static double distance(long from, long to) {
    return to - from >= 0 ? (double) (to - from) : (double) to - (double) from;
  }

  /**
   * For how many nanoseconds a sample's value runs towards a later time, as an unsigned number.
   * Across a gap that is too long, a held value runs for the longest gap, and a line not at all. A
   * held value runs up to an {@link #END}, but a line stops at the sample before it.
   */
  public static long covered(Aggregate of, long time, long value, long nextTime, long next) {
    if (isEnd(of, value) || (isEnd(of, next) && of.function() != Aggregate.Function.HELD_SPAN)) {
      return 0;
    }
    long gap = nextTime - time;
    if (of.maxGap() == 0 || (gap >= 0 && gap <= of.maxGap())) {
      return gap;
    }
    return of.function() == Aggregate.Function.HELD_SPAN ? of.maxGap() : 0;
  }

  /** A counter has no ends, and may be an integer with the same bits. */
  public static boolean isEnd(Aggregate of, long value) {
    return value == END && of.function() != Aggregate.Function.COUNTER_SPAN;
  }

  /** The amount between two neighbouring samples, of whose distance so much is covered. */
  public static double between(Aggregate of, long covered, long value, long next) {
    return switch (of.function()) {
      case HELD_SPAN -> value == END ? 0 : unsigned(covered) * Accumulator.toDouble(value);
      // Nothing times an infinite value would be NaN.
      case LINEAR_SPAN ->
          covered == 0
              ? 0
              : unsigned(covered) * (Accumulator.toDouble(value) + Accumulator.toDouble(next)) / 2;
      default -> increase(of.inputType(), value, next);
    };
  }

  /** A counter that falls was reset, and has counted from zero since. */
  private static double increase(ValueType type, long before, long after) {
    if (type == ValueType.DOUBLE) {
      double earlier = Accumulator.toDouble(before);
      double later = Accumulator.toDouble(after);
      return later < earlier ? later : later - earlier;
    }
    if (type == ValueType.UNSIGNED) {
      return unsigned(Long.compareUnsigned(after, before) < 0 ? after : after - before);
    }
    return after < before ? (double) after : unsigned(after - before);
  }

  public static double unsigned(long bits) {
    return bits < 0 ? 0x1p64 + (double) bits : (double) bits;
  }
}
