package io.tallow.sql.bind;

import static java.util.stream.Collectors.groupingBy;

import io.tallow.sql.bind.Relation.Named;
import io.tallow.sql.syntax.Name;
import java.util.AbstractList;
import java.util.List;
import java.util.Map;
import java.util.RandomAccess;

/** Columns that can be found by name at once, for a query that names a thousand of them. */
final class IndexedColumns extends AbstractList<Named> implements RandomAccess {
  /** Making the index costs about as much as so many searches. */
  private static final int SEARCHES_WITHOUT_INDEX = 8;

  private final List<Named> columns;
  private Map<String, List<Named>> byExactName = Map.of();
  private int searches;

  IndexedColumns(List<Named> columns) {
    this.columns = columns;
  }

  /** Returns columns among which are all that the name matches. */
  List<Named> candidatesFor(Name name) {
    if (searches++ == SEARCHES_WITHOUT_INDEX) {
      byExactName = columns.stream().collect(groupingBy(Named::name));
    }
    return byExactName.getOrDefault(name.text(), columns);
  }

  @Override
  public Named get(int index) {
    return columns.get(index);
  }

  @Override
  public int size() {
    return columns.size();
  }
}
