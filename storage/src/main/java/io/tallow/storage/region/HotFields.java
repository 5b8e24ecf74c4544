package io.tallow.storage.region;

import java.time.Duration;
import java.util.BitSet;

/** The fields that a region's scans have read in the last one to two hours. */
public final class HotFields {
  private static final Duration GENERATION = Duration.ofHours(1);

  private BitSet all = new BitSet();
  private BitSet recent = new BitSet();
  private long generationBegan;

  HotFields(int[] inherited, long now) {
    generationBegan = now;
    add(inherited);
  }

  public void add(int[] fields) {
    for (int field : fields) {
      all.set(field);
      recent.set(field);
    }
  }

  public BitSet at(long now) {
    if (now - generationBegan > GENERATION.toNanos()) {
      generationBegan = now;
      all = recent;
      recent = new BitSet();
    }
    return (BitSet) all.clone();
  }
}
