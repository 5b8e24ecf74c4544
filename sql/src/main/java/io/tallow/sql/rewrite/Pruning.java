package io.tallow.sql.rewrite;

import io.tallow.model.expression.Expression;
import io.tallow.model.expression.Expression.Column;
import io.tallow.sql.plan.Expressions;
import io.tallow.sql.plan.Node;
import io.tallow.sql.plan.Nodes;
import io.tallow.sql.plan.Projection;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;

/** Drops the columns that nothing reads, and with them any subquery or window that made them. */
final class Pruning {
  private Pruning() {}

  static Projection apply(Projection query) {
    return query.over(prune(query.input(), Expressions.columns(query.outputs())));
  }

  private static Node prune(Node node, Set<Column> wanted) {
    if (node instanceof Node.Union union) {
      return union(union, wanted);
    }
    if (node instanceof Node.Join join) {
      return join(join, wanted);
    }
    if (node instanceof Node.Window(Node input, _, _, var calls) && only(calls, wanted).isEmpty()) {
      return prune(input, wanted);
    }
    Node pruned =
        switch (node) {
          case Node.Compute compute ->
              new Node.Compute(compute.input(), only(compute.values(), wanted));
          case Node.Window(Node input, var partition, var order, var calls) ->
              new Node.Window(input, partition, order, only(calls, wanted));
          case Node.Group(Node input, var keys, var reductions) ->
              new Node.Group(input, keys, only(reductions, wanted));
          // A Weigh keeps its aggregates, since they decide which silent series have a group.
          default -> node;
        };
    Set<Column> needed = Nodes.readBy(pruned);
    if (!(node instanceof Node.Grouped)) {
      needed.addAll(wanted);
    }
    return Nodes.mapInputs(pruned, input -> prune(input, needed));
  }

  private static Node join(Node.Join join, Set<Column> wanted) {
    if (join.kind().keepsLeftAsItIs()
        && wanted.stream().noneMatch(Nodes.of(join.right()))
        && !wanted.contains(join.mark())) {
      return prune(join.left(), wanted);
    }
    Set<Column> needed = Nodes.readBy(join);
    needed.addAll(wanted);
    Node right = prune(join.right(), needed);
    needed.addAll(Nodes.referenced(right));
    return join.with(prune(join.left(), needed), right, join.conditions());
  }

  private static Node union(Node.Union union, Set<Column> wanted) {
    int[] kept =
        IntStream.range(0, union.columns().size())
            .filter(position -> wanted.contains(union.columns().get(position)))
            .toArray();
    List<Projection> branches = new ArrayList<>();
    for (Projection branch : union.branches()) {
      List<Expression> outputs = IntStream.of(kept).mapToObj(branch.outputs()::get).toList();
      branches.add(apply(new Projection(branch.input(), outputs)));
    }
    return new Node.Union(IntStream.of(kept).mapToObj(union.columns()::get).toList(), branches);
  }

  private static <T> Map<Column, T> only(Map<Column, T> all, Set<Column> wanted) {
    Map<Column, T> kept = new LinkedHashMap<>(all);
    kept.keySet().retainAll(wanted);
    return kept;
  }
}
