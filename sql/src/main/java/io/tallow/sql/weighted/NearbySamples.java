package io.tallow.sql.weighted;

import static java.util.Objects.requireNonNull;

import io.tallow.model.expression.Expression;
import io.tallow.model.expression.Expression.Column;
import io.tallow.model.expression.Expression.Constant;
import io.tallow.model.expression.Operation;
import io.tallow.model.expression.Timestamps;
import io.tallow.model.expression.ValueType;
import io.tallow.model.expression.Vector;
import io.tallow.model.scan.Aggregate;
import io.tallow.model.scan.ScanPlan;
import io.tallow.model.scan.Weighing;
import io.tallow.sql.api.Page;
import io.tallow.sql.plan.Comparison;
import io.tallow.sql.plan.Copies;
import io.tallow.sql.plan.Expressions;
import io.tallow.sql.plan.Node;
import io.tallow.sql.plan.Nodes;
import io.tallow.sql.plan.Plan;
import io.tallow.sql.plan.Planner;
import io.tallow.sql.plan.Projection;
import io.tallow.sql.plan.Reductions;
import io.tallow.sql.plan.ScanPlanner;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Spares the gateway most of a table's history when it weighs a range. It reads the rows in the
 * range, and for each series the nearest row on either side that may be a sample. If one of those
 * turns out to be none, it reads all samples after all.
 */
final class NearbySamples {
  /** Plans the weighing of some samples. */
  interface Over {
    Plan rows(Node samples, Function<Projection, Plan> planning);
  }

  /** Null just where an operand is. */
  private static final Set<Operation> STRICT =
      Set.of(
          Operation.ADD, Operation.SUBTRACT, Operation.MULTIPLY, Operation.DIVIDE, Operation.CAST);

  private final Planner planner;
  private final Node.Weigh step;
  private final List<Expression> range;

  /** The part of the input that reads and filters the time's table, if it can be cut short. */
  private final @Nullable Node stored;

  NearbySamples(Planner planner, Node.Weigh step) {
    this.planner = planner;
    this.step = step;
    range = step.range().stream().map(edge -> edge.on(step.time())).toList();
    stored = range.isEmpty() ? null : storedIn(step.input(), step);
  }

  /** Only through steps that treat each of the table's rows by itself. */
  private static @Nullable Node storedIn(Node node, Node.Weigh step) {
    Node.Table table = Nodes.tableOf(node);
    if (table != null) {
      return table.time().equals(step.time()) && step.series().equals(table.tags()) ? node : null;
    }
    if (node instanceof Node.Join join && join.kind() != Node.Kind.FULL) {
      Node left = storedIn(join.left(), step);
      return left == null && join.kind() == Node.Kind.INNER && !join.isDependent()
          ? storedIn(join.right(), step)
          : left;
    }
    return node instanceof Node.Filter || node instanceof Node.Compute
        ? storedIn(Nodes.inputs(node).getFirst(), step)
        : null;
  }

  /** The input's rows within the range. */
  Node inRange() {
    return stored == null ? Nodes.where(step.input(), range) : over(Nodes.where(stored, range));
  }

  /** The input, with other rows in the place of the table's. */
  private Node over(Node rows) {
    return Nodes.upwards(step.input(), node -> node.equals(stored) ? rows : node);
  }

  Plan plan(List<Aggregate> measures, Weighing weighing, Over weighed) {
    if (stored == null) {
      return weighed.rows(step.input(), planner::plan);
    }
    Node.Table table = table();
    List<Column> columns = key();
    Set<Column> fields = Nodes.referenced(step);
    fields.removeIf(Nodes.of(table).negate().or(columns::contains));
    columns.addAll(fields);
    List<Expression> all = List.copyOf(columns);
    var inRange = new Projection(Nodes.where(stored, range), all);
    UnaryOperator<Node> withRange =
        neighbours ->
            over(new Node.Union(columns, List.of(new Projection(neighbours, all), inRange)));
    Plan outline =
        weighed.rows(
            withRange.apply(new Node.Shared(planner.ids().slot(), columns)), planner::plan);
    return new Plan.Staged(
        search(measures, fields, Planner.typesOf(columns), weighing),
        outline.types(),
        rows -> {
          Node neighbours = new Node.Values(columns, rows);
          List<Node> ages = byAge(columns, rows, weighing);
          Node samples =
              ages.isEmpty()
                  ? withRange.apply(neighbours)
                  : overEach(Expressions.concat(ages, List.of(inRange.input())));
          Node joined = ages.isEmpty() ? over(neighbours) : overEach(ages);
          Node failures = rows.size() == 0 ? null : failuresAmong(neighbours, joined, measures);
          return failures == null
              ? weighed.rows(samples, planner::inStages)
              : new Plan.Staged(
                  planner.inStages(
                      new Projection(Node.Top.limit(failures, 1), List.of(Constant.TRUE))),
                  outline.types(),
                  failed ->
                      weighed.rows(failed.size() == 0 ? samples : step.input(), planner::inStages),
                  () -> outline);
        },
        () -> outline);
  }

