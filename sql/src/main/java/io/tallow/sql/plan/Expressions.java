package io.tallow.sql.plan;

import io.tallow.model.ErrorCode;
import io.tallow.model.TallowException;
import io.tallow.model.expression.Evaluator;
import io.tallow.model.expression.Expression;
import io.tallow.model.expression.Expression.Column;
import io.tallow.model.expression.Expression.Constant;
import io.tallow.model.expression.Operation;
import io.tallow.model.expression.ValueType;
import io.tallow.model.memory.Scratch;
import io.tallow.model.scan.ScanPlan.RowOrder;
import io.tallow.sql.syntax.Errors;
import io.tallow.sql.syntax.Syntax;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Builds and takes apart the expressions of plans. */
public final class Expressions {

  /** Replacing columns repeats expressions, which could otherwise grow exponentially. */
  private static final int LARGEST = 1_000_000;

  private Expressions() {}

  public static Expression test(Operation operation, Expression... arguments) {
    return Expression.Call.of(operation, ValueType.BOOLEAN, arguments);
  }

  public static Expression isPresent(Expression value) {
    return test(Operation.NOT, test(Operation.IS_NULL, value));
  }

  /** The value where the condition holds, and null elsewhere. */
  public static Expression onlyIf(Expression condition, Expression value) {
    return Expression.Call.of(
        Operation.CASE, value.type(), condition, value, Constant.nullOf(value.type()));
  }

  public static Expression orElse(Expression value, Expression fallback) {
    return Expression.Call.of(Operation.COALESCE, value.type(), value, fallback);
  }

  /** A text that fails if a row needs it. */
  public static Expression failing(TallowException failure) {
    return Expression.Call.of(
        Operation.FORMAT_IDENT,
        ValueType.TEXT,
        Constant.nullOf(ValueType.TEXT),
        Constant.of(failure.code().name()),
        Constant.of(failure.getMessage()));
  }

  public static Expression later(Expression time, long nanos) {
    return simplified(
        Expression.Call.of(Operation.ADD, time.type(), time, Constant.of(ValueType.BIGINT, nanos)));
  }

  /** The values among which a CASE chooses, or else the value itself. */
  public static List<Expression> results(Expression value) {
    List<Expression> parts = value.children();
    return !(value instanceof Expression.Call call && call.operation() == Operation.CASE)
        ? List.of(value)
        : IntStream.range(0, parts.size())
            .filter(i -> i % 2 == 1 || i == parts.size() - 1)
            .mapToObj(parts::get)
            .toList();
  }

  /** Whether a value is one of some constants, none of which is null. */
  public static Expression in(Expression value, Collection<Constant> candidates) {
    List<Expression> arguments = new ArrayList<>(candidates);
    arguments.addFirst(value);
    return candidates.isEmpty()
        ? Constant.FALSE
        : new Expression.Call(Operation.IN, arguments, ValueType.BOOLEAN);
  }

  /** The conditions joined by AND, or null if there are none. */
  public static @Nullable Expression all(List<Expression> conditions) {
    return switch (conditions.size()) {
      case 0 -> null;
      case 1 -> conditions.getFirst();
      default -> new Expression.Call(Operation.AND, conditions, ValueType.BOOLEAN);
    };
  }

  /** The parts of a condition that must all hold. */
  public static List<Expression> conjuncts(Expression condition) {
    if (condition instanceof Expression.Call call && call.operation() == Operation.AND) {
      List<Expression> parts = new ArrayList<>(call.arguments().size());
      for (Expression part : call.arguments()) {
        parts.addAll(conjuncts(part));
      }
      return parts;
    }
    return condition.equals(Constant.TRUE) ? List.of() : List.of(condition);
  }

  /** The operand, if the expression is a call of this operation with just one; else null. */
  public static @Nullable Expression operandOf(Operation operation, @Nullable Expression call) {
    return call instanceof Expression.Call(Operation actual, List<Expression> operands, _)
            && actual == operation
            && operands.size() == 1
        ? operands.getFirst()
        : null;
  }

  /** The columns that are read, in order of first appearance. */
  public static Set<Column> columns(Collection<? extends Expression> expressions) {
    Set<Column> columns = new LinkedHashSet<>();
    for (Expression expression : expressions) {
      addColumns(expression, columns);
    }
    return columns;
  }

  static void addColumns(Expression expression, Set<Column> columns) {
    if (expression instanceof Column column) {
      columns.add(column);
    }
    for (Expression child : expression.children()) {
      addColumns(child, columns);
    }
  }

