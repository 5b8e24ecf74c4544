package io.tallow.sql.rewrite;

import io.tallow.model.expression.Expression;
import io.tallow.model.expression.Expression.Column;
import io.tallow.sql.plan.Expressions;
import io.tallow.sql.plan.Node;
import io.tallow.sql.plan.Nodes;
import io.tallow.sql.plan.Projection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;

/**
 * Writes computed columns out where they are read, so that they stand in the way of no other
 * rewrite. Those that a join may still turn to null have to stay.
 */
final class Inlining {
  private final Map<Column, Expression> inlined = new HashMap<>();

  /** Gap filling names these, and can take nothing in their place. */
  private final Set<Column> fixed = new HashSet<>();

  private Inlining() {}

  static Projection apply(Projection query) {
    Inlining inlining = new Inlining();
    return query.map(input -> inlining.visit(input, false), inlining::replace);
  }

  private Expression replace(Expression expression) {
    return Expressions.replace(expression, inlined);
  }

  private Node replaceIn(Node step) {
    return inlined.isEmpty() ? step : Nodes.map(step, input -> input, this::replace);
  }

  /** Inputs are visited first, so the columns that a step reads are known by then. */
  private Node visit(Node node, boolean mayBecomeNull) {
    if (node instanceof Node.Join join) {
      Node.Kind kind = join.kind();
      Node left = visit(join.left(), mayBecomeNull || kind == Node.Kind.FULL);
      Node right =
          visit(join.right(), kind.showsRight() && (mayBecomeNull || kind != Node.Kind.INNER));
      return replaceIn(join.with(left, right, join.conditions()));
    }
    if (node instanceof Node.FillGaps fill) {
      fixed.add(fill.bucket());
      fixed.addAll(fill.series());
    }
    boolean passedOn = !(node instanceof Node.Grouped || node instanceof Node.Union);
    boolean below = node instanceof Node.FillGaps || (mayBecomeNull && passedOn);
    Node visited = Nodes.mapInputs(node, input -> visit(input, below));
    if (visited instanceof Node.Group group) {
      // A key that kept the id of an inlined column is a new column above the group.
      Node replaced = replaceIn(group);
      group.keys().keySet().forEach(inlined::remove);
      return replaced;
    }
    visited = replaceIn(visited);
    if (!(visited instanceof Node.Compute(Node input, var values))) {
      return visited;
    }
    Map<Column, Expression> kept = new LinkedHashMap<>();
    values.forEach((column, value) -> {
      boolean renames = value instanceof Column other && Nodes.provides(input, other);
      ((renames && !fixed.contains(column)) || !mayBecomeNull ? inlined : kept).put(column, value);
    });
    return Nodes.compute(input, kept);
  }
}
