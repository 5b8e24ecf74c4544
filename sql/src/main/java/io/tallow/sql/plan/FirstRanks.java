package io.tallow.sql.plan;

import io.tallow.model.expression.Expression;
import io.tallow.model.expression.Expression.Column;
import io.tallow.model.expression.Operation;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The rows whose rank is within reach, as {@code FETCH FIRST ... WITH TIES} asks for them. */
record FirstRanks(Node input, long reach) {
  /** Finds them under a sort in the order of the ranks, if nothing wants the ranks themselves. */
  static @Nullable FirstRanks under(Node.Top top, Set<Column> wanted) {
    if (top.partitionKeys() > 0
        || top.order().isEmpty()
        || !(top.input() instanceof Node.Filter(Node.Window window, var conditions))
        || conditions.size() != 1
        || !window.partition().isEmpty()
        || !window.order().equals(top.order())
        || window.calls().size() != 1) {
      return null;
    }
    var rank = window.calls().entrySet().iterator().next();
    return rank.getValue().kind() == WindowCall.Kind.RANK
            && !wanted.contains(rank.getKey())
            && conditions.getFirst() instanceof Expression.Call test
            && test.operation() == Operation.LESS_OR_EQUAL
            && test.argument(0).equals(rank.getKey())
            && test.argument(1) instanceof Expression.Constant reach
            && reach.hasValue()
            && reach.asLong() > 0
        ? new FirstRanks(window.input(), reach.asLong())
        : null;
  }
}
