package io.tallow.model;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A step from one version of a table to the next that only adds, drops or renames fields. A request
 * that uses none of them means the same in both versions (S6).
 *
 * @param names hashes of their names, the old and the new
 */
public record FieldChange(List<Integer> names, List<Integer> ids) {
  /** Keeps a mark small. */
  private static final int MOST_COLUMNS = 256;

  /** Returns null for any other step, and for versions that are not neighbours. */
  public static @Nullable FieldChange between(TableSchema old, TableSchema next) {
    if (next.id() != old.id()
        || next.version() != old.version() + 1
        || !next.name().equals(old.name())
        || next.ttlNanos() != old.ttlNanos()
        || next.expiredBefore() != old.expiredBefore()) {
      return null;
    }
    List<Column> differing = inOnlyOne(old.columns(), next.columns());
    // A version with the same columns stands for something else, such as a truncation.
    if (differing.isEmpty()
        || differing.size() > MOST_COLUMNS
        || differing.stream().anyMatch(column -> column.role() != ColumnRole.FIELD)) {
      return null;
    }
    return new FieldChange(
        differing.stream().map(column -> ColumnUse.hashOf(column.name())).toList(),
        differing.stream().map(Column::id).toList());
  }

  /** False if either is unknown. */
  public static boolean spares(@Nullable FieldChange change, @Nullable ColumnUse use) {
    return change != null
        && use != null
        && change.names.stream().noneMatch(use::hasName)
        && change.ids.stream().noneMatch(use::hasId);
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
