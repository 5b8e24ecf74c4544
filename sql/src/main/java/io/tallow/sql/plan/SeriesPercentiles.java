package io.tallow.sql.plan;

import io.tallow.model.expression.Expression;
import io.tallow.model.expression.Expression.Column;
import io.tallow.model.expression.Expression.Constant;
import io.tallow.model.expression.Operation;
import io.tallow.model.expression.ValueType;
import io.tallow.model.scan.Aggregate;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Splits groups with exact percentiles into two steps: the first gathers each group's values, and
 * the second picks among them. Where a group lies in one series, both can run on that series'
 * owner.
 */
final class SeriesPercentiles {
  private SeriesPercentiles() {}

  /**
   * Gives the same keys and values in the same order, or null if the groups are not of that kind.
   */
  static Node.@Nullable Group inTwoSteps(
      Node input, List<Expression> keys, List<Reduction> reductions, ColumnIds ids) {
    if (Reduction.mergeable(reductions) != null) {
      return null;
    }
    Map<Reduction, Column> gathered = new LinkedHashMap<>();
    Map<Column, Reduction> picked = new LinkedHashMap<>();
    for (Reduction reduction : reductions) {
      Expression value;
      if (reduction instanceof Reduction.Percentile wanted
          && wanted.type() == ValueType.DOUBLE
          && !wanted.descending()) {
        Reduction all = Reductions.of(Aggregate.Function.ALL_VALUES, wanted.inputs().getFirst());
        value =
            Expression.Call.of(
                Operation.EXACT_PERCENTILE,
                ValueType.DOUBLE,
                gathered.computeIfAbsent(all, _ -> ids.next(all.type())),
                Constant.of(wanted.fraction()),
                Constant.of(ValueType.BIGINT, wanted.continuous() ? 1 : 0));
      } else if (Reduction.mergeable(List.of(reduction)) != null) {
        value = gathered.computeIfAbsent(reduction, _ -> ids.next(reduction.type()));
      } else {
        return null;
      }
      picked.put(ids.next(value.type()), Reductions.of(Aggregate.Function.MAX, value));
    }
    Map<Column, Expression> firstKeys = new LinkedHashMap<>();
    keys.forEach(key -> firstKeys.put(ids.next(key.type()), key));
    Map<Column, Reduction> first = new LinkedHashMap<>();
    gathered.forEach((reduction, column) -> first.put(column, reduction));
    Node inner = new Node.Group(input, firstKeys, first);
    return new Node.Group(inner, Node.Group.distinct(inner, firstKeys.keySet()).keys(), picked);
  }
}
