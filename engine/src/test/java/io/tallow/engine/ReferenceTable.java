package io.tallow.engine;

import io.tallow.model.KeyRange;
import io.tallow.model.expression.Expression;
import io.tallow.model.expression.Numerics;
import io.tallow.model.expression.Operation;
import io.tallow.model.expression.ValueType;
import io.tallow.model.scan.Aggregate;
import io.tallow.model.scan.Correction;
import io.tallow.model.scan.ScanPlan;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;

/** The plainest table that could work: a map of rows, and queries over all of them. */
final class ReferenceTable {
  private final Map<List<Object>, Object[]> rows = new LinkedHashMap<>();

  void write(Object[] row) {
    List<Object> identity = new ArrayList<>(List.of(row[Turbines.TIME.id()]));
    Turbines.TAGS.forEach(tag -> identity.add(row[tag.id()]));
    Object[] stored = rows.computeIfAbsent(identity, _ -> new Object[row.length]);
    Arrays.setAll(stored, id -> row[id] == null ? stored[id] : row[id]);
  }

  ReferenceTable copy() {
    ReferenceTable copy = new ReferenceTable();
    rows.forEach((identity, row) -> copy.rows.put(identity, row.clone()));
    return copy;
  }

  /** Deletes or updates the rows of a plan, and returns how many those are. */
  long correct(ScanPlan plan, List<Correction.Assignment> assignments) {
    List<Object[]> matching = rows.values().stream().filter(row -> matches(plan, row)).toList();
    if (assignments.isEmpty()) {
      rows.values().removeIf(row -> matches(plan, row));
    }
    for (Object[] row : matching) {
      Object[] old = row.clone();
      assignments.forEach(each -> row[each.columnId()] = value(each.value(), old));
    }
    return matching.size();
  }

  /** Lists the edits that lead from these rows to others, comparing and assigning some fields. */
  Correction.Listed editsTo(ReferenceTable next, List<Expression.Column> fields) {
    List<Correction.Edit> edits = new ArrayList<>();
    Stream.concat(rows.keySet().stream(), next.rows.keySet().stream())
        .distinct()
        .forEach(identity -> {
          Object[] before = rows.get(identity);
          Object[] after = next.rows.get(identity);
          if (!Arrays.equals(before, after)) {
            edits.add(
                new Correction.Edit(
                    constants(Turbines.TAGS, before == null ? after : before),
                    (Long) identity.getFirst(),
                    constants(fields, before),
                    constants(fields, after)));
          }
        });
    return new Correction.Listed(
        Turbines.TAGS.stream().map(Expression.Column::id).toList(), fields, fields, edits);
  }

  private static List<Expression.Constant> constants(
      List<Expression.Column> columns, Object[] row) {
    return row == null
        ? null
        : columns.stream()
            .map(column ->
                switch (row[column.id()]) {
                  case null -> Expression.Constant.nullOf(column.type());
                  case String text -> Expression.Constant.of(text);
                  case Double number -> Expression.Constant.of(number);
                  default -> Expression.Constant.of(column.type(), (Long) row[column.id()]);
                })
            .toList();
  }

  void keepOnly(KeyRange range) {
    rows.values().removeIf(row -> !range.contains(Turbines.encode(row).key(Turbines.FARM.id())));
  }

  void deleteBefore(long time) {
    rows.values().removeIf(row -> (Long) row[Turbines.TIME.id()] < time);
  }

  /** Answers a plan, ignoring its order and limit. */
  List<List<Object>> query(ScanPlan plan) {
    List<Object[]> matching = rows.values().stream().filter(row -> matches(plan, row)).toList();
    return answer(plan.output(), matching);
  }

  private static List<List<Object>> answer(ScanPlan.Output output, List<Object[]> matching) {
    return switch (output) {
      case ScanPlan.WholeSeries steps ->
          answer(steps.then(), withNeighbours(steps, answer(steps.first(), matching)));
      case ScanPlan.RawRows raw ->
          matching.stream().map(row -> values(raw.columns(), row)).toList();
      case ScanPlan.Groups groups -> group(groups, matching);
    };
  }

  private static List<Object[]> withNeighbours(
      ScanPlan.WholeSeries steps, List<List<Object>> first) {
    ScanPlan.Neighbour neighbour = steps.neighbours().getFirst();
    long direction = Integer.signum(neighbour.distance());
    Map<List<Object>, List<Object>> passed = new HashMap<>();
    List<Object[]> rows = new ArrayList<>();
    first.stream()
        .map(row -> Arrays.copyOf(row.toArray(), row.size() + 1))
        .sorted(Comparator.comparingLong(row -> -direction * (Long) value(steps.time(), row)))
        .forEach(row -> {
          List<Object> before =
              passed.computeIfAbsent(values(steps.series(), row), _ -> new ArrayList<>());
          int place = before.size() - Math.abs(neighbour.distance());
          row[row.length - 1] =
              place < 0
                  ? (Object) ((Expression.Constant) neighbour.fallback()).asDouble()
                  : before.get(place);
          Object own = value(neighbour.value(), row);
          if (own != null || !neighbour.ignoreNulls()) {
            before.add(own);
          }
          if (steps.filter() == null || Objects.equals(value(steps.filter(), row), 1L)) {
            rows.add(row);
          }
        });
    return rows;
  }

