package io.tallow.model.expression;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Runs nested {@link RowFunction}s once for each run of rows in which their arguments repeat. Those
 * functions make objects, and the time between two rows, for example, is nearly always the same.
 */
final class RepeatedArguments {

  /** They are all held at once. */
  private static final int MOST_ARGUMENTS = 4;

  private static final int FEW_ROWS = 64;

  private final Rows rows;
  private final List<Vector> arguments = new ArrayList<>();

  private RepeatedArguments(Rows rows) {
    this.rows = rows;
  }

  static Vector evaluate(Expression.Call call, RowFunction function, Rows rows) {
    if (rows.size() < FEW_ROWS || countArguments(call) > MOST_ARGUMENTS) {
      return RowByRow.evaluate(call, function, rows);
    }
    RepeatedArguments found = new RepeatedArguments(rows);
    Expression.Call overColumns = (Expression.Call) call.mapChildren(found::withColumns);
    List<Vector> columns = found.arguments;
    Runs runs = Runs.inColumns(columns.toArray(Vector[]::new), rows.size());
    if (runs == null) {
      return RowByRow.evaluate(overColumns, function, Rows.of(rows.size(), columns));
    }
    columns.replaceAll(column -> column.take(runs.firstRows()));
    return runs.spread(RowByRow.evaluate(overColumns, function, Rows.of(runs.count(), columns)));
  }

  private static boolean isRowFunction(Expression expression) {
    return expression instanceof Expression.Call call && RowFunction.of(call) != null;
  }

  private static int countArguments(Expression expression) {
    if (!isRowFunction(expression)) {
      return expression instanceof Expression.Constant ? 0 : 1;
    }
    int count = 0;
    for (Expression child : expression.children()) {
      count += countArguments(child);
    }
    return count;
  }

  /** Evaluates the parts that are no row functions, and puts columns in their place. */
  private Expression withColumns(Expression expression) {
    if (!isRowFunction(expression)) {
      return expression instanceof Expression.Constant
          ? expression
          : columnOf(Evaluator.evaluate(expression, rows), expression.type());
    }
    return subtractingFirst((Expression.Call) expression.mapChildren(this::withColumns));
  }

  /** Two times as seconds since 1970 differ from row to row, but their difference repeats. */
  private Expression subtractingFirst(Expression.Call call) {
    Expression later = call.operation() == Operation.SUBTRACT ? nanosIn(call.argument(0)) : null;
    Expression earlier = later == null ? null : nanosIn(call.argument(1));
    if (later == null
        || earlier == null
        || !withNanos(call.argument(0), earlier).equals(call.argument(1))) {
      return call;
    }
    var difference = Expression.Call.of(Operation.SUBTRACT, ValueType.BIGINT, later, earlier);
    Vector nanos =
        PlainArithmetic.differences(new Operands(difference, Rows.of(rows.size(), arguments)));
    if (nanos == null) {
      return call;
    }
    arguments.subList(arguments.size() - 2, arguments.size()).clear();
    return withNanos(call.argument(0), columnOf(nanos, ValueType.BIGINT));
  }

  private static @Nullable Expression nanosIn(Expression seconds) {
    return seconds instanceof Expression.Call call
            && call.operation() == Operation.FROM_NANOS
            && call.argument(0) instanceof Expression.Column nanos
        ? nanos
        : null;
  }

  private static Expression withNanos(Expression seconds, Expression nanos) {
    return seconds.mapChildren(child -> child instanceof Expression.Column ? nanos : child);
  }

  private Expression columnOf(Vector values, ValueType type) {
    arguments.add(values);
    return new Expression.Column(arguments.size() - 1, type);
  }
}
