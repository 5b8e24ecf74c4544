package io.tallow.sql.weighted;

import static io.tallow.model.expression.ValueType.DOUBLE;
import static java.util.Objects.requireNonNull;

import io.tallow.model.expression.Evaluator;
import io.tallow.model.expression.Expression;
import io.tallow.model.expression.Expression.Column;
import io.tallow.model.expression.Expression.Constant;
import io.tallow.model.expression.Operation;
import io.tallow.model.expression.ValueType;
import io.tallow.model.expression.Vector;
import io.tallow.model.scan.Aggregate;
import io.tallow.model.scan.ScanPlan;
import io.tallow.model.scan.Weigher;
import io.tallow.model.scan.Weighing;
import io.tallow.sql.plan.ColumnIds;
import io.tallow.sql.plan.Expressions;
import io.tallow.sql.plan.Layout;
import io.tallow.sql.plan.Node;
import io.tallow.sql.plan.Nodes;
import io.tallow.sql.plan.Plan;
import io.tallow.sql.plan.Planner;
import io.tallow.sql.plan.Projection;
import io.tallow.sql.plan.Reduction;
import io.tallow.sql.plan.ScanPlanner;
import io.tallow.sql.plan.TimeRange;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.UnaryOperator;

/**
 * Plans groups that have time-weighted aggregates. A {@link Weigher} cuts each series at the edges
 * of the buckets, and sums finish its rows. That happens on the storage nodes where the input is a
 * table and the keys read only tags and the time, and else on the gateway.
 */
public final class TimeWeightedPlanner {
  /** With more buckets than this, it pays to ask first which of them have rows. */
  private static final long MOST_BUCKETS_UNASKED = 2_000;

  private final Planner planner;
  private final ColumnIds ids;
  private final Node.Weigh group;
  private final Expression time;
  private final List<Aggregate> measures = new ArrayList<>();

  /** The sums over the weigher's rows. Their columns are counted from the first that it adds. */
  private final Map<Aggregate, Column> sums = new LinkedHashMap<>();

  private TimeWeightedPlanner(Planner planner, Node.Weigh group) {
    this.planner = planner;
    this.ids = planner.ids();
    this.group = group;
    this.time = group.time();
  }

  public static Layout plan(Planner planner, Node.Weigh written) {
    Node.Weigh step =
        new Node.Weigh(
            written.input(),
            written.series(),
            known(written.range()),
            known(written.ends()),
            written.bucket(),
            written.keys(),
            written.reductions());
    if (step.range().size() < written.range().size()
        || step.ends().size() < written.ends().size()) {
      return onlyAsOutline(plan(planner, step));
    }
    if (step.others().isEmpty()) {
      return new TimeWeightedPlanner(planner, step).weighted();
    }
    Node.Group others =
        new Node.Group(
            new NearbySamples(planner, step).inRange(),
            Nodes.mapValues(
                step.keys(), key -> Expressions.replace(key, Map.of(step.bucket(), step.time()))),
            step.others());
    return planner.exactly(
        Weighings.beside(step, others, planner.ids()),
        Expressions.concat(step.keys().keySet(), step.reductions().keySet()));
  }

  private static List<Node.Edge> known(List<Node.Edge> edges) {
    return edges.stream()
        .filter(edge -> !Expressions.reads(edge.value(), _ -> true))
        .map(Shift::solved)
        .toList();
  }

  /** EXPLAIN shows a step before its subqueries have been read, but it cannot run like that. */
  private static Layout onlyAsOutline(Layout outline) {
    return outline.from(
        new Plan.Staged(
            new Plan.Values(List.of(), Node.ONE_ROW.rows()),
            outline.plan().types(),
            _ -> {
              throw Refusal.PERIODS.error();
            },
            outline::plan));
  }

