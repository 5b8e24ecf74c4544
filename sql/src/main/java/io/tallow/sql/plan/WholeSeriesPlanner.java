package io.tallow.sql.plan;

import static java.util.Objects.requireNonNull;

import io.tallow.model.expression.Expression;
import io.tallow.model.expression.Expression.Column;
import io.tallow.model.expression.Expression.Constant;
import io.tallow.model.expression.ValueType;
import io.tallow.model.scan.Aggregate;
import io.tallow.model.scan.Gaps;
import io.tallow.model.scan.ScanPlan;
import io.tallow.model.scan.ScanPlan.RowOrder;
import io.tallow.sql.api.SqlLimits;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Plans work that needs whole series for the storage nodes, so that only its result travels: groups
 * within each series, lag and lead along it, a filter on those, and groups of what is left.
 */
final class WholeSeriesPlanner {
  /** A storage node walks this far from row to row. */
  private static final int FURTHEST_NEIGHBOUR = 64;

  /**
   * The buckets travel with the plan, and a storage node holds one series' rows for all of them.
   */
  private static final int MOST_FILLED_BUCKETS = 20_000;

  private final Node.Table table;
  private final ScanPlanner scans;
  private final Node.@Nullable Group group;
  private final Node.@Nullable Window window;
  private final List<Expression> conditions;
  private final Node source;
  private Node.@Nullable FillGaps gaps;

  /** The first tag, if it is taken to follow from the others. */
  private final List<Expression> implied = new ArrayList<>(1);

  private WholeSeriesPlanner(
      Node source,
      Node.@Nullable Group group,
      Node.@Nullable Window window,
      List<Expression> conditions) {
    this.table = requireNonNull(Nodes.tableOf(source));
    this.scans = new ScanPlanner(table, Nodes.conditionsOf(source));
    this.source = source;
    this.group = group;
    this.window = window;
    this.conditions = conditions;
  }

  /** Returns null unless the step is such work. */
  static @Nullable WholeSeriesPlanner of(Node node) {
    return of(node, false, false);
  }

  /** The same, and the work may fill gaps, which needs cluster version 5. */
  static @Nullable WholeSeriesPlanner withGaps(Node node) {
    return of(node, true, false);
  }

  /** The same for series that differ in more than their first tag. See {@link NamedSeries}. */
  static @Nullable WholeSeriesPlanner ofNames(Node node) {
    return of(node, true, true);
  }

  private static @Nullable WholeSeriesPlanner of(
      Node node, boolean mayFillGaps, boolean impliesFirstTag) {
    Node rest = node instanceof Node.Filter filter ? filter.input() : node;
    Node.Window window = rest instanceof Node.Window found ? found : null;
    Node.FillGaps gaps =
        mayFillGaps
                && rest instanceof Node.FillGaps found
                && !found.series().isEmpty()
                && found.range().steps() <= MOST_FILLED_BUCKETS
            ? found
            : null;
    rest = window == null && gaps == null ? rest : Nodes.inputs(rest).getFirst();
    Node.Group group = rest instanceof Node.Group found ? found : null;
    rest = group == null ? rest : group.input();
    if (Nodes.tableOf(rest) == null || (window == null && group == null)) {
      return null;
    }
    var planner = new WholeSeriesPlanner(rest, group, window, Nodes.conditionsOf(node));
    planner.gaps = gaps;
    if (impliesFirstTag && !planner.implyFirstTag()) {
      return null;
    }
    return (group == null || planner.staysInSeries(group))
            && (window == null || planner.followsSeries(window))
        ? planner
        : null;
  }

  /** Returns false where that would not pay: a few values for each series may as well travel. */
  private boolean implyFirstTag() {
    implied.add(new Column(table.firstId() + table.schema().firstTagId(), ValueType.TEXT));
    Collection<Expression> keys =
        group == null ? requireNonNull(window).partition() : group.keys().values();
    return table.tags().stream().anyMatch(keys::contains)
        && (group == null
            || !keys.stream().allMatch(table::isOfSeries)
            || group.reductions().values().stream()
                .anyMatch(each ->
                    each instanceof Reduction.Plain plain
                        && plain.function() == Aggregate.Function.ALL_VALUES));
  }

  /** The table with its conditions. */
  Node source() {
    return source;
  }

  private boolean staysInSeries(Node.Group inner) {
    return !inner.keys().isEmpty()
        && scans.tellSeriesApart(Expressions.concat(implied, inner.keys().values()))
        && Reduction.mergeable(List.copyOf(inner.reductions().values())) != null;
  }

