package io.tallow.sql.rewrite;

import io.tallow.model.expression.Expression;
import io.tallow.model.expression.Expression.Column;
import io.tallow.sql.plan.Expressions;
import io.tallow.sql.plan.Node;
import io.tallow.sql.plan.Nodes;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** Orders inner joins so that tables which no condition links are paired last. */
final class JoinOrder {
  private JoinOrder() {}

  static Node apply(Node node) {
    List<Node> parts = new ArrayList<>();
    List<Expression> conditions = new ArrayList<>();
    boolean hasProduct = collect(node, parts, conditions);
    if (!hasProduct || parts.size() < 3) {
      return Nodes.mapInputs(node, JoinOrder::apply);
    }
    parts.replaceAll(JoinOrder::apply);
    Node joined = parts.removeFirst();
    while (!parts.isEmpty()) {
      Node left = joined;
      int next =
          IntStream.range(0, parts.size())
              .filter(i -> conditions.stream().anyMatch(links(left, parts.get(i), parts)))
              .findFirst()
              .orElse(0);
      Node right = parts.get(next);
      Predicate<Expression> links = links(left, right, parts);
      joined =
          Node.Join.of(Node.Kind.INNER, left, right, conditions.stream().filter(links).toList());
      conditions.removeIf(links);
      parts.remove(next);
    }
    return Nodes.where(joined, conditions);
  }

  /** Tests that a condition reads both sides, and no part that is still to be joined. */
  private static Predicate<Expression> links(Node left, Node right, List<Node> waiting) {
    Predicate<Column> ofRight = Nodes.of(right);
    Predicate<Column> ofLater =
        column -> waiting.stream().anyMatch(part -> Nodes.provides(part, column));
    return condition ->
        Expressions.reads(condition, Nodes.of(left))
            && Expressions.reads(condition, ofRight)
            && !Expressions.reads(condition, ofRight.negate().and(ofLater));
  }

  /** Returns whether one of the joins has no condition. */
  private static boolean collect(Node node, List<Node> parts, List<Expression> conditions) {
    if (!(node instanceof Node.Join join && join.kind() == Node.Kind.INNER) || join.isDependent()) {
      parts.add(node);
      return false;
    }
    conditions.addAll(join.conditions());
    boolean onLeft = collect(join.left(), parts, conditions);
    boolean onRight = collect(join.right(), parts, conditions);
    return onLeft || onRight || join.conditions().isEmpty();
  }
}
