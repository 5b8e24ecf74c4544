package io.tallow.sql.plan;

import io.tallow.model.expression.Expression;
import io.tallow.model.expression.Expression.Column;
import io.tallow.model.expression.Operation;
import io.tallow.model.expression.ValueType;
import io.tallow.model.scan.Aggregate;
import io.tallow.model.scan.RollupQuery;
import io.tallow.model.scan.ScanPlan;
import io.tallow.model.scan.ScanPlan.RowOrder;
import io.tallow.sql.api.SqlLimits;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Plans what storage nodes do for a table and its conditions. */
public final class ScanPlanner {

  private final Node.Table table;
  private final Pushdown pushdown;

  public ScanPlanner(Node.Table table, List<Expression> conditions) {
    this(table, ScanPlan.Table.of(table.schema()), conditions);
  }

  ScanPlanner(Node.Table table, ScanPlan.Table key, List<Expression> conditions) {
    this.table = table;
    this.pushdown = new Pushdown(table.schema(), key, Expressions.map(conditions, table::inSchema));
  }

  /** No fewer than the first {@code reach} rows in the order, but unsorted. */
  Layout rows(Set<Column> columns, List<RowOrder> order, long reach) {
    List<Column> read = new ArrayList<>(columns.size());
    columns.forEach(column -> read.add((Column) table.inSchema(column)));
    var rows =
        new ScanPlan.RawRows(
            read,
            Expressions.mapKeys(order, table::inSchema),
            Math.max(1, reach),
            pageRows(read.size()));
    return new Layout(pushdown.scan(rows), List.copyOf(columns));
  }

  private int pageRows(int columns) {
    // Each value of the first tag is in one region, unless that was split.
    int regions =
        Math.clamp(pushdown.valuesOf(table.schema().firstTagId()), 1, Math.max(1, table.regions()));
    return Planner.pageRows(columns, regions);
  }

  /** A scan that gives what was planned under other conditions. */
  public Plan giving(ScanPlan.Output output) {
    return pushdown.scan(
        output instanceof ScanPlan.RawRows(var columns, var order, long limit, int pageRows)
                && pageRows != pageRows(columns.size())
            ? new ScanPlan.RawRows(columns, order, limit, pageRows(columns.size()))
            : output);
  }

  public Layout allRows(Set<Column> columns) {
    List<Column> read = columns.stream().map(column -> (Column) table.inSchema(column)).toList();
    return new Layout(pushdown.scan(ScanPlan.RawRows.inOnePage(read)), List.copyOf(columns));
  }

  /** Whether no two of the series that it reads agree in all these values. */
  boolean tellSeriesApart(Collection<Expression> values) {
    return values.containsAll(tagsThatVary());
  }

  /** The tags that the conditions do not fix to one value. */
  List<Column> tagsThatVary() {
    return table.tags().stream()
        .filter(tag -> pushdown.valuesOf(tag.id() - table.firstId()) != 1)
        .toList();
  }

  /** The keys and then the reductions, or null if storage nodes cannot compute one of those. */
  @Nullable Plan groups(
      List<Expression> keys,
      List<Reduction> reductions,
      ScanPlan.@Nullable FirstBuckets first,
      SqlLimits limits) {
    List<Aggregate> aggregates =
        Reduction.mergeable(
            reductions.stream().map(each -> Expressions.map(each, table::inSchema)).toList());
    if (aggregates == null) {
      return null;
    }
    var all =
        Planner.groups(
            Expressions.map(keys, key -> RollupQuery.asKey(table.schema(), table.inSchema(key))),
            aggregates,
            limits);
    return pushdown.scan(new ScanPlan.Groups(all.keys(), aggregates, all.maxGroups(), first));
  }

  /**
   * The same if a reduction asks when a field had its first or last value, and otherwise null.
   * FIRST and LAST know that time, and storage nodes find them without reading the rows.
   */
  @Nullable Plan groupsWithTimes(
      List<Expression> keys,
      List<Reduction> reductions,
      ScanPlan.@Nullable FirstBuckets first,
      SqlLimits limits) {
    List<Reduction> asked = new ArrayList<>(reductions);
    List<Integer> timed = new ArrayList<>(0);
    for (int i = 0; i < asked.size(); i++) {
      Reduction sample = sampleTimedBy(asked.get(i));
      if (sample != null) {
        asked.set(i, sample);
        timed.add(i);
      }
    }
    if (timed.isEmpty() || !(groups(keys, asked, first, limits) instanceof Plan.Scan scan)) {
      return null;
    }
    List<ValueType> types = new ArrayList<>(scan.types());
    timed.forEach(position -> types.set(keys.size() + position, ValueType.TIMESTAMP));
    return new Plan.SampleTimes(scan, timed, types);
  }

  /** For {@code max(time) FILTER (WHERE x IS NOT NULL)} it is {@code last(x, time)}. */
  private @Nullable Reduction sampleTimedBy(Reduction reduction) {
    if (!(reduction instanceof Reduction.Plain(var function, var inputs, boolean distinct))
        || distinct
        || (function != Aggregate.Function.MIN && function != Aggregate.Function.MAX)
        || !(inputs.getFirst() instanceof Expression.Call choice)
        || !(Expressions.operandOf(
                Operation.IS_NULL, Expressions.operandOf(Operation.NOT, choice.argument(0)))
            instanceof Column field)
        || !choice.equals(Expressions.onlyIf(Expressions.isPresent(field), table.time()))
        || table.isOfSeries(field)) {
      return null;
    }
    var edge =
        function == Aggregate.Function.MIN ? Aggregate.Function.FIRST : Aggregate.Function.LAST;
    return Reductions.of(edge, field, table.time());
  }

  /** What lets a scan read only one end of its times, if a step keeps its first few buckets. */
  static ScanPlan.@Nullable FirstBuckets firstBuckets(Node.Top top, Node.Group group) {
    Node.Table table = Nodes.tableOf(group.input());
    if (table == null
        || top.order().isEmpty()
        || top.partitionKeys() > 0
        || top.reach() == Node.NO_LIMIT) {
      return null;
    }
    RowOrder first = top.order().getFirst();
    return first.key() instanceof Column key
            && group.keys().get(key) instanceof Expression.Bucket bucket
            && bucket.input().equals(table.time())
        ? new ScanPlan.FirstBuckets(
            (Expression.Bucket) table.inSchema(bucket),
            first.descending(),
            Math.max(1, top.reach()))
        : null;
  }
}
