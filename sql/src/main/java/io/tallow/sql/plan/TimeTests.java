package io.tallow.sql.plan;

import io.tallow.model.expression.Expression;
import io.tallow.model.expression.Expression.Column;
import io.tallow.model.expression.Expression.Constant;
import io.tallow.model.expression.Operation;
import io.tallow.model.expression.ValueType;
import io.tallow.model.scan.ScanPlan.RowOrder;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Tells the tests that pick stretches of time from those that pick samples by their values. A test
 * may reach the time through a column that a subquery has computed, as in {@code WHERE day = ...},
 * so this knows which columns follow from the time.
 */
final class TimeTests {
  private enum Origin {
    /** Follows from the row's own time, as its day does. */
    OWN,
    /** Follows from the times of other rows, as {@code lag(time)} does. */
    OTHER_ROWS
  }

  private final Predicate<Column> isOfSample;
  private final Map<Column, Origin> origins = new HashMap<>();

  /** The columns that a test of the time turns to null. */
  private final Set<Column> blanked = new HashSet<>();

  /** The columns that count rows in the order of time, each with whether it starts at the last. */
  private final Map<Column, Boolean> ranks = new HashMap<>();

  TimeTests(Node rows, Set<Column> times, Predicate<Column> isOfSample) {
    this.isOfSample = isOfSample;
    times.forEach(time -> origins.put(time, Origin.OWN));
    trace(rows);
  }

  private void trace(Node node) {
    Nodes.inputs(node).forEach(this::trace);
    switch (node) {
      case Node.Table _, Node.Values _, Node.Shared _ -> {}
      case Node.Filter _, Node.Top _, Node.Let _, Node.Join _ -> {}
      case Node.Compute compute -> compute.values().forEach(this::define);
      case Node.Expand expand ->
          Nodes.expressions(expand).forEach(each -> define(expand.value(), each));
      case Node.FillGaps fill ->
          fill.filled().forEach((column, each) -> define(column, each.value()));
      case Node.Union union ->
          union.branches().forEach(each -> each.named(union.columns()).forEach(this::define));
      case Node.Grouped group -> {
        group.keys().forEach(this::define);
        group
            .reductions()
            .forEach((column, reduction) -> {
              defineOverRows(column, reduction.inputs());
              if (reduction.inputs().stream().anyMatch(this::blanks)) {
                blanked.add(column);
              }
            });
      }
      case Node.Window window ->
          window
              .calls()
              .forEach((column, call) -> {
                List<Expression> inputs = call.inputs();
                defineOverRows(column, inputs);
                RowOrder byTime = keyByTime(window.partition(), window.order());
                if (Expressions.columns(inputs).isEmpty() && byTime != null) {
                  ranks.put(column, byTime.descending());
                }
              });
    }
  }

  private void define(Column column, Expression value) {
    if (isOfTimeAlone(value) || picksTimes(value)) {
      origins.putIfAbsent(column, readsOtherRows(value) ? Origin.OTHER_ROWS : Origin.OWN);
    }
    if (blanks(value)) {
      blanked.add(column);
    }
    if (Expressions.reads(value, ranks::containsKey)) {
      ranks.merge(column, ranks.getOrDefault(value, false), Boolean::logicalAnd);
    }
  }

  private void defineOverRows(Column column, List<Expression> inputs) {
    if (!inputs.isEmpty()
        && inputs.getFirst().type() == column.type()
        && isOfTimeAlone(inputs.getFirst())) {
      origins.putIfAbsent(column, Origin.OTHER_ROWS);
    }
  }

  /** The key by which an order goes through the whole of each series in time, if it does. */
  private @Nullable RowOrder keyByTime(List<Expression> partition, List<RowOrder> order) {
    return order.stream()
        .filter(each -> readsTime(each.key()) || Expressions.reads(each.key(), isOfSample))
        .findFirst()
        .filter(each -> readsTime(each.key()) && partition.stream().noneMatch(this::readsTime))
        .orElse(null);
  }

  /** Whether a limit may hide all later samples. */
  boolean mayEndSeries(Node.Top limit) {
    RowOrder byTime = keyByTime(limit.partition(), limit.order());
    return byTime != null && (!byTime.descending() || limit.offset() > 0);
  }

  boolean readsTime(Expression value) {
    return Expressions.reads(value, origins::containsKey);
  }

  private boolean readsOtherRows(Expression value) {
    return Expressions.reads(value, column -> origins.get(column) == Origin.OTHER_ROWS);
  }