  /**
   * A join reads its other side within the tags and times of its rows. So old neighbours are joined
   * apart, or one silent series would have every series' partners read back to its last row.
   *
   * @return no groups if the neighbours can be joined along with the range
   */
  private List<Node> byAge(List<Column> columns, Page rows, Weighing weighing) {
    long[] times = ((Vector.Longs) rows.column(columns.indexOf(table().time()))).values();
    Map<Integer, List<Integer>> groups = new TreeMap<>();
    for (int row = 0; row < rows.size(); row++) {
      groups.computeIfAbsent(ageOf(times[row], weighing), _ -> new ArrayList<>()).add(row);
    }
    return groups.keySet().stream().anyMatch(age -> Math.abs(age) > 1) && joinsByTime()
        ? groups.values().stream().map(each -> some(columns, rows, each)).toList()
        : List.of();
  }

  /** The input over each of some parts. Rewrites need the ids of each branch to be its own. */
  private Node overEach(List<Node> parts) {
    List<Column> read =
        Expressions.concat(key(), Nodes.readBy(step)).stream()
            .distinct()
            .filter(Nodes.of(step.input()))
            .toList();
    List<Projection> branches = new ArrayList<>();
    for (Node part : parts) {
      branches.add(Copies.of(new Projection(over(part), List.copyOf(read)), planner.ids()));
    }
    return new Node.Union(read, branches);
  }

  /**
   * One within an hour of the range, and one more for each eightfold of that. Negative after it.
   */
  private static int ageOf(long time, Weighing weighing) {
    boolean isBefore = time < weighing.first();
    double edge = (double) (isBefore ? weighing.first() : weighing.last());
    double hours = Math.abs((double) time - edge) / (double) Timestamps.HOUR;
    return (isBefore ? 1 : -1) * (hours < 1 ? 1 : 2 + Math.getExponent(hours) / 3);
  }

  /** Another weighing in the input cannot be copied. */
  private boolean joinsByTime() {
    Set<Column> read = Nodes.referenced(step.input());
    return !Nodes.any(step.input(), Node.Weigh.class::isInstance)
        && Nodes.any(
            step.input(),
            node ->
                node instanceof Node.Table other
                    && !other.equals(table())
                    && read.contains(other.time()));
  }

  private static Node some(List<Column> columns, Page rows, List<Integer> positions) {
    int[] taken = positions.stream().mapToInt(Integer::intValue).toArray();
    List<Vector> values = rows.columns().stream().map(each -> each.take(taken)).toList();
    return new Node.Values(columns, new Page(values, taken.length, true));
  }

  private Node.Table table() {
    return requireNonNull(Nodes.tableOf(requireNonNull(stored)));
  }

  private List<Column> key() {
    return Expressions.concat(table().tags(), List.of(table().time()));
  }

