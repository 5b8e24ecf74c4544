package io.tallow.sql.weighted;

import static java.util.Objects.requireNonNull;

import io.tallow.model.expression.Expression;
import io.tallow.model.expression.Expression.Column;
import io.tallow.model.expression.Expression.Constant;
import io.tallow.model.expression.Operation;
import io.tallow.model.scan.Aggregate;
import io.tallow.sql.plan.ColumnIds;
import io.tallow.sql.plan.Copies;
import io.tallow.sql.plan.Expressions;
import io.tallow.sql.plan.Node;
import io.tallow.sql.plan.Nodes;
import io.tallow.sql.plan.OuterJoins;
import io.tallow.sql.plan.Projection;
import io.tallow.sql.plan.Reduction;
import io.tallow.sql.plan.Reductions;
import io.tallow.sql.plan.TimeRange;
import io.tallow.sql.plan.WindowCall;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;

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
  private final SampleTests tests;
  private final WeighedRange range;
  private final Column bucket;
  private Node samples;

  private Weighings(ColumnIds ids, Node.Group group) {
    this.ids = ids;
    this.group = group;
    aggregates = Nodes.timeWeightedAt(group);
    time = aggregates.getFirst().time();
    tests = new SampleTests(group);
    range = new WeighedRange(ids, group.input(), time, tests);
    bucket = ids.next(time.type());
    samples = range.samples();
  }

  public static boolean isNeededAt(Node step) {
    return !Nodes.timeWeightedAt(step).isEmpty();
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
    return resolve(node, ids, false);
  }

  /** Refuses what {@link #resolve} would refuse at any time and in any zone. */
  public static void check(Node node, ColumnIds ids) {
    var _ = resolve(node, ids, true);
  }

  private static Node resolve(Node node, ColumnIds ids, boolean isDraft) {
    UnaryOperator<Node> weigh =
        plain -> {
          Node stored = new StoredInstants(ids).weighedIn(plain);
          return stored instanceof Node.Group group
              ? new Weighings(ids, group).weighed(isDraft)
              : StaleMarkers.endingSeriesIn(withSeries((Node.Window) stored, ids), ids);
        };
    Node step = isNeededAt(node) ? UncutComparisons.around(inPlainForm(node), ids, weigh) : node;
    return Nodes.mapInputs(step, input -> resolve(input, ids, isDraft));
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
            new SeriesOfRows(ids)
                .find(
                    rows,
                    weighted.time(),
                    window.partition(),
                    Expressions.columns(weighted.inputs())::contains);
        rows = series.input();
        Reduction apart =
            weighted.withInputs(Expressions.concat(weighted.inputs(), series.outputs()));
        each.setValue(new WindowCall(call.kind(), List.of(), false, apart, call.frame()));
      }
    }
    return new Node.Window(rows, window.partition(), window.order(), calls);
  }

  private Node weighed(boolean isDraft) {
    Set<Expression> spanning = tests.check(time, knownRange(isDraft), aggregates, isDraft);
    Map<Column, Expression> keys = keys();
    Projection series =
        new SeriesOfRows(ids)
            .find(
                Nodes.upwards(samples, step -> without(step, spanning)),
                time,
                keys.values().stream()
                    .filter(key -> !Expressions.reads(key, bucket::equals))
                    .toList(),
                column ->
                    aggregates.stream()
                        .allMatch(
                            each -> Expressions.reads(each.inputs().getFirst(), column::equals)));
    samples = series.input();
    if (!range.edges().isEmpty()
        && (range.hasOuterJoin() || Nodes.tableWithTime(samples, time) == null)) {
      samples = Nodes.where(samples, List.of(Expressions.isPresent(time)));
    }
    List<Node.Edge> edges = range.edges().stream().map(this::edgeOf).toList();
    List<Node.Edge> ends = ends();
    var ending =
        (Node.Group) StaleMarkers.endingSeriesIn(Nodes.mapInputs(group, _ -> samples), ids);
    var whole =
        new Node.Weigh(
            ending.input(), series.outputs(), edges, ends, bucket, keys, ending.reductions());
    if (range.isOnTop() || (whole.others().isEmpty() && !range.hasOuterJoin())) {
      return whole;
    }
    Node asWritten = new Node.Group(group.input(), group.keys(), whole.others());
    return beside(whole, (Node.Group) new Copies(ids, List.of()).overCopies(asWritten), ids);
  }

  /** Of a draft's range it matters only which ends it has. */
  private TimeRange knownRange(boolean isDraft) {
    return range.edges().stream()
        .filter(edge -> !Expressions.reads(edge.value(), _ -> true))
        .map(edge -> isDraft ? edge : Shift.solved(edge))
        .map(edge -> requireNonNull(TimeRange.statedBy(edge.on(time), time)))
        .reduce(TimeRange.ALL, TimeRange::intersect);
  }

  /** The keys, with the start of the bucket in the place of the time. */
  private Map<Column, Expression> keys() {
    Map<Column, Expression> equal = tests.equalTimes();
    Map<Column, Expression> keys =
        Nodes.mapValues(group.keys(), key -> overBucket(Expressions.replace(key, equal)));
    Expression.Bucket grain = new KeyGrain(bucket).of(keys.values());
    Refusal.UNCLEAR_KEY.throwIf(
        (grain != null && grain.width() == 1) || keys.values().stream().anyMatch(tests::readsTime));
    return keys;
  }

  private Expression overBucket(Expression key) {
    if (key.equals(time)) {
      return bucket;
    }
    // The aggregate has cast its time, as it does a date, and the key has not.
    if (time instanceof Expression.Call(Operation operation, var operands, _)
        && operation == Operation.CAST
        && key.equals(operands.getFirst())
        && key.type().isTimestamp()) {
      List<Expression> zone = operands.subList(1, operands.size());
      return new Expression.Call(operation, Expressions.concat(List.of(bucket), zone), key.type());
    }
    return key.mapChildren(this::overBucket);
  }

  private static Node without(Node step, Set<Expression> dropped) {
    UnaryOperator<List<Expression>> rest =
        all -> all.stream().filter(each -> !dropped.contains(each)).toList();
    if (step instanceof Node.Filter filter) {
      return Nodes.where(filter.input(), rest.apply(filter.conditions()));
    }
    return step instanceof Node.Join join
        ? join.with(join.left(), join.right(), rest.apply(join.conditions()))
        : step;
  }

  /** A last value must not hold past a time from which on a subquery hides the rows. */
  private List<Node.Edge> ends() {
    if (aggregates.stream().allMatch(each -> each.span() == Aggregate.Function.LINEAR_SPAN)) {
      return List.of();
    }
    Refusal.NO_END.throwIf(
        aggregates.stream()
                .anyMatch(
                    each -> each.span() == Aggregate.Function.HELD_SPAN && tests.mayRunOut(each))
            && range.innerEnds().isEmpty()
            && range.edges().stream().noneMatch(Node.Edge::isEnd));
    return range.innerEnds().stream().map(this::edgeOf).toList();
  }

  private Node.Edge edgeOf(Node.Edge edge) {
    return edge.with(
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
