package io.tallow.model;

import org.jspecify.annotations.Nullable;

/** One column. Stored data is keyed by {@code id}, which its table never reuses. */
public record Column(int id, String name, ColumnType type, ColumnRole role) {
  private static final int LONGEST_SHARED_NAME = 64;

  /** Threads may overwrite each other's entries, which only loses some sharing. */
  private static final @Nullable Column[] RECENT = new Column[1 << 14];

  /** An equal column, often one that is already in memory. A fleet's tables are much alike. */
  Column shared() {
    int slot = (id * 0x9e3779b1 + name.hashCode()) & (RECENT.length - 1);
    Column known = RECENT[slot];
    if (known != null && known.equals(this)) {
      return known;
    }
    if (name.length() <= LONGEST_SHARED_NAME) {
      RECENT[slot] = this;
    }
    return this;
  }
}
