package io.tallow.bench.data;

import java.util.SplittableRandom;

/** Randomness without state: the same arguments always give the same bits. */
public final class Hashes {
  private Hashes() {}

  public static long of(long seed, long index) {
    return new SplittableRandom(seed * 0x2545F4914F6CDD1DL + index).nextLong();
  }

  /** A number from 0 up to but excluding {@code bound}. */
  public static int below(int bound, long seed, long index) {
    return Math.floorMod(of(seed, index), bound);
  }
}
