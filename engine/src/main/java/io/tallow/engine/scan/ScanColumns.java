package io.tallow.engine.scan;

import static java.util.Objects.requireNonNull;

import io.tallow.engine.minutes.Measure;
import io.tallow.engine.minutes.Minutes;
import io.tallow.model.batch.FieldKind;
import io.tallow.model.expression.Expression;
import io.tallow.model.expression.Operation;
import io.tallow.model.expression.Rows;
import io.tallow.model.expression.ValueType;
import io.tallow.model.expression.Vector;
import io.tallow.model.scan.Aggregate;
import io.tallow.model.scan.ScanPlan;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArraySet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Sorts the columns that a plan reads into time, tags and fields. */
final class ScanColumns {
  private static final int MOST_CHEAP_CALLS = 8;

  final ScanPlan plan;

  /** Ascending field codes. */
  final int[] fields;

  private final int[] fieldIds;
  private final ValueType[] fieldTypes;
  private final boolean needsOnlyLast;
  private final @Nullable List<Measure> measures;
  private final boolean hasOneGroup;
  private int calls;
  private boolean hasCostlyCall;

  ScanColumns(ScanPlan plan) {
    this.plan = plan;
    NavigableMap<Integer, ValueType> types = new TreeMap<>();
    collectFields(plan.seriesFilter(), types);
    collectFields(plan.rowFilter(), types);
    collectFields(plan.output(), types);
    fieldIds = new IntArrayList(types.keySet()).toIntArray();
    fieldTypes = types.values().toArray(ValueType[]::new);
    fields = new int[fieldIds.length];
    Arrays.setAll(fields, field -> kindOf(fieldTypes[field]).field(fieldIds[field]));
    ScanPlan.Groups unfiltered =
        plan.rowFilter() == null && plan.output() instanceof ScanPlan.Groups groups ? groups : null;
    needsOnlyLast = unfiltered != null && needsOnlyLast(unfiltered);
    hasOneGroup = needsOnlyLast && all(requireNonNull(unfiltered).keys(), this::isFixedTag);
    measures = unfiltered == null || needsOnlyLast ? null : measuresOf(unfiltered);
  }

  private static FieldKind kindOf(ValueType type) {
    return switch (type.storage()) {
      case DOUBLES -> FieldKind.DOUBLE;
      case TEXTS -> FieldKind.TEXT;
      case LONGS -> FieldKind.INTEGER;
    };
  }

  private void collectFields(ScanPlan.Output output, Map<Integer, ValueType> types) {
    switch (output) {
      case ScanPlan.RawRows rows -> {
        rows.columns().forEach(column -> collectFields(column, types));
        rows.orderToCutBy().forEach(order -> collectFields(order.key(), types));
      }
      case ScanPlan.Groups groups -> {
        groups.keys().forEach(key -> collectFields(key, types));
        for (Aggregate aggregate : groups.aggregates()) {
          collectFields(aggregate.input(), types);
          collectFields(aggregate.order(), types);
        }
      }
      case ScanPlan.WholeSeries steps -> collectFields(steps.first(), types);
    }
  }

  private void collectFields(@Nullable Expression expression, Map<Integer, ValueType> types) {
    if (expression instanceof Expression.Call call && call.operation() != Operation.IS_NULL) {
      hasCostlyCall |= ++calls > MOST_CHEAP_CALLS || !isCheap(call);
    }
    if (expression instanceof Expression.Column column && !isTime(column) && !isTag(column.id())) {
      types.put(column.id(), column.type());
    } else if (expression != null) {
      expression.children().forEach(child -> collectFields(child, types));
    }
  }

  private static boolean isCheap(Expression.Call call) {
    return switch (call.operation()) {
      case AND, OR, NOT, EQUAL, NOT_EQUAL, LESS, LESS_OR_EQUAL, GREATER, GREATER_OR_EQUAL ->
          call.argument(0).type().storage() != ValueType.Storage.TEXTS;
      default -> false;
    };
  }

  /**
   * Whether it does more than compare a few numbers. Others, such as patterns, can cost anything.
   */
  boolean hasCostlyCalls() {
    return hasCostlyCall;
  }

  boolean isTime(@Nullable Expression expression) {
    return expression instanceof Expression.Column column && column.id() == timeId();
  }

  /** For how many nanoseconds a key that is the time, or a bucket of it, stays the same; else 0. */
  long stepOf(Expression key) {
    if (key instanceof Expression.Bucket bucket && isTime(bucket.input())) {
      return bucket.width();
    }
    return isTime(key) ? 1 : 0;
  }

  int timeId() {
    return plan.table().timeColumnId();
  }

  long[] timesOf(Rows rows) {
    return ((Vector.Longs) rows.column(timeId())).values();
  }

