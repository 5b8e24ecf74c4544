package io.tallow.model.scan;

import io.tallow.model.expression.ValueType;
import io.tallow.model.expression.Vector;

/**
 * Consecutive samples of one series, reduced to the first, the last and the amount between them.
 * Values are bits, as in {@link Samples}.
 *
 * @param amount the area under the samples, with time in nanoseconds; or a counter's increase
 */
public record Span(long firstTime, long firstValue, long lastTime, long lastValue, double amount) {

  public static Span ofSample(long time, Vector values, int row) {
    long bits =
        values instanceof Vector.Doubles doubles
            ? Accumulator.toBits(doubles.values()[row])
            : ((Vector.Longs) values).values()[row];
    return new Span(time, bits, time, bits, 0);
  }

  /** The nanoseconds from one time to a later one, which can be more than a long holds. */
  public static double distance(long from, long to) {
    return to - from >= 0 ? (double) (to - from) : (double) to - (double) from;
  }

  /** The amount between two neighbouring samples. */
  public static double between(Aggregate of, long time, long value, long nextTime, long next) {
    return switch (of.function()) {
      case HELD_SPAN -> distance(time, nextTime) * Accumulator.toDouble(value);
      case LINEAR_SPAN ->
          distance(time, nextTime) * (Accumulator.toDouble(value) + Accumulator.toDouble(next)) / 2;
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

  private static double unsigned(long bits) {
    return bits < 0 ? 0x1p64 + (double) bits : (double) bits;
  }
}
