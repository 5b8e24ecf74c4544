package io.tallow.sql.bind;

import static io.tallow.model.expression.Timestamps.MICROSECOND;
import static io.tallow.model.expression.ValueType.TEXT;

import io.tallow.model.expression.Expression;
import io.tallow.model.expression.Expression.Column;
import io.tallow.model.expression.Expression.Constant;
import io.tallow.model.expression.Operation;
import io.tallow.model.scan.Aggregate;
import io.tallow.sql.plan.ColumnIds;
import io.tallow.sql.plan.Comparison;
import io.tallow.sql.plan.Expressions;
import io.tallow.sql.plan.Microseconds;
import io.tallow.sql.plan.Node;
import io.tallow.sql.plan.Reduction;
import io.tallow.sql.plan.Reductions;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * A PostgreSQL client reads times cut to microseconds, and may send them back or store them. So for
 * such a client two times are equal if they lie in one microsecond, wherever they come from. For
 * example, {@code time = '10:00:00.123456'} finds the row at .123456389.
 *
 * <p>The one exception is a comparison with a constant that has nanoseconds, which is exact.
 */
record MicrosecondRule(Context context, ColumnIds ids) {
  private static final int LENGTH_IN_MICROSECONDS = "2026-01-05 10:00:00.123456".length();

  MicrosecondRule(Scope scope) {
    this(scope.context(), scope.ids());
  }

  /** A materialized view's rows are computed once for all clients, so its query stays exact. */
  boolean covers(Expression value) {
    ViewBinder view = context.view();
    return value.type().element().isTimestamp()
        && context.traits().readsMicroseconds()
        && (view == null || view.isPlain());
  }

  /** Whether this value is matched by its microsecond. The statement notes that. */
  boolean widens(Expression value) {
    return widens(value, false);
  }

  private boolean widens(Expression value, boolean againstConstant) {
    boolean isWidened =
        covers(value)
            && switch (context.matching()) {
              case MICROSECONDS -> true;
              case CONSTANTS -> againstConstant;
              case EXACT -> false;
            };
    if (isWidened) {
      ids.noteMatchedMicroseconds(againstConstant);
    }
    return isWidened;
  }

  Expression compare(String symbol, Expression left, Expression right) {
    return applyTo(Comparisons.of(symbol, cutIfArray(left), cutIfArray(right), context.zone()));
  }

  Expression in(Expression value, List<Expression> candidates) {
    List<Expression> others = Expressions.map(candidates, this::cutIfArray);
    return applyTo(Comparisons.in(cutIfArray(value), others, context.zone()));
  }

  private Expression cutIfArray(Expression value) {
    return value.type().isArray() ? searched(value) : value;
  }

  /** Takes what {@link Comparisons} has built, which has any constant on its right. */
  private Expression applyTo(Expression exact) {
    if (!(exact instanceof Expression.Call call)) {
      return exact;
    }
    if (call.operation() == Operation.OR) {
      return call.mapChildren(this::applyTo);
    }
    if (call.arguments().isEmpty()
        || call.argument(0).type().isArray()
        || !covers(call.argument(0))) {
      return exact;
    }
    Expression left = call.argument(0);
    if (call.operation() == Operation.IN) {
      return inList(left, call.arguments().subList(1, call.arguments().size()));
    }
    Expression right = call.argument(1);
    if (isFiner(right)) {
      if (ColumnIds.endsMicrosecond((Constant) right)) {
        context.exactEnds().add(((Constant) right).asLong());
      }
      return exact;
    }
    Comparison cut = new Comparison(cut(left), call.operation(), cut(right));
    if (right instanceof Constant && !cut.isEquality() && cut.operation() != Operation.NOT_EQUAL) {
      return cut.solved().toExpression();
    }
    if (cut.toExpression().equals(exact) || !widens(left, right instanceof Constant)) {
      return exact;
    }
    return right instanceof Constant && cut.isEquality() && Microseconds.isCut(cut.left())
        ? Expressions.test(
            Operation.AND,
            applyTo(Expressions.test(Operation.GREATER_OR_EQUAL, left, right)),
            applyTo(Expressions.test(Operation.LESS_OR_EQUAL, left, right)))
        : cut.toExpression();
  }

