package io.tallow.sql.plan;

import static io.tallow.model.expression.ValueType.DOUBLE;
import static java.util.Objects.requireNonNull;

import io.tallow.model.expression.Expression;
import io.tallow.model.expression.Expression.Column;
import io.tallow.model.expression.Expression.Constant;
import io.tallow.model.expression.Operation;
import io.tallow.model.expression.TimeGrain;
import io.tallow.model.expression.ValueType;
import io.tallow.model.expression.Vector;
import io.tallow.model.scan.Aggregate;
import io.tallow.model.scan.ScanPlan;
import io.tallow.model.scan.Weigher;
import io.tallow.model.scan.Weighing;
import io.tallow.sql.syntax.Errors;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;

/**
 * Plans groups that have time-weighted aggregates. A {@link Weigher} cuts each series at the edges
 * of the buckets, and sums finish its rows. That happens on the storage nodes where the input is a
 * table and the keys read only tags and the time, and else on the gateway.
 */
final class TimeWeightedPlanner {
  /** With more buckets than this, it pays to ask first which of them have rows. */
  private static final long MOST_BUCKETS_UNASKED = 2_000;

  private final Planner planner;
  private final ColumnIds ids;
  private final Node.Group group;
  private final Reduction.TimeWeighted first;
  private final Expression time;
  private final WeighedRange range;
  private final List<Aggregate> measures = new ArrayList<>();

  /** The sums over the weigher's rows. Their columns are counted from the first that it adds. */
  private final Map<Aggregate, Column> sums = new LinkedHashMap<>();

  private TimeWeightedPlanner(Planner planner, ColumnIds ids, Node.Group group) {
    this.planner = planner;
    this.ids = ids;
    this.group = group;
    this.first = (Reduction.TimeWeighted) group.reductions().values().iterator().next();
    this.time = first.time();
    this.range = new WeighedRange(group.input(), time);
  }

  static Layout plan(Planner planner, ColumnIds ids, Node.Group step) {
    new WeighedRange(step.input(), requireNonNull(WeighedRange.timeOf(step)))
        .requireSameForAllRows();
    Node.Group group = WeighedEnd.settled(step);
    Map<Column, Reduction> others = new LinkedHashMap<>(group.reductions());
    others.values().removeIf(Reduction.TimeWeighted.class::isInstance);
    return others.isEmpty()
        ? new TimeWeightedPlanner(planner, ids, group).weighted()
        : besideOthers(planner, ids, group, others);
  }

  /** Other aggregates see only the rows in the range, so they are grouped apart and then merged. */
  private static Layout besideOthers(
      Planner planner, ColumnIds ids, Node.Group group, Map<Column, Reduction> others) {
    Map<Column, Reduction> weighted = new LinkedHashMap<>(group.reductions());
    weighted.keySet().removeAll(others.keySet());
    List<Column> columns = Expressions.concat(group.keys().keySet(), group.reductions().keySet());
    List<Projection> branches = new ArrayList<>();
    for (Map<Column, Reduction> part : List.of(weighted, others)) {
      Node groups = new Node.Group(group.input(), group.keys(), part);
      branches.add(
          new Projection(
              groups,
              columns.stream()
                  .<Expression>map(
                      each -> Nodes.provides(groups, each) ? each : Constant.nullOf(each.type()))
                  .toList()));
    }
    Map<Column, Reduction> merged = new LinkedHashMap<>();
    List<Expression> values = new ArrayList<>(group.keys().keySet());
    group
        .reductions()
        .forEach((column, reduction) -> {
          Column either = ids.next(column.type());
          merged.put(either, Reductions.of(Aggregate.Function.MAX, column));
          values.add(fillsGaps(weighted) ? either : Reductions.orOfNoRows(reduction, either));
        });
    Node both = new Node.Union(columns, branches);
    Node groups =
        new Node.Group(both, Node.Group.distinct(both, group.keys().keySet()).keys(), merged);
    return new Layout(planner.exactly(groups, values).plan(), columns);
  }

  private static boolean fillsGaps(Map<Column, Reduction> weighted) {
    return ((Reduction.TimeWeighted) weighted.values().iterator().next()).fillsGaps();
  }

