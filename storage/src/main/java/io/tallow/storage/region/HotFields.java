package io.tallow.storage.region;

import java.time.Duration;
import java.util.BitSet;

/** The fields that a region's scans have read in the last one to two hours. */
public final class HotFields {
  private static final Duration GENERATION = Duration.ofHours(1);

  private final Generations ofAnyScan = new Generations();
  private final Generations ofAllKeys = new Generations();
  private long generationBegan;

  private static final class Generations {
    BitSet all = new BitSet(0);
    BitSet recent = new BitSet(0);

    void add(int[] fields) {
      for (int field : fields) {
        all.set(field);
        recent.set(field);
      }
    }

    void age() {
      all = recent;
      recent = new BitSet(0);
    }
  }

  HotFields(int[] inherited, long now) {
    generationBegan = now;
    ofAnyScan.add(inherited);
  }

  void add(int[] fields, boolean readsAllKeys) {
    ofAnyScan.add(fields);
    if (readsAllKeys) {
      ofAllKeys.add(fields);
    }
  }

  public BitSet at(long now) {
    return copyOf(ofAnyScan, now);
  }

  /** Those that were read across all keys. Such a scan needs every page of its fields at once. */
  public BitSet ofAllKeysAt(long now) {
    return copyOf(ofAllKeys, now);
  }

  private BitSet copyOf(Generations fields, long now) {
    if (now - generationBegan > GENERATION.toNanos()) {
      generationBegan = now;
      ofAnyScan.age();
      ofAllKeys.age();
    }
    return (BitSet) fields.all.clone();
  }
}
