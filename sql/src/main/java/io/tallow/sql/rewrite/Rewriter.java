package io.tallow.sql.rewrite;

import io.tallow.sql.plan.ColumnIds;
import io.tallow.sql.plan.Node;
import io.tallow.sql.plan.Nodes;
import io.tallow.sql.plan.Projection;
import java.util.function.UnaryOperator;

/** Applies the rewrites in their order. */
record Rewriter(ColumnIds ids, boolean sendsNewSteps) {

  /** Whether a query has no more than filters, groups and sorts over one source. */
  static boolean isSimple(Node node) {
    return switch (node) {
      case Node.Table _, Node.Values _ -> true;
      case Node.Filter _, Node.Group _, Node.Weigh _, Node.Top _ ->
          isSimple(Nodes.inputs(node).getFirst());
      default -> false;
    };
  }

  Projection rewrite(Projection query) {
    Projection result = apply(decorrelated(query), NestedBuckets::apply);
    result = apply(settle(result), new KnownRows(ids)::apply);
    result = settle(result);
    result = result.over(JoinOrder.apply(result.input()));

    result = settle(apply(result, Narrowing::apply));
    result = Pruning.apply(apply(result, Narrowing::cutAsOf));
    return Pruning.apply(settle(apply(result, this::groupOnStorage)));
  }

  Projection filtered(Projection query) {
    return Pruning.apply(settle(decorrelated(query)));
  }

  private Projection decorrelated(Projection query) {
    return apply(Inlining.apply(NeedlessSorts.apply(query)), new Decorrelation(ids)::apply);
  }

  private Node groupOnStorage(Node node) {
    Node scanned =
        sendsNewSteps && ScannedJoins.comesFirst(node) ? ScannedJoins.apply(node, ids) : node;
    Node early = new EarlyGrouping(ids).apply(scanned);
    return sendsNewSteps ? ScannedJoins.apply(early, ids) : early;
  }

  private static Projection settle(Projection query) {
    Projection inlined = Inlining.apply(query);
    return Inlining.apply(inlined.over(Filters.pushDown(inlined.input())));
  }

  private static Projection apply(Projection query, UnaryOperator<Node> rule) {
    return query.over(Nodes.upwards(query.input(), rule));
  }
}