  /** Not so a distance to another time, such as {@code received - time} or {@code time - lag}. */
  private boolean isOfTimeAlone(Expression value) {
    return readsTime(value)
        && !Expressions.reads(value, each -> !origins.containsKey(each) && isOfSample.test(each))
        && !(readsOtherRows(value)
            && Expressions.columns(List.of(value)).stream().filter(origins::containsKey).count()
                > 1);
  }

  /** Whether a test anywhere in an expression asks when a row is from. */
  boolean picksTimes(Expression value) {
    return innermost(value, origins::containsKey).stream().anyMatch(this::decidesByTime);
  }

  /** Whether a condition is such a test, or joins one to others. */
  private boolean decidesByTime(Expression condition) {
    Expression nullable = Expressions.operandOf(Operation.IS_NULL, condition);
    if (nullable != null) {
      return blanks(nullable);
    }
    List<Expression> parts = conditionsIn(condition);
    return parts.isEmpty()
        ? isOfTimeAlone(condition)
        : parts.stream().anyMatch(this::decidesByTime);
  }

  private static List<Expression> conditionsIn(Expression value) {
    return value.children().stream().filter(each -> each.type() == ValueType.BOOLEAN).toList();
  }

  /** Whether a value is null at some times because of a test of the time, as under a FILTER. */
  boolean blanks(Expression value) {
    if (!(value instanceof Expression.Call(Operation operation, var arguments, _))) {
      return blanked.contains(value) || value.children().stream().anyMatch(this::blanks);
    }
    if (operation == Operation.COALESCE) {
      return blanks(arguments.getLast());
    }
    return arguments.stream().anyMatch(this::blanks)
        || (operation == Operation.CASE
            && mayGiveNull(value)
            && conditionsIn(value).stream().anyMatch(this::decidesByTime));
  }

  private static boolean mayGiveNull(Expression value) {
    return value.equals(Constant.nullOf(value.type()))
        || (value instanceof Expression.Call call
            && call.operation() == Operation.CASE
            && reachable(call).stream().anyMatch(TimeTests::mayGiveNull));
  }

  /** The arguments of a CASE, without an ELSE that no value reaches. */
  private static List<Expression> reachable(Expression.Call choice) {
    List<Expression> conditions = new ArrayList<>();
    for (int i = 0; i + 1 < choice.arguments().size(); i += 2) {
      conditions.add(choice.argument(i));
    }
    return Cases.coverAll(conditions)
        ? choice.arguments().subList(0, 2 * conditions.size())
        : choice.arguments();
  }

  /** Whether a condition may hide all later samples, by their rank or by another of their times. */
  boolean mayEndSeries(Expression condition, Predicate<Column> goesWithSample) {
    Comparison written = Comparison.of(condition);
    if (written != null && written.right() instanceof Constant && !written.isEquality()) {
      boolean countsBack = ranks.getOrDefault(written.left(), false);
      if (written.left() instanceof Column && written.isBelow() == countsBack) {
        return false;
      }
    }
    return Expressions.reads(condition, ranks::containsKey)
        || innermost(condition, goesWithSample).stream()
            .anyMatch(test ->
                test.children().size() > 1
                    && test.children().stream().allMatch(TimeTests::isMoment)
                    && test.children().stream()
                        .anyMatch(
                            each -> !readsTime(each) && !Expressions.reads(each, goesWithSample)))
        || (written != null
            && isMoment(written.left())
            && readsTime(written.left())
            && written.right() instanceof Constant);
  }

  static boolean isMoment(Expression value) {
    return value.type().isTimestamp() || value.type() == ValueType.DATE;
  }

  /** The innermost conditions in a tree that read some columns. */
  static List<Expression> innermost(Node tree, Predicate<Column> read) {
    List<Expression> tests = new ArrayList<>();
    Nodes.expressions(tree).forEach(each -> tests.addAll(innermost(each, read)));
    Nodes.inputs(tree).forEach(each -> tests.addAll(innermost(each, read)));
    return tests;
  }

  private static List<Expression> innermost(Expression value, Predicate<Column> read) {
    List<Expression> tests = new ArrayList<>();
    value.children().forEach(each -> tests.addAll(innermost(each, read)));
    return tests.isEmpty() && value.type() == ValueType.BOOLEAN && Expressions.reads(value, read)
        ? List.of(value)
        : tests;
  }
}
