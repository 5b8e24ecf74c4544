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

  /** Takes the count and the sum of at least one double. Returns false if that is not finite. */
  public boolean setSum(long[] doubles, int from, int to) {
    count = to - from;
    sum = DoubleSumAccumulator.sumOf(doubles, from, to);
    return Double.isFinite(sum);
  }

  /** Takes the bounds of at least one double. They mean nothing if one is a NaN. */
  public void setBounds(long[] doubles, int from, int to) {
    long low = Long.MAX_VALUE;
    long high = Long.MIN_VALUE;
    for (int i = from; i < to; i++) {
      low = Math.min(low, ranked(doubles[i]));
      high = Math.max(high, ranked(doubles[i]));
    }
    least = ranked(low);
    greatest = ranked(high);
  }

  /** Turns a double's bits into a long of the same order, and back. */
  private static long ranked(long bits) {
    return bits ^ (bits >> 63 >>> 1);
  }
}
