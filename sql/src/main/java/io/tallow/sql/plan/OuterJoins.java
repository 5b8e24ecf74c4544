package io.tallow.sql.plan;

import io.tallow.model.expression.Expression;
import io.tallow.model.expression.Expression.Column;
import io.tallow.model.expression.Expression.Constant;
import io.tallow.model.expression.Operation;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Finds the outer joins whose rows without a partner fail a later condition. */
public final class OuterJoins {
  /** Null when any operand is. */
  private static final Set<Operation> STRICT =
      EnumSet.of(
          Operation.EQUAL,
          Operation.NOT_EQUAL,
          Operation.LESS,
          Operation.LESS_OR_EQUAL,
          Operation.GREATER,
          Operation.GREATER_OR_EQUAL,
          Operation.IN,
          Operation.NOT,
          Operation.CAST,
          Operation.LIKE);

  private OuterJoins() {}

  /** The same rows, with each outer join made as simple as the conditions above it allow. */
  public static Node simplified(Node node, List<Expression> above) {
    if (!(node instanceof Node.Join join)) {
      boolean passes =
          node instanceof Node.Filter
              || node instanceof Node.Compute
              || (node instanceof Node.Top top && top.keepsAll());
      List<Expression> all =
          passes ? Expressions.concat(above, Nodes.conditionsOf(node)) : List.of();
      return Nodes.mapInputs(node, input -> simplified(input, all));
    }
    Node simpler = simpler(join, above);
    if (simpler != null) {
      return simplified(simpler, above);
    }
    List<Expression> all =
        join.kind() == Node.Kind.INNER ? Expressions.concat(above, join.conditions()) : above;
    return join.with(
        simplified(join.left(), all),
        simplified(join.right(), join.kind() == Node.Kind.INNER ? all : List.of()),
        join.conditions());
  }

  /** A simpler step that gives the same rows under these conditions, or null. */
  public static @Nullable Node simpler(Node.Join join, List<Expression> above) {
    if (join.kind() == Node.Kind.LEFT && refuseNulls(above, join.right())) {
      Column mark = join.mark();
      return Nodes.compute(
          join.as(Node.Kind.INNER, null, null),
          mark == null ? Map.of() : Map.of(mark, Constant.TRUE));
    }
    if (join.kind() != Node.Kind.FULL) {
      return null;
    }
    if (refuseNulls(above, join.left())) {
      return join.as(Node.Kind.LEFT, null, null);
    }
    return refuseNulls(above, join.right())
        ? Node.Join.of(
            Node.Kind.LEFT, /* left= */ join.right(), /* right= */ join.left(), join.conditions())
        : null;
  }

  /** Whether the conditions fail where all columns of a side are null. */
  private static boolean refuseNulls(List<Expression> conditions, Node side) {
    for (Expression condition : conditions) {
      Expression present =
          Expressions.operandOf(Operation.IS_NULL, Expressions.operandOf(Operation.NOT, condition));
      if (becomesNull(present == null ? condition : present, side)) {
        return true;
      }
    }
    return false;
  }

  private static boolean becomesNull(Expression expression, Node side) {
    if (expression instanceof Expression.Bucket bucket) {
      return becomesNull(bucket.input(), side);
    }
    return expression instanceof Expression.Call call
        ? STRICT.contains(call.operation())
            && call.arguments().stream().anyMatch(operand -> becomesNull(operand, side))
        : expression instanceof Column column && Nodes.provides(side, column);
  }
}