  private Plan search(
      List<Aggregate> measures, Set<Column> fields, List<ValueType> types, Weighing weighing) {
    Node.Table table = table();
    Plan.Scan all =
        (Plan.Scan)
            new ScanPlanner(table, Nodes.conditionsOf(requireNonNull(stored)))
                .allRows(new LinkedHashSet<>(fields))
                .plan();
    Map<ScanPlan, List<Aggregate>> seeking = new LinkedHashMap<>();
    for (Aggregate measure : measures) {
      ScanPlan candidates = all.scan();
      for (Expression part : partsOf(requireNonNull(measure.input()))) {
        candidates = isStored(part) ? candidates.wherePresent(table.inSchema(part)) : candidates;
      }
      seeking.computeIfAbsent(candidates, _ -> new ArrayList<>()).add(measure);
    }
    List<Plan> searches = new ArrayList<>();
    seeking.forEach((candidates, back) -> {
      Plan.Scan scan = new Plan.Scan(all.table(), candidates);
      searches.add(
          new Plan.Nearest(scan, types, true, weighing.first(), weighing.reach(back, true)));
      List<Aggregate> ahead = back.stream().filter(weighing::needsNextSample).toList();
      if (!ahead.isEmpty()) {
        searches.add(
            new Plan.Nearest(scan, types, false, weighing.last(), weighing.reach(ahead, false)));
      }
    });
    return new Plan.Concatenate(
        types, searches.stream().<Supplier<Plan>>map(each -> () -> each).toList());
  }

  private boolean isStored(Expression value) {
    return !Expressions.reads(value, Nodes.of(table()).negate());
  }

  private boolean variesInSeries(Column column) {
    return Nodes.provides(table(), column) && !table().isOfSeries(column);
  }

  /** Values that are all present just where this one is, split as far as the join requires. */
  private List<Expression> partsOf(Expression value) {
    if (value instanceof Constant constant && constant.hasValue()) {
      return List.of();
    }
    if (isStored(value) || !(value instanceof Expression.Call call)) {
      return List.of(value);
    }
    List<Expression> parts = new ArrayList<>();
    if (STRICT.contains(call.operation()) || Comparison.of(call) != null) {
      call.arguments().forEach(each -> parts.addAll(partsOf(each)));
    } else if (call.arguments().size() == 3
        && call.equals(Expressions.onlyIf(call.argument(0), call.argument(1)))) {
      Expressions.conjuncts(call.argument(0))
          .forEach(each -> parts.add(Expressions.onlyIf(each, Constant.TRUE)));
      parts.addAll(partsOf(call.argument(1)));
    } else {
      parts.add(value);
    }
    return parts;
  }

  /** The neighbours behind which a sample may lie further away, or null if there can be none. */
  private @Nullable Node failuresAmong(Node neighbours, Node joined, List<Aggregate> measures) {
    List<Expression> tests = new ArrayList<>();
    boolean joinsVary = Nodes.referenced(over(table())).stream().anyMatch(this::variesInSeries);
    for (Aggregate measure : measures) {
      Expression value = requireNonNull(measure.input());
      List<Expression> parts = partsOf(value);
      // A part that is the same for a whole series is present at all of its rows, or at none.
      if (parts.stream()
          .anyMatch(part ->
              !isStored(part) && (joinsVary || Expressions.reads(part, this::variesInSeries)))) {
        tests.add(
            parts.stream()
                .filter(this::isStored)
                .map(part -> Expressions.test(Operation.IS_NULL, part))
                .reduce(
                    Expressions.isPresent(value),
                    (one, other) -> Expressions.test(Operation.OR, one, other)));
      }
    }
    if (!joinsVary) {
      Expression isSound = Expressions.all(tests);
      return isSound == null
          ? null
          : Nodes.where(joined, List.of(Expressions.test(Operation.NOT, isSound)));
    }
    // A neighbour that the joins drop is in only the first of these branches.
    Column isSound = planner.ids().next(ValueType.BOOLEAN);
    Column isEverSound = planner.ids().next(ValueType.BOOLEAN);
    List<Column> key = planner.ids().like(key());
    Copies copies = new Copies(planner.ids(), List.of());
    Node both =
        new Node.Union(
            Expressions.concat(key, List.of(isSound)),
            List.of(
                new Projection(neighbours, Expressions.concat(key(), List.of(Constant.FALSE)))
                    .map(copies::of, copies::of),
                new Projection(
                    Nodes.where(joined, tests),
                    Expressions.concat(key(), List.of(Constant.TRUE)))));
    Node each =
        new Node.Group(
            both,
            Node.Group.distinct(both, key).keys(),
            Map.of(isEverSound, Reductions.of(Aggregate.Function.MAX, isSound)));
    return Nodes.where(each, List.of(Expressions.test(Operation.NOT, isEverSound)));
  }
}
