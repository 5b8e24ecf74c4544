package io.tallow.engine.codec;

import java.util.Arrays;

/**
 * The fixed family of distributions that residuals are coded with, so that no chunk stores a table.
 * A member is a shape, a scale in quarter octaves, and an extra share for exact zeros. Everything
 * here is part of the stored format, which is why it uses {@link StrictMath}.
 *
 * <p>A zigzagged residual is coded as a token, which gives its width and its top four bits, and
 * then its other bits as they are. A token too rare to own a slot is replaced by {@link #ESCAPE}.
 */
final class Distribution {
  static final int SHAPES = 4;
  static final int SCALES = 136;
  static final double[] ZERO_SHARES = {0, 0.06, 0.15, 0.28, 0.42, 0.57, 0.72, 0.86};
  static final int COUNT = SHAPES * SCALES * 8;

  static final int SLOT_BITS = 10;
  static final int SLOTS = 1 << SLOT_BITS;
  static final int ESCAPE = 248;
  static final int TOKENS = ESCAPE + 1;

  private static final int SCALE_OF_ONE = 12;
  private static final double LEAST_SLOT_SHARE = 0.3;

  /** Small nodes run only the quick compiler, which has no instruction for a number's width. */
  private static final int TABLED = 4096;

  private static final byte[] SMALL_TOKENS = smallTokens();

  private Distribution() {}

  static int id(int shape, int scale, int zeroShare) {
    return (zeroShare * SCALES + scale) * SHAPES + shape;
  }

  /** Returns the scale whose non-zero residuals have about this mean token. */
  static int scaleNear(double meanToken) {
    double octaves = meanToken >= 8 ? meanToken / 8 + 1.4 : meanToken * 0.36 - 0.5;
    return Math.clamp(Math.round(octaves * 4) + SCALE_OF_ONE, 0, SCALES - 1);
  }

  static int token(long zigzag) {
    return (zigzag & -TABLED) == 0 ? SMALL_TOKENS[(int) zigzag] : computeToken(zigzag);
  }

  private static byte[] smallTokens() {
    byte[] tokens = new byte[TABLED];
    for (int zigzag = 0; zigzag < TABLED; zigzag++) {
      tokens[zigzag] = (byte) computeToken(zigzag);
    }
    return tokens;
  }

  private static int computeToken(long zigzag) {
    int rawBits = Bits.width(zigzag >>> 4);
    return Math.min(ESCAPE, rawBits * 8 + (int) (zigzag >>> rawBits));
  }

  static int rawBits(int token) {
    return Math.max(0, token / 8 - 1);
  }

  static int topBits(int token) {
    return token - rawBits(token) * 8;
  }

  /** Shares the slots out among the tokens. */
  static int[] slotCounts(int id) {
    double[] shares = shares(id);
    int[] counts = new int[TOKENS];
    for (int token = 0; token < ESCAPE; token++) {
      if (shares[token] * SLOTS >= LEAST_SLOT_SHARE) {
        counts[token] = Math.max(1, (int) Math.round(shares[token] * SLOTS));
      } else {
        shares[ESCAPE] += shares[token];
      }
    }
    counts[ESCAPE] = Math.max(2, (int) Math.round(shares[ESCAPE] * SLOTS));
    int missing = SLOTS - Arrays.stream(counts).sum();
    for (int step = Integer.signum(missing); missing != 0; missing -= step) {
      counts[cheapestToChange(shares, counts, step)] += step;
    }
    return counts;
  }

  private static int cheapestToChange(double[] shares, int[] counts, int step) {
    int best = 0;
    double bestGain = Double.NEGATIVE_INFINITY;
    for (int token = 0; token < TOKENS; token++) {
      double gain = step * shares[token] / (counts[token] + step / 2.0);
      if (counts[token] > 0 && counts[token] + step > 0 && gain > bestGain) {
        best = token;
        bestGain = gain;
      }
    }
    return best;
  }

  private static double[] shares(int id) {
    double scale = StrictMath.pow(2, (id / SHAPES % SCALES - SCALE_OF_ONE) / 4.0);
    double[] shares = new double[TOKENS];
    double total = 0;
    // Tokens past the escape stand for residuals too wide to have their own.
    for (int token = 0; token < ESCAPE + 24; token++) {
      double width = 1L << rawBits(token);
      int exact = (token + 1) / 2;
      double magnitude = width == 1 ? exact : (topBits(token) + 0.5) * width / 2;
      double weight = width * density(id % SHAPES, magnitude / scale);
      shares[Math.min(token, ESCAPE)] += weight;
      total += weight;
    }
    double zeroShare = ZERO_SHARES[id / SHAPES / SCALES];
    for (int token = 0; token < TOKENS; token++) {
      shares[token] *= (1 - zeroShare) / total;
    }
    shares[0] += zeroShare;
    return shares;
  }

  /** Bell, two-sided exponential, flat-topped and heavy-tailed, of about equal typical size. */
  private static double density(int shape, double distance) {
    return switch (shape) {
      case 0 -> StrictMath.exp(-distance * distance / 2);
      case 1 -> StrictMath.exp(-distance * 1.1);
      case 2 -> StrictMath.exp(-StrictMath.pow(distance / 1.55, 12));
      default -> StrictMath.pow(1 + distance * distance * 1.2, -1.2);
    };
  }
}
