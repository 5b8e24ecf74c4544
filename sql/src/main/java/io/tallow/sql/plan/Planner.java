package io.tallow.sql.plan;

import io.tallow.model.TableSchema;
import io.tallow.model.expression.Expression;
import io.tallow.model.expression.Expression.Column;
import io.tallow.model.expression.ValueType;
import io.tallow.model.scan.Aggregate;
import io.tallow.model.scan.ScanPlan;
import io.tallow.model.scan.ScanPlan.RowOrder;
import io.tallow.sql.api.Page;
import io.tallow.sql.api.SqlLimits;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Turns {@link Node}s into steps that can run, doing all it can on storage nodes. */
public final class Planner {

  /** Groups are held on storage nodes too, which have less memory to spare. */
  private static final int MOST_GROUPED_VALUES = 8_000_000;

  /** About how many values one round of a paged scan brings from all regions together. */
  private static final int PAGE_VALUES = 1 << 20;

  private static final int FEWEST_PAGE_ROWS = 64;

  private final SqlLimits limits;
  private final ColumnIds ids;
  private final Function<Projection, Plan> later;
  private final BiFunction<Planner, Node.Weigh, Layout> weighing;

  private final boolean sendsNewSteps;
  private final OwnersPlanner owners;

  /**
   * Makes a planner.
   *
   * @param sendsNewSteps whether scans may have any steps, or only {@link MergeableSteps}
   * @param later rewrites and plans a part that can be made only while the query runs
   * @param weighing plans time-weighted aggregates
   */
  public Planner(
      SqlLimits limits,
      boolean sendsNewSteps,
      ColumnIds ids,
      Function<Projection, Plan> later,
      BiFunction<Planner, Node.Weigh, Layout> weighing) {
    this(limits, sendsNewSteps, ids, later, weighing, true);
  }

  private Planner(
      SqlLimits limits,
      boolean sendsNewSteps,
      ColumnIds ids,
      Function<Projection, Plan> later,
      BiFunction<Planner, Node.Weigh, Layout> weighing,
      boolean triesNames) {
    this.owners = new OwnersPlanner(this, triesNames);
    this.limits = limits;
    this.sendsNewSteps = sendsNewSteps;
    this.ids = ids;
    this.later = later;
    this.weighing = weighing;
  }

  /** A planner for the part of {@link NamedSeries} that runs on the gateway. */
  Planner withoutNames() {
    return new Planner(limits, sendsNewSteps, ids, later, weighing, false);
  }

  public ColumnIds ids() {
    return ids;
  }

  public SqlLimits limits() {
    return limits;
  }

  public boolean sendsNewSteps() {
    return sendsNewSteps;
  }

  /** A scan that reads nothing, by which one region confirms the table's version (S5). */
  public static ScanPlan probe(TableSchema table) {
    var nothing = new ScanPlan.RawRows(List.of(), List.of(), Node.NO_LIMIT, 1);
    return ScanPlan.of(
        table, TimeRange.NONE.first(), TimeRange.NONE.last(), List.of(), null, null, nothing);
  }

  /** How many rows one node returns in a round of a scan that reads so many regions. */
  public static int pageRows(int columns, int regions) {
    return Math.max(FEWEST_PAGE_ROWS, PAGE_VALUES / (columns + 1) / Math.max(1, regions));
  }

  public static ScanPlan.Groups groups(
      List<Expression> keys, List<Aggregate> aggregates, SqlLimits limits) {
    // An aggregate's state is about three values.
    int valuesInGroup = 1 + keys.size() + 3 * aggregates.size();
    return new ScanPlan.Groups(
        keys, aggregates, Math.min(limits.heldValues(), MOST_GROUPED_VALUES) / valuesInGroup);
  }

  public Plan plan(Projection query) {
    return exactly(query.input(), query.outputs()).plan();
  }

  /** Plans with the rewrites, which only a plan that is made while the query runs can have. */
  public Plan inStages(Projection query) {
    return later.apply(query);
  }

  public Layout exactly(Node node, List<? extends Expression> outputs) {
    return plan(node, Expressions.columns(outputs)).project(outputs);
  }

