package io.tallow.model.scan;

import io.tallow.model.ErrorCode;
import io.tallow.model.TallowException;
import io.tallow.model.bytes.HashSlots;
import java.util.Arrays;

/**
 * Numbers pairs of a key and a time bucket, in order of first appearance. Without buckets each key
 * is a group, and only their count is kept.
 */
final class GroupTable {
  static final String TOO_MANY = "the query makes more than ";
  private static final int ABSENT = -1;

  private final int maxGroups;
  private final boolean hasBuckets;
  private int[] keys = new int[16];
  private long[] buckets = new long[16];
  private int size;
  private int latest;

  /** How many groups are in {@link #slots}. A key's groups enter when a search needs them. */
  private int indexed;

  /** For each key, its newest group that has not entered, and for that group the one before it. */
  private int[] unindexedOfKey = new int[16];

  private int[] unindexedBefore = new int[16];

  private long[] slots = new long[16];
  private int[] firstGroupOfKey = new int[16];
  private int[] latestGroupOfKey = new int[16];
  private int keyCount;

  GroupTable(int maxGroups, boolean hasBuckets) {
    this.hasBuckets = hasBuckets;
    this.maxGroups = maxGroups;
  }

  int size() {
    return size;
  }

  void expect(int groupCount) {
    if (hasBuckets && groupCount > keys.length) {
      grow(Math.max(groupCount, keys.length * 2));
    }
  }

  private void grow(int capacity) {
    keys = Arrays.copyOf(keys, capacity);
    unindexedBefore = Arrays.copyOf(unindexedBefore, capacity);
    buckets = Arrays.copyOf(buckets, capacity);
  }

  int[] keys() {
    return Arrays.copyOf(keys, hasBuckets ? size : 0);
  }

  long[] buckets() {
    return Arrays.copyOf(buckets, hasBuckets ? size : 0);
  }

  /**
   * Returns the pair's number. Keys must first appear in ascending order. Scans walk each series
   * through the same buckets, so most pairs are found, or known to be new, without hashing.
   */
  int numberOf(int key, long bucket) {
    if (!hasBuckets) {
      holdKeys(key + 1);
      return key;
    }
    if (key >= keyCount || bucket > buckets[latestGroupOfKey[key]]) {
      latest = add(key, bucket);
    } else if (holds(latest + 1, key, bucket)) {
      latest++;
    } else if (holds(firstGroupOfKey[key], key, bucket)) {
      latest = firstGroupOfKey[key];
    } else if (holds(latestGroupOfKey[key], key, bucket)) {
      latest = latestGroupOfKey[key];
    } else if (!holds(latest, key, bucket)) {
      int found = search(key, bucket);
      latest = found == ABSENT ? add(key, bucket) : found;
    }
    return latest;
  }

  /** Without buckets, makes a group of each of the first keys. */
  void holdKeys(int count) {
    if (count > size) {
      requireRoomFor(count);
      size = count;
    }
  }

  private boolean holds(int group, int key, long bucket) {
    return group < size && buckets[group] == bucket && keys[group] == key;
  }

  private void requireRoomFor(int groupCount) {
    if (groupCount > maxGroups) {
      throw tooMany(maxGroups);
    }
  }

  private int add(int key, long bucket) {
    requireRoomFor(size + 1);
    expect(size + 1);
    if (key >= keyCount) {
      addKey(key);
    } else if (bucket > buckets[latestGroupOfKey[key]]) {
      latestGroupOfKey[key] = size;
    }
    unindexedBefore[size] = unindexedOfKey[key];
    unindexedOfKey[key] = size;
    keys[size] = key;
    buckets[size] = bucket;
    return size++;
  }

  private void addKey(int key) {
    if (key >= firstGroupOfKey.length) {
      firstGroupOfKey = Arrays.copyOf(firstGroupOfKey, key * 4);
      latestGroupOfKey = Arrays.copyOf(latestGroupOfKey, key * 4);
      unindexedOfKey = Arrays.copyOf(unindexedOfKey, key * 4);
    }
    keyCount = key + 1;
    firstGroupOfKey[key] = size;
    latestGroupOfKey[key] = size;
    unindexedOfKey[key] = ABSENT;
  }

  private int search(int key, long bucket) {
    for (int group = unindexedOfKey[key]; group != ABSENT; group = unindexedBefore[group]) {
      slots = HashSlots.withRoomFor(++indexed, slots);
      HashSlots.insert(slots, (long) hash(key, buckets[group]) << 32 | (group + 1));
    }
    unindexedOfKey[key] = ABSENT;
    int mask = slots.length - 1;
    for (int index = hash(key, bucket) & mask; slots[index] != 0; index = (index + 1) & mask) {
      if (holds((int) slots[index] - 1, key, bucket)) {
        return (int) slots[index] - 1;
      }
    }
    return ABSENT;
  }

  private static int hash(int key, long bucket) {
    return (int) HashSlots.mix(HashSlots.mix(bucket) + key);
  }

  static TallowException tooMany(int maxGroups) {
    return new TallowException(
        ErrorCode.LIMIT_EXCEEDED,
        TOO_MANY + maxGroups + " groups: narrow its time range or use wider buckets");
  }
}
