package io.tallow.sql.plan;

import static java.util.Objects.requireNonNull;

import io.tallow.model.expression.Expression;
import io.tallow.model.expression.Expression.Column;
import io.tallow.model.expression.Expression.Constant;
import io.tallow.model.expression.Operation;
import io.tallow.model.expression.ValueType;
import io.tallow.model.scan.Frame;
import io.tallow.model.scan.Gaps;
import io.tallow.model.scan.ScanPlan;
import io.tallow.model.scan.ScanPlan.RowOrder;
import io.tallow.model.scan.SeriesStep;
import io.tallow.model.scan.WindowFunction.Kind;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Makes one scan of a {@link SeriesChain} and of what follows it, so that only the result travels.
 */
final class WholeSeriesPlanner {

  /** The first so many rows of a series are picked without sorting it. */
  static final int FEW_ROWS = 1000;

  private final SeriesChain chain;
  private final Planner planner;
  private final List<SeriesStep> steps = new ArrayList<>();
  private final Layout first;
  private final List<Expression> series;
  private @Nullable Gaps gaps;

  /** The columns after the steps so far. */
  private Layout layout;

  /** Plans the chain, for a reader of these values. */
  WholeSeriesPlanner(Planner planner, SeriesChain chain, Collection<? extends Expression> read) {
    this.planner = planner;
    this.chain = chain;
    int next = 0;
    if (!chain.steps.isEmpty() && chain.steps.getFirst() instanceof Node.Group group) {
      Plan groups =
          chain.scans.groups(
              List.copyOf(group.keys().values()),
              List.copyOf(group.reductions().values()),
              null,
              planner.limits());
      first = new Layout(requireNonNull(groups), columnsOf(group));
      series =
          first.resolve(
              group.keys().keySet().stream().filter(key -> chain.isOfSeries(1, key)).toList());
      next++;
    } else {
      Set<Column> needed =
          Expressions.columns(Expressions.concat(read, chain.scans.tagsThatVary()));
      chain.steps.forEach(step -> needed.addAll(Nodes.readBy(step)));
      needed.removeIf(Nodes.of(chain.table).negate());
      first = chain.scans.allRows(needed);
      series = first.resolve(chain.scans.tagsThatVary());
    }
    layout = first;
    for (; next < chain.steps.size(); next++) {
      add(next);
    }
  }

  private static List<Column> columnsOf(Node.Group group) {
    return Expressions.concat(group.keys().keySet(), group.reductions().keySet());
  }

  private void add(int index) {
    switch (chain.steps.get(index)) {
      case Node.Filter filter -> addFilter(filter.conditions());
      case Node.Window window ->
          addWindow(
              index,
              window,
              index + 1 < chain.steps.size()
                  ? Nodes.conditionsOf(chain.steps.get(index + 1))
                  : List.of());
      case Node.Top top -> addFirstRows(index, top);
      case Node.Group group -> {
        steps.add(
            new SeriesStep.Group(groupsBy(group.keys().values(), group.reductions().values())));
        layout = new Layout(first.plan(), columnsOf(group));
      }
      case Node.FillGaps fill -> addGaps(fill);
      default -> throw new IllegalArgumentException("the step can combine series");
    }
  }

  private void addFilter(List<Expression> conditions) {
    steps.add(new SeriesStep.Filter(requireNonNull(Expressions.all(layout.resolve(conditions)))));
  }

  /** The conditions are those that its rows must pass next. */
  private void addWindow(int index, Node.Window window, List<Expression> conditions) {
    List<Expression> further =
        window.partition().stream().filter(key -> !chain.isOfSeries(index, key)).toList();
    var call = window.calls().entrySet().iterator().next();
    Kind kind = call.getValue().kind();
    if (further.isEmpty()
        && window.calls().size() == 1
        && (kind == Kind.ROW_NUMBER || kind == Kind.RANK)) {
      for (Expression condition : conditions) {
        TimeRange ranks = TimeRange.statedBy(condition, call.getKey());
        if (ranks != null && ranks.last() <= FEW_ROWS) {
          keepBest(window.order(), ranks.last(), kind == Kind.RANK);
        }
      }
    }
    steps.add(
        new SeriesStep.Window(
            layout.resolve(further),
            Expressions.mapKeys(window.order(), layout::resolve),
            window.calls().values().stream()
                .map(each -> requireNonNull(each.map(layout::resolve).toFunction()))
                .toList()));
    layout = layout.from(first.plan(), window.calls().keySet());
  }

  private void addFirstRows(int index, Node.Top top) {
    Column number = planner.ids().next(ValueType.BIGINT);
    List<Expression> conditions =
        List.of(
            Expressions.test(
                Operation.GREATER, number, Constant.of(ValueType.BIGINT, top.offset())),
            Expressions.test(
                Operation.LESS_OR_EQUAL, number, Constant.of(ValueType.BIGINT, top.reach())));
    List<RowOrder> order = top.order().subList(top.partitionKeys(), top.order().size());
    var numbering = new WindowCall(Kind.ROW_NUMBER, List.of(), false, null, Frame.ALL);
    addWindow(
        index,
        new Node.Window(top.input(), top.partition(), order, Map.of(number, numbering)),
        conditions);
    addFilter(conditions);
  }

  private void addGaps(Node.FillGaps fill) {
    gaps =
        new Gaps(
            first.positionOf(fill.bucket()),
            fill.range().starts(),
            fill.filled().values().stream()
                .map(each ->
                    new Gaps.Filled(first.resolve(each.value()), each.fill() == Plan.Fill.LINEAR))
                .toList());
    layout = layout.from(first.plan(), fill.filled().keySet());
  }

  /** Adds a step that leaves only the first few rows of each series. */
  void keepBest(List<RowOrder> order, long count, boolean keepsTies) {
    steps.add(
        new SeriesStep.Best(
            Expressions.mapKeys(order, layout::resolve), (int) Math.max(1, count), keepsTies));
  }

  /**
   * No fewer than the first {@code reach} rows in an order that reads only these columns, unsorted.
   */
  Plan.Scan rows(List<Column> columns, List<RowOrder> order, long reach) {
    return giving(
        new ScanPlan.RawRows(
            columns.stream().map(each -> (Column) layout.resolve(each)).toList(),
            Expressions.mapKeys(order, layout::resolve),
            Math.max(1, reach),
            Integer.MAX_VALUE));
  }

  /** The keys and then the reductions, which must be mergeable. */
  static Plan.Scan groups(
      Planner planner, SeriesChain chain, List<Expression> keys, List<Reduction> reductions) {
    List<Expression> read = new ArrayList<>(keys);
    reductions.forEach(each -> read.addAll(each.inputs()));
    var steps = new WholeSeriesPlanner(planner, chain, read);
    return steps.giving(steps.groupsBy(keys, reductions));
  }

  private ScanPlan.Groups groupsBy(Collection<Expression> keys, Collection<Reduction> reductions) {
    List<Reduction> resolved =
        reductions.stream().map(each -> Expressions.map(each, layout::resolve)).toList();
    return Planner.groups(
        layout.resolve(keys), requireNonNull(Reduction.mergeable(resolved)), planner.limits());
  }

  private Plan.Scan giving(ScanPlan.Output then) {
    Plan.Scan scan = (Plan.Scan) first.plan();
    var all =
        new ScanPlan.WholeSeries(
            scan.scan().output(), series, null, List.of(), null, then, null, gaps, steps);
    return new Plan.Scan(
        scan.table(), scan.scan().giving(planner.sendsNewSteps() ? all : MergeableSteps.of(all)));
  }
}