  /** A plan with at least the wanted columns. */
  private Layout plan(Node node, Set<Column> wanted) {
    return switch (node) {
      case Node.Table table ->
          new ScanPlanner(table, List.of()).rows(wanted, List.of(), Node.NO_LIMIT);
      case Node.Filter(Node.Table table, var conditions) ->
          new ScanPlanner(table, conditions).rows(wanted, List.of(), Node.NO_LIMIT);
      case Node.Filter filter -> {
        Layout onOwners = owners.filtered(filter, wanted);
        if (onOwners != null) {
          yield onOwners;
        }
        FirstRanks first = FirstRanks.of(filter, wanted);
        yield first != null
            ? ranked(first, wanted)
            : filtered(input(filter, filter.input(), wanted), filter.conditions());
      }
      case Node.Values(var columns, Page rows) ->
          new Layout(new Plan.Values(typesOf(columns), rows), columns);
      case Node.Shared(_, var columns) -> new Layout(new Plan.Earlier(typesOf(columns)), columns);
      case Node.Let let -> plan(let.body(), wanted);
      case Node.Compute compute -> {
        List<Expression> values =
            Expressions.map(wanted, column -> Expressions.replace(column, compute.values()));
        yield new Layout(exactly(compute.input(), values).plan(), List.copyOf(wanted));
      }
      case Node.Group group -> group(group, null);
      case Node.Weigh weigh -> weighing.apply(this, weigh);
      case Node.Top top -> {
        FirstRanks first = FirstRanks.under(top, wanted);
        if (first == null) {
          yield top(top, wanted);
        }
        Layout rows = ranked(first, wanted);
        yield rows.from(new Plan.Limit(rows.plan(), top.offset(), top.count(), List.of()));
      }
      case Node.Window window -> window(window, wanted);
      case Node.Union(var columns, var branches) -> {
        List<Supplier<Plan>> plans = new ArrayList<>();
        branches.forEach(branch -> plans.add(() -> plan(branch)));
        yield new Layout(new Plan.Concatenate(typesOf(columns), plans), columns);
      }
      case Node.Expand expand -> {
        Layout input = input(expand, expand.input(), wanted);
        yield input.from(
            new Plan.Expand(input.plan(), expand.series().map(input::resolve)),
            List.of(expand.value(), expand.ordinal()));
      }
      case Node.FillGaps fill -> fillGaps(fill, wanted);
      case Node.Join join ->
          join.isDependent()
              ? new NestedLoop(this, later, ids, join).plan(wanted)
              : new JoinPlanner(this, ids, join).plan(wanted);
    };
  }

  /** The input of a step that passes its columns on. */
  private Layout input(Node step, Node input, Set<Column> wanted) {
    return plan(input, needed(step, input, wanted));
  }

  /** What a step and those above it need of one of its inputs. */
  static Set<Column> needed(Node step, Node input, Set<Column> wanted) {
    Set<Column> needed = new LinkedHashSet<>(wanted);
    needed.addAll(Nodes.readBy(step));
    needed.removeIf(Nodes.of(input).negate());
    return needed;
  }

  private Layout group(Node.Group group, ScanPlan.@Nullable FirstBuckets first) {

    List<Expression> keys = List.copyOf(group.keys().values());
    return new Layout(
        group(group.input(), keys, List.copyOf(group.reductions().values()), first),
        Expressions.concat(group.keys().keySet(), group.reductions().keySet()));
  }

  private Plan group(
      Node input,
      List<Expression> keys,
      List<Reduction> reductions,
      ScanPlan.@Nullable FirstBuckets first) {
    Node.Table table = Nodes.tableOf(input);
    Plan onStorage = null;
    if (table != null) {
      ScanPlanner scans = new ScanPlanner(table, Nodes.conditionsOf(input));
      // A block's own rows are laid over plain scans only.
      onStorage = sendsNewSteps ? scans.groupsWithTimes(keys, reductions, first, limits) : null;
      onStorage = onStorage == null ? scans.groups(keys, reductions, first, limits) : onStorage;
    }
    onStorage = onStorage == null ? owners.groups(input, keys, reductions) : onStorage;
    Node.Group split =
        onStorage == null && sendsNewSteps
            ? SeriesPercentiles.inTwoSteps(input, keys, reductions, ids)
            : null;
    if (split != null) {
      onStorage =
          owners.groups(
              split.input(),
              List.copyOf(split.keys().values()),
              List.copyOf(split.reductions().values()));
    }
    onStorage = onStorage == null ? owners.percentiles(input, keys, reductions) : onStorage;
    return onStorage == null ? groupOnGateway(input, keys, reductions) : onStorage;
  }

