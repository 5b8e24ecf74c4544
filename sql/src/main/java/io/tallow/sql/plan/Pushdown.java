package io.tallow.sql.plan;

import io.tallow.model.TableSchema;
import io.tallow.model.expression.Expression;
import io.tallow.model.expression.Operation;
import io.tallow.model.expression.StoredValues;
import io.tallow.model.expression.ValueType;
import io.tallow.model.scan.ScanPlan;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.SortedSet;

/** Sorts a table's conditions by how early a storage node can apply them. */
final class Pushdown {
  private final TableSchema table;
  private final ScanPlan.Table key;
  private final Expression time;

  private final List<ScanPlan.TagFilter> tagFilters = new ArrayList<>();
  private final Set<Expression> onSeries = new LinkedHashSet<>();
  private final Set<Expression> onRows = new LinkedHashSet<>();
  private TimeRange times = TimeRange.ALL;

  Pushdown(TableSchema table, ScanPlan.Table key, List<Expression> conditions) {
    this.table = table;
    this.key = key;
    this.time = new Expression.Column(key.timeColumnId(), ValueType.TIMESTAMP);
    conditions.forEach(this::add);
  }

  /** How many values a tag may have. */
  long valuesOf(int tagId) {
    for (ScanPlan.TagFilter filter : tagFilters) {
      if (filter.columnId() == tagId) {
        return filter.values().size();
      }
    }
    return Long.MAX_VALUE;
  }

  Plan scan(ScanPlan.Output output) {
    return new Plan.Scan(
        table,
        new ScanPlan(
            key,
            times.first(),
            times.last(),
            tagFilters,
            Expressions.all(List.copyOf(onSeries)),
            Expressions.all(List.copyOf(onRows)),
            output,
            null));
  }

  private void add(Expression condition) {
    TimeRange range = TimeRange.statedBy(condition, time);
    if (range != null) {
      times = times.intersect(range);
      return;
    }
    if (condition instanceof Expression.Constant) {
      times = condition.equals(Expression.Constant.TRUE) ? times : TimeRange.NONE;
      return;
    }
    if (condition instanceof Expression.Call call
        && call.operation() == Operation.EQUAL
        && call.argument(0) instanceof Expression.Column tag
        && call.argument(1) instanceof Expression.Constant value
        && value.hasValue()
        && key.tagIds().contains(tag.id())
        && valuesOf(tag.id()) == Long.MAX_VALUE) {
      tagFilters.add(new ScanPlan.TagFilter(tag.id(), List.of(value.asText())));
      return;
    }
    SortedSet<Integer> columns = condition.columnIds();
    if (!key.tagIds().containsAll(columns)) {
      onRows.add(condition);
      return;
    }
    Set<String> values = new LinkedHashSet<>();
    if (columns.size() == 1 && collectValues(condition, values)) {
      restrict(columns.first(), values);
    } else {
      onSeries.add(condition);
    }
  }

  private void restrict(int tagId, Set<String> values) {
    for (ScanPlan.TagFilter earlier : tagFilters) {
      if (earlier.columnId() == tagId) {
        values.retainAll(new HashSet<>(earlier.values()));
      }
    }
    tagFilters.removeIf(earlier -> earlier.columnId() == tagId);
    if (values.isEmpty()) {
      times = TimeRange.NONE;
    } else {
      tagFilters.add(new ScanPlan.TagFilter(tagId, List.copyOf(values)));
    }
  }

  /** Returns whether the condition does no more than list values of a column. */
  private boolean collectValues(Expression condition, Set<String> values) {
    if (!(condition instanceof Expression.Call call)) {
      return false;
    }
    if (call.operation() == Operation.OR) {
      return call.arguments().stream().allMatch(choice -> collectValues(choice, values));
    }
    if ((call.operation() != Operation.EQUAL && call.operation() != Operation.IN)
        || !isTag(call.argument(0))) {
      return false;
    }
    for (Expression value : call.arguments().subList(1, call.arguments().size())) {
      if (!(value instanceof Expression.Constant constant) || !constant.hasValue()) {
        return false;
      }
      values.add(constant.text() != null ? constant.asText() : StoredValues.format(constant));
    }
    return true;
  }

  /** A tag that is declared as another type has one text for each value, so that text finds it. */
  private boolean isTag(Expression value) {
    if (value instanceof Expression.Call cast
        && cast.operation() == Operation.CAST
        && cast.argument(0) instanceof Expression.Column tag) {
      return ValueType.shownFor(table.column(tag.id())) == cast.type();
    }
    return value instanceof Expression.Column;
  }
}
