package io.tallow.sql.bind;

import io.tallow.model.expression.Expression;
import io.tallow.model.expression.Expression.Column;
import io.tallow.model.expression.Operation;
import io.tallow.model.expression.TimeGrain;
import io.tallow.model.scan.Aggregate;
import io.tallow.model.scan.ScanPlan.RowOrder;
import io.tallow.sql.plan.Expressions;
import io.tallow.sql.plan.Microseconds;
import io.tallow.sql.plan.Node;
import io.tallow.sql.plan.Nodes;
import io.tallow.sql.plan.Plan;
import io.tallow.sql.plan.Reduction;
import io.tallow.sql.plan.Reductions;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Groups and sorts as the {@link MicrosecondRule} compares. Otherwise a join to groups would repeat
 * rows, and reading on from a page's last key would skip some.
 *
 * <p>Beside all of its table's tags, a time stays exact, so that the events of a series are neither
 * merged nor reordered. Nothing changes for rows whose times lie in different microseconds.
 */
record MicrosecondKeys(MicrosecondRule rule, Node rows) {
  MicrosecondKeys(Scope scope, Node rows) {
    this(new MicrosecondRule(scope), rows);
  }

  /** Each group shows the latest of its times, as a set operation does. */
  Node.Group grouped(Map<Column, Expression> written, Map<Column, Reduction> aggregates) {
    Map<Column, Expression> keys = new LinkedHashMap<>();
    Map<Column, Reduction> reductions = new LinkedHashMap<>(aggregates);
    written.forEach((column, key) -> {
      if (isCut(key, written.values())) {
        keys.put(rule.ids().next(key.type()), Microseconds.cut(key));
        reductions.put(column, Reductions.of(Aggregate.Function.MAX, key));
      } else {
        keys.put(column, key);
      }
    });
    return new Node.Group(rows, keys, reductions);
  }

  /** An aggregate's own DISTINCT and ORDER BY, in groups that have these keys. */
  Reduction within(List<Expression> keys, Reduction reduction) {
    return switch (reduction) {
      case Reduction.Plain(var function, var inputs, boolean distinct)
          when distinct && function == Aggregate.Function.COUNT && isCut(inputs.getFirst(), keys) ->
          reduction.withInputs(List.of(Microseconds.cut(inputs.getFirst())));
      case Reduction.Collected all when all.distinct() ->
          isCut(all.inputs().getFirst(), keys) ? all.withInputs(timesCut(all.inputs())) : all;
      case Reduction.Collected all -> sorted(keys, all);
      default -> reduction;
    };
  }

  private static List<Expression> timesCut(List<Expression> values) {
    return Expressions.map(
        values, each -> each.type().isTimestamp() ? Microseconds.cut(each) : each);
  }

  private Reduction sorted(List<Expression> keys, Reduction.Collected all) {
    List<Expression> inputs = new ArrayList<>(all.inputs());
    List<RowOrder> written =
        all.order().stream()
            .map(key -> new RowOrder(inputs.get(key.column()), key.descending(), key.nullsFirst()))
            .toList();
    List<RowOrder> compared = order(keys, written);
    if (compared.equals(written)) {
      return all;
    }
    List<Plan.SortKey> order = new ArrayList<>();
    for (RowOrder each : compared) {
      if (!inputs.contains(each.key())) {
        inputs.add(each.key());
      }
      order.add(
          new Plan.SortKey(
              inputs.indexOf(each.key()), each.key().type(), each.descending(), each.nullsFirst()));
    }
    return new Reduction.Collected(inputs, order, false);
  }

  List<Expression> partition(List<Expression> keys) {
    return Expressions.map(keys, key -> isCut(key, keys) ? Microseconds.cut(key) : key);
  }

  /** Nanoseconds decide only between rows that agree in all else. */
  List<RowOrder> order(List<RowOrder> written) {
    return order(List.of(), written);
  }

  private List<RowOrder> order(List<Expression> groupKeys, List<RowOrder> written) {
    List<Expression> keys = Expressions.keys(written);
    List<Expression> compared = new ArrayList<>(keys);
    for (int i = 0; i + 1 < keys.size(); i++) {
      if (isCut(keys.get(i), Expressions.concat(groupKeys, keys.subList(0, i)))) {
        compared.set(i, Microseconds.cut(keys.get(i)));
      }
    }
    return withFirstKeys(compared, written);
  }

  /** The same for DISTINCT ON. Within a partition, the latest row stays the latest. */
  List<RowOrder> order(List<RowOrder> written, int partitionKeys) {
    return withFirstKeys(partition(Expressions.keys(written.subList(0, partitionKeys))), written);
  }

  private static List<RowOrder> withFirstKeys(List<Expression> keys, List<RowOrder> written) {
    List<RowOrder> order = new ArrayList<>(written);
    for (int i = 0; i < keys.size(); i++) {
      RowOrder exact = written.get(i);
      if (!exact.key().equals(keys.get(i))) {
        order.set(i, new RowOrder(keys.get(i), exact.descending(), exact.nullsFirst()));
        order.add(exact);
      }
    }
    return order;
  }

  private boolean isCut(Expression key, Collection<Expression> others) {
    return key.type().isTimestamp()
        && !rule.ids().keepsKeysExact()
        && rule.covers(key)
        && !isOfOneSeries(key, others)
        && mayHaveNanoseconds(key)
        && rule.widens(key);
  }

  private boolean isOfOneSeries(Expression time, Collection<Expression> others) {
    List<Expression> tags = Expressions.map(others, MicrosecondKeys::uncast);
    return Expressions.reads(
        time,
        column -> {
          Node.Table table = Nodes.tableWithTime(rows, column);
          return table != null && tags.containsAll(table.tags());
        });
  }

  /** A tag that was declared with another type than text is shown through a cast. */
  static Expression uncast(Expression key) {
    return key instanceof Expression.Call call && call.operation() == Operation.CAST
        ? uncast(call.argument(0))
        : key;
  }

  /** A subquery's buckets have none, and keep the plans that know them as buckets. */
  private boolean mayHaveNanoseconds(Expression time) {
    Map<Column, Boolean> computed = new HashMap<>();
    Nodes.forEachSource(
        rows,
        (column, value) ->
            computed.merge(column, mayHaveNanoseconds(value, computed), Boolean::logicalOr));
    return mayHaveNanoseconds(time, computed);
  }

  private static boolean mayHaveNanoseconds(Expression time, Map<Column, Boolean> computed) {
    if (!time.type().isTimestamp() || Microseconds.isWhole(time)) {
      return false;
    }
    if (time instanceof Column column) {
      return computed.getOrDefault(column, true);
    }
    return time.children().stream()
        .anyMatch(part ->
            mayHaveNanoseconds(part, computed) && TimeGrain.shortLocalBucket(time, part) == null);
  }
}