  Plan.Group groupOnGateway(Node input, List<Expression> keys, List<Reduction> reductions) {
    Node.Table table = Nodes.tableOf(input);
    Set<Expression> inputs = new LinkedHashSet<>(keys);
    reductions.forEach(reduction -> inputs.addAll(reduction.inputs()));
    List<Expression> values = List.copyOf(inputs);
    Layout rows =
        reductions.stream().allMatch(Planner::ignoresRepeats)
                && (table != null || owners.canGroup(input))
            ? new Layout(group(input, values, List.of(), null), values)
            : exactly(input, values);
    return new Plan.Group(
        rows.plan(),
        rows.resolve(keys),
        reductions.stream().map(each -> Expressions.map(each, rows::resolve)).toList());
  }

  private static boolean ignoresRepeats(Reduction reduction) {
    return reduction instanceof Reduction.Plain plain
        && (plain.distinct()
            || plain.function() == Aggregate.Function.MIN
            || plain.function() == Aggregate.Function.MAX);
  }

  private Layout top(Node.Top top, Set<Column> wanted) {
    List<Expression> keys = Expressions.keys(top.order());
    Set<Column> needed = Expressions.columns(Expressions.concat(wanted, keys));
    boolean partitioned = top.partitionKeys() > 0;
    Node.Table table = Nodes.tableOf(top.input());
    Layout rows;
    if (table != null && !partitioned) {
      rows =
          new ScanPlanner(table, Nodes.conditionsOf(top.input()))
              .rows(needed, top.order(), top.reach());
    } else if (top.input() instanceof Node.Group group
        && ScanPlanner.firstBuckets(top, group) != null) {
      rows = group(group, ScanPlanner.firstBuckets(top, group));
    } else {
      rows =
          Objects.requireNonNullElseGet(
              owners.candidates(top, needed),
              () -> plan(FirstRows.candidates(top, needed, ids), needed));
    }
    if (!keys.isEmpty()) {
      rows = rows.including(keys);
      long skip = partitioned ? top.offset() : 0;
      rows =
          rows.from(
              new Plan.Sort(
                  rows.plan(), rows.sortKeys(top.order()), top.partitionKeys(), skip, top.reach()));
    }
    return partitioned || (top.offset() == 0 && top.count() == Node.NO_LIMIT)
        ? rows
        : rows.from(new Plan.Limit(rows.plan(), top.offset(), top.count(), List.of()));
  }

  /** The rows up to a rank come in order, and the later ones need not be read. */
  private Layout ranked(FirstRanks first, Set<Column> wanted) {
    Set<Column> needed = Expressions.columns(Expressions.concat(wanted, first.others()));
    Layout rows = top(new Node.Top(first.input(), first.order(), 0, 0, Node.NO_LIMIT), needed);
    Plan within = new Plan.Limit(rows.plan(), 0, first.reach(), rows.sortKeys(first.order()));
    return filtered(rows.from(within), first.others());
  }

  private static Layout filtered(Layout rows, List<Expression> conditions) {
    Expression all = Expressions.all(rows.resolve(conditions));
    return all == null ? rows : rows.from(new Plan.Filter(rows.plan(), all));
  }

  private Layout window(Node.Window window, Set<Column> wanted) {
    List<RowOrder> partition = Expressions.ascending(window.partition());
    Layout rows =
        input(window, window.input(), wanted)
            .including(Expressions.concat(window.partition(), Expressions.keys(window.order())));
    return rows.from(
        new Plan.Window(
            rows.plan(),
            rows.sortKeys(partition),
            rows.sortKeys(window.order()),
            window.calls().values().stream().map(call -> call.map(rows::resolve)).toList(),
            typesOf(window.calls().keySet())),
        window.calls().keySet());
  }

  private Layout fillGaps(Node.FillGaps fill, Set<Column> wanted) {
    Set<Column> passed = needed(fill, fill.input(), wanted);
    List<Expression> values = new ArrayList<>(passed);
    Map<Integer, Plan.Fill> fills = new HashMap<>();
    for (Node.Filled each : fill.filled().values()) {
      fills.put(values.size(), each.fill());
      values.add(each.value());
    }
    Layout rows =
        new Layout(
            exactly(fill.input(), values).plan(),
            Expressions.concat(passed, fill.filled().keySet()));
    List<Plan.SortKey> series = rows.sortKeys(Expressions.ascending(fill.series()));
    return rows.from(
        new Plan.FillGaps(
            rows.plan(), fill.range(), rows.positionOf(fill.bucket()), series, fills));
  }

  public static List<ValueType> typesOf(Collection<? extends Expression> values) {
    return values.stream().map(Expression::type).toList();
  }
}
