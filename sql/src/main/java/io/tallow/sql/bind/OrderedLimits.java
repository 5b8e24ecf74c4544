package io.tallow.sql.bind;

import io.tallow.model.expression.Expression.Column;
import io.tallow.sql.plan.Expressions;
import io.tallow.sql.plan.Node;
import io.tallow.sql.plan.Nodes;
import io.tallow.sql.plan.Projection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * A LIMIT without an order takes the rows that arrive first. A correction must choose the same rows
 * when it reads again (S20), so its LIMITs are ordered by the columns that it uses of their rows.
 */
record OrderedLimits(Projection query) {
  Projection added() {
    return new Projection(ordered(query.input()), query.outputs());
  }

  private Node ordered(Node node) {
    if (!(node instanceof Node.Top top)
        || !top.order().isEmpty()
        || !Nodes.any(top, Node.Table.class::isInstance)) {
      return Nodes.mapInputs(node, this::ordered);
    }
    Set<Column> used = new LinkedHashSet<>(Expressions.columns(query.outputs()));
    addColumnsUsedOutside(top, query.input(), used);
    List<Column> keys = used.stream().filter(Nodes.of(top)).toList();
    return new Node.Top(
        ordered(top.input()), Expressions.ascending(keys), 0, top.offset(), top.count());
  }

  private static void addColumnsUsedOutside(Node.Top top, Node node, Set<Column> used) {
    if (!node.equals(top)) {
      used.addAll(Nodes.readBy(node));
      Nodes.inputs(node).forEach(input -> addColumnsUsedOutside(top, input, used));
    }
  }
}
