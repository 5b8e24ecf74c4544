package io.tallow.influxql.plan;

import io.tallow.influxql.syntax.Expr;
import io.tallow.model.expression.Expression;
import io.tallow.model.expression.Expression.Column;
import io.tallow.model.expression.Expression.Constant;
import io.tallow.model.scan.Aggregate;
import io.tallow.model.scan.ScanPlan.RowOrder;
import io.tallow.sql.plan.ColumnIds;
import io.tallow.sql.plan.Node;
import io.tallow.sql.plan.Reduction;
import io.tallow.sql.plan.Reductions;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Builds one step that groups rows by their series and a time. */
final class Grouping {
  private final ColumnIds ids;
  private final Node input;
  private final Map<Column, Expression> keys = new LinkedHashMap<>();
  private final Map<Column, Reduction> reductions = new LinkedHashMap<>();
  private final Map<Reduction, Column> known = new HashMap<>();
  private final Map<String, Expression> tags = new LinkedHashMap<>();
  private final Expression time;

  Grouping(ColumnIds ids, Rows rows, Expression time) {
    this.ids = ids;
    this.input = rows.node();
    rows.tags().forEach((name, tag) -> tags.put(name, key(tag)));
    this.time = key(time);
  }

  Expression key(Expression value) {
    if (value instanceof Constant) {
      return value;
    }
    Column column = ids.next(value.type());
    keys.put(column, value);
    return column;
  }

  Expression reduce(Aggregate.Function function, Expression... inputs) {
    return reduce(Reductions.of(function, inputs));
  }

  /** Any reduction of a field that the measurement lacks is null, even a count. */
  Expression reduce(Reduction reduction) {
    if (!reduction.inputs().isEmpty() && Build.isNull(reduction.inputs().getFirst())) {
      return Constant.nullOf(reduction.type());
    }
    Column column = known.computeIfAbsent(reduction, _ -> ids.next(reduction.type()));
    reductions.put(column, reduction);
    return column;
  }

  /** The groups, with values over their keys and reductions. */
  Rows rows(Map<Expr, Expression> values, List<RowOrder> ties) {
    if (reductions.isEmpty() && keys.isEmpty()) {
      var _ = reduce(Aggregate.Function.COUNT);
    }
    return new Rows(new Node.Group(input, keys, reductions), tags, time, values, ties);
  }
}
