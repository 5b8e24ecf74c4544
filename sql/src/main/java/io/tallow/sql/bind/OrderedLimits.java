package io.tallow.sql.bind;

import io.tallow.model.expression.Expression.Column;
import io.tallow.sql.plan.ColumnIds;
import io.tallow.sql.plan.Expressions;
import io.tallow.sql.plan.Node;
import io.tallow.sql.plan.Nodes;
import io.tallow.sql.plan.Projection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * A LIMIT without an order takes the rows that arrive first. A correction must choose the same rows
 * when it reads again (S20). So its LIMITs state the order in which their rows arrive, and break
 * ties by the columns that it uses of those rows.
 */
record OrderedLimits(Projection query, ArrivalOrder arrival) {
  static Projection added(Projection query, ColumnIds ids) {
    if (!Nodes.any(query.input(), OrderedLimits::needsOrder)) {
      return query;
    }
    var arrival = new ArrivalOrder(ids);
    Projection keyed = query.over(arrival.withSharedKeys(query.input()));
    return keyed.over(new OrderedLimits(keyed, arrival).ordered(keyed.input()));
  }

  private static boolean needsOrder(Node node) {
    return node instanceof Node.Top top
        && top.order().isEmpty()
        && Nodes.any(top, Node.Table.class::isInstance);
  }

  private Node ordered(Node node) {
    if (!(node instanceof Node.Top top) || !needsOrder(top)) {
      return Nodes.mapInputs(node, this::ordered);
    }
    Set<Column> used = new LinkedHashSet<>(Expressions.columns(query.outputs()));
    addColumnsUsedOutside(top, query.input(), used);
    ArrivalOrder.Sorted rows = arrival.of(ordered(top.input()));
    List<Column> ties = used.stream().filter(Nodes.of(top)).toList();
    return new Node.Top(
        rows.node(), rows.then(Expressions.ascending(ties)).order(), 0, top.offset(), top.count());
  }

  private static void addColumnsUsedOutside(Node.Top top, Node node, Set<Column> used) {
    if (!node.equals(top)) {
      used.addAll(Nodes.readBy(node));
      Nodes.inputs(node).forEach(input -> addColumnsUsedOutside(top, input, used));
    }
  }
}
