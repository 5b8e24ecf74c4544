package io.tallow.model;

import static java.util.Objects.requireNonNullElse;

import io.tallow.model.version.Since;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** One column. Stored data is keyed by {@code id}, which its table never reuses. */
public record Column(
    int id,
    String name,
    ColumnType type,
    ColumnRole role,
    @Since(5) @Nullable Declaration declared) {
  private static final int LONGEST_SHARED_NAME = 64;

  /** Threads may overwrite each other's entries, which only loses some sharing. */
  private static final @Nullable Column[] RECENT = new Column[1 << 14];

  public Column {
    declared = Declaration.orNull(declared);
  }

  public Column(int id, String name, ColumnType type, ColumnRole role) {
    this(id, name, type, role, null);
  }

  public Declaration declaration() {
    return requireNonNullElse(declared, Declaration.NONE);
  }

  /** How many columns at the start of the two lists are equal. */
  public static int commonStart(List<Column> one, List<Column> other) {
    int most = Math.min(one.size(), other.size());
    int count = 0;
    while (count < most && Objects.equals(one.get(count), other.get(count))) {
      count++;
    }
    return count;
  }

  /** The same at their ends, up to a limit. */
  public static int commonEnd(List<Column> one, List<Column> other, int most) {
    int count = 0;
    while (count < most
        && Objects.equals(one.get(one.size() - 1 - count), other.get(other.size() - 1 - count))) {
      count++;
    }
    return count;
  }

  public boolean isHidden() {
    return name.isEmpty() || (declared != null && declared.hidden());
  }

  public Column withDeclaration(Declaration other) {
    return new Column(id, name, type, role, other);
  }

  public ColumnDefinition definition() {
    return new ColumnDefinition(name, type, role, declared);
  }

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
