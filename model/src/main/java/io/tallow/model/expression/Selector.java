package io.tallow.model.expression;

import io.tallow.model.memory.Scratch;
import java.util.Arrays;

/**
 * Finds the keys that sorting would put at some positions, each in about linear time. It reorders
 * the keys. A search for the position next to the one before takes a single pass.
 */
public final class Selector {

  private static final int FEW = 8;

  private final long[] keys;
  private final int count;

  /** No key before this position is greater than its key, and none after it is less. */
  private int placed = -1;

  /** Takes the first {@code count} keys of an array. */
  public Selector(long[] keys, int count) {
    this.keys = keys;
    this.count = count;
  }

  public long keyAt(long rank) {
    int position = (int) rank;
    if (position != placed) {
      Scratch.work(count);
      place(position, position > placed ? placed + 1 : 0, position > placed ? count : placed);
      placed = position;
    }
    return keys[position];
  }

  private void place(int position, int first, int end) {
    int from = first;
    int to = end;
    // An order that defeats the choice of pivots is sorted after all.
    for (int tries = 2 * (Integer.SIZE - Integer.numberOfLeadingZeros(count));
        to - from > FEW && tries > 0;
        tries--) {
      if (position == from) {
        moveLeastFirst(from, to);
        return;
      }
      long pivot = pivotFor(position, from, to);
      int less = moveToFront(from, to, pivot, 0);
      if (position < less) {
        to = less;
      } else if (less > from) {
        from = less;
      } else if ((from = moveToFront(from, to, pivot, -1)) > position) {
        return;
      }
    }
    Arrays.sort(keys, from, to);
  }

  /** The one of three keys that likely leaves the position in the smallest part. */
  private long pivotFor(int position, int from, int to) {
    int step = (to - from) / 4;
    long one = keys[from + step];
    long other = keys[from + 2 * step];
    long third = keys[from + 3 * step];
    long low = Math.min(one, other);
    long high = Math.max(one, other);
    if (position < from + step / 2) {
      return Math.min(low, third);
    }
    return position >= to - step / 2 ? Math.max(high, third) : Math.clamp(third, low, high);
  }

  /**
   * Moves the keys that are less than a pivot to the front, and returns where they end. With a flip
   * of -1 it takes the equal ones too. It has no branch, since half of those would be mispredicted.
   */
  private int moveToFront(int from, int to, long pivot, long flip) {
    long[] all = keys;
    long bound = pivot ^ flip;
    int front = from;
    for (int i = from; i < to; i++) {
      long key = all[i];
      all[i] = all[front];
      all[front] = key;
      front += (int) (Comparisons.isLess(key ^ flip, bound) ^ -flip);
    }
    return front;
  }

  private void moveLeastFirst(int from, int to) {
    int least = from;
    long key = keys[from];
    for (int i = from + 1; i < to; i++) {
      if (keys[i] < key) {
        least = i;
        key = keys[i];
      }
    }
    keys[least] = keys[from];
    keys[from] = key;
  }
}