  private Weighing weighing() {
    TimeRange times = TimeRange.ALL;
    long from = Long.MIN_VALUE;
    long to = Long.MAX_VALUE;
    for (Node.Edge edge : group.range()) {
      TimeRange stated = requireNonNull(TimeRange.statedBy(edge.on(time), time));
      Constant bound = Evaluator.fold(edge.value());
      if (bound.hasValue()) {
        long at = edge.asWritten(bound);
        // Gap filling repeats "time > a" as "time >= a + 1 ns", and the range still starts at a.
        if (stated.first() != Long.MIN_VALUE && stated.first() >= times.first()) {
          from = stated.first() > times.first() ? at : Math.min(from, at);
        }
        to = stated.last() == Long.MAX_VALUE ? to : Math.min(to, at);
      }
      times = times.intersect(stated);
    }
    long now = group.first().now();
    for (Node.Edge edge : group.ends()) {
      Constant end = Evaluator.fold(edge.value());
      if (end.hasValue()) {
        now = Math.min(now, edge.asWritten(end));
      }
    }
    Long formerEnd = group.first().formerEnd();
    return new Weighing(
        from,
        to,
        times.first(),
        times.last(),
        now,
        new KeyGrain(group.bucket()).of(group.keys().values()),
        null,
        formerEnd != null && formerEnd < to ? formerEnd : null);
  }

  private Layout weighted() {
    List<Expression> values = new ArrayList<>(group.keys().keySet());
    group.reductions().values().forEach(each -> values.add(valueOf((Reduction.TimeWeighted) each)));
    Weighing weighing = weighing();
    Expression hasRow =
        weighing.bucket() == null || group.first().fillsGaps()
            ? null
            : sum(Aggregate.Function.MAX, new Column(Weigher.HAS_ROW, ValueType.BOOLEAN));
    Function<Weighing, Plan> plan = runsOnOwners(weighing) ? this::onOwners : this::onGateway;
    Layout groups =
        new Layout(
            new OldZoneOffsets(planner, group)
                .plan(weighing, hasRow == null ? plan : each -> inBucketsWithRows(each, plan)),
            Expressions.concat(group.keys().keySet(), sums.values()));
    if (hasRow != null) {
      groups = groups.from(new Plan.Filter(groups.plan(), groups.resolve(hasRow)));
    }
    return new Layout(
        groups.project(values).plan(),
        Expressions.concat(group.keys().keySet(), group.reductions().keySet()));
  }

  private Expression valueOf(Reduction.TimeWeighted reduction) {
    if (!measures.contains(reduction.measure())) {
      measures.add(reduction.measure());
    }
    int measure = measures.indexOf(reduction.measure());
    return switch (reduction.gives()) {
      case AMOUNT -> total(Weigher.Part.AMOUNT, measure);
      case NANOS -> total(Weigher.Part.NANOS, measure);
      case MEAN -> mean(measure, reduction.takesInstants());
    };
  }

  private Expression total(Weigher.Part part, int measure) {
    return sum(Aggregate.Function.SUM, new Column(part.of(measure), DOUBLE));
  }

  private Expression mean(int measure, boolean takesInstants) {
    Expression amount = total(Weigher.Part.AMOUNT, measure);
    Expression nanos = total(Weigher.Part.NANOS, measure);
    return Expression.Call.of(
        Operation.CASE,
        DOUBLE,
        Expressions.test(Operation.GREATER, nanos, Constant.of(0.0)),
        Expression.Call.of(Operation.DIVIDE, DOUBLE, amount, nanos),
        takesInstants
            ? sum(Aggregate.Function.AVG, new Column(Weigher.Part.SAMPLE.of(measure), DOUBLE))
            : Constant.nullOf(DOUBLE));
  }

  private Expression sum(Aggregate.Function function, Column added) {
    return sums.computeIfAbsent(new Aggregate(function, added, null), _ -> ids.next(added.type()));
  }

