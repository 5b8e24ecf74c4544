package io.tallow.sql.plan;

import io.tallow.model.expression.Expression;
import io.tallow.model.expression.Expression.Column;
import io.tallow.model.expression.Expression.Constant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** The values that stay the same throughout a series: its tags, and what is joined by them. */
final class SteadyValues {
  private final Collection<Expression> tags;

  /** The joined rows that nothing ties to a sample's time or fields. */
  private final List<Node> joined = new ArrayList<>();

  SteadyValues(Node rows, Expression time, Collection<Expression> tags) {
    this.tags = tags;
    List<Expression> ties = new ArrayList<>();
    collect(rows, time, ties);
    int before;
    do {
      before = joined.size();
      Set<Column> tied = new HashSet<>();
      ties.stream().filter(tie -> !contains(tie)).forEach(tie -> Expressions.addColumns(tie, tied));
      joined.removeIf(
          side -> tied.stream().anyMatch(column -> WeighedRange.isMadeIn(side, column)));
    } while (joined.size() < before);
  }

  private void collect(Node node, Expression time, List<Expression> ties) {
    if (node instanceof Node.Filter || node instanceof Node.Join) {
      ties.addAll(Nodes.expressions(node));
    }
    for (Node input : Nodes.inputs(node)) {
      if (node instanceof Node.Join
          && Expressions.reads(time, Nodes.of(node))
          && !Expressions.reads(time, Nodes.of(input))) {
        joined.add(input);
      }
      collect(input, time, ties);
    }
  }

  boolean contains(Expression value) {
    if (tags.contains(value)) {
      return true;
    }
    return value instanceof Column column
        ? joined.stream().anyMatch(side -> WeighedRange.isMadeIn(side, column))
        : value.children().stream().allMatch(this::contains);
  }

  /** The constant that DISTINCT or GROUP BY has made this column of, or else the value itself. */
  static Expression constantOr(Expression value, Node rows) {
    if (rows instanceof Node.Group group && group.keys().containsKey(value)) {
      return constantOr(group.keys().get(value), group.input()) instanceof Constant constant
          ? constant
          : value;
    }
    return rows instanceof Node.Filter || rows instanceof Node.Top
        ? constantOr(value, Nodes.inputs(rows).getFirst())
        : value;
  }
}
