package io.tallow.wire.layout;

import io.tallow.model.Column;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Finds, among the tables of one message, an earlier one whose columns are mostly those of the
 * next. Tenants that run the same software have such tables.
 */
public final class LikeColumns {
  /** Bounds the search in a message of many unlike tables. */
  private static final int MOST_TRIED = 16;

  /** So many columns at the start and at the end are those of the whole list with this number. */
  record Match(int list, int keptFirst, int keptLast) {}

  private final List<List<Column>> whole = new ArrayList<>();

  /** Takes the next table's columns, and gives those that a compact message must spell out. */
  public List<Column> spelledOut(List<Column> columns) {
    Match match = columns.isEmpty() ? null : add(columns);
    return match == null ? columns : between(columns, match);
  }

  static List<Column> between(List<Column> columns, Match match) {
    return columns.subList(match.keptFirst, columns.size() - match.keptLast);
  }

  /** Gives null if the list travels whole. It then gets the next number. */
  @Nullable Match add(List<Column> columns) {
    for (int list = whole.size() - 1; list >= Math.max(0, whole.size() - MOST_TRIED); list--) {
      List<Column> earlier = whole.get(list);
      int first = Column.commonStart(earlier, columns);
      int last =
          Column.commonEnd(earlier, columns, Math.min(earlier.size(), columns.size()) - first);
      if (4 * (first + last) >= 3 * columns.size()) {
        return new Match(list, first, last);
      }
    }
    whole.add(columns);
    return null;
  }
}