  private boolean followsSeries(Node.Window along) {
    List<Expression> partition = Expressions.map(along.partition(), this::overTable);
    return partition.stream().allMatch(table::isOfSeries)
        && scans.tellSeriesApart(Expressions.concat(implied, partition))
        && !along.order().isEmpty()
        && isTimeOfRows(along.order().getFirst().key())
        && along.calls().values().stream().allMatch(call -> distanceOf(call) != 0);
  }

  /** Whether it differs between any two rows of a series, and is never null. */
  private boolean isTimeOfRows(Expression key) {
    if (group == null) {
      return key.equals(table.time());
    }
    return overTable(key) instanceof Expression.Bucket bucket
        && bucket.input().equals(table.time())
        && group.keys().values().stream()
            .allMatch(each -> each.equals(bucket) || table.isOfSeries(each));
  }

  private Expression overTable(Expression expression) {
    return group == null ? expression : Expressions.replace(expression, group.keys());
  }

  /** How many rows on in the window's order it looks, or 0 if storage nodes cannot compute it. */
  private static int distanceOf(WindowCall call) {
    boolean ahead = call.kind() == WindowCall.Kind.LEAD;
    if ((ahead || call.kind() == WindowCall.Kind.LAG)
        && call.arguments().get(1) instanceof Constant count
        && count.hasValue()
        && count.asLong() > 0
        && count.asLong() <= FURTHEST_NEIGHBOUR) {
      return (int) (ahead ? count.asLong() : -count.asLong());
    }
    return 0;
  }

  Layout rows(Set<Column> wanted, SqlLimits limits) {
    List<Column> columns = List.copyOf(wanted);
    Function<Layout, ScanPlan.Output> then =
        all ->
            ScanPlan.RawRows.inOnePage(
                columns.stream().map(each -> (Column) all.resolve(each)).toList());
    return new Layout(scan(columns, then, limits), columns);
  }

  /** The keys and then the reductions, or null if storage nodes cannot compute one of those. */
  @Nullable Plan groups(List<Expression> keys, List<Reduction> reductions, SqlLimits limits) {
    if (Reduction.mergeable(reductions) == null) {
      return null;
    }
    List<Expression> read = new ArrayList<>(keys);
    reductions.forEach(each -> read.addAll(each.inputs()));
    Function<Layout, ScanPlan.Output> then =
        all -> {
          List<Reduction> resolved =
              reductions.stream().map(each -> Expressions.map(each, all::resolve)).toList();
          return Planner.groups(
              all.resolve(keys), requireNonNull(Reduction.mergeable(resolved)), limits);
        };
    return scan(read, then, limits);
  }

  private Plan scan(
      List<? extends Expression> read, Function<Layout, ScanPlan.Output> then, SqlLimits limits) {
    Layout first = first(read, limits);
    List<Expression> series = List.of();
    Expression time = null;
    List<ScanPlan.Neighbour> neighbours = new ArrayList<>();
    Layout all = first;
    if (window != null) {
      RowOrder order = window.order().getFirst();
      series = first.resolve(window.partition());
      time = first.resolve(order.key());
      for (WindowCall call : window.calls().values()) {
        List<Expression> arguments = first.resolve(call.arguments());
        int distance = order.descending() ? -distanceOf(call) : distanceOf(call);
        neighbours.add(
            new ScanPlan.Neighbour(
                arguments.getFirst(), distance, call.ignoreNulls(), arguments.getLast()));
      }
      all = first.from(first.plan(), window.calls().keySet());
    }
    Gaps filling = null;
    if (gaps != null) {
      filling =
          new Gaps(
              first.positionOf(gaps.bucket()),
              gaps.range().starts(),
              gaps.filled().values().stream()
                  .map(each ->
                      new Gaps.Filled(first.resolve(each.value()), each.fill() == Plan.Fill.LINEAR))
                  .toList());
      all = first.from(first.plan(), gaps.filled().keySet());
    }
    Plan.Scan scan = (Plan.Scan) first.plan();
    Expression filter = Expressions.all(all.resolve(conditions));
    var steps =
        new ScanPlan.WholeSeries(
            scan.scan().output(), series, time, neighbours, filter, then.apply(all), null, filling);
    return new Plan.Scan(scan.table(), scan.scan().giving(steps));
  }

  private Layout first(List<? extends Expression> read, SqlLimits limits) {
    if (group != null) {
      List<Expression> keys = List.copyOf(group.keys().values());
      return new Layout(
          requireNonNull(
              scans.groups(keys, List.copyOf(group.reductions().values()), null, limits)),
          Expressions.concat(group.keys().keySet(), group.reductions().keySet()));
    }
    Set<Column> wanted = Expressions.columns(Expressions.concat(read, conditions));
    return scans.allRows(Planner.needed(requireNonNull(window), table, wanted));
  }
}
