package io.tallow.influxql.plan;

import static io.tallow.influxql.plan.Build.by;

import io.tallow.influxql.plan.Calls.Kind;
import io.tallow.influxql.syntax.Expr;
import io.tallow.influxql.syntax.Type;
import io.tallow.model.expression.Expression;
import io.tallow.model.expression.Expression.Constant;
import io.tallow.model.expression.Operation;
import io.tallow.model.expression.ValueType;
import io.tallow.model.scan.Aggregate;
import io.tallow.model.scan.Frame;
import io.tallow.model.scan.ScanPlan.RowOrder;
import io.tallow.model.scan.WindowFunction;
import io.tallow.sql.plan.ColumnIds;
import io.tallow.sql.plan.Expressions;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/**
 * Translates a selector that keeps whole rows, with their times and their other columns.
 *
 * @param bucket the start of each row's bucket, or one constant for all
 */
record Selectors(ColumnIds ids, Rows rows, Expression bucket) {

  /** The seed decides a sample. */
  Rows select(Expr.Call call, long seed) {
    Kind kind = Calls.kindOf(call);
    Expr.Ref field = Calls.fieldOf(call);
    Expression x =
        kind.takes(field.type()) ? rows.value(field) : Constant.nullOf(Build.typeOf(field.type()));
    Rows found = rows.where(Build.present(x)).with(Map.of(call, x));
    List<Expression> group = Expressions.concat(rows.series(), List.of(bucket));
    RowOrder oldest = by(rows.time(), false);
    return switch (kind) {
      case FIRST -> one(found, group, oldest, by(x, x.type() != ValueType.BOOLEAN));
      case LAST -> one(found, group, by(rows.time(), true), by(x, true));
      case MIN, MAX -> one(found, group, by(x, kind == Kind.MAX), oldest);
      case TOP, BOTTOM -> best(found, group, call, List.of(by(x, kind == Kind.TOP), oldest));
      case PERCENTILE -> percentile(found, group, x, Calls.percentOf(call));
      case SAMPLE -> {
        List<Expression> row = new ArrayList<>(List.of(Build.integer(seed), rows.time()));
        row.addAll(Expressions.concat(rows.series(), Expressions.keys(rows.ties())));
        Expression random = new Expression.Call(Operation.RANDOM, row, ValueType.DOUBLE);
        yield found.first(by(group, false), List.of(by(random, false)), 0, Calls.countOf(call));
      }
      default -> throw new IllegalArgumentException(call.name());
    };
  }

  private static Rows one(Rows found, List<Expression> group, RowOrder first, RowOrder second) {
    List<RowOrder> order = Expressions.concat(List.of(first, second), found.ties());
    return found.first(by(group, false), order, 0, 1).at(found.time(), List.of());
  }

  /** With tags among its arguments, it keeps at most one row for each of their values. */
  private static Rows best(
      Rows found, List<Expression> group, Expr.Call call, List<RowOrder> byValue) {
    List<RowOrder> order = Expressions.concat(byValue, found.ties());
    Rows candidates = found;
    if (!Calls.tagsOf(call).isEmpty()) {
      List<Expression> finer = new ArrayList<>(group);
      for (Expr tag : Calls.tagsOf(call)) {
        finer.add(found.value(new Expr.Ref(Calls.fieldOf(tag).name(), Type.TAG)));
      }
      candidates = found.first(by(finer, false), order, 0, 1);
    }
    return candidates
        .first(by(group, false), order, 0, Calls.countOf(call))
        .at(found.time(), order);
  }

  private Rows percentile(Rows found, List<Expression> group, Expression x, double percent) {
    Windowing window =
        new Windowing(ids, group, Expressions.concat(List.of(by(x, false)), found.order(false)));
    Expression place = Build.real(window.number(WindowFunction.Kind.ROW_NUMBER));
    Expression count = window.reduce(Aggregate.Function.COUNT, x, Frame.ALL);
    return window
        .over(found)
        .where(Build.test(Operation.EQUAL, place, Aggregates.rank(count, percent)))
        .at(found.time(), List.of());
  }
}