  /** Without this, a value from years ago would be carried through every bucket up to now. */
  private Plan inBucketsWithRows(Weighing weighing, Function<Weighing, Plan> plan) {
    Expression.Bucket bucket = bucketOf(time, weighing);
    Plan inAll = plan.apply(weighing);
    if (!group.keys().containsValue(bucketOf(group.bucket(), weighing))
        || (double) weighing.last() - (double) weighing.first()
            <= (double) bucket.width() * MOST_BUCKETS_UNASKED) {
      return inAll;
    }
    Column start = ids.next(bucket.type());
    Node starts =
        new Node.Group(
            new NearbySamples(planner, group).inRange(), Map.of(start, bucket), Map.of());
    return new Plan.Staged(
        planner.exactly(starts, List.of(start)).plan(),
        inAll.types(),
        rows ->
            plan.apply(
                weighing.inOnly(
                    Arrays.stream(((Vector.Longs) rows.column(0)).values(), 0, rows.size())
                        .sorted()
                        .toArray())),
        () -> inAll);
  }

  private static Expression.Bucket bucketOf(Expression time, Weighing weighing) {
    Expression.Bucket bucket = requireNonNull(weighing.bucket());
    return new Expression.Bucket(time, bucket.width(), bucket.origin());
  }

  private boolean runsOnOwners(Weighing weighing) {
    Node.Table table = Nodes.tableOf(group.input());
    return planner.sendsNewSteps()
        // Storage nodes learnt of both in one version.
        && (weighing.formerEnd() == null || group.first().mayEnd())
        && table != null
        && table.time().equals(time)
        && group.series().equals(table.tags())
        && Expressions.columns(group.keys().values()).stream()
            .allMatch(column -> column.equals(group.bucket()) || table.isOfSeries(column));
  }

  private Plan onOwners(Weighing weighing) {
    Node.Table table = requireNonNull(Nodes.tableOf(group.input()));
    List<Expression> keys = Expressions.map(table.tags(), table::inSchema);
    if (weighing.bucket() != null) {
      keys.add(bucketOf(table.inSchema(time), weighing));
    }
    List<Aggregate> spans =
        new ArrayList<>(List.of(new Aggregate(Aggregate.Function.COUNT, null, null)));
    for (Aggregate measure : withInputs(measures, table::inSchema)) {
      spans.add(measure.over(measure.input(), table.inSchema(time)));
    }
    return new ScanPlanner(table, Nodes.conditionsOf(group.input()))
        .giving(
            new ScanPlan.WholeSeries(
                Planner.groups(keys, spans, planner.limits()),
                List.of(),
                null,
                List.of(),
                null,
                finishing(table.tags()),
                weighing,
                null,
                null));
  }

  private Plan onGateway(Weighing weighing) {
    return new NearbySamples(planner, group)
        .plan(measures, weighing, (rows, planning) -> overRows(rows, weighing, planning));
  }

  private Plan overRows(Node rows, Weighing weighing, Function<Projection, Plan> planning) {
    List<Expression> series = group.series();
    List<Column> columns =
        Nodes.readBy(group).stream().filter(each -> !each.equals(group.bucket())).toList();
    Layout input =
        new Layout(planning.apply(new Projection(rows, List.copyOf(columns))), columns)
            .including(Expressions.concat(series, List.of(time)));
    return new Plan.Weigh(
        input.plan(),
        input.sortKeys(Expressions.ascending(series)),
        input.positionOf(time),
        withInputs(measures, input::resolve),
        weighing,
        finishing(input.held()));
  }

  /** The groups, over the rows that a weigher makes of these sources. */
  private ScanPlan.Groups finishing(List<? extends Expression> sources) {
    return Planner.groups(
        Expressions.map(group.keys().values(), key -> overWeighed(key, sources)),
        withInputs(
            sums.keySet(),
            added -> new Column(sources.size() + ((Column) added).id(), added.type())),
        planner.limits());
  }

  private Expression overWeighed(Expression key, List<? extends Expression> sources) {
    if (key.equals(group.bucket())) {
      return new Column(sources.size() + Weigher.TIME, key.type());
    }
    return key instanceof Column
        ? new Column(sources.indexOf(key), key.type())
        : key.mapChildren(child -> overWeighed(child, sources));
  }

  private static List<Aggregate> withInputs(
      Collection<Aggregate> aggregates, UnaryOperator<Expression> change) {
    return aggregates.stream()
        .map(each -> each.over(change.apply(requireNonNull(each.input())), null))
        .toList();
  }
}
