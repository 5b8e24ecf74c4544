package io.tallow.sql.weighted;

import static java.util.Objects.requireNonNull;

import io.tallow.model.expression.Expression;
import io.tallow.model.expression.Expression.Call;
import io.tallow.model.expression.Expression.Column;
import io.tallow.model.expression.Expression.Constant;
import io.tallow.model.expression.Operation;
import io.tallow.model.expression.ValueType;
import io.tallow.model.scan.Aggregate;
import io.tallow.model.scan.Frame;
import io.tallow.model.scan.Span;
import io.tallow.model.scan.WindowFunction;
import io.tallow.sql.plan.ColumnIds;
import io.tallow.sql.plan.Expressions;
import io.tallow.sql.plan.Node;
import io.tallow.sql.plan.Nodes;
import io.tallow.sql.plan.Projection;
import io.tallow.sql.plan.Reduction;
import io.tallow.sql.plan.Reductions;
import io.tallow.sql.plan.WindowCall;
import java.util.ArrayList;
import java.util.Collection;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Lets Prometheus's stale markers end a series. A marker is stored as a null in a table whose only
 * field is {@code value}. Where an aggregate's value is null and is computed from a marker, the
 * aggregate takes a sample of {@link Span#END}.
 *
 * <p>Other nulls are only missing samples. So each union and group on the way gains a column that
 * says which of its values come from a marker, unless all of its nulls do.
 *
 * @param times the aggregate's time and its sources. A table that gives none may lack a row.
 */
public record StaleMarkers(ColumnIds ids, Set<Column> times) {
  /** Null just where all of a group's inputs are. */
  private static final Set<Aggregate.Function> SKIP_NULLS =
      EnumSet.of(
          Aggregate.Function.SUM,
          Aggregate.Function.AVG,
          Aggregate.Function.MIN,
          Aggregate.Function.MAX);

  /** These can have a value though an operand is null. */
  private static final Set<Operation> CHOICES =
      EnumSet.of(Operation.COALESCE, Operation.GREATEST, Operation.LEAST);

  private static final Constant FILTER = Constant.of("FILTER");

  /** Stands for whether a marker's series has given a value, which its own row does not say. */
  private static final Expression UNCLEAR = Refusal.UNCLEAR_MARKERS.asTest();

  /**
   * Rows that show their markers.
   *
   * @param tests for each column that can come from a marker, the condition that it does
   */
  private record Marked(Node rows, Map<Column, Expression> tests) {
    Marked over(Node other) {
      return new Marked(other, tests);
    }

    boolean canMark(Expression value) {
      return Expressions.reads(value, tests::containsKey);
    }

    /**
     * The condition that a value comes from a marker.
     *
     * @param isMixed whether a group will mix the value with those of other series. A marker then
     *     counts only where a sample would, or {@code sum(value) FILTER (WHERE name = 'a')} would
     *     end with any series.
     */
    Expression testOf(Expression value, boolean isMixed) {
      if (!canMark(value) || isFilter(value)) {
        return Constant.FALSE;
      }
      if (value instanceof Column column) {
        return requireNonNull(tests.get(column));
      }
      if (hasOwnTest(value)) {
        return value.children().getLast();
      }
      if (value instanceof Call call && call.operation() == Operation.CASE) {
        Expression when = call.argument(0);
        if (call.arguments().size() == 3
            && !canMark(call.argument(2))
            && Expressions.conjuncts(when).stream().anyMatch(StaleMarkers::isFilter)) {
          return Expressions.test(
              Operation.CASE, when, testOf(call.argument(1), isMixed), Constant.FALSE);
        }
        if (isMixed) {
          return ofBranches(call.arguments());
        }
      }
      List<Expression> all = new ArrayList<>();
      all.add(any(Expressions.map(value.children(), each -> testOf(each, isMixed))));
      if (isMixed && value instanceof Call call && !CHOICES.contains(call.operation())) {
        call.arguments().stream()
            .filter(each -> !canMark(each) && !(each instanceof Constant))
            .forEach(each -> all.add(letsPass(call.operation(), each)));
      }
      return requireNonNull(Expressions.all(all));
    }

    private Expression ofBranches(List<Expression> parts) {
      Expression test = testOf(parts.getLast(), true);
      for (int i = parts.size() - 3; i >= 0; i -= 2) {
        Expression when = parts.get(i);
        Expression result = parts.get(i + 1);
        test = Expressions.test(Operation.CASE, when, testOf(result, true), test);
        if (canMark(when) && !isNothing(result)) {
          Expression ofWhen = testOf(when, true);
          boolean isUnclear =
              !canMark(result)
                  && !readsOthers(when)
                  && leavesSeriesOut(parts.subList(i + 2, parts.size()));
          test =
              isUnclear
                  ? Expressions.test(
                      Operation.CASE, test, Constant.TRUE, ofWhen, UNCLEAR, Constant.FALSE)
                  : any(List.of(ofWhen, test));
        }
      }
      return test;
    }

    /**
     * Such a series gives a value only by an earlier branch, and its marker cannot tell if it did.
     */
    private boolean leavesSeriesOut(List<Expression> branches) {
      return branches.stream().anyMatch(this::readsOthers)
          && branches.stream()
              .flatMap(each -> Expressions.parts(each).stream())
              .anyMatch(Marked::isNothing);
    }

    private boolean readsOthers(Expression value) {
      return Expressions.reads(value, column -> !tests.containsKey(column));
    }

    private static boolean isNothing(Expression value) {
      return value instanceof Constant constant && !constant.hasValue();
    }

    /** Whether an operand leaves the result to the others. */
    private static Expression letsPass(Operation operation, Expression operand) {
      return switch (operation) {
        case AND -> operand;
        case OR -> Expressions.test(Operation.NOT, Expressions.orElse(operand, Constant.FALSE));
        default -> Expressions.isPresent(operand);
      };
    }

    /** The same test as a rollup would store it, if the markers are just one column's nulls. */
    Expression asFlag(Expression test) {
      Column only = tests.size() == 1 ? tests.keySet().iterator().next() : null;
      return only != null
              && isNull(only).equals(tests.get(only))
              && Expressions.reads(test, only::equals)
              && !Expressions.contains(test, UNCLEAR)
          ? StoredMarkers.asFlag(test, only)
          : test;
    }

    Marked with(Map<Column, Expression> values, boolean isMixed) {
      Map<Column, Expression> more = new HashMap<>(tests);
      values.forEach((column, value) -> {
        if (canMark(value)) {
          more.put(column, testOf(value, isMixed));
        }
      });
      return new Marked(rows, more);
    }
  }

  /**
   * The condition of a FILTER over some rows. It drops a marker that fails it, as WHERE does, while
   * a CASE computes a marker from one. Both are bound alike, so each part that may read a marker
   * gets a label, which no statement can write.
   */
  public static Expression asFilter(Expression condition, Node rows, ColumnIds ids) {
    if (condition instanceof Call call && call.operation() == Operation.AND) {
      return call.mapChildren(each -> asFilter(each, rows, ids));
    }
    return mayRead(condition, rows, ids)
        ? Expressions.test(Operation.LABEL, condition, FILTER)
        : condition;
  }

  /** Labels a value with the condition that it is a marker, where its operands do not say. */
  static Expression withOwnTest(Expression value, Expression test) {
    return Call.of(Operation.LABEL, value.type(), value, test);
  }

  /** A value without the labels of this class, as a scan computes it and a rollup stores it. */
  public static Expression unlabelled(Expression value) {
    return isFilter(value) || hasOwnTest(value)
        ? unlabelled(value.children().getFirst())
        : value.mapChildren(StaleMarkers::unlabelled);
  }

  private static boolean hasOwnTest(Expression value) {
    return value instanceof Call call
        && call.operation() == Operation.LABEL
        && call.argument(1) instanceof Call;
  }

  private static boolean isFilter(Expression condition) {
    return condition instanceof Call call
        && call.operation() == Operation.LABEL
        && call.argument(1).equals(FILTER);
  }

  /** A shared WITH query does not show its tables yet, and a subquery is not joined yet. */
  private static boolean mayRead(Expression value, Node rows, ColumnIds ids) {
    if (!Nodes.any(rows, step -> !mayBeMarkers(step, ids).isEmpty())) {
      return false;
    }
    Set<Column> sources = Nodes.withSources(Expressions.columns(List.of(value)), rows);
    return Expressions.reads(value, Nodes.of(rows).negate())
        || Nodes.any(rows, step -> mayBeMarkers(step, ids).stream().anyMatch(sources::contains));
  }

  private static List<Column> mayBeMarkers(Node step, ColumnIds ids) {
    if (step instanceof Node.Shared use) {
      return use.columns().stream()
          .filter(each -> each.type().isNumber() || each.type() == ValueType.BOOLEAN)
          .toList();
    }
    return step instanceof Node.Table table ? ids.markersOf(table) : List.of();
  }

  /** The condition that a table's row is a marker to an aggregate. Null if the row does not say. */
  static @Nullable Expression testInGroup(Expression input, Node.Table table, Column value) {
    Expression test = new Marked(table, Map.of(value, isNull(value))).testOf(input, true);
    return Expressions.contains(test, UNCLEAR) ? null : test;
  }

  /** Takes a group or a window that has time-weighted aggregates. */
  static Node endingSeriesIn(Node written, ColumnIds ids) {
    Node step = written;
    List<Reduction.TimeWeighted> all =
        Nodes.timeWeightedAt(step).stream().filter(StaleMarkers::canEnd).toList();
    for (Expression time : all.stream().map(Reduction.TimeWeighted::time).distinct().toList()) {
      Node rows = Nodes.inputs(step).getFirst();
      Marked marked =
          new StaleMarkers(ids, Nodes.withSources(TimeTests.timesIn(time), rows))
              .mark(rows, all.stream().map(each -> each.inputs().getFirst()).toList(), false);
      step =
          Nodes.mapTimeWeighted(
              Nodes.mapInputs(step, _ -> marked.rows),
              each -> canEnd(each) && each.time().equals(time) ? ending(each, marked) : each);
    }
    return step;
  }

  /** A counter goes on counting while it is away. */
  private static boolean canEnd(Reduction.TimeWeighted aggregate) {
    return aggregate.mayEnd() && aggregate.span() != Aggregate.Function.COUNTER_SPAN;
  }

  private static Reduction.TimeWeighted ending(Reduction.TimeWeighted aggregate, Marked marked) {
    List<Expression> inputs = new ArrayList<>(aggregate.inputs());
    Expression value = inputs.getFirst();
    if (marked.canMark(value)) {
      Expression test = marked.testOf(value, false);
      Expression end = Constant.of(ValueType.DOUBLE, Span.END);
      inputs.set(
          0,
          Expressions.orElse(
              value, test.equals(isNull(value)) ? end : Expressions.onlyIf(test, end)));
    }
    return aggregate.withInputs(inputs);
  }

  /** Finds the tests of the columns that some values read. */
  private Marked mark(Node node, Collection<? extends Expression> values, boolean isMixed) {
    List<Column> wanted = Expressions.columns(values).stream().filter(Nodes.of(node)).toList();
    Marked none = new Marked(node, Map.of());
    if (wanted.isEmpty()) {
      return none;
    }
    return switch (node) {
      case Node.Table table -> ofTable(table);
      case Node.Values _, Node.Shared _, Node.Weigh _ -> none;
      case Node.Filter _, Node.Top _, Node.Expand _ -> below(node, wanted, isMixed);
      case Node.Window window -> ofWindow(window, wanted, isMixed);
      case Node.Compute compute -> {
        Map<Column, Expression> computed = among(compute.values(), wanted);
        yield below(node, Expressions.concat(wanted, computed.values()), isMixed)
            .with(computed, isMixed);
      }
      case Node.Let(int slot, var definition, var recursion, Node body) -> {
        Marked inner = mark(body, wanted, isMixed);
        yield inner.over(new Node.Let(slot, definition, recursion, inner.rows));
      }
      case Node.Join join -> ofJoin(join, wanted, isMixed);
      case Node.FillGaps fill -> ofGaps(fill, wanted, isMixed);
      case Node.Group group -> ofGroups(group, wanted, isMixed);
      case Node.Union union -> ofUnion(union, wanted, isMixed);
    };
  }

  private Marked below(Node step, Collection<? extends Expression> values, boolean isMixed) {
    Marked inner = mark(Nodes.inputs(step).getFirst(), values, isMixed);
    return inner.over(Nodes.mapInputs(step, _ -> inner.rows));
  }

  private Marked ofTable(Node.Table table) {
    Map<Column, Expression> tests = new HashMap<>();
    for (Column value : table.schema().hasTime() ? ids.markersOf(table) : List.<Column>of()) {
      Expression hasRow = Expressions.isPresent(table.time());
      Expression test = ids.markerTest(value);
      tests.put(
          value,
          times.contains(table.time())
              ? test
              : Expressions.test(Operation.CASE, hasRow, test, Constant.FALSE));
    }
    return new Marked(table, tests);
  }

  /** A result comes from a marker if it has no value, and a row that it takes has a marker. */
  private Marked ofWindow(Node.Window window, List<Column> wanted, boolean isMixed) {
    Map<Column, Expression> sources = new LinkedHashMap<>();
    among(window.calls(), wanted)
        .forEach((column, call) -> {
          if (call.reduction() != null
              ? passesMarkers(call.reduction())
              : call.kind().picksAValue() && !call.ignoreNulls()) {
            sources.put(column, call.inputs().getFirst());
          }
        });
    boolean mixes = isMixed || !sources.isEmpty();
    Marked inner = mark(window.input(), Expressions.concat(wanted, sources.values()), mixes);
    sources.values().removeIf(source -> !inner.canMark(source));
    Map<Column, WindowCall> calls = new LinkedHashMap<>(window.calls());
    Map<Column, Expression> tests = new HashMap<>(inner.tests);
    var earlier = new EarlierSamples(inner);
    sources.forEach((column, source) -> {
      WindowCall call = overTest(requireNonNull(calls.get(column)), earlier.testOf(source, mixes));
      Column hasMarker = ids.columnFor(call, ValueType.BOOLEAN, calls);
      tests.put(column, Expressions.test(Operation.AND, hasMarker, isNull(column)));
    });
    return new Marked(
        new Node.Window(earlier.rows, window.partition(), window.order(), calls), tests);
  }

  /** Whether a test holds in any of the rows that a call takes. */
  private static WindowCall overTest(WindowCall call, Expression test) {
    if (call.reduction() != null) {
      Reduction any = Reductions.of(Aggregate.Function.MAX, test);
      return new WindowCall(call.kind(), List.of(), false, any, call.frame());
    }
    List<Expression> arguments = new ArrayList<>(call.arguments());
    if (call.kind() == WindowFunction.Kind.LAG || call.kind() == WindowFunction.Kind.LEAD) {
      arguments.set(arguments.size() - 1, Constant.FALSE);
    }
    arguments.set(0, test);
    return new WindowCall(call.kind(), arguments, false, null, call.frame());
  }

  private static boolean passesMarkers(Reduction reduction) {
    return reduction instanceof Reduction.TimeWeighted weighted
        ? canEnd(weighted)
        : !reduction.inputs().isEmpty();
  }

  private Marked ofJoin(Node.Join join, List<Column> wanted, boolean isMixed) {
    // A subquery on the right may compute its values from the left row.
    Marked left = mark(join.left(), Nodes.withSources(Set.copyOf(wanted), join.right()), isMixed);
    Marked right = mark(join.right(), wanted, isMixed);
    Map<Column, Expression> tests = new HashMap<>(left.tests);
    for (Column column : wanted.stream().filter(Nodes.of(join.right())).toList()) {
      List<Expression> parts = new ArrayList<>(List.of(right.testOf(column, isMixed)));
      Nodes.withSources(Set.of(column), join.right())
          .forEach(source -> parts.add(left.testOf(source, isMixed)));
      if (!any(parts).equals(Constant.FALSE)) {
        tests.put(column, any(parts));
      }
    }
    return new Marked(join.with(left.rows, right.rows, join.conditions()), tests);
  }

  /** The nulls of an added row are no markers, so the tests are computed before it is added. */
  private Marked ofGaps(Node.FillGaps fill, List<Column> wanted, boolean isMixed) {
    Map<Column, Expression> filled = new LinkedHashMap<>();
    among(fill.filled(), wanted).forEach((column, each) -> filled.put(column, each.value()));
    Marked inner =
        mark(fill.input(), Expressions.concat(wanted, filled.values()), isMixed)
            .with(filled, isMixed);
    Map<Column, Expression> added = new LinkedHashMap<>();
    Map<Column, Expression> tests = new HashMap<>();
    for (Column column : wanted) {
      if (inner.canMark(column)) {
        tests.put(column, ids.columnFor(inner.testOf(column, isMixed), ValueType.BOOLEAN, added));
      }
    }
    return new Marked(Nodes.mapInputs(fill, _ -> Nodes.compute(inner.rows, added)), tests);
  }

  /** An aggregate comes from a marker if it has no value, and its group has a marker. */
  private Marked ofGroups(Node.Group group, List<Column> wanted, boolean isMixed) {
    Map<Column, Expression> sources = among(group.keys(), wanted);
    boolean mixes = isMixed;
    for (var each : among(group.reductions(), wanted).entrySet()) {
      if (passesMarkers(each.getValue())) {
        sources.put(each.getKey(), each.getValue().inputs().getFirst());
        mixes = true;
      }
    }
    Marked inner = mark(group.input(), sources.values(), mixes);
    sources.values().removeIf(source -> !inner.canMark(source));
    Map<Column, Reduction> reductions = new LinkedHashMap<>(group.reductions());
    Map<Column, Expression> tests = new HashMap<>();
    var earlier = new EarlierSamples(inner);
    for (var each : sources.entrySet()) {
      Column column = each.getKey();
      Expression test = earlier.testOf(each.getValue(), mixes);
      Reduction reduction = reductions.get(column);
      boolean keepsNulls =
          reduction == null
              || (reduction instanceof Reduction.Plain plain
                  && SKIP_NULLS.contains(plain.function()));
      if (keepsNulls && test.equals(isNull(each.getValue()))) {
        tests.put(column, isNull(column));
      } else {
        // As a key, the test would split groups.
        Expression flag = inner.asFlag(test);
        Expression hasMarker =
            flag.equals(Constant.FALSE)
                ? flag
                : ids.columnFor(
                    Reductions.of(Aggregate.Function.MAX, flag), ValueType.BOOLEAN, reductions);
        tests.put(
            column,
            reduction == null
                ? hasMarker
                : Expressions.test(Operation.AND, hasMarker, isNull(column)));
      }
    }
    return new Marked(group.with(earlier.rows, group.keys(), reductions), tests);
  }

  private Marked ofUnion(Node.Union union, List<Column> wanted, boolean isMixed) {
    List<Node> inputs = new ArrayList<>();
    Map<Column, List<Expression>> outputs = new LinkedHashMap<>();
    Map<Column, List<Expression>> ofBranches = new LinkedHashMap<>();
    for (Projection branch : union.branches()) {
      Map<Column, Expression> values = branch.named(union.columns());
      Marked inner = mark(branch.input(), among(values, wanted).values(), isMixed);
      var earlier = new EarlierSamples(inner);
      values.forEach((column, value) -> {
        outputs.computeIfAbsent(column, _ -> new ArrayList<>()).add(value);
        if (wanted.contains(column)) {
          ofBranches
              .computeIfAbsent(column, _ -> new ArrayList<>())
              .add(earlier.testOf(value, isMixed));
        }
      });
      inputs.add(earlier.rows);
    }
    Map<Column, Expression> tests = new HashMap<>();
    ofBranches.forEach((column, each) -> {
      if (each.equals(Expressions.map(requireNonNull(outputs.get(column)), StaleMarkers::isNull))) {
        tests.put(column, isNull(column));
      } else if (!each.stream().allMatch(Constant.FALSE::equals)) {
        tests.put(column, ids.columnFor(each, ValueType.BOOLEAN, outputs));
      }
    });
    return new Marked(Node.Union.of(inputs, outputs), tests);
  }

  /**
   * Settles {@link #UNCLEAR}: such a marker counts if its series has given a value since its marker
   * before. That takes a window over each whole series, so only these values pay for it.
   */
  private final class EarlierSamples {
    private final Marked marked;
    private Node rows;

    EarlierSamples(Marked marked) {
      this.marked = marked;
      rows = marked.rows;
    }

    Expression testOf(Expression value, boolean isMixed) {
      Expression test = marked.testOf(value, isMixed);
      if (!Expressions.contains(test, UNCLEAR)) {
        return test;
      }
      List<Column> own = times.stream().filter(Nodes.of(rows)).toList();
      if (own.size() != 1) {
        return test;
      }
      Projection series = new SeriesOfRows(ids).find(rows, own.getFirst(), List.of(), _ -> true);
      Constant none = Constant.nullOf(ValueType.BOOLEAN);
      Expression gives =
          Expressions.test(
              Operation.CASE,
              Expressions.isPresent(value),
              Constant.TRUE,
              settled(test, Constant.TRUE),
              Constant.FALSE,
              none);
      var latest =
          new WindowCall(
              WindowFunction.Kind.LAG,
              List.of(gives, Constant.of(ValueType.BIGINT, 1), none),
              true,
              null,
              Frame.ALL);
      Column hasGiven = ids.next(ValueType.BOOLEAN);
      rows =
          new Node.Window(
              series.input(),
              series.outputs(),
              Expressions.ascending(own),
              Map.of(hasGiven, latest));
      return settled(test, hasGiven);
    }

    private static Expression settled(Expression test, Expression answer) {
      return test.equals(UNCLEAR) ? answer : test.mapChildren(each -> settled(each, answer));
    }
  }

  private static <T> Map<Column, T> among(Map<Column, T> values, List<Column> wanted) {
    Map<Column, T> some = new LinkedHashMap<>(values);
    some.keySet().retainAll(wanted);
    return some;
  }

  private static Expression isNull(Expression value) {
    return Expressions.test(Operation.IS_NULL, value);
  }

  private static Expression any(List<Expression> tests) {
    List<Expression> some =
        tests.stream().filter(each -> !each.equals(Constant.FALSE)).distinct().toList();
    return some.size() > 1
        ? new Call(Operation.OR, some, ValueType.BOOLEAN)
        : some.stream().findFirst().orElse(Constant.FALSE);
  }
}
