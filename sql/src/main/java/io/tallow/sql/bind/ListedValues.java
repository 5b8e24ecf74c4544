package io.tallow.sql.bind;

import io.tallow.model.ErrorCode;
import io.tallow.model.TallowException;
import io.tallow.model.expression.Evaluator;
import io.tallow.model.expression.Expression;
import io.tallow.model.expression.Expression.Column;
import io.tallow.model.expression.Expression.Constant;
import io.tallow.model.expression.Operation;
import io.tallow.model.expression.Vector;
import io.tallow.model.expression.VectorBuilder;
import io.tallow.sql.api.Page;
import io.tallow.sql.plan.Expressions;
import io.tallow.sql.plan.Node;
import io.tallow.sql.plan.Nodes;
import io.tallow.sql.plan.Series;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Finds the values that the columns of a tree may take from VALUES or unnest. */
final class ListedValues {
  private final Map<Column, Node> lists = new HashMap<>();
  private final Map<Column, List<Expression>> sources = new HashMap<>();
  private final Map<Column, Set<Constant>> known = new HashMap<>();
  private final List<Column> ofUnions = new ArrayList<>();

  ListedValues(Node tree) {
    visit(tree);
    Nodes.forEachSource(
        tree,
        (column, value) -> sources.computeIfAbsent(column, _ -> new ArrayList<>()).add(value));
  }

  private void visit(Node node) {
    if (node instanceof Node.Values values) {
      values.columns().forEach(column -> lists.put(column, node));
    } else if (node instanceof Node.Expand expand) {
      lists.put(expand.value(), node);
    } else if (node instanceof Node.Union union) {
      ofUnions.addAll(union.columns());
    }
    Nodes.inputs(node).forEach(this::visit);
  }

  List<Column> timesOfUnions() {
    return ofUnions.stream().filter(each -> each.type().isTimestamp()).toList();
  }

  Set<Constant> of(Column column) {
    Set<Constant> found = new LinkedHashSet<>();
    Set<Constant> earlier = known.putIfAbsent(column, found);
    if (earlier != null) {
      return earlier;
    }
    Node list = lists.get(column);
    if (list instanceof Node.Values(var columns, var rows)) {
      for (int row = 0; row < rows.size(); row++) {
        found.add(Constant.at(column.type(), rows.column(columns.indexOf(column)), row));
      }
    } else if (list instanceof Node.Expand expand) {
      for (long subscript = longestArray(expand.series()); subscript > 0; subscript--) {
        found.add(Constant.of(column.type(), subscript));
      }
    }
    for (Expression source : sources.getOrDefault(column, List.of())) {
      Set<Column> read = Expressions.columns(List.of(source));
      if (read.size() == 1 && !read.contains(column)) {
        Column input = read.iterator().next();
        addResults(source, input, List.copyOf(of(input)), found);
      }
    }
    return found;
  }

  private static void addResults(
      Expression source, Column input, List<Constant> values, Set<Constant> found) {
    int count = values.size();
    if (count == 0) {
      return;
    }
    VectorBuilder inputs = new VectorBuilder(input.type(), count);
    values.forEach(value -> inputs.addAll(value.repeat(1)));
    try {
      Vector results =
          Evaluator.evaluate(
              Expressions.replace(source, Map.of(input, new Column(0, input.type()))),
              new Page(List.of(inputs.build()), count, true));
      for (int row = 0; row < count; row++) {
        found.add(Constant.at(source.type(), results, row));
      }
    } catch (TallowException failure) {
      if (failure.code() == ErrorCode.LIMIT_EXCEEDED
          || failure.code().httpStatus() >= 500
          || failure.code() == ErrorCode.CANCELLED) {
        throw failure;
      }
      // Either a condition leaves the bad value out, or the statement fails when it runs.
      if (count > 1) {
        addResults(source, input, values.subList(0, count / 2), found);
        addResults(source, input, values.subList(count / 2, count), found);
      }
    }
  }

  /** Zero unless the series counts through constant arrays, as {@link SetFunctions} makes it. */
  private static long longestArray(Series series) {
    if (series.stop() instanceof Expression.Call call
        && call.operation() == Operation.GREATEST
        && series.equals(Series.counting(call))
        && !Expressions.reads(call, _ -> true)) {
      Constant length = Constant.at(call.type(), Evaluator.evaluate(call, Node.ONE_ROW.rows()), 0);
      return length.hasValue() ? length.asLong() : 0;
    }
    return 0;
  }
}
