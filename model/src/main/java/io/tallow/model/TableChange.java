package io.tallow.model;

import io.tallow.model.version.Since;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What one version of a table changed, or what a pending one will change. The coordinator records
 * it in the new {@link TableSchema}, so that no other node has to infer it. {@link #affects} is the
 * only test of whether a change stands in a request's way (S5, S6).
 *
 * @param scope null if the change concerns requests whatever columns they use
 */
@Since(5)
public record TableChange(List<Kind> kinds, @Nullable ChangeScope scope) {
  /** Keeps a mark small. */
  private static final int MOST_COLUMNS_IN_SCOPE = 256;

  /** One way in which a version can differ from the one before. */
  @Since(5)
  public enum Kind {
    FIELDS_ADDED,
    /** Fields were dropped, renamed or redefined. */
    FIELDS_ALTERED,
    TAGS_ADDED,
    KEY_ALTERED,
    NAME,
    /** The TTL or the limit of expired rows moved. */
    EXPIRY,
    TTL_RAISED,
    /** The database's quotas, time-out or {@code max_future}. */
    LIMITS,
    /** A view that reads the table was replaced or dropped. */
    VIEWS,
    /** A block stored rows as it committed. */
    ROWS_ADDED,
    /** As by TRUNCATE, or by UNDROP into the table. */
    ROWS_REPLACED,
    /**
     * Something that no row depends on, such as a comment, an index that is not unique, or the end
     * of a writer's turn.
     */
    DESCRIPTION,
    /** A default, NOT NULL or UNIQUE, which a write must follow whatever columns it names. */
    CONSTRAINTS,
    /** A rollup was made, changed or dropped. */
    ROLLUPS
  }

  /** All that shows in the two definitions, and the given kinds, which need not show there. */
  static TableChange between(TableSchema old, TableSchema next, Kind... besides) {
    Set<Kind> kinds = EnumSet.noneOf(Kind.class);
    kinds.addAll(List.of(besides));
    if (!next.name().equals(old.name())) {
      kinds.add(Kind.NAME);
    }
    if (next.ttlNanos() != old.ttlNanos()
        || next.isTtlInDoubt() != old.isTtlInDoubt()
        || next.expiredBefore() != old.expiredBefore()) {
      kinds.add(Kind.EXPIRY);
    }
    if (TtlOrigin.isShorter(old.ttlNanos(), next.ttlNanos())) {
      kinds.add(Kind.TTL_RAISED);
    }
    if (!next.declaration().equals(old.declaration())) {
      kinds.add(
          next.uniqueIndexes().equals(old.uniqueIndexes()) ? Kind.DESCRIPTION : Kind.CONSTRAINTS);
    }
    if (!next.allRollups().equals(old.allRollups())) {
      kinds.add(Kind.ROLLUPS);
    }
    List<Column> differing = inOnlyOne(old.columns(), next.columns());
    int lastOldId = old.columns().isEmpty() ? -1 : old.columns().getLast().id();
    for (Column column : differing) {
      boolean isNew = column.id() > lastOldId;
      if (column.declaration().notNull() || column.declaration().byDefault() != null) {
        kinds.add(Kind.CONSTRAINTS);
      }
      if (column.role() == ColumnRole.FIELD) {
        kinds.add(isNew ? Kind.FIELDS_ADDED : Kind.FIELDS_ALTERED);
      } else {
        kinds.add(isNew ? Kind.TAGS_ADDED : Kind.KEY_ALTERED);
      }
    }
    if (kinds.isEmpty()) {
      throw new IllegalArgumentException(
          "a new version of " + old.name() + " must say what it changes");
    }
    boolean isConfined =
        differing.size() <= MOST_COLUMNS_IN_SCOPE
            && EnumSet.of(Kind.FIELDS_ADDED, Kind.FIELDS_ALTERED).containsAll(kinds);
    return new TableChange(List.copyOf(kinds), isConfined ? ChangeScope.of(differing) : null);
  }

  /**
   * Whether work that was planned before this change could mean something else after it.
   *
   * @param use null for all columns
   */
  public boolean affects(Reliance reliance, @Nullable ColumnUse use) {
    return !reliance.survives(kinds) && (scope == null || use == null || scope.overlaps(use));
  }

  int columnsInScope() {
    return scope == null ? 0 : scope.ids().size();
  }

  /** Ids ascend. If they did not, this would only give too many. */
  private static List<Column> inOnlyOne(List<Column> one, List<Column> other) {
    List<Column> found = new ArrayList<>();
    int i = 0;
    int j = 0;
    while (i < one.size() && j < other.size()) {
      if (one.get(i).equals(other.get(j))) {
        i++;
        j++;
      } else {
        found.add(one.get(i).id() <= other.get(j).id() ? one.get(i++) : other.get(j++));
      }
    }
    found.addAll(one.subList(i, one.size()));
    found.addAll(other.subList(j, other.size()));
    return found;
  }
}