  /** Whether any column that an expression reads passes a test. */
  public static boolean reads(Expression expression, Predicate<Column> wanted) {
    if (expression instanceof Column column) {
      return wanted.test(column);
    }
    List<Expression> children = expression.children();
    for (int i = 0; i < children.size(); i++) {
      if (reads(children.get(i), wanted)) {
        return true;
      }
    }
    return false;
  }

  /** All parts of an expression, each after its own parts. */
  public static List<Expression> parts(Expression whole) {
    List<Expression> parts = new ArrayList<>(List.of(whole));
    for (int next = 0; next < parts.size(); next++) {
      parts.addAll(parts.get(next).children());
    }
    return parts.reversed();
  }

  public static boolean contains(Expression whole, Expression part) {
    return whole.equals(part) || whole.children().stream().anyMatch(each -> contains(each, part));
  }

  /** Whether an expression has one value wherever these others have. */
  public static boolean followsFrom(Expression expression, Collection<Expression> others) {
    return others.contains(expression)
        || (!(expression instanceof Column)
            && expression.children().stream().allMatch(child -> followsFrom(child, others)));
  }

  /** Replaces columns by other expressions, and computes what that has made constant. */
  public static Expression replace(
      Expression expression, Map<Column, ? extends Expression> values) {
    if (values.isEmpty() || !reads(expression, values::containsKey)) {
      return expression;
    }
    Expression replaced = replaced(expression, values);
    var _ = checkSize(replaced, 0, LARGEST);
    return replaced;
  }

  private static Expression replaced(Expression whole, Map<Column, ? extends Expression> values) {
    if (whole instanceof Column column) {
      Expression value = values.get(column);
      return value == null ? column : value;
    }
    return whole instanceof Constant
        ? whole
        : simplified(whole.mapChildren(child -> replaced(child, values)));
  }

  /** Returns how many of the allowed parts are left. */
  private static int checkSize(Expression expression, int depth, int allowed) {
    if (allowed == 0 || depth > Syntax.DEEPEST) {
      throw Errors.pastLimit("the statement's expressions are too large or too deep");
    }
    int left = allowed - 1;
    for (Expression child : expression.children()) {
      left = checkSize(child, depth + 1, left);
    }
    return left;
  }

  private static Expression simplified(Expression expression) {
    List<Expression> operands = expression.children();
    if (operands.stream().allMatch(Constant.class::isInstance)) {
      return foldIfPossible(expression);
    }
    if (!(expression instanceof Expression.Call call && operands.getFirst() instanceof Constant)) {
      return expression;
    }
    if (call.operation() == Operation.CASE && call.argument(0).equals(Constant.TRUE)) {
      return call.argument(1);
    }
    // Scans look for constants on the right.
    Comparison comparison = Comparison.of(call);
    return comparison == null ? call : comparison.flipped().toExpression();
  }

  /** Computes an expression that reads no column, unless that fails or takes long. */
  public static Expression foldIfPossible(Expression expression) {
    try {
      return Evaluator.fold(expression);
    } catch (TallowException failure) {
      if (failure.code() == ErrorCode.LIMIT_EXCEEDED && !Scratch.isTooSlow(failure)) {
        throw failure;
      }
      // It may be in a branch that no row takes. If one does, it fails then.
      return expression;
    }
  }

  public static List<Expression> map(
      Collection<? extends Expression> expressions, UnaryOperator<Expression> change) {
    List<Expression> changed = new ArrayList<>(expressions.size());
    for (Expression expression : expressions) {
      changed.add(change.apply(expression));
    }
    return changed;
  }

  public static Reduction map(Reduction reduction, UnaryOperator<Expression> change) {
    return reduction.withInputs(map(reduction.inputs(), change));
  }

  public static List<RowOrder> mapKeys(List<RowOrder> order, UnaryOperator<Expression> change) {
    List<RowOrder> changed = new ArrayList<>(order.size());
    for (RowOrder each : order) {
      changed.add(new RowOrder(change.apply(each.key()), each.descending(), each.nullsFirst()));
    }
    return changed;
  }

  /** A reference to each column of rows with these types. */
  public static List<Expression> positions(List<ValueType> types) {
    List<Expression> columns = new ArrayList<>();
    types.forEach(type -> columns.add(new Column(columns.size(), type)));
    return columns;
  }

  public static List<Expression> keys(List<RowOrder> order) {
    return order.stream().map(RowOrder::key).toList();
  }

  public static List<RowOrder> ascending(List<? extends Expression> keys) {
    return keys.stream().map(key -> new RowOrder(key, false, false)).toList();
  }

  public static <T> List<T> concat(Collection<? extends T> first, Collection<? extends T> second) {
    List<T> both = new ArrayList<>(first);
    both.addAll(second);
    return both;
  }
}
