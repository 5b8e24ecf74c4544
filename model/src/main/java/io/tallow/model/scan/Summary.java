package io.tallow.model.scan;

/**
 * The count, sum and bounds of some values, which is all that the commonest aggregates need of
 * them. It is a reusable buffer. Doubles are held as raw bits, as in {@link Samples}.
 */
public final class Summary {
  public int count;

  /** Is finite, and kept only for doubles. */
  public double sum;

  public long least;
  public long greatest;

  /** Tells whether an aggregate of doubles can be had from their summary. */
  public static boolean serves(Aggregate.Function function) {
    return switch (function) {
      case COUNT, SUM, AVG, MIN, MAX -> true;
      default -> false;
    };
  }

  /** Becomes that of at least one double. Returns false if their sum is not finite. */
  public boolean setTo(long[] doubles, int from, int to) {
    long low = Long.MAX_VALUE;
    long high = Long.MIN_VALUE;
    for (int i = from; i < to; i++) {
      low = Math.min(low, ranked(doubles[i]));
      high = Math.max(high, ranked(doubles[i]));
    }
    count = to - from;
    sum = DoubleSumAccumulator.sumOf(doubles, from, to);
    least = ranked(low);
    greatest = ranked(high);
    return Double.isFinite(sum);
  }

  /** Turns a double's bits into a long of the same order, and back. */
  private static long ranked(long bits) {
    return bits ^ (bits >> 63 >>> 1);
  }
}