  private Layout weighted() {
    List<Expression> values = new ArrayList<>(group.keys().keySet());
    group.reductions().values().forEach(each -> values.add(valueOf((Reduction.TimeWeighted) each)));
    Expression.Bucket grain = TimeGrain.of(group.keys().values(), time);
    if (grain != null && grain.width() == 1) {
      throw Errors.unsupported(
          "a time-weighted aggregate that is grouped by its time, other than with time_bucket, date_bin, date_trunc, extract or a date,");
    }
    Weighing weighing = range.weighing(first.now(), grain);
    Expression hasRow =
        weighing.bucket() == null || first.fillsGaps()
            ? null
            : sum(Aggregate.Function.MAX, new Column(Weigher.HAS_ROW, ValueType.BOOLEAN));
    Function<Weighing, Plan> plan = runsOnOwners() ? this::onOwners : this::onGateway;
    Layout groups =
        new Layout(
            hasRow == null ? plan.apply(weighing) : inBucketsWithRows(weighing, plan),
            Expressions.concat(group.keys().keySet(), sums.values()));
    if (hasRow != null) {
      groups = groups.from(new Plan.Filter(groups.plan(), groups.resolve(hasRow)));
    }
    return new Layout(
        groups.project(values).plan(),
        Expressions.concat(group.keys().keySet(), group.reductions().keySet()));
  }

  private Expression valueOf(Reduction.TimeWeighted reduction) {
    if (!reduction.time().equals(time)) {
      throw Errors.unsupported("time-weighted aggregates over different times in one SELECT");
    }
    if (!measures.contains(reduction.measure())) {
      measures.add(reduction.measure());
    }
    int measure = measures.indexOf(reduction.measure());
    Expression amount =
        sum(Aggregate.Function.SUM, new Column(Weigher.Part.AMOUNT.of(measure), DOUBLE));
    if (!reduction.mean()) {
      return amount;
    }
    Expression nanos =
        sum(Aggregate.Function.SUM, new Column(Weigher.Part.NANOS.of(measure), DOUBLE));
    return Expression.Call.of(
        Operation.CASE,
        DOUBLE,
        Expressions.test(Operation.GREATER, nanos, Constant.of(0.0)),
        Expression.Call.of(Operation.DIVIDE, DOUBLE, amount, nanos),
        sum(Aggregate.Function.AVG, new Column(Weigher.Part.SAMPLE.of(measure), DOUBLE)));
  }

  private Expression sum(Aggregate.Function function, Column added) {
    return sums.computeIfAbsent(new Aggregate(function, added, null), _ -> ids.next(added.type()));
  }