  boolean isTag(int columnId) {
    return plan.table().tagIds().contains(columnId);
  }

  /** Returns the ids of the tags that some expressions read. */
  int[] tagsIn(List<Expression> expressions) {
    IntArraySet ids = new IntArraySet();
    for (int i = 0; i < expressions.size(); i++) {
      if (expressions.get(i) instanceof Expression.Column column && isTag(column.id())) {
        ids.add(column.id());
      }
      for (int id : tagsIn(expressions.get(i).children())) {
        ids.add(id);
      }
    }
    return ids.toIntArray();
  }

  boolean readsOnlyTags(Expression expression) {
    return expression instanceof Expression.Column column
        ? isTag(column.id())
        : all(expression.children(), this::readsOnlyTags);
  }

  /** Returns a column's index among the fields, or a negative number if it is not a field. */
  int fieldOf(int columnId) {
    return Arrays.binarySearch(fieldIds, columnId);
  }

  /** Returns the field that an expression merely names, or a negative number. */
  int bareField(@Nullable Expression expression) {
    return expression instanceof Expression.Column column ? fieldOf(column.id()) : -1;
  }

  /** Returns the field of an expression {@code field IS NULL}, or a negative number. */
  int testedField(@Nullable Expression expression) {
    return expression instanceof Expression.Call call && call.operation() == Operation.IS_NULL
        ? bareField(call.argument(0))
        : -1;
  }

  ValueType typeOf(int field) {
    return fieldTypes[field];
  }

  /** Tells whether the answer depends on nothing but each series' last values and last time. */
  boolean needsOnlyLast() {
    return needsOnlyLast;
  }

  /** Tells whether the plan wants the last values of a single group. */
  boolean hasOneGroup() {
    return hasOneGroup;
  }

  private boolean isFixedTag(Expression key) {
    return key instanceof Expression.Column column
        && !all(
            plan.tagFilters(), each -> each.columnId() != column.id() || each.values().size() > 1);
  }

  /** Returns the order of reading in which the scan can stop soonest. */
  Cutter.Order order() {
    if (!(plan.output() instanceof ScanPlan.RawRows rows) || rows.limit() > rows.pageRows()) {
      return hasOneGroup ? Cutter.Order.NEWEST_FIRST : Cutter.Order.BY_KEY;
    }
    if (rows.orderToCutBy().isEmpty()) {
      return Cutter.Order.OLDEST_FIRST;
    }
    ScanPlan.RowOrder first = rows.order().getFirst();
    if (stepOf(first.key()) == 0) {
      return Cutter.Order.BY_KEY;
    }
    return first.descending() ? Cutter.Order.NEWEST_FIRST : Cutter.Order.OLDEST_FIRST;
  }

  boolean spansAllTimes(Piece piece) {
    return piece.selection().minTime() == plan.minTime()
        && piece.selection().maxTime() == plan.maxTime();
  }

  /** Returns null unless the answer can be merged from aggregates of each series and minute. */
  @Nullable List<Measure> measures() {
    return measures;
  }

  private boolean needsOnlyLast(ScanPlan.Groups groups) {
    return all(groups.aggregates(), this::isLast) && all(groups.keys(), this::readsOnlyTags);
  }

  private @Nullable List<Measure> measuresOf(ScanPlan.Groups groups) {
    List<Measure> found = new ArrayList<>(groups.aggregates().size());
    for (Aggregate aggregate : groups.aggregates()) {
      Measure measure = Measure.of(aggregate, timeId());
      if (measure == null) {
        return null;
      }
      found.add(measure);
    }
    return !found.isEmpty() && all(groups.keys(), this::keepsMinutesWhole) ? found : null;
  }

  /** A node runs this code too seldom to keep it warm, and then a stream costs microseconds. */
  static <T> boolean all(List<? extends T> items, Predicate<T> test) {
    for (int i = 0; i < items.size(); i++) {
      if (!test.test(items.get(i))) {
        return false;
      }
    }
    return true;
  }

  private boolean keepsMinutesWhole(Expression key) {
    return readsOnlyTags(key)
        || (key instanceof Expression.Bucket bucket
            && isTime(bucket.input())
            && bucket.width() % Minutes.MINUTE == 0
            && bucket.origin() % Minutes.MINUTE == 0);
  }

  private boolean isLast(Aggregate aggregate) {
    boolean ofTime = isTime(aggregate.input());
    return aggregate.function() == Aggregate.Function.MAX
        ? ofTime
        : aggregate.function() == Aggregate.Function.LAST
            && isTime(aggregate.order())
            && (ofTime || bareField(aggregate.input()) >= 0 || testedField(aggregate.input()) >= 0);
  }
}
