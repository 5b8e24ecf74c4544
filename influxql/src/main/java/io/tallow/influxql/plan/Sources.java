package io.tallow.influxql.plan;

import io.tallow.influxql.syntax.Expr;
import io.tallow.influxql.syntax.Type;
import io.tallow.model.expression.Expression;
import io.tallow.model.expression.Expression.Column;
import io.tallow.model.expression.Expression.Constant;
import io.tallow.model.expression.ValueType;
import io.tallow.model.scan.ScanPlan.RowOrder;
import io.tallow.sql.plan.ColumnIds;
import io.tallow.sql.plan.Expressions;
import io.tallow.sql.plan.Node;
import io.tallow.sql.plan.Projection;
import io.tallow.sql.plan.TimeRange;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedSet;
import java.util.function.Function;

/**
 * Translates FROM and WHERE.
 *
 * @param tags those that name a series of the result
 * @param shown the names whose values are wanted as they are
 * @param reduced the names that calls read, which in a measurement must be fields
 */
record Sources(
    ColumnIds ids,
    Selection selection,
    SortedSet<String> tags,
    Collection<Expr.Ref> shown,
    Collection<Expr.Ref> reduced) {

  /** A raw row must have one of the fields that are shown. */
  Rows of(Measurement measurement, TimeRange range) {
    Measurement.Reading table = measurement.read(ids);
    Node node = table.where(range, selection.condition());
    Rows rows = rows(node, table.table().time(), table::column, List.of());
    rows = rows.at(rows.time(), Build.by(table.otherTags(node, rows.series()), false));
    Map<Expr, Expression> noFields = new HashMap<>();
    for (Expr.Ref ref : reduced) {
      if (ref.type() == Type.TAG) {
        noFields.put(ref, Constant.nullOf(ValueType.TEXT));
      }
    }
    if (!reduced.isEmpty()) {
      return noFields.isEmpty() ? rows : rows.with(noFields);
    }
    List<Expression> fields = new ArrayList<>();
    for (Expr.Ref ref : shown) {
      if (ref.type() != Type.TAG) {
        fields.add(rows.value(ref));
      }
    }
    return rows.where(Build.anyPresent(fields));
  }

  /** The subquery's rows are already within the range, and grouped by these tags too. */
  Rows of(Selection subquery, Rows inner) {
    Function<Expr.Ref, Expression> columns =
        ref -> {
          Selection.Output output = subquery.output(ref.name());
          if (ref.type() == Type.TAG && inner.tags().containsKey(ref.name())) {
            return inner.tags().get(ref.name());
          }
          return output == null
              ? Rows.as(ref.type(), Type.ANY, null)
              : Rows.as(ref.type(), output.type(), inner.value(output.value()));
        };
    Rows rows = rows(inner.node(), inner.time(), columns, List.of());
    // As a value, a missing tag that only the subquery's GROUP BY gives is the empty text.
    Map<Expr, Expression> groupTags = new HashMap<>();
    for (Expr.Ref ref : Expressions.concat(shown, reduced)) {
      if (ref.type() == Type.TAG
          && inner.tags().containsKey(ref.name())
          && subquery.output(ref.name()) == null) {
        groupTags.put(ref, Build.orElse(rows.value(ref), Constant.of("")));
      }
    }
    rows = rows.with(groupTags);
    List<Expression> others = inner.series();
    others.removeAll(new HashSet<>(rows.series()));
    rows = rows.at(rows.time(), Expressions.concat(Build.by(others, false), inner.ties()));
    if (reduced.isEmpty() && shown.stream().noneMatch(ref -> ref.type().isKnown())) {
      return rows.where(Constant.FALSE);
    }
    Expr condition = selection.condition();
    return condition == null
        ? rows
        : rows.where(new Conditions(columns, null).of(typedBy(subquery, condition)));
  }

  /** In a test of a subquery's rows, InfluxDB heeds only a cast between numbers. */
  private static Expr typedBy(Selection subquery, Expr condition) {
    Costs.parts(1);
    if (!(condition instanceof Expr.Ref ref)) {
      return condition.mapOperands(operand -> typedBy(subquery, operand));
    }
    Type own = subquery.typeOf(ref.name());
    return own.isNumber() && ref.type().isNumber() ? ref : new Expr.Ref(ref.name(), own);
  }

  private Rows rows(
      Node node, Expression time, Function<Expr.Ref, Expression> columns, List<RowOrder> ties) {
    Costs.columns(1L + tags.size() + shown.size() + reduced.size());
    Map<String, Expression> series = new LinkedHashMap<>();
    tags.forEach(tag -> series.put(tag, columns.apply(new Expr.Ref(tag, Type.TAG))));
    Map<Expr, Expression> values = new HashMap<>();
    shown.forEach(ref -> values.put(ref, columns.apply(ref)));
    reduced.forEach(ref -> values.put(ref, columns.apply(ref)));
    return new Rows(node, series, time, values, ties);
  }

  /** The rows of all branches, with these values. A branch that lacks one has null there. */
  static Rows union(ColumnIds ids, List<Rows> branches, Collection<? extends Expr> wanted) {
    List<Projection> projections = new ArrayList<>();
    for (Rows branch : branches) {
      List<Expression> outputs = new ArrayList<>(branch.tags().values());
      Costs.columns((long) outputs.size() + wanted.size());
      outputs.add(branch.time());
      outputs.add(Build.integer(projections.size()));
      for (Expr value : wanted) {
        outputs.add(
            branch
                .values()
                .getOrDefault(value, Constant.nullOf(Build.typeOf(Calls.typeOf(value)))));
      }
      projections.add(new Projection(branch.node(), outputs));
    }
    List<Column> columns = ids.like(projections.getFirst().outputs());
    Iterator<Column> next = columns.iterator();
    Map<String, Expression> tags = new LinkedHashMap<>(branches.getFirst().tags());
    tags.replaceAll((_, _) -> next.next());
    Column time = next.next();
    Column branch = next.next();
    Map<Expr, Expression> values = new HashMap<>();
    wanted.forEach(value -> values.put(value, next.next()));
    return new Rows(
        new Node.Union(columns, projections), tags, time, values, List.of(Build.by(branch, false)));
  }
}