  /** Without this, a value from years ago would be carried through every bucket up to now. */
  private Plan inBucketsWithRows(Weighing weighing, Function<Weighing, Plan> plan) {
    Expression.Bucket bucket = bucketOf(time, weighing);
    Plan inAll = plan.apply(weighing);
    if (!group.keys().containsValue(bucket)
        || (double) weighing.last() - (double) weighing.first()
            <= (double) bucket.width() * MOST_BUCKETS_UNASKED) {
      return inAll;
    }
    Column start = ids.next(bucket.type());
    Node starts = new Node.Group(group.input(), Map.of(start, bucket), Map.of());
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

  private boolean runsOnOwners() {
    Node.Table table = Nodes.tableOf(range.rows());
    return planner.sendsNewSteps()
        && table != null
        && table.time().equals(time)
        && Expressions.columns(group.keys().values()).stream()
            .allMatch(column -> column.equals(time) || table.isOfSeries(column));
  }

  private Plan onOwners(Weighing weighing) {
    Node.Table table = requireNonNull(Nodes.tableOf(range.rows()));
    List<Expression> keys = Expressions.map(table.tags(), table::inSchema);
    if (weighing.bucket() != null) {
      keys.add(bucketOf(table.inSchema(time), weighing));
    }
    List<Aggregate> spans =
        new ArrayList<>(List.of(new Aggregate(Aggregate.Function.COUNT, null, null)));
    for (Aggregate measure : withInputs(measures, table::inSchema)) {
      spans.add(new Aggregate(measure.function(), measure.input(), table.inSchema(time)));
    }
    return new ScanPlanner(table, Nodes.conditionsOf(range.rows()))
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
    Node stored = range.stored();
    if (stored == null) {
      return overRows(range.rows(), weighing, planner::plan);
    }
    Node.Table table = requireNonNull(Nodes.tableOf(stored));
    List<Column> columns = Expressions.concat(table.tags(), List.of(table.time()));
    Set<Column> fields = Nodes.referenced(group);
    fields.removeIf(Nodes.of(table).negate().or(columns::contains));
    columns.addAll(fields);
    List<Expression> all = List.copyOf(columns);
    UnaryOperator<Node> over =
        rows -> Nodes.upwards(range.rows(), node -> node.equals(stored) ? rows : node);
    Function<Node, Node> withRange =
        neighbours -> {
          Node inRange = Nodes.where(stored, range.conditions());
          return over.apply(
              new Node.Union(
                  columns, List.of(new Projection(neighbours, all), new Projection(inRange, all))));
        };
    Plan outline =
        overRows(withRange.apply(new Node.Shared(ids.slot(), columns)), weighing, planner::plan);
    return new Plan.Staged(
        neighbours(stored, List.copyOf(fields), Planner.typesOf(columns), weighing),
        outline.types(),
        rows -> {
          Node neighbours = new Node.Values(columns, rows);
          Supplier<Plan> nearby =
              () -> overRows(withRange.apply(neighbours), weighing, planner::inStages);
          return rows.size() == 0 || !joinsTellRowsApart(stored)
              ? nearby.get()
              : new Plan.Staged(
                  samplesAmong(over.apply(neighbours)),
                  outline.types(),
                  // Where a neighbour has no partner, the sample may be any row further away.
                  samples ->
                      samples.size() >= rows.size()
                          ? nearby.get()
                          : overRows(range.rows(), weighing, planner::inStages),
                  () -> outline);
        },
        () -> outline);
  }

  /** Whether the joins above the table may keep some rows of a series and drop others. */
  private boolean joinsTellRowsApart(Node stored) {
    Node.Table table = requireNonNull(Nodes.tableOf(stored));
    return Nodes.referenced(Nodes.upwards(range.rows(), node -> node.equals(stored) ? table : node))
        .stream()
        .anyMatch(column -> Nodes.provides(table, column) && !table.isOfSeries(column));
  }

  private Plan samplesAmong(Node rows) {
    List<Expression> present =
        measures.stream().map(each -> Expressions.isPresent(requireNonNull(each.input()))).toList();
    return planner.inStages(new Projection(Nodes.where(rows, present), List.of(time)));
  }

  /** The stored rows next to the range that give each measure a sample. */
  private Plan neighbours(
      Node stored, List<Column> fields, List<ValueType> types, Weighing weighing) {
    Node.Table table = requireNonNull(Nodes.tableOf(stored));
    Plan.Scan all =
        (Plan.Scan)
            new ScanPlanner(table, Nodes.conditionsOf(stored))
                .allRows(new LinkedHashSet<>(fields))
                .plan();
    Set<Plan> searches = new LinkedHashSet<>();
    for (Aggregate measure : measures) {
      Expression value = requireNonNull(measure.input());
      ScanPlan samples = all.scan();
      boolean needsJoin = Expressions.reads(value, Nodes.of(table).negate());
      for (Expression part : needsJoin ? Expressions.columns(List.of(value)) : Set.of(value)) {
        if (!Expressions.reads(part, Nodes.of(table).negate())) {
          samples = samples.wherePresent(table.inSchema(part));
        }
      }
      Plan.Scan scan = new Plan.Scan(all.table(), samples);
      searches.add(new Plan.Nearest(scan, types, true, weighing.first()));
      if (measure.function() == Aggregate.Function.LINEAR_SPAN) {
        searches.add(new Plan.Nearest(scan, types, false, weighing.last()));
      }
    }
    return new Plan.Concatenate(
        types, searches.stream().<Supplier<Plan>>map(each -> () -> each).toList());
  }

  private Plan overRows(Node rows, Weighing weighing, Function<Projection, Plan> planning) {
    List<Expression> series = new ArrayList<>(first.inputs().subList(2, first.inputs().size()));
    // Rows that no table gave their time have one series in each group.
    if (series.isEmpty() && range.stored() == null) {
      group.keys().values().stream()
          .filter(key -> TimeGrain.of(List.of(key), time) == null)
          .forEach(series::add);
    }
    List<Column> columns = List.copyOf(Nodes.readBy(group));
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
    if (key.equals(time)) {
      return new Column(sources.size() + Weigher.TIME, key.type());
    }
    return key instanceof Column
        ? new Column(sources.indexOf(key), key.type())
        : key.mapChildren(child -> overWeighed(child, sources));
  }

  private static List<Aggregate> withInputs(
      Collection<Aggregate> aggregates, UnaryOperator<Expression> change) {
    return aggregates.stream()
        .map(each ->
            new Aggregate(each.function(), change.apply(requireNonNull(each.input())), null))
        .toList();
  }
}
