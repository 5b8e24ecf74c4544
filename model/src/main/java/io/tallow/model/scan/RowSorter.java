package io.tallow.model.scan;

import io.tallow.model.expression.Rows;
import io.tallow.model.memory.Scratch;
import io.tallow.model.scan.ScanPlan.RowOrder;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntHeapPriorityQueue;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Compares and orders some rows by their numbers, and moves none. */
public final class RowSorter {

  /** When fewer than one row in this many is kept, a heap finds them sooner than a sort. */
  private static final int FEW = 16;

  private final KeySort[] keys;
  private final int size;
  private long @Nullable [] ranks;

  public RowSorter(Rows rows, List<RowOrder> order) {
    size = rows.size();
    keys = new KeySort[order.size()];
    for (int i = 0; i < keys.length; i++) {
      keys[i] = KeySort.of(rows, order.get(i));
    }
  }

  public int compare(int left, int right) {
    for (KeySort key : keys) {
      int order = key.compare(left, right);
      if (order != 0) {
        return order;
      }
    }
    return 0;
  }

  /** The first {@code keep} rows in order, or null if those are all rows as they are. */
  public int @Nullable [] sorted(long keep) {
    if (keep < size / FEW) {
      return best(0, size, (int) keep);
    }
    boolean isSorted = isSorted();
    if (isSorted && keep >= size) {
      return null;
    }
    int[] order = new int[size];
    Arrays.setAll(order, row -> row);
    for (int key = keys.length - 1; key >= 0 && !isSorted; key--) {
      order = keys[key].apply(order);
    }
    return keep >= size ? order : Arrays.copyOf(order, (int) keep);
  }

  private boolean isSorted() {
    for (int row = 1; row < size; row++) {
      if (compare(row - 1, row) > 0) {
        return false;
      }
    }
    return true;
  }

  /** The first few of a range of rows, in order. Among equal rows the earlier ones come first. */
  int[] best(int from, int to, int most) {
    int count = Math.min(most, to - from);
    IntHeapPriorityQueue worstFirst =
        new IntHeapPriorityQueue(count + 1, (one, other) -> compareByRank(other, one));
    long[] leading = ranks();
    long worst = Long.MAX_VALUE;
    // The best rows of a rising value are at the end, and each other row would enter the heap
    // first.
    boolean fromEnd = count > 0 && leading[to - 1] < leading[from];
    for (int i = 0; i < to - from && count > 0; i++) {
      int row = fromEnd ? to - 1 - i : from + i;
      if (i < count || (leading[row] <= worst && compareByRank(row, worstFirst.firstInt()) < 0)) {
        worstFirst.enqueue(row);
        if (i >= count) {
          worstFirst.dequeueInt();
        }
        worst = leading[worstFirst.firstInt()];
      }
    }
    int[] rows = new int[count];
    for (int i = count - 1; i >= 0; i--) {
      rows[i] = worstFirst.dequeueInt();
    }
    return rows;
  }

  /** Adds the rows that follow one row, up to an end, and are equal to it. */
  void addTies(int row, int end, IntArrayList found) {
    long[] leading = ranks();
    for (int later = row + 1; later < end; later++) {
      if (leading[later] == leading[row] && compare(row, later) == 0) {
        found.add(later);
      }
    }
  }

  private int compareByRank(int left, int right) {
    int order = Long.compare(ranks()[left], ranks()[right]);
    order = order == 0 ? compare(left, right) : order;
    return order == 0 ? left - right : order;
  }

  private long[] ranks() {
    if (ranks == null) {
      Scratch.work(size);
      ranks = keys.length == 0 ? new long[size] : keys[0].ranks();
    }
    return ranks;
  }
}
