package io.tallow.sql.plan;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.partitioningBy;

import io.tallow.model.expression.Expression;
import io.tallow.model.expression.Expression.Column;
import io.tallow.model.expression.Operation;
import io.tallow.model.scan.ScanPlan.RowOrder;
import io.tallow.model.scan.WindowFunction;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The rows whose rank is within reach, as {@code FETCH FIRST ... WITH TIES} asks for them.
 *
 * @param others the further conditions on those rows
 */
record FirstRanks(Node input, List<RowOrder> order, long reach, List<Expression> others) {
  /** Finds them under a sort in the order of the ranks. */
  static @Nullable FirstRanks under(Node.Top top, Set<Column> wanted) {
    FirstRanks first =
        top.partitionKeys() == 0 && top.input() instanceof Node.Filter filter
            ? of(filter, wanted)
            : null;
    return first != null && first.order.equals(top.order()) ? first : null;
  }

  /** Finds them if nothing wants the ranks themselves. */
  static @Nullable FirstRanks of(Node.Filter filter, Set<Column> wanted) {
    if (!(filter.input() instanceof Node.Window window)
        || !window.partition().isEmpty()
        || window.order().isEmpty()
        || window.calls().size() != 1) {
      return null;
    }
    var rank = window.calls().entrySet().iterator().next();
    Map<Boolean, List<Expression>> byUseOfRank =
        filter.conditions().stream()
            .collect(partitioningBy(each -> Expressions.reads(each, rank.getKey()::equals)));
    List<Expression> onRank = requireNonNull(byUseOfRank.get(true));
    return rank.getValue().kind() == WindowFunction.Kind.RANK
            && !wanted.contains(rank.getKey())
            && onRank.size() == 1
            && onRank.getFirst() instanceof Expression.Call test
            && test.operation() == Operation.LESS_OR_EQUAL
            && test.argument(0).equals(rank.getKey())
            && test.argument(1) instanceof Expression.Constant reach
            && reach.hasValue()
            && reach.asLong() > 0
        ? new FirstRanks(
            window.input(), window.order(), reach.asLong(), requireNonNull(byUseOfRank.get(false)))
        : null;
  }
}