  private Expression inList(Expression value, List<Expression> constants) {
    boolean anyWhole = constants.stream().anyMatch(each -> !isFiner(each));
    Expression matched =
        anyWhole && !Microseconds.isWhole(value) && widens(value, true) ? cut(value) : value;
    Map<Expression, List<Constant>> lists = new LinkedHashMap<>();
    for (Expression each : constants) {
      lists
          .computeIfAbsent(isFiner(each) ? value : matched, _ -> new ArrayList<>())
          .add((Constant) each);
    }
    return Calls.join(
        Operation.OR,
        lists.entrySet().stream()
            .map(list -> Expressions.in(list.getKey(), list.getValue()))
            .toList());
  }

  /** Compares a value with ANY element of an array that is not known yet. */
  Expression any(Expression value, Operation comparison, Expression array) {
    Constant name = Constant.of(comparison.name());
    return !isFiner(value) && widens(value)
        ? Calls.test(Operation.ANY, cut(value), array, name, Calls.integer(MICROSECOND))
        : Calls.test(Operation.ANY, value, array, name);
  }

  /** A value or an array, as the functions that search arrays match it. */
  Expression searched(Expression value) {
    return widens(value) ? cut(value) : value;
  }

  /** An array in which just the times that match a value are cut, so that the others stay whole. */
  Expression searchedFor(Expression array, Expression value) {
    if (!widens(value)) {
      return array;
    }
    // A time within the microsecond shows all its zeros.
    Expression text = Calls.cast(Expressions.later(cut(value), 1), TEXT, ZoneOffset.UTC);
    Expression start =
        Calls.call(Operation.LEFT, TEXT, text, Calls.integer(LENGTH_IN_MICROSECONDS));
    return Calls.call(
        Operation.CASE,
        array.type(),
        Calls.test(Operation.IS_NULL, value),
        array,
        cutAfter(start, array));
  }

  /**
   * One row for each value of some columns, as a set operation tells values apart. Of the times in
   * one microsecond it keeps the latest, so that a stored time wins over a driver's copy of it.
   */
  Node.Group distinct(Node rows, List<Column> columns) {
    Map<Column, Expression> keys = new LinkedHashMap<>();
    Map<Column, Reduction> latest = new LinkedHashMap<>();
    for (Column column : columns) {
      if (widens(column)) {
        keys.put(ids.next(column.type()), cut(column));
        latest.put(column, Reductions.of(Aggregate.Function.MAX, column));
      } else {
        keys.put(column, column);
      }
    }
    return new Node.Group(rows, keys, latest);
  }

  /** Makes a column of each finer constant that a subquery gives, since that is no exception. */
  Relation withoutFinerConstants(Relation rows) {
    return context.traits().readsMicroseconds()
            && rows.columns().stream().anyMatch(each -> isFiner(each.value()))
        ? rows.computed(ids, value -> !(covers(value) && isFiner(value)))
        : rows;
  }

  private static boolean isFiner(Expression value) {
    return value instanceof Constant && value.type().isTimestamp() && !Microseconds.isWhole(value);
  }

  private static Expression cut(Expression value) {
    if (!value.type().isArray()) {
      return Microseconds.cut(value);
    }
    List<Expression> elements = ArrayFunctions.knownElements(value);
    return elements == null
        ? cutAfter(Constant.of("\\.\\d{6}"), value)
        : Calls.call(Operation.ARRAY, value.type(), Expressions.map(elements, Microseconds::cut));
  }

  /** This goes by the array's text, since no operation changes each element. */
  private static Expression cutAfter(Expression pattern, Expression array) {
    Expression shorter =
        Calls.replaceAll(
            Calls.cast(array, TEXT, ZoneOffset.UTC), Calls.between("(", pattern, ")\\d+"), "\\1");
    return Calls.cast(shorter, array.type(), ZoneOffset.UTC);
  }
}
