package io.tallow.engine.codec;

import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/** Finds the {@link Distribution} that codes some residuals in the fewest bits. */
final class DistributionSearch {
  private static final AtomicReferenceArray<float @Nullable []> COSTS =
      new AtomicReferenceArray<>(Distribution.COUNT);

  private final int[] counts = new int[Distribution.TOKENS];
  private final int[] usedTokens = new int[Distribution.TOKENS + 1];
  private int usedCount;
  private int bestId;
  private float bestBits;

  int bestId() {
    return bestId;
  }

  /** Takes zigzagged residuals, and returns about how many bits the best distribution needs. */
  float search(long[] residuals, int count) {
    long tokenSum = 0;
    long wideBits = 0;
    int used = 0;
    for (int i = 0; i < count; i++) {
      int token = Distribution.token(residuals[i]);
      usedTokens[used] = token;
      used += (counts[token]++ - 1) >>> 31;
      tokenSum += token;
      if (token == Distribution.ESCAPE) {
        wideBits += Bits.width(residuals[i]) - 4 - Distribution.rawBits(token);
      }
    }
    usedCount = used;
    int start = Distribution.scaleNear((double) tokenSum / Math.max(1, count - counts[0]));
    int zeroShare = zeroShare(count);
    bestBits = Float.MAX_VALUE;
    for (int shape = 0; shape < Distribution.SHAPES; shape++) {
      descend(shape, start, zeroShare);
    }
    for (int i = 0; i < used; i++) {
      counts[usedTokens[i]] = 0;
    }
    return bestBits + wideBits;
  }

  private int zeroShare(int count) {
    double surplus = (counts[0] - 0.7 * (counts[1] + counts[2]) - 1) / count;
    double[] shares = Distribution.ZERO_SHARES;
    int index = 0;
    while (index + 1 < shares.length && surplus > (shares[index] + shares[index + 1]) / 2) {
      index++;
    }
    return index;
  }

  private void descend(int shape, int start, int zeroShare) {
    float lowest = cost(Distribution.id(shape, start, zeroShare));
    int scale = start;
    for (int step = 1; step >= -1 && scale == start; step -= 2) {
      while (scale + step >= 0 && scale + step < Distribution.SCALES) {
        float next = cost(Distribution.id(shape, scale + step, zeroShare));
        if (next >= lowest) {
          break;
        }
        lowest = next;
        scale += step;
      }
    }
    if (lowest < bestBits) {
      bestBits = lowest;
      bestId = Distribution.id(shape, scale, zeroShare);
    }
  }

  private float cost(int id) {
    float[] costs = COSTS.get(id);
    if (costs == null) {
      costs = EntropyTable.costs(id);
      COSTS.set(id, costs);
    }
    float bits = 0;
    for (int i = 0; i < usedCount; i++) {
      bits += counts[usedTokens[i]] * costs[usedTokens[i]];
    }
    return bits;
  }
}
