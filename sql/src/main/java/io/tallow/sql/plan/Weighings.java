package io.tallow.sql.plan;

import io.tallow.model.expression.Expression;
import io.tallow.model.expression.Expression.Column;
import io.tallow.model.expression.Expression.Constant;
import io.tallow.model.expression.Operation;
import io.tallow.model.expression.TimeGrain;
import io.tallow.model.scan.Aggregate;
import io.tallow.sql.plan.WeighedRange.Bound;
import io.tallow.sql.plan.WeighedRange.Depth;
import io.tallow.sql.syntax.Errors;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Fixes what time-weighted aggregates mean: their series, their range and their buckets. It is the
 * last step of binding, and comes after a template has been given its literals.
 *
 * <p>Each group with such aggregates becomes a {@link Node.Weigh}, whose input is an ordinary
 * relation of all samples. So a rewrite that keeps each step's rows cannot change their values.
 */
public final class Weighings {
  private final ColumnIds ids;
  private final Node.Group group;
  private final List<Reduction.TimeWeighted> aggregates;
  private final Expression time;
  private final WeighedRange range;
  private final Column bucket;
  private Node samples;

  private Weighings(ColumnIds ids, Node.Group group) {
    this.ids = ids;
    this.group = group;
    aggregates = aggregatesOf(group);
    time = aggregates.getFirst().time();
    if (aggregates.stream().anyMatch(each -> !each.time().equals(time))) {
      throw Errors.unsupported("time-weighted aggregates over different times in one SELECT");
    }
    range =
        WeighedRange.of(
            group.input(),
            time,
            aggregates.stream().flatMap(each -> each.inputs().stream()).toList(),
            Nodes.readBy(group));
    bucket = ids.next(time.type());
    samples = group.input();
  }

  private static List<Reduction.TimeWeighted> aggregatesOf(Node step) {
    Stream<?> all =
        step instanceof Node.Group group
            ? group.reductions().values().stream()
            : step instanceof Node.Window window
                ? window.calls().values().stream().map(WindowCall::reduction)
                : Stream.empty();
    return all.filter(Reduction.TimeWeighted.class::isInstance)
        .map(Reduction.TimeWeighted.class::cast)
        .toList();
  }

  public static boolean isNeededAt(Node step) {
    return (step instanceof Node.Group || step instanceof Node.Window)
        && !aggregatesOf(step).isEmpty();
  }

  /** Gives each aggregate an input of its own, in which no WITH query is shared with others. */
  public static Node withOwnInputs(Node query, ColumnIds ids) {
    return withOwnInputs(query, ids, List.of());
  }

  private static Node withOwnInputs(Node node, ColumnIds ids, List<Node.Let> around) {
    if (node instanceof Node.Group && isNeededAt(node)) {
      node = new Copies(ids, around).overCopies(node);
    } else if (isNeededAt(node)) {
      node = Copies.unshared(node, ids, around);
    }
    if (!(node instanceof Node.Let let)) {
      return Nodes.mapInputs(node, input -> withOwnInputs(input, ids, around));
    }
    List<Node.Let> inner = Expressions.concat(around, List.of(let));
    var changed = (Node.Let) Nodes.mapInputs(let, input -> withOwnInputs(input, ids, inner));
    return Nodes.within(List.of(changed), changed.body());
  }

  /** Takes a tree from {@link #withOwnInputs}, with its computed columns written out. */
  public static Node resolve(Node node, ColumnIds ids) {
    Node step = node;
    if (isNeededAt(node)) {
      step =
          node instanceof Node.Group group
              ? new Weighings(ids, (Node.Group) inPlainForm(group)).weighed()
              : withSeries((Node.Window) inPlainForm(node), ids);
    }
    return Nodes.mapInputs(step, input -> resolve(input, ids));
  }

  /** Leaves fewer spellings of the same rows: no needless outer join, and no union of unions. */
  private static Node inPlainForm(Node node) {
    return Nodes.upwards(OuterJoins.simplified(node, List.of()), Weighings::flattened);
  }

  private static Node flattened(Node step) {
    if (!(step instanceof Node.Union union)) {
      return step;
    }
    List<Projection> branches = new ArrayList<>();
    for (Projection branch : union.branches()) {
      if (branch.input() instanceof Node.Union(var columns, var inner)) {
        for (Projection part : inner) {
          Map<Column, Expression> values = part.named(columns);
          branches.add(branch.map(_ -> part.input(), each -> Expressions.replace(each, values)));
        }
      } else {
        branches.add(branch);
      }
    }
    return new Node.Union(union.columns(), branches);
  }

