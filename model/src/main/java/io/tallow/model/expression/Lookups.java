package io.tallow.model.expression;

import io.tallow.model.memory.Scratch;
import java.util.Arrays;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Evaluates an {@link Expression.Lookup} by binary search, so that the table needs no index. The
 * keys narrow a range of its rows one after another. Rows that repeat a key, as a series does its
 * tags, share one search.
 */
final class Lookups {
  private static final int NONE = -1;

  /** Rounds a place up, unless only rounding has moved it past a whole number. */
  private static final double NEARLY_ONE = 1 - 1e-9;

  private final Expression.Lookup lookup;
  private final Vector[] keys;
  private final LookupColumn[] sorted;
  private final ValueType[] types;
  private final int[] found;

  private Lookups(Expression.Lookup lookup, Vector[] keys, int size) {
    this.lookup = lookup;
    this.keys = keys;
    sorted = lookup.sorted().toArray(LookupColumn[]::new);
    types = new ValueType[keys.length];
    Arrays.setAll(types, key -> lookup.keys().get(key).type());
    found = new int[size];
  }

  static Vector evaluate(Expression.Lookup lookup, Rows rows) {
    Scratch.work(rows.size());
    if (lookup.sorted().getFirst().size() == 0) {
      return Expression.Constant.nullOf(lookup.type()).repeat(rows.size());
    }
    int[] known = rows instanceof SearchedRows searched ? searched.partnersFor(lookup) : null;
    if (known != null) {
      return valuesAt(lookup, known);
    }
    if (lookup.keys().getLast().type().storage() != ValueType.Storage.TEXTS) {
      return valuesAt(lookup, partnersOfNumbers(lookup, rows));
    }
    Vector[] keys = keysOf(lookup, rows);
    Runs runs = Runs.inColumns(keys, rows.size());
    if (runs == null) {
      return valuesAt(
          lookup, noted(lookup, rows, new Lookups(lookup, keys, rows.size()).partners()));
    }
    Arrays.setAll(keys, key -> keys[key].take(runs.firstRows()));
    return runs.spread(valuesAt(lookup, new Lookups(lookup, keys, runs.count()).partners()));
  }

  private static Vector valuesAt(Expression.Lookup lookup, int[] partners) {
    if (lookup.values() != null) {
      return lookup.values().takeOrNull(partners);
    }
    int[] firstOrNone = new int[partners.length];
    for (int row = 0; row < partners.length; row++) {
      firstOrNone[row] = Math.min(0, partners[row]);
    }
    return Expression.Constant.TRUE.repeat(1).takeOrNull(firstOrNone);
  }

  /** The rows at which it is not null, or null if only its values can tell. */
  static int @Nullable [] rowsWithPartner(Expression.Lookup lookup, SearchedRows rows) {
    if (lookup.values() != null
        || lookup.keys().getLast().type().storage() == ValueType.Storage.TEXTS) {
      return null;
    }
    Scratch.work(rows.size());
    int[] found = partnersOfNumbers(lookup, rows);
    int[] selected = new int[found.length];
    int count = 0;
    for (int row = 0; row < found.length; row++) {
      selected[count] = row;
      count += ~found[row] >>> 31;
    }
    return count == selected.length ? selected : Arrays.copyOf(selected, count);
  }

  private static int[] partnersOfNumbers(Expression.Lookup lookup, Rows rows) {
    Function<Rows, int[]> search =
        some -> new Lookups(lookup, keysOf(lookup, some), some.size()).partners();
    PartnerMemos memos = rows.partnerMemos();
    ReadingMemo memo = memos == null ? null : memos.of(lookup);
    return noted(lookup, rows, memo == null ? search.apply(rows) : memo.numbersOf(rows, search));
  }

  private static int[] noted(Expression.Lookup lookup, Rows rows, int[] partners) {
    if (rows instanceof SearchedRows searched) {
      searched.remember(lookup, partners);
    }
    return partners;
  }

  private static Vector[] keysOf(Expression.Lookup lookup, Rows rows) {
    Vector[] values = new Vector[lookup.keys().size()];
    Arrays.setAll(values, key -> Evaluator.evaluate(lookup.keys().get(key), rows));
    return values;
  }

  private int[] partners() {
    narrow(0, 0, found.length, 0, sorted[0].size());
    return found;
  }

  /** The table's rows from {@code low} up to {@code high} agree with these in all earlier keys. */
  private void narrow(int key, int from, int to, int low, int high) {
    Vector values = keys[key];
    if (key + 1 == keys.length
        && low < high
        && high - low <= to - from
        && !(values instanceof Vector.Texts)) {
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
   * The same for a last key that is a number, with no call for a usual row. A series' times ascend,
   * so most rows fall between the same two of the table as the row before.
   */
  private void chooseAmongFew(int key, int from, int to, int low, int high) {
    long[] table = ranks(key, sorted[key].numbers(), low, high);
    int[] ifEqual = new int[table.length];
    int[] ifBetween = new int[table.length + 1];
    for (int next = table.length, after = next; next >= 0; next--) {
      ifBetween[next] =
          lookup.nearest() == Operation.EQUAL ? NONE : nearestTo(low + next, low, high);
      if (next < table.length) {
        after = next + 1 < table.length && table[next + 1] == table[next] ? after : next + 1;
        ifEqual[next] = nearestTo(low + (passesEqual() ? after : next), low, high);
      }
    }
    if (keys[key] instanceof Vector.Doubles(double[] values, _, _)) {
      // Doubles jump about, but the bins of a curve are mostly even, so a value tells its place.
      double[] bins = ((Vector.Doubles) sorted[key].numbers()).values();
      double least = bins[low];
      double scale = (table.length - 1) / (bins[high - 1] - least);
      for (int row = from; row < to; row++) {
        int guess = (int) ((values[row] - least) * scale + NEARLY_ONE);
        long rank = ValueOrder.rank(values[row]);
        int next = guess < 0 ? 0 : guess > table.length ? table.length : guess;
        if ((next > 0 && table[next - 1] >= rank) || (next < table.length && table[next] < rank)) {
          next = firstNotBelow(table, rank);
        }
        found[row] = next < table.length && table[next] == rank ? ifEqual[next] : ifBetween[next];
      }
    } else {
      long[] values = ((Vector.Longs) keys[key]).values();
      long flip = types[key] == ValueType.UNSIGNED ? Long.MIN_VALUE : 0;
      for (int row = from; row < to; ) {
        long rank = values[row] ^ flip;
        int next = firstNotBelow(table, rank);
        boolean isEqual = next < table.length && table[next] == rank;
        int match = isEqual ? ifEqual[next] : ifBetween[next];
        long last = isEqual ? rank : next < table.length ? table[next] - 1 : Long.MAX_VALUE;
        while (row < to && (values[row] ^ flip) >= rank && (values[row] ^ flip) <= last) {
          found[row++] = match;
        }
      }
    }
    boolean[] nulls = keys[key].nulls();
    for (int row = from; nulls != null && row < to; row++) {
      found[row] = nulls[row] ? NONE : found[row];
    }
  }

  /** The row at a place or before it, as the lookup asks, if that is within a range. */
  private int nearestTo(int place, int low, int high) {
    int match = isBelow() ? place - 1 : place;
    return match < low || match == high ? NONE : match;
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
    int match = nearestTo(search(key, row, low, high, passesEqual()), low, high);
    return match != NONE && lookup.nearest() == Operation.EQUAL && compare(key, match, row) != 0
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
    return sorted[key].compare(types[key], tableRow, keys[key], row);
  }
}
