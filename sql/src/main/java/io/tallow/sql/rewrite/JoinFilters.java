package io.tallow.sql.rewrite;

import static java.util.Objects.requireNonNull;

import io.tallow.model.expression.Expression;
import io.tallow.model.expression.Expression.Column;
import io.tallow.model.expression.Expression.Constant;
import io.tallow.model.expression.Operation;
import io.tallow.sql.plan.Expressions;
import io.tallow.sql.plan.Node;
import io.tallow.sql.plan.Nodes;
import io.tallow.sql.plan.OuterJoins;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Moves conditions into and below a join, and makes the join simpler where they allow it. */
final class JoinFilters {
  private JoinFilters() {}

  static Node push(Node.Join join, List<Expression> above) {
    Node simpler = simpler(join, above);
    if (simpler != null) {
      return Filters.push(simpler, above);
    }
    Node.Kind kind = join.kind();
    Predicate<Column> ofLeft = Nodes.of(join.left());
    Predicate<Column> ofRight = Nodes.of(join.right()).or(column -> column.equals(join.mark()));
    List<Expression> left = new ArrayList<>();
    List<Expression> right = new ArrayList<>();
    List<Expression> paired = new ArrayList<>();
    List<Expression> kept = new ArrayList<>();
    boolean inner = kind == Node.Kind.INNER;
    for (Expression condition : Filters.both(join.conditions(), inner ? above : List.of())) {
      if ((inner || kind == Node.Kind.SEMI) && !Expressions.reads(condition, ofRight)) {
        left.add(condition);
      } else {
        boolean onRight = kind != Node.Kind.FULL && !Expressions.reads(condition, ofLeft);
        (onRight ? right : paired).add(condition);
      }
    }
    for (Expression condition : inner ? List.<Expression>of() : above) {
      boolean onLeft = kind != Node.Kind.FULL && !Expressions.reads(condition, ofRight);
      (onLeft ? left : kept).add(condition);
    }
    if (left.contains(Constant.FALSE)) {
      right.add(Constant.FALSE);
    }
    return Nodes.where(
        join.with(Filters.push(join.left(), left), Filters.push(join.right(), right), paired),
        kept);
  }

  /** A simpler step that gives the same rows under these conditions, or null. */
  private static @Nullable Node simpler(Node.Join join, List<Expression> above) {
    return switch (join.kind()) {
      case MARK -> {
        Column mark = requireNonNull(join.mark());
        if (above.contains(mark)) {
          Expression test = join.test();
          Node.Join tested =
              test == null
                  ? join
                  : join.with(
                      join.left(), join.right(), Filters.both(join.conditions(), List.of(test)));
          yield marked(tested.as(Node.Kind.SEMI, null, null), mark, Constant.TRUE);
        }
        boolean absent = above.contains(Expressions.test(Operation.NOT, mark));
        yield absent && join.test() == null
            ? marked(join.as(Node.Kind.ANTI, null, null), mark, Constant.FALSE)
            : null;
      }
      case LEFT, FULL -> OuterJoins.simpler(join, above);
      default -> null;
    };
  }

  private static Node marked(Node join, Column mark, Constant value) {
    return new Node.Compute(join, Map.of(mark, value));
  }
}