  private static Node withSeries(Node.Window window, ColumnIds ids) {
    Node rows = window.input();
    Map<Column, WindowCall> calls = new LinkedHashMap<>(window.calls());
    for (var each : calls.entrySet()) {
      WindowCall call = each.getValue();
      if (call.reduction() instanceof Reduction.TimeWeighted weighted) {
        Projection series =
            new SeriesOfRows(ids, Set.of())
                .find(
                    rows,
                    weighted.time(),
                    window.partition(),
                    Expressions.columns(weighted.inputs()));
        rows = series.input();
        Reduction apart =
            weighted.withInputs(Expressions.concat(weighted.inputs(), series.outputs()));
        each.setValue(new WindowCall(call.kind(), List.of(), false, apart, call.frame()));
      }
    }
    return new Node.Window(rows, window.partition(), window.order(), calls);
  }

  private Node weighed() {
    Map<Column, Expression> keys = Nodes.mapValues(group.keys(), this::overBucket);
    Expression.Bucket grain = TimeGrain.of(keys.values(), bucket);
    if ((grain != null && grain.width() == 1)
        || keys.values().stream().anyMatch(range::readsTime)) {
      throw Errors.unsupported(
          "a time-weighted aggregate that is grouped by time, other than with time_bucket, date_bin, date_trunc, extract or a date of its own time,");
    }
    List<Bound> bounds =
        range.bounds().stream().filter(each -> each.depth() != Depth.GROUPED).toList();
    Projection series =
        new SeriesOfRows(ids, range.ofUnionsInParts())
            .find(
                without(
                    Nodes.upwards(group.input(), step -> withoutOwn(step, range.repeated())),
                    bounds.stream().map(Bound::condition).collect(Collectors.toSet())),
                time,
                keys.values().stream()
                    .filter(key -> !Expressions.reads(key, bucket::equals))
                    .toList(),
                Expressions.columns(
                    aggregates.stream().map(each -> each.inputs().getFirst()).toList()));
    samples = series.input();
    if (!bounds.isEmpty() && (range.hasOuterJoin() || Nodes.tableWithTime(samples, time) == null)) {
      samples = Nodes.where(samples, List.of(Expressions.isPresent(time)));
    }
    List<Node.Edge> edges = bounds.stream().map(this::edgeOf).toList();
    List<Node.Edge> ends = ends();
    Map<Column, Reduction> reductions =
        Nodes.mapValues(
            group.reductions(),
            each -> each instanceof Reduction.TimeWeighted weighted ? checked(weighted) : each);
    var whole = new Node.Weigh(samples, series.outputs(), edges, ends, bucket, keys, reductions);
    if (bounds.stream()
        .allMatch(
            each -> each.depth() == Depth.OPEN && each.condition().children().contains(time))) {
      return whole;
    }
    // The range on top of the samples would not give the rows as they were written.
    return whole.others().isEmpty() && !range.hasOuterJoin()
        ? whole
        : beside(
            whole,
            (Node.Group)
                new Copies(ids, List.of())
                    .overCopies(new Node.Group(group.input(), group.keys(), whole.others())),
            ids);
  }

  private Expression overBucket(Expression key) {
    if (key.equals(time)) {
      return bucket;
    }
    Expression alias = range.aliasOf(key);
    return alias != null && !Expressions.contains(withoutTime(alias), key)
        ? overBucket(alias)
        : key.mapChildren(this::overBucket);
  }

  private Expression withoutTime(Expression value) {
    return value.equals(time) ? bucket : value.mapChildren(this::withoutTime);
  }

  /** Drops conditions, but not below a step whose result more rows would change. */
  private static Node without(Node node, Set<Expression> dropped) {
    if (node instanceof Node.Group
        || node instanceof Node.Window
        || (node instanceof Node.Top top && !top.keepsAll())) {
      return node;
    }
    if (node instanceof Node.Join join && join.kind().keepsLeftAsItIs()) {
      return join.with(Node.Side.LEFT, without(join.left(), dropped));
    }
    return withoutOwn(Nodes.mapInputs(node, input -> without(input, dropped)), dropped);
  }

  private static Node withoutOwn(Node step, Set<Expression> dropped) {
    UnaryOperator<List<Expression>> rest =
        all -> all.stream().filter(each -> !dropped.contains(each)).toList();
    if (step instanceof Node.Filter filter) {
      return Nodes.where(filter.input(), rest.apply(filter.conditions()));
    }
    return step instanceof Node.Join join
        ? join.with(join.left(), join.right(), rest.apply(join.conditions()))
        : step;
  }

