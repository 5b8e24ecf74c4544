package io.tallow.sql.rewrite;

import io.tallow.model.expression.Expression;
import io.tallow.model.expression.Expression.Column;
import io.tallow.model.expression.Expression.Constant;
import io.tallow.model.scan.WindowFunction;
import io.tallow.sql.api.Page;
import io.tallow.sql.plan.Expressions;
import io.tallow.sql.plan.Microseconds;
import io.tallow.sql.plan.Node;
import io.tallow.sql.plan.Nodes;
import io.tallow.sql.plan.Projection;
import io.tallow.sql.plan.TimeRange;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Moves each condition as near to the scans as it can go. */
final class Filters {
  private Filters() {}

  static Node pushDown(Node node) {
    return push(node, List.of());
  }

  /** The step's rows at which the conditions hold. */
  static Node push(Node node, List<Expression> conditions) {
    return switch (node) {
      // Rows that were read first must stay known, or they would be read first again.
      case Node.Values(var columns, Page rows) when conditions.contains(Constant.FALSE) ->
          new Node.Values(columns, rows.range(0, 0, true));
      case Node.Table _, Node.Values _, Node.Shared _ -> Nodes.where(node, conditions);
      case Node.Filter filter -> push(filter.input(), both(filter.conditions(), conditions));
      case Node.Compute(Node input, var values) ->
          new Node.Compute(push(input, replaced(conditions, values)), values);
      case Node.Group group -> group(group, conditions);
      // Without keys there is a group even over no rows.
      case Node.Weigh weigh when weigh.keys().isEmpty() ->
          Nodes.where(Nodes.mapInputs(node, Filters::pushDown), conditions);
      case Node.Weigh weigh ->
          through(
              weigh,
              conditions,
              readsOnly(column -> weigh.isOfSeries(weigh.keys().getOrDefault(column, column))),
              weigh.keys());
      case Node.Top top -> top(top, conditions);
      case Node.Window window -> window(window, conditions);
      case Node.Expand expand ->
          through(expand, conditions, Nodes.of(expand).negate().or(Nodes.of(expand.input())));
      case Node.FillGaps _ -> Nodes.where(Nodes.mapInputs(node, Filters::pushDown), conditions);
      case Node.Union union -> union(union, conditions);
      case Node.Let let ->
          new Node.Let(let.slot(), let.definition(), let.recursion(), push(let.body(), conditions));
      case Node.Join join -> JoinFilters.push(join, conditions);
    };
  }

  /** Passes on the conditions that read only the allowed columns, and applies the rest above. */
  private static Node through(Node node, List<Expression> conditions, Predicate<Column> allowed) {
    return through(node, conditions, readsOnly(allowed), Map.of());
  }

  private static Predicate<Expression> readsOnly(Predicate<Column> allowed) {
    return condition -> !Expressions.reads(condition, allowed.negate());
  }

  private static Node through(
      Node node,
      List<Expression> conditions,
      Predicate<Expression> passes,
      Map<Column, Expression> below) {
    List<Expression> passed = new ArrayList<>();
    List<Expression> kept = new ArrayList<>();
    conditions.forEach(each -> (passes.test(each) ? passed : kept).add(each));
    return Nodes.where(Nodes.mapInputs(node, input -> push(input, replaced(passed, below))), kept);
  }

  /** A condition on a time bucket stays above: in the scan it would rule out minute summaries. */
  private static Node group(Node.Group group, List<Expression> conditions) {
    if (group.keys().isEmpty() || conditions.isEmpty()) {
      return Nodes.where(Nodes.mapInputs(group, Filters::pushDown), conditions);
    }
    Map<Column, Expression> repeated = group.repeated();
    Predicate<Expression> keepsGroupsWhole =
        each ->
            Microseconds.followsFrom(Expressions.replace(each, repeated), group.keys().values());
    Predicate<Expression> passes = readsOnly(repeated::containsKey).and(keepsGroupsWhole);
    return through(group, withWholeBounds(conditions, passes), passes, repeated);
  }

  private static Node throughPartitions(
      Node step, List<Expression> partition, List<Expression> conditions) {
    Predicate<Expression> passes = each -> Microseconds.followsFrom(each, partition);
    return through(step, withWholeBounds(conditions, passes), passes, Map.of());
  }

  private static List<Expression> withWholeBounds(
      List<Expression> conditions, Predicate<Expression> passes) {
    List<Expression> all = new ArrayList<>(conditions);
    for (Expression condition : conditions) {
      if (!passes.test(condition)) {
        // A bound with nanoseconds splits a group of one microsecond, but still limits the scan.
        Microseconds.wholeBounds(condition).stream().filter(passes).forEach(all::add);
      }
    }
    return all;
  }

  private static Node top(Node.Top top, List<Expression> conditions) {
    if (top.offset() == 0 && top.count() == Node.NO_LIMIT) {
      return through(top, conditions, _ -> true);
    }
    Node filtered = throughPartitions(top, top.partition(), conditions);
    return filtered instanceof Node.Top alone ? cutEarly(alone) : filtered;
  }

  /** Sorts and cuts before a join that keeps its left rows as they are, such as a subquery's. */
  private static Node cutEarly(Node.Top top) {
    if (top.input() instanceof Node.Join join
        && join.kind().keepsLeftAsItIs()
        && Nodes.readBy(top).stream().allMatch(Nodes.of(join.left()))) {
      return join.with(Node.Side.LEFT, cutEarly((Node.Top) Nodes.mapInputs(top, _ -> join.left())));
    }
    return top;
  }

  private static Node window(Node.Window window, List<Expression> conditions) {
    Node firstRows = firstRows(window, conditions);
    return firstRows == null
        ? throughPartitions(window, window.partition(), conditions)
        : push(firstRows, conditions);
  }

  /** {@code row_number() = 1} asks for the first row of each partition, and nothing more. */
  private static @Nullable Node firstRows(Node.Window window, List<Expression> conditions) {
    var call = window.calls().entrySet().iterator().next();
    if (window.calls().size() > 1 || call.getValue().kind() != WindowFunction.Kind.ROW_NUMBER) {
      return null;
    }
    Constant one = Constant.of(call.getKey().type(), 1);
    for (Expression condition : conditions) {
      TimeRange numbers = TimeRange.statedBy(condition, call.getKey());
      if (numbers != null && numbers.last() == 1) {
        Node first =
            new Node.Top(window.input(), window.order(), 0, 0, 1).within(window.partition());
        return new Node.Compute(first, Map.of(call.getKey(), one));
      }
    }
    return null;
  }

  private static Node union(Node.Union union, List<Expression> conditions) {
    List<Projection> branches = new ArrayList<>();
    for (Projection branch : union.branches()) {
      Map<Column, Expression> values = branch.named(union.columns());
      branches.add(branch.over(push(branch.input(), replaced(conditions, values))));
    }
    return new Node.Union(union.columns(), branches);
  }

  private static List<Expression> replaced(
      List<Expression> conditions, Map<Column, Expression> values) {
    return conditions.isEmpty()
        ? conditions
        : both(List.of(), Expressions.map(conditions, each -> Expressions.replace(each, values)));
  }

  /** The parts of all these conditions, each once. */
  static List<Expression> both(List<Expression> first, List<Expression> second) {
    List<Expression> parts = new ArrayList<>();
    Expressions.concat(first, second).forEach(each -> parts.addAll(Expressions.conjuncts(each)));
    return first.isEmpty() || second.isEmpty() ? parts : List.copyOf(new LinkedHashSet<>(parts));
  }
}
