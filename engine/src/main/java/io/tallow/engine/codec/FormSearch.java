package io.tallow.engine.codec;

/** Picks a decimal {@link DoubleForm} for some doubles by trying forms on a sample of them. */
final class FormSearch {
  /** Sensors seldom report more. Past this, other routes and the plain bits are tried too. */
  static final int PLAUSIBLE_DECIMALS = 4;

  private static final int SAMPLE_SIZE = 8;
  private static final double BITS_PER_DECIMAL = 3.32;
  private static final double BITS_PER_EXCEPTION = 72;

  private FormSearch() {}

  /**
   * Returns the form of a route with the fewest decimals that a few values fit, or with too many.
   */
  static int guess(int route, long[] bits, int from, int to) {
    int form = route;
    for (int i = from; i < to; i += 1 + (to - from) / 4) {
      while (DoubleForm.decimals(form) <= PLAUSIBLE_DECIMALS
          && DoubleForm.toDouble(form, DoubleForm.toInteger(form, bits[i])) != bits[i]) {
        form++;
      }
    }
    return form;
  }

  /**
   * Weighs more decimals for all values against exceptions for some.
   *
   * @param share what share of the chunk these values are
   */
  static int cheapest(long[] bits, int from, int to, double share, int leastDecimals) {
    int sampleSize = Math.min(SAMPLE_SIZE, to - from);
    int bestForm = DoubleForm.DECIMAL;
    double bestCost = Double.MAX_VALUE;
    for (int route = DoubleForm.DECIMAL;
        route <= DoubleForm.PRINTED_15;
        route += DoubleForm.NEXT_ROUTE) {
      int[] samplesByDecimals = new int[DoubleForm.MOST_DECIMALS + 2];
      for (int i = 0; i < sampleSize; i++) {
        samplesByDecimals[
            decimalsNeeded(route, bits[from + i * (to - from) / sampleSize], leastDecimals)]++;
      }
      int misses = sampleSize;
      for (int decimals = leastDecimals;
          misses > 0 && decimals <= DoubleForm.MOST_DECIMALS;
          decimals++) {
        misses -= samplesByDecimals[decimals];
        double cost =
            decimals * BITS_PER_DECIMAL + BITS_PER_EXCEPTION * share * misses / sampleSize;
        if (cost < bestCost) {
          bestCost = cost;
          bestForm = route | decimals;
        }
      }
      if (misses == 0 && bestCost <= PLAUSIBLE_DECIMALS * BITS_PER_DECIMAL) {
        break;
      }
    }
    return bestForm;
  }

  private static int decimalsNeeded(int route, long bits, int least) {
    for (int decimals = least; decimals <= DoubleForm.MOST_DECIMALS; decimals++) {
      long integer = DoubleForm.toInteger(route | decimals, bits);
      if (DoubleForm.toDouble(route | decimals, integer) == bits
          || (route != DoubleForm.DECIMAL && DoubleForm.plainDecimal(decimals, integer) == bits)) {
        return decimals;
      }
    }
    return DoubleForm.MOST_DECIMALS + 1;
  }
}