  private static boolean holds(Reduction.TimeWeighted aggregate) {
    return aggregate.span() == Aggregate.Function.HELD_SPAN;
  }

  /** Only the rows can tell whether a joined row ends a series while its last value holds. */
  private Reduction checked(Reduction.TimeWeighted aggregate) {
    List<Expression> inputs = Expressions.map(aggregate.inputs(), range::withoutRepeats);
    Expression lasts = range.lastsToTheEnd();
    if (lasts != null && holds(aggregate)) {
      Expression value = inputs.getFirst();
      Expression refusal = Expressions.failing(WeighedRange.unclearRange());
      Expression typed = Expression.Call.of(Operation.CAST, value.type(), refusal);
      inputs.set(0, Expression.Call.of(Operation.CASE, value.type(), lasts, value, typed));
    }
    return aggregate.withInputs(inputs);
  }

  /** A last value must not hold past a time from which on a subquery hides the rows. */
  private List<Node.Edge> ends() {
    if (aggregates.stream().noneMatch(Weighings::holds)) {
      return List.of();
    }
    if (range.endsUnevenly()) {
      throw UnionRange.unevenBranches();
    }
    List<Bound> all = range.bounds().stream().filter(each -> each.edge().isEnd()).toList();
    List<Bound> known =
        all.stream()
            .filter(each ->
                each.depth() != Depth.GROUPED
                    || !Expressions.reads(each.edge().value(), this::varies))
            .toList();
    if (range.endsEarly() || (known.isEmpty() && (range.hidesRows() || !all.isEmpty()))) {
      throw Errors.unsupported(
          "a time-weighted aggregate whose range has no plain end (compare the aggregate's own time with it, as in time < end)");
    }
    return known.stream().filter(each -> each.depth() == Depth.GROUPED).map(this::edgeOf).toList();
  }

  private boolean varies(Column column) {
    return WeighedRange.isMadeIn(group.input(), column) && range.scalarWith(column) == null;
  }

  private Node.Edge edgeOf(Bound bound) {
    Node.Edge edge = bound.edge();
    return new Node.Edge(
        edge.operation(),
        aboveSamples(edge.value()),
        ids.mayBeWidened(edge.operation(), edge.value()));
  }

  /** Joins the subqueries of a bound to the samples, where the aggregate can see their values. */
  private Expression aboveSamples(Expression bound) {
    Map<Column, Expression> copied = new HashMap<>();
    for (Column column : Expressions.columns(List.of(bound))) {
      Node subquery = range.scalarWith(column);
      if (subquery != null) {
        Copies copies = new Copies(ids, List.of());
        samples = Node.Join.of(Node.Kind.SINGLE, samples, copies.of(subquery), List.of());
        copied.put(column, copies.of(column));
      }
    }
    return Expressions.replace(bound, copied);
  }

  /**
   * Merges a step's time-weighted aggregates with its others, which see only the rows in the range.
   */
  static Node beside(Node.Weigh step, Node.Group others, ColumnIds ids) {
    List<Column> results = Expressions.concat(step.keys().keySet(), step.reductions().keySet());
    List<Column> columns = ids.like(results);
    Map<Column, Expression> keys = new LinkedHashMap<>();
    step.keys().keySet().forEach(key -> keys.put(key, columns.get(keys.size())));
    Map<Column, Reduction> merged = new LinkedHashMap<>();
    Map<Column, Expression> values = new LinkedHashMap<>();
    boolean fillsGaps = step.first().fillsGaps();
    step.reductions()
        .forEach((column, reduction) -> {
          Column either = ids.next(column.type());
          merged.put(
              either,
              Reductions.of(Aggregate.Function.MAX, columns.get(keys.size() + merged.size())));
          values.put(column, fillsGaps ? either : Reductions.orOfNoRows(reduction, either));
        });
    Node both =
        new Node.Union(
            columns,
            List.of(branch(step.withoutOthers(), results, ids), branch(others, results, ids)));
    return new Node.Compute(new Node.Group(both, keys, merged), values);
  }

  /** The groups under new ids, with a null for each of the results that they lack. */
  private static Projection branch(Node.Grouped groups, List<Column> results, ColumnIds ids) {
    Copies copies = new Copies(ids, List.of());
    return new Projection(
        groups.with(groups.input(), copies.fresh(groups.keys()), copies.fresh(groups.reductions())),
        results.stream()
            .map(each ->
                Nodes.provides(groups, each) ? copies.of(each) : Constant.nullOf(each.type()))
            .toList());
  }
}
