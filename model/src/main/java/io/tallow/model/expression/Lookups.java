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
  private boolean isAnyMissing;

  private Lookups(Expression.Lookup lookup, Rows rows) {
    this.lookup = lookup;
    keys = new Vector[lookup.keys().size()];
    Arrays.setAll(keys, key -> Evaluator.evaluate(lookup.keys().get(key), rows));
    sorted = lookup.sorted().toArray(Vector[]::new);
    types = new ValueType[keys.length];
    Arrays.setAll(types, key -> lookup.keys().get(key).type());
    found = new int[rows.size()];
  }

  static Vector evaluate(Expression.Lookup lookup, Rows rows) {
    Scratch.work(rows.size());
    Lookups search = new Lookups(lookup, rows);
    search.narrow(0, 0, rows.size(), 0, lookup.values().size());
    if (!search.isAnyMissing) {
      return lookup.values().take(search.found);
    }
    VectorBuilder values = new VectorBuilder(lookup.type(), rows.size());
    for (int row : search.found) {
      if (row == NONE) {
        values.addNull();
      } else {
        values.add(lookup.values(), row);
      }
    }
    return values.build();
  }

  /** The table's rows from {@code low} up to {@code high} agree with these in all earlier keys. */
  private void narrow(int key, int from, int to, int low, int high) {
    Vector values = keys[key];
    for (int row = from, end; row < to; row = end) {
      end = endOfRun(values, row, to);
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

  private void set(int from, int to, int match) {
    isAnyMissing |= match == NONE;
    for (int row = from; row < to; row++) {
      found[row] = match;
    }
  }

  private int choose(int key, int row, int low, int high) {
    Operation test = lookup.nearest();
    boolean isBelow = test == Operation.LESS || test == Operation.LESS_OR_EQUAL;
    boolean passesEqual = test == Operation.LESS_OR_EQUAL || test == Operation.GREATER;
    int match = search(key, row, low, high, passesEqual) - (isBelow ? 1 : 0);
    return match < low
            || match == high
            || (test == Operation.EQUAL && compare(key, match, row) != 0)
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

  @SuppressWarnings("ReferenceEquality") // Equal copies only cost another search.
  private static int endOfRun(Vector values, int from, int to) {
    int end = from + 1;
    switch (values) {
      case Vector.Texts(var texts, _) -> {
        while (end < to && texts[end] == texts[from]) {
          end++;
        }
      }
      case Vector.Longs(long[] longs, var nulls, _) -> {
        while (end < to
            && longs[end] == longs[from]
            && (nulls == null || nulls[end] == nulls[from])) {
          end++;
        }
      }
      case Vector.Doubles(double[] doubles, var nulls, _) -> {
        while (end < to
            && doubles[end] == doubles[from]
            && (nulls == null || nulls[end] == nulls[from])) {
          end++;
        }
      }
    }
    return end;
  }
}
