package io.tallow.engine.codec;

import java.util.Arrays;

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
    int[] plainDecimals = new int[sampleSize];
    Arrays.fill(plainDecimals, DoubleForm.MOST_DECIMALS + 1);
    for (int route = DoubleForm.DECIMAL;
        route <= DoubleForm.PRINTED_15;
        route += DoubleForm.NEXT_ROUTE) {
      int[] samplesByDecimals = new int[DoubleForm.MOST_DECIMALS + 2];
      for (int i = 0; i < sampleSize; i++) {
        long value = bits[from + i * (to - from) / sampleSize];
        int decimals = decimalsNeeded(route, value, leastDecimals, plainDecimals[i]);
        plainDecimals[i] = route == DoubleForm.DECIMAL ? decimals : plainDecimals[i];
        samplesByDecimals[decimals]++;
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

  /** Any route can take a value as a plain decimal, and so needs no more decimals than that has. */
  private static int decimalsNeeded(int route, long bits, int least, int plain) {
    if (DoubleForm.mayGive(route, bits)) {
      for (int decimals = least; decimals < plain; decimals++) {
        int form = route | decimals;
        if (DoubleForm.toDouble(form, DoubleForm.toInteger(form, bits)) == bits) {
          return decimals;
        }
      }
    }
    return plain;
  }
}
