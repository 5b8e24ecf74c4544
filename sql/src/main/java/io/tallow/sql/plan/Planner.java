package io.tallow.sql.plan;

import static io.tallow.model.scan.ScanPlan.RawRows.NO_LIMIT;

import io.tallow.model.TableSchema;
import io.tallow.model.expression.Expression;
import io.tallow.model.expression.ValueType;
import io.tallow.model.scan.Aggregate;
import io.tallow.model.scan.ScanPlan;
import io.tallow.sql.api.SqlLimits;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;

/** Turns a source and what is wanted of it into a plan, doing all it can on storage nodes. */
public final class Planner {
  /** About how many values one round of a paged scan brings from all regions together. */
  private static final int PAGE_VALUES = 1 << 20;

  private static final int FEWEST_PAGE_ROWS = 64;

  /** Groups are held on storage nodes too, which have less memory to spare. */
  private static final int MOST_GROUPED_VALUES = 8_000_000;

  private final SqlLimits limits;

  public Planner(SqlLimits limits) {
    this.limits = limits;
  }

  /** A scan that reads nothing, by which one region confirms the table's version (S5). */
  public static ScanPlan probe(TableSchema table) {
    var nothing = new ScanPlan.RawRows(List.of(), List.of(), NO_LIMIT, 1);
    return ScanPlan.of(
        table, TimeRange.NONE.first(), TimeRange.NONE.last(), List.of(), null, null, nothing);
  }

  /** The outputs at every row. */
  public Plan project(Source source, List<Expression> outputs) {
    return project(source, outputs, List.of(), NO_LIMIT);
  }

  /** The outputs at no fewer than the first {@code needed} rows in the order, but unsorted. */
  public Plan project(
      Source source, List<Expression> outputs, List<Plan.SortKey> order, long needed) {
    if (source.origin() instanceof Source.Computed computed) {
      return projection(filtered(computed, source), outputs);
    }
    Source.Stored stored = (Source.Stored) source.origin();
    Pushdown pushdown = new Pushdown(stored.table(), source.conditions());
    List<ScanPlan.RowOrder> rowOrder =
        order.stream()
            .map(key ->
                new ScanPlan.RowOrder(
                    outputs.get(key.column()), key.descending(), key.nullsFirst()))
            .toList();
    long limit = Math.max(1, needed);

    Map<Expression.Column, Integer> read = new LinkedHashMap<>();
    List<Expression> overRead = outputs.stream().map(output -> renumber(output, read)).toList();
    int regions = Math.clamp(pushdown.firstTagValues(), 1, Math.max(1, stored.regions()));
    int pageRows = Math.max(FEWEST_PAGE_ROWS, PAGE_VALUES / (read.size() + 1) / regions);
    Plan scan =
        pushdown.scan(new ScanPlan.RawRows(List.copyOf(read.keySet()), rowOrder, limit, pageRows));
    return projection(scan, overRead);
  }

  /** The keys and then the reductions, for each group. */
  public Plan group(Source source, List<Expression> keys, List<Reduction> reductions) {
    if (source.origin() instanceof Source.Computed computed) {
      return new Plan.Group(filtered(computed, source), keys, reductions);
    }
    TableSchema table = ((Source.Stored) source.origin()).table();
    List<Aggregate> aggregates = Reduction.mergeable(reductions);
    if (aggregates != null) {
      return new Pushdown(table, source.conditions()).scan(groups(keys, aggregates, limits));
    }
    Set<Expression> inputs = new LinkedHashSet<>(keys);
    reductions.forEach(reduction -> inputs.addAll(reduction.inputs()));
    List<Expression> columns = List.copyOf(inputs);
    UnaryOperator<List<Expression>> byPosition =
        expressions ->
            expressions.stream()
                .<Expression>map(each -> new Expression.Column(columns.indexOf(each), each.type()))
                .toList();
    return new Plan.Group(
        reductions.stream().allMatch(Planner::ignoresRepeats)
            ? group(source, columns, List.of())
            : project(source, columns),
        byPosition.apply(keys),
        reductions.stream().map(each -> each.withInputs(byPosition.apply(each.inputs()))).toList());
  }

  public static ScanPlan.Groups groups(
      List<Expression> keys, List<Aggregate> aggregates, SqlLimits limits) {
    // An aggregate's state is about three values.
    int valuesInGroup = 1 + keys.size() + 3 * aggregates.size();
    return new ScanPlan.Groups(
        keys, aggregates, Math.min(limits.heldValues(), MOST_GROUPED_VALUES) / valuesInGroup);
  }

  /** A reference to each column of a plan. */
  public static List<Expression> columnsOf(Plan plan) {
    List<Expression> columns = new ArrayList<>();
    for (ValueType type : plan.types()) {
      columns.add(new Expression.Column(columns.size(), type));
    }
    return columns;
  }

  private static boolean ignoresRepeats(Reduction reduction) {
    return reduction instanceof Reduction.Plain plain
        && (plain.distinct()
            || plain.function() == Aggregate.Function.MIN
            || plain.function() == Aggregate.Function.MAX);
  }

  private static Plan filtered(Source.Computed computed, Source source) {
    Expression condition = Pushdown.all(source.conditions());
    return condition == null ? computed.plan() : new Plan.Filter(computed.plan(), condition);
  }

  private static Plan projection(Plan input, List<Expression> outputs) {
    return outputs.equals(columnsOf(input)) ? input : new Plan.Project(input, outputs);
  }

  /** Replaces column ids by positions in {@code read}, adding those that it lacks. */
  private static Expression renumber(Expression expression, Map<Expression.Column, Integer> read) {
    if (!(expression instanceof Expression.Column column)) {
      return expression.mapChildren(child -> renumber(child, read));
    }
    return new Expression.Column(read.computeIfAbsent(column, _ -> read.size()), column.type());
  }
}
