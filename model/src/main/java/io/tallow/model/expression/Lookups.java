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
    return lookup.values().size() == 0
        ? Expression.Constant.nullOf(lookup.type()).repeat(rows.size())
        : search.withNulls();
  }

  private Vector withNulls() {
    boolean[] stored = lookup.values() instanceof Vector.Texts ? null : lookup.values().nulls();
    boolean[] nulls = new boolean[found.length];
    for (int row = 0; row < found.length; row++) {
      nulls[row] = found[row] == NONE || (stored != null && stored[found[row]]);
      found[row] = nulls[row] ? 0 : found[row];
    }
    return switch (lookup.values().take(found)) {
      case Vector.Longs longs -> new Vector.Longs(longs.values(), nulls, found.length);
      case Vector.Doubles doubles -> new Vector.Doubles(doubles.values(), nulls, found.length);
      case Vector.Texts texts -> {
        for (int row = 0; row < found.length; row++) {
          texts.values()[row] = nulls[row] ? null : texts.values()[row];
        }
        yield texts;
      }
    };
  }

  /** The table's rows from {@code low} up to {@code high} agree with these in all earlier keys. */
  private void narrow(int key, int from, int to, int low, int high) {
    Vector values = keys[key];
    if (key + 1 == keys.length && high - low <= to - from && !(values instanceof Vector.Texts)) {
      chooseAmongFew(key, from, to, low, high);
      return;
    }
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
        isAnyMissing = true;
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
    isAnyMissing |= match == NONE;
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
