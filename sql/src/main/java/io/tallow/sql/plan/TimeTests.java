package io.tallow.sql.plan;

import io.tallow.model.expression.Expression;
import io.tallow.model.expression.Expression.Column;
import io.tallow.model.expression.Expression.Constant;
import io.tallow.model.expression.Operation;
import io.tallow.model.expression.ValueType;
import io.tallow.model.scan.ScanPlan.RowOrder;
import java.util.ArrayList;
import java.util.EnumSet;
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
 * so this knows which columns follow from the time. Whatever reads the time depends on it, except a
 * distance to another time of the row, such as {@code received - time}.
 */
final class TimeTests {
  private enum Origin {
    /** Follows from the row's own time, as its day does. */
    OWN,
    /** Follows from the times of other rows, as {@code lag(time)} does. */
    OTHER_ROWS
  }

  private static final Set<Operation> DISTANCES =
      EnumSet.of(Operation.NOT_EQUAL, Operation.SUBTRACT, Operation.DAYS_BETWEEN, Operation.AGE);

  private final Node rows;
  private final Set<Column> times;
  private final Predicate<Column> isOfSample;
  private final KnownRange range;
  private final Map<Column, Origin> origins = new HashMap<>();

  /** The columns that a test of the time turns to null. */
  private final Set<Column> blanked = new HashSet<>();

  /** Nested tests for null would otherwise be judged again at each level. */
  private final Map<Expression, Boolean> blanking = new HashMap<>();

  /** The columns that count rows in the order of time, each with whether it starts at the last. */
  private final Map<Column, Boolean> ranks = new HashMap<>();

  TimeTests(Node rows, Set<Column> times, Predicate<Column> isOfSample, KnownRange range) {
    this.rows = rows;
    this.times = times;
    this.isOfSample = isOfSample;
    this.range = range;
    times.forEach(time -> origins.put(time, Origin.OWN));
    if (!times.isEmpty()) {
      trace(rows);
    }
  }

  /** The tests of these times too, for only the rows in a range. */
  TimeTests with(Set<Column> others, KnownRange known) {
    return new TimeTests(rows, Set.copyOf(Expressions.concat(times, others)), isOfSample, known);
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
    if (dependsOnTime(range.within(value))) {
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
        && (inputs.getFirst().type() == column.type() || !isMoment(inputs.getFirst()))
        && dependsOnTime(range.within(inputs.getFirst()))) {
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

  /** Whether a value may tell when its row is from. */
  boolean dependsOnTime(Expression value) {
    return switch (value) {
      case Column column -> origins.containsKey(column);
      case Expression.Call call when call.operation() == Operation.IS_NULL ->
          blanks(call.argument(0));
      case Expression.Call call when isDistance(call) ->
          call.arguments().stream().anyMatch(this::hasTestOfTime);
      case Expression.Call call when testsConvertedField(call) -> false;
      default -> value.children().stream().anyMatch(this::dependsOnTime);
    };
  }

  /** A test of a field stays one, even if the time decides the field's unit. */
  private boolean testsConvertedField(Expression.Call call) {
    return (call.operation() == Operation.NOT_EQUAL || Comparison.of(call) != null)
        && call.argument(1) instanceof Expression.Constant
        && Units.unconverted(call.argument(0)) instanceof Column field
        && !readsTime(field)
        && isOfSample.test(field);
  }

  private boolean hasTestOfTime(Expression value) {
    return value.type() == ValueType.BOOLEAN
        ? dependsOnTime(value)
        : value.children().stream().anyMatch(this::hasTestOfTime);
  }

  private boolean isDistance(Expression.Call call) {
    return (DISTANCES.contains(call.operation()) || Comparison.of(call) != null)
        && call.arguments().size() > 1
        && (isMeasuredFrom(call.argument(0), call.argument(1))
            || isMeasuredFrom(call.argument(1), call.argument(0)));
  }

  /** Whether the other operand moves along with the time: a field, or the time of another row. */
  private boolean isMeasuredFrom(Expression time, Expression other) {
    return readsTime(time)
        && (readsOtherRows(other)
            || Expressions.reads(
                other, each -> !origins.containsKey(each) && isOfSample.test(each)));
  }

  /** Whether the time may decide that a value is null, as it does under a FILTER on the time. */
  boolean blanks(Expression value) {
    Boolean known = blanking.get(value);
    if (known == null) {
      known =
          Expressions.reads(value, each -> origins.containsKey(each) || blanked.contains(each))
              && range.mayHold(
                  new Blanks(blanked::contains, this::dependsOnTime).of(range.within(value)));
      blanking.put(value, known);
    }
    return known;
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
                            each -> !readsTime(each) && !Expressions.reads(each, goesWithSample)));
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

  static List<Expression> innermost(Expression value, Predicate<Column> read) {
    List<Expression> tests = new ArrayList<>();
    value.children().forEach(each -> tests.addAll(innermost(each, read)));
    return tests.isEmpty() && value.type() == ValueType.BOOLEAN && Expressions.reads(value, read)
        ? List.of(value)
        : tests;
  }
}