  private static boolean matches(ScanPlan plan, Object[] row) {
    long time = (Long) row[Turbines.TIME.id()];
    return time >= plan.minTime()
        && time <= plan.maxTime()
        && plan.tagFilters().stream()
            .allMatch(filter ->
                row[filter.columnId()] instanceof String tag && filter.values().contains(tag))
        && Stream.of(plan.seriesFilter(), plan.rowFilter())
            .allMatch(filter -> filter == null || Objects.equals(value(filter, row), 1L));
  }

  private static List<List<Object>> group(ScanPlan.Groups plan, List<Object[]> rows) {
    Map<List<Object>, List<Object[]>> groups = new LinkedHashMap<>();
    if (plan.keys().isEmpty()) {
      groups.put(List.of(), new ArrayList<>());
    }
    rows.forEach(
        row -> groups.computeIfAbsent(values(plan.keys(), row), _ -> new ArrayList<>()).add(row));
    List<List<Object>> answer = new ArrayList<>();
    groups.forEach((key, members) -> {
      List<Object> line = new ArrayList<>(key);
      plan.aggregates().forEach(aggregate -> line.add(aggregate(aggregate, members)));
      answer.add(line);
    });
    return answer;
  }

  private static Object aggregate(Aggregate aggregate, List<Object[]> members) {
    Expression input = aggregate.input() == null ? Turbines.TIME : aggregate.input();
    List<Object[]> present = members.stream().filter(row -> value(input, row) != null).toList();
    if (present.isEmpty() && aggregate.function() != Aggregate.Function.COUNT) {
      return null;
    }
    Comparator<Object[]> byValue = (one, other) -> compare(value(input, one), value(input, other));
    Comparator<Object[]> byTime =
        Comparator.<Object[]>comparingLong(row -> (Long) row[Turbines.TIME.id()])
            .thenComparing(byValue);
    double sum =
        present.stream()
            .mapToDouble(
                row -> value(input, row) instanceof Number number ? number.doubleValue() : 0)
            .sum();
    return switch (aggregate.function()) {
      case COUNT -> Long.valueOf(present.size());
      case SUM -> input.type() == ValueType.DOUBLE ? (Object) sum : Long.toString((long) sum);
      case AVG ->
          input.type() == ValueType.DOUBLE
              ? (Object) (sum / present.size())
              : ((BigDecimal) Numerics.divide(new BigDecimal(sum), new BigDecimal(present.size())))
                  .toPlainString();
      case MIN -> value(input, Collections.min(present, byValue));
      case MAX -> value(input, Collections.max(present, byValue));
      case FIRST -> value(input, Collections.min(present, byTime));
      case LAST -> value(input, Collections.max(present, byTime));
      default -> throw new AssertionError("see AggregatorTest for " + aggregate.function());
    };
  }

  static int compare(Object one, Object other) {
    if (one instanceof Long left && other instanceof Long right) {
      return Long.compare(left, right);
    }
    return one instanceof String text
        ? text.compareTo((String) other)
        : Double.compare(((Number) one).doubleValue(), ((Number) other).doubleValue());
  }

  private static List<Object> values(List<? extends Expression> expressions, Object[] row) {
    return Arrays.asList(expressions.stream().map(expression -> value(expression, row)).toArray());
  }

  /** Evaluates the few expressions that {@link RandomPlans} makes. */
  private static Object value(Expression expression, Object[] row) {
    return switch (expression) {
      case Expression.Column column -> row[column.id()];
      case Expression.Constant constant when !constant.hasValue() -> null;
      case Expression.Constant constant ->
          constant.type() == ValueType.DOUBLE
              ? (Object) constant.asDouble()
              : constant.type() == ValueType.TEXT ? constant.text() : constant.bits();
      case Expression.Lookup _ -> throw new UnsupportedOperationException("no random plan has one");
      case Expression.Bucket bucket ->
          Math.floorDiv((Long) value(bucket.input(), row) - bucket.origin(), bucket.width())
                  * bucket.width()
              + bucket.origin();
      case Expression.Call call -> call(call.operation(), values(call.arguments(), row));
    };
  }

  private static Object call(Operation operation, List<Object> arguments) {
    if (operation == Operation.IS_NULL) {
      return arguments.getFirst() == null ? 1L : 0L;
    }
    if (operation == Operation.CASE) {
      return arguments.get(Objects.equals(arguments.getFirst(), 1L) ? 1 : 2);
    }
    if (arguments.contains(null)) {
      return null;
    }
    return switch (operation) {
      case GREATER -> order(arguments) > 0 ? 1L : 0L;
      case GREATER_OR_EQUAL -> order(arguments) >= 0 ? 1L : 0L;
      case LESS -> order(arguments) < 0 ? 1L : 0L;
      case LESS_OR_EQUAL -> order(arguments) <= 0 ? 1L : 0L;
      case EQUAL, IN -> order(arguments) == 0 ? 1L : 0L;
      case NOT_EQUAL -> order(arguments) != 0 ? 1L : 0L;
      case AND -> arguments.contains(0L) ? 0L : 1L;
      case ADD -> (Long) arguments.get(0) + (Long) arguments.get(1);
      default -> throw new AssertionError(operation);
    };
  }

  /** The two zeros are equal in a comparison. */
  private static int order(List<Object> pair) {
    return pair.get(0) instanceof Double left && pair.get(1) instanceof Double right
        ? Double.compare(left + 0.0, right + 0.0)
        : compare(pair.get(0), pair.get(1));
  }
}
