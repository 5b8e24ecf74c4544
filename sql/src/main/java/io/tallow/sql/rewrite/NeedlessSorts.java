package io.tallow.sql.rewrite;

import io.tallow.sql.plan.Node;
import io.tallow.sql.plan.Nodes;
import io.tallow.sql.plan.Projection;
import io.tallow.sql.plan.Reduction;
import java.util.List;

/** Drops a subquery's ORDER BY where no step above it can tell. */
final class NeedlessSorts {
  private NeedlessSorts() {}

  static Projection apply(Projection query) {
    return query.over(visit(query.input(), true));
  }

  private static Node visit(Node node, boolean orderShows) {
    if (!orderShows
        && node instanceof Node.Top top
        && top.offset() == 0
        && top.count() == Node.NO_LIMIT) {
      return visit(top.input(), false);
    }
    // SQL promises less, but people count on array_agg, DISTINCT ON and OVER () to keep an order.
    boolean showsBelow =
        switch (node) {
          case Node.Top top -> top.order().size() == top.partitionKeys();
          case Node.Window window -> window.order().isEmpty();
          case Node.Group group ->
              Reduction.mergeable(List.copyOf(group.reductions().values())) == null;
          case Node.Weigh weigh ->
              weigh.reductions().values().stream().anyMatch(Reduction.Collected.class::isInstance);
          case Node.Let _ -> true;
          default -> orderShows;
        };
    return Nodes.mapInputs(node, input -> visit(input, showsBelow));
  }
}
