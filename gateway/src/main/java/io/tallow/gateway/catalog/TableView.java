package io.tallow.gateway.catalog;

import io.tallow.model.Column;
import io.tallow.model.KeyRange;
import io.tallow.model.TableSchema;
import io.tallow.model.batch.RowBuilder;
import io.tallow.model.batch.RowRules;
import io.tallow.model.batch.SeriesKey;
import io.tallow.wire.Route;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** One version of a table with its regions, in key order. It is immutable. */
public final class TableView {
  private final TableSchema schema;
  private final List<Route> routes;
  private final long[] lastKeys;
  private final boolean hasTime;
  private final @Nullable RowRules rules;

  /** Made at first use, since a gateway serves few of the tables that it knows. */
  private volatile @Nullable Map<String, Column> columns;

  public TableView(TableSchema schema, Collection<Route> routes) {
    this.schema = schema;
    this.hasTime = schema.hasTime();
    this.rules = RowRules.of(schema).orElse(null);
    this.routes = routes.stream().sorted(Comparator.comparingLong(r -> r.range().first())).toList();
    this.lastKeys = this.routes.stream().mapToLong(route -> route.range().last()).toArray();
  }

  public TableSchema schema() {
    return schema;
  }

  /** The schema would search its columns, and every write asks. */
  public boolean hasTime() {
    return hasTime;
  }

  public @Nullable Column column(String name) {
    Map<String, Column> byName = columns;
    if (byName == null) {
      byName = schema.columns().stream().collect(Collectors.toMap(Column::name, column -> column));
      columns = byName;
    }
    return byName.get(name);
  }

  public @Nullable RowRules rules() {
    return rules;
  }

  public List<Route> routes() {
    return routes;
  }

  /** Returns the position in {@link #routes} of the region that holds this series key. */
  public int indexOf(long key) {
    int found = Arrays.binarySearch(lastKeys, key);
    return found >= 0 ? found : -found - 1;
  }

  /** The same for a row. Regions are mostly cut between first tags, so that tag mostly decides. */
  public int indexOf(RowBuilder row) {
    if (lastKeys.length == 1) {
      return 0;
    }
    long start = row.rangeStart(schema.firstTagId());
    int index = indexOf(start);
    return lastKeys[index] >= (start | SeriesKey.LOW_HALF)
        ? index
        : indexOf(row.key(schema.firstTagId()));
  }

  /** Returns the regions that hold any key of these ranges, which must be ascending. */
  public List<Route> routesOf(List<KeyRange> ranges) {
    List<Route> found = new ArrayList<>(1);
    int next = 0;
    for (KeyRange range : ranges) {
      next = Math.max(next, indexOf(range.first()));
      while (next < routes.size() && routes.get(next).range().overlaps(range)) {
        found.add(routes.get(next++));
      }
    }
    return found;
  }
}
