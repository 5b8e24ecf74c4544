package io.tallow.model;

import java.util.ArrayList;
import java.util.List;

/** The series keys from {@code first} to {@code last}, both included, compared as signed longs. */
public record KeyRange(long first, long last) {
  public static final KeyRange ALL = new KeyRange(Long.MIN_VALUE, Long.MAX_VALUE);

  /** Cuts all keys into equal ranges, between first-tag hashes, so that no farm spans two. */
  public static List<KeyRange> evenly(int count) {
    List<KeyRange> ranges = new ArrayList<>(count);
    for (int i = 0; i < count; i++) {
      ranges.add(new KeyRange(boundary(i, count), boundary(i + 1, count) - 1));
    }
    return ranges;
  }

  private static long boundary(int index, int count) {
    return ((((long) index << 32) / count) << 32) + Long.MIN_VALUE;
  }

  public boolean contains(long key) {
    return first <= key && key <= last;
  }

  /** Returns the first key of the upper half. */
  public long middle() {
    return last - ((last - first) >>> 1);
  }

  /** Returns how much of a range that overlaps this one lies in it, from 0 to 1. */
  public double shareOf(KeyRange other) {
    return new KeyRange(Math.max(first, other.first), Math.min(last, other.last)).width()
        / other.width();
  }

  private double width() {
    // The difference is unsigned.
    return ((last - first) >>> 1) * 2.0 + ((last - first) & 1) + 1;
  }

  public boolean overlaps(KeyRange other) {
    return first <= other.last && other.first <= last;
  }
}
