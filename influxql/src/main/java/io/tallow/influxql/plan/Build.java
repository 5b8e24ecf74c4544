package io.tallow.influxql.plan;

import io.tallow.influxql.syntax.Type;
import io.tallow.model.expression.Expression;
import io.tallow.model.expression.Expression.Constant;
import io.tallow.model.expression.Operation;
import io.tallow.model.expression.ValueType;
import io.tallow.model.scan.ScanPlan.RowOrder;
import io.tallow.sql.plan.Expressions;
import io.tallow.sql.syntax.Errors;
import io.tallow.sql.syntax.Syntax;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;

/** Builds the expressions of plans, and computes at once those that read no column. */
final class Build {
  /** A guard repeats its operands, so nested guards could grow exponentially. */
  private static final int MOST_PARTS = 20_000;

  private Build() {}

  static Expression call(Operation operation, ValueType type, Expression... arguments) {
    Costs.parts(1);
    Expression call = Expression.Call.of(operation, type, arguments);
    for (Expression argument : arguments) {
      if (!(argument instanceof Constant)) {
        return call;
      }
    }
    return Expressions.foldIfPossible(call);
  }

  /** A call whose result has the type of its operands. */
  static Expression apply(Operation operation, Expression... arguments) {
    return call(operation, arguments[0].type(), arguments);
  }

  static Expression test(Operation operation, Expression... arguments) {
    return call(operation, ValueType.BOOLEAN, arguments);
  }

  static Expression present(Expression value) {
    return test(Operation.NOT, test(Operation.IS_NULL, value));
  }

  static Expression anyPresent(Collection<Expression> values) {
    return any(Expressions.map(values, Build::present));
  }

  static Expression any(List<Expression> conditions) {
    return join(Operation.OR, conditions, Constant.FALSE, Constant.TRUE);
  }

  static Expression all(List<Expression> conditions) {
    return join(Operation.AND, conditions, Constant.TRUE, Constant.FALSE);
  }

  private static Expression join(
      Operation connective, List<Expression> conditions, Constant neutral, Constant deciding) {
    List<Expression> open = new ArrayList<>(conditions);
    open.removeIf(neutral::equals);
    if (open.isEmpty() || open.contains(deciding)) {
      return open.isEmpty() ? neutral : deciding;
    }
    return open.size() == 1
        ? open.getFirst()
        : new Expression.Call(connective, open, ValueType.BOOLEAN);
  }

  static Expression choose(Expression condition, Expression value, Expression otherwise) {
    if (condition instanceof Constant) {
      return condition.equals(Constant.TRUE) ? value : otherwise;
    }
    return bounded(Expression.Call.of(Operation.CASE, value.type(), condition, value, otherwise));
  }

  static Expression onlyIf(Expression condition, Expression value) {
    return choose(condition, value, Constant.nullOf(value.type()));
  }

  static Expression orElse(Expression value, Expression fallback) {
    return apply(Operation.COALESCE, value, fallback);
  }

  static Expression cast(Expression value, ValueType type) {
    return value.type() == type ? value : call(Operation.CAST, type, value);
  }

  static Expression real(Expression number) {
    return cast(number, ValueType.DOUBLE);
  }

  /** As {@link #cast}, but a fraction is cut off and not rounded. */
  static Expression convert(Expression number, ValueType type) {
    boolean cuts = number.type() == ValueType.DOUBLE && type.isInteger();
    return cast(cuts ? apply(Operation.TRUNC, number) : number, type);
  }

  static Expression nanosBetween(Expression earlier, Expression later) {
    return call(Operation.SUBTRACT, ValueType.BIGINT, later, earlier);
  }

  static Constant integer(long value) {
    return Constant.of(ValueType.BIGINT, value);
  }

  static Constant instant(long nanos) {
    return Constant.of(ValueType.TIMESTAMP, nanos);
  }

  static boolean isNull(Expression value) {
    return value instanceof Constant constant && !constant.hasValue();
  }

  /** A missing tag comes first, as the empty text would. */
  static RowOrder by(Expression key, boolean descending) {
    return new RowOrder(key, descending, !descending);
  }

  static List<RowOrder> by(Collection<Expression> keys, boolean descending) {
    List<RowOrder> order = new ArrayList<>(keys.size() + 1);
    for (Expression key : keys) {
      order.add(by(key, descending));
    }
    return order;
  }

  /** A name that no measurement has is a null float. */
  static ValueType typeOf(Type type) {
    return switch (type) {
      case FLOAT, FIELD, ANY -> ValueType.DOUBLE;
      case INTEGER -> ValueType.BIGINT;
      case UNSIGNED -> ValueType.UNSIGNED;
      case STRING, TAG -> ValueType.TEXT;
      case BOOLEAN -> ValueType.BOOLEAN;
    };
  }

  /** The types that only SQL can declare are read as line protocol writes them. */
  static Type typeOf(ValueType type) {
    return switch (type) {
      case DOUBLE, REAL, NUMERIC -> Type.FLOAT;
      case BIGINT, INTEGER, SMALLINT, TIMESTAMP, LOCAL_TIMESTAMP, DATE, TIME -> Type.INTEGER;
      case UNSIGNED -> Type.UNSIGNED;
      case BOOLEAN -> Type.BOOLEAN;
      default -> Type.STRING;
    };
  }

  static Expression bounded(Expression expression) {
    // A part that is shared here is written out in a scan's request.
    Costs.parts((MOST_PARTS - partsLeft(expression, 0, MOST_PARTS)) / 2);
    return expression;
  }

  private static int partsLeft(Expression expression, int depth, int allowed) {
    if (allowed == 0 || depth > Syntax.DEEPEST) {
      throw Errors.pastLimit("the statement's expressions are too large or too deep");
    }
    int left = allowed - 1;
    for (Expression child : expression.children()) {
      left = partsLeft(child, depth + 1, left);
    }
    return left;
  }
}
