package io.tallow.model.expression;

import io.tallow.model.memory.Scratch;
import java.util.Arrays;

/**
 * Evaluates an {@link Expression.Lookup} by binary search, so that the table needs no index. The
 * keys narrow a range of its rows one after another. Rows that repeat a key, as a series does its
 * tags, share one search.
 */
final class Lookups {
  private static final int NONE = -1;

  private final Expression.Lookup lookup;
  private final Vector[] keys;
  private final Vector[] sorted;
  private final ValueType[] types;
  private final int[] found;

  private Lookups(Expression.Lookup lookup, Vector[] keys, int size) {
    this.lookup = lookup;
    this.keys = keys;
    sorted = lookup.sorted().toArray(Vector[]::new);
    types = new ValueType[keys.length];
    Arrays.setAll(types, key -> lookup.keys().get(key).type());
    found = new int[size];
  }

  static Vector evaluate(Expression.Lookup lookup, Rows rows) {
    Scratch.work(rows.size());
    Vector[] keys = new Vector[lookup.keys().size()];
    Arrays.setAll(keys, key -> Evaluator.evaluate(lookup.keys().get(key), rows));
    if (lookup.values().size() == 0) {
      return Expression.Constant.nullOf(lookup.type()).repeat(rows.size());
    }
    Runs runs =
        keys[keys.length - 1] instanceof Vector.Texts ? Runs.inColumns(keys, rows.size()) : null;
    if (runs == null) {
      return new Lookups(lookup, keys, rows.size()).values();
    }
    Arrays.setAll(keys, key -> keys[key].take(runs.firstRows()));
    return runs.spread(new Lookups(lookup, keys, runs.count()).values());
  }

  private Vector values() {
    narrow(0, 0, found.length, 0, lookup.values().size());
    return lookup.values().takeOrNull(found);
  }

  /** The table's rows from {@code low} up to {@code high} agree with these in all earlier keys. */
  private void narrow(int key, int from, int to, int low, int high) {
    Vector values = keys[key];
    if (key + 1 == keys.length && high - low <= to - from && !(values instanceof Vector.Texts)) {
      chooseAmongFew(key, from, to, low, high);
      return;
    }
    for (int row = from, end; row < to; row = end) {
      end = Runs.endOfRun(values, row, to);
      if (low == high || values.isNull(row)) {
        set(row, end, NONE);
      } else if (key + 1 < keys.length) {
        int first = search(key, row, low, high, false);
        narrow(key + 1, row, end, first, search(key, row, first, high, true));
      } else {
        set(row, end, choose(key, row, low, high));
      }
    }
  }

  /**
   * The same for a last key that is a number, with no call for each row. A series' times ascend and
   * its values change slowly, so most rows fall between the same two of the table as the row
   * before.
   */
  private void chooseAmongFew(int key, int from, int to, int low, int high) {
    long[] table = ranks(key, sorted[key], low, high);
    long[] ranks = ranks(key, keys[key], from, to);
    boolean[] nulls = keys[key].nulls();
    boolean needsEqual = lookup.nearest() == Operation.EQUAL;
    boolean passesEqual = passesEqual();
    int back = isBelow() ? 1 : 0;
    int next = 0;
    for (int row = from; row < to; row++) {
      long rank = ranks[row - from];
      if ((next > 0 && table[next - 1] >= rank) || (next < table.length && table[next] < rank)) {
        next = firstNotBelow(table, rank);
      }
      int place = next;
      while (passesEqual && place < table.length && table[place] == rank) {
        place++;
      }
      place -= back;
      if (place < 0
          || place == table.length
          || (needsEqual && table[place] != rank)
          || (nulls != null && nulls[row])) {

        found[row] = NONE;
      } else {
        found[row] = low + place;
      }
    }
  }

  private static int firstNotBelow(long[] table, long rank) {
    int low = 0;
    for (int high = table.length; low < high; ) {
      int middle = (low + high) >>> 1;
      if (table[middle] < rank) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  /** Longs in the order of some of a key's values. */
  private long[] ranks(int key, Vector values, int from, int to) {
    if (values instanceof Vector.Doubles(double[] doubles, _, _)) {
      long[] ranks = new long[to - from];
      for (int i = 0; i < ranks.length; i++) {
        ranks[i] = ValueOrder.rank(doubles[from + i]);
      }
      return ranks;
    }
    long[] ranks = Arrays.copyOfRange(((Vector.Longs) values).values(), from, to);
    for (int i = 0; types[key] == ValueType.UNSIGNED && i < ranks.length; i++) {
      ranks[i] ^= Long.MIN_VALUE;
    }
    return ranks;
  }

  private boolean isBelow() {
    return lookup.nearest() == Operation.LESS || lookup.nearest() == Operation.LESS_OR_EQUAL;
  }

  private boolean passesEqual() {
    return lookup.nearest() == Operation.LESS_OR_EQUAL || lookup.nearest() == Operation.GREATER;
  }

  private void set(int from, int to, int match) {

    for (int row = from; row < to; row++) {
      found[row] = match;
    }
  }

  private int choose(int key, int row, int low, int high) {
    int match = search(key, row, low, high, passesEqual()) - (isBelow() ? 1 : 0);
    return match < low
            || match == high
            || (lookup.nearest() == Operation.EQUAL && compare(key, match, row) != 0)
        ? NONE
        : match;
  }

  /** The first of the table's rows that is greater, or also equal unless it is to pass those. */
  private int search(int key, int row, int from, int to, boolean passesEqual) {
    int low = from;
    for (int high = to; low < high; ) {
      int middle = (low + high) >>> 1;
      if (compare(key, middle, row) < (passesEqual ? 1 : 0)) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  private int compare(int key, int tableRow, int row) {
    return ValueOrder.compare(types[key], sorted[key], tableRow, keys[key], row);
  }
}
