package io.tallow.model;

import io.tallow.model.version.Since;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import org.jspecify.annotations.Nullable;

/**
 * The columns that a request's meaning rests on, so that a change to others need not stop it (S6).
 * It may seem to hold more than it does, which only costs time. Nodes must agree on the hashes.
 *
 * @param names hashes of every name in a query, ascending. A column that is added could take one.
 * @param ids a bit for each column that a write has found by its exact name
 * @param inMicroseconds whether a write's client cannot see nanoseconds. An owner refuses the write
 *     if one of its rows could mean a stored row later in the same microsecond.
 * @param clearedIds the fields that a write's row clears by lacking them. An owner refuses the
 *     write if one of them has a value there.
 * @param nulledIds fields with a default, for which the write has left out a NULL because it found
 *     the row stored. An owner refuses it if a new row would read such a default.
 */
public record ColumnUse(
    int[] names,
    long[] ids,
    @Since(5) boolean inMicroseconds,
    @Since(value = 5, hint = true) int @Nullable [] clearedIds,
    @Since(value = 5, hint = true) int @Nullable [] nulledIds) {
  private static final int ID_BITS = 4096;

  public ColumnUse(int[] names, long[] ids) {
    this(names, ids, false, null, null);
  }

  public ColumnUse withMicroseconds() {
    return new ColumnUse(names, ids, true, clearedIds, nulledIds);
  }

  public ColumnUse clearing(int @Nullable [] fieldIds) {
    return fieldIds == null ? this : new ColumnUse(names, ids, inMicroseconds, fieldIds, nulledIds);
  }

  public ColumnUse nulling(int @Nullable [] fieldIds) {
    return fieldIds == null
        ? this
        : new ColumnUse(names, ids, inMicroseconds, clearedIds, fieldIds);
  }

  public static ColumnUse ofNames(Collection<String> names) {
    int[] hashes = new int[names.size()];
    int count = 0;
    for (String name : names) {
      hashes[count++] = hashOf(name);
    }
    Arrays.sort(hashes);
    return new ColumnUse(hashes, new long[0]);
  }

  /** The bits are those that {@link #bitOf} gives. */
  public static ColumnUse ofIds(BitSet bits) {
    return new ColumnUse(new int[0], bits.toLongArray());
  }

  public ColumnUse plusNames(ColumnUse other) {
    int[] hashes = Arrays.copyOf(names, names.length + other.names.length);
    System.arraycopy(other.names, 0, hashes, names.length, other.names.length);
    Arrays.sort(hashes);
    return new ColumnUse(hashes, ids, inMicroseconds || other.inMicroseconds, clearedIds, nulledIds)
        .clearing(other.clearedIds)
        .nulling(other.nulledIds);
  }

  public static int bitOf(int columnId) {
    return columnId % ID_BITS;
  }

  /** The same for names that differ only in case. */
  static int hashOf(String name) {
    int hash = 0;
    for (int at = 0; at < name.length(); at = name.offsetByCodePoints(at, 1)) {
      hash = 31 * hash + Character.toLowerCase(Character.toUpperCase(name.codePointAt(at)));
    }
    return hash;
  }

  public boolean mayName(String column) {
    return hasName(hashOf(column));
  }

  boolean hasName(int hash) {
    return Arrays.binarySearch(names, hash) >= 0;
  }

  boolean hasId(int columnId) {
    int bit = bitOf(columnId);
    return bit / Long.SIZE < ids.length && (ids[bit / Long.SIZE] & (1L << bit)) != 0;
  }
}
