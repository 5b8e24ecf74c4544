package io.tallow.sql.plan;

import io.tallow.model.expression.Expression;
import io.tallow.model.expression.Expression.Column;
import io.tallow.model.memory.Scratch;
import io.tallow.sql.api.Page;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Walks and rebuilds trees of {@link Node}s. */
public final class Nodes {
  /** What it costs to rebuild a step, and to look for a column in one, counted in values. */
  private static final int WORK_FOR_A_STEP = 500;

  private static final int WORK_FOR_A_LOOK = 25;

  private static final UnaryOperator<Expression> UNCHANGED = UnaryOperator.identity();

  private Nodes() {}

  /** The rows of a step at which all conditions hold. */
  public static Node where(Node input, List<Expression> conditions) {
    if (conditions.isEmpty()) {
      return input;
    }
    return input instanceof Node.Filter filter
        ? new Node.Filter(filter.input(), Expressions.concat(filter.conditions(), conditions))
        : new Node.Filter(input, conditions);
  }

  public static Node compute(Node input, Map<Column, Expression> values) {
    return values.isEmpty() ? input : new Node.Compute(input, values);
  }

  /** The rows, inside those of some WITH queries that they use. The outermost query comes first. */
  public static Node within(List<Node.Let> lets, Node rows) {
    Node body = rows;
    for (Node.Let let : lets.reversed()) {
      if (any(body, step -> step instanceof Node.Shared use && use.slot() == let.slot())) {
        body = new Node.Let(let.slot(), let.definition(), let.recursion(), body);
      }
    }
    return body;
  }

  /** The table, if the step does no more than read and filter one. */
  public static Node.@Nullable Table tableOf(Node node) {
    Node unfiltered = node instanceof Node.Filter filter ? filter.input() : node;
    return unfiltered instanceof Node.Table table ? table : null;
  }

  /** The table below a step whose time column this is, if there is one. */
  public static Node.@Nullable Table tableWithTime(Node node, Expression time) {
    if (node instanceof Node.Table table) {
      return table.time().equals(time) ? table : null;
    }
    return inputs(node).stream()
        .map(input -> tableWithTime(input, time))
        .filter(Objects::nonNull)
        .findFirst()
        .orElse(null);
  }

  public static List<Expression> conditionsOf(Node node) {
    return node instanceof Node.Filter filter ? filter.conditions() : List.of();
  }

  /** The time-weighted aggregates of a step as it was bound. */
  public static List<Reduction.TimeWeighted> timeWeightedAt(Node step) {
    Stream<?> all =
        switch (step) {
          case Node.Group group -> group.reductions().values().stream();
          case Node.Window window -> window.calls().values().stream().map(WindowCall::reduction);
          default -> null;
        };
    return all == null
        ? List.of()
        : all.filter(Reduction.TimeWeighted.class::isInstance)
            .map(Reduction.TimeWeighted.class::cast)
            .toList();
  }

  /** A group or a window, with each of those changed. */
  public static Node mapTimeWeighted(Node step, UnaryOperator<Reduction.TimeWeighted> change) {
    UnaryOperator<Reduction> any =
        each -> each instanceof Reduction.TimeWeighted weighted ? change.apply(weighted) : each;
    if (step instanceof Node.Window(Node input, var partition, var order, var calls)) {
      UnaryOperator<WindowCall> call =
          each ->
              each.reduction() instanceof Reduction.TimeWeighted weighted
                  ? new WindowCall(
                      each.kind(), List.of(), false, change.apply(weighted), each.frame())
                  : each;
      return new Node.Window(input, partition, order, mapValues(calls, call));
    }
    return step instanceof Node.Group(Node input, var keys, var reductions)
        ? new Node.Group(input, keys, mapValues(reductions, any))
        : step;
  }

  public static List<Node> inputs(Node node) {
    return switch (node) {
      case Node.Table _, Node.Values _, Node.Shared _ -> List.of();
      case Node.Filter filter -> List.of(filter.input());
      case Node.Compute compute -> List.of(compute.input());
      case Node.Grouped group -> List.of(group.input());
      case Node.Top top -> List.of(top.input());
      case Node.Window window -> List.of(window.input());
      case Node.Expand expand -> List.of(expand.input());
      case Node.FillGaps fill -> List.of(fill.input());
      case Node.Join join -> List.of(join.left(), join.right());
      case Node.Union union -> union.branches().stream().map(Projection::input).toList();
      case Node.Let let ->
          let.recursion() == null
              ? List.of(let.definition().input(), let.body())
              : List.of(let.definition().input(), let.recursion().step().input(), let.body());
    };
  }

  /** Whether the step, or any below it, passes a test. */
  public static boolean any(Node node, Predicate<Node> wanted) {
    if (wanted.test(node)) {
      return true;
    }
    for (Node input : inputs(node)) {
      if (any(input, wanted)) {
        return true;
      }
    }
    return false;
  }

  /** Whether a column is in the step's result. */
  public static boolean provides(Node node, Column column) {
    return switch (node) {
      case Node.Table table ->
          column.id() >= table.firstId()
              && column.id() < table.firstId() + table.schema().nextColumnId();
      case Node.Values values -> values.columns().contains(column);
      case Node.Shared shared -> shared.columns().contains(column);
      case Node.Union union -> union.columns().contains(column);
      case Node.Grouped group ->
          group.keys().containsKey(column) || group.reductions().containsKey(column);

      case Node.Filter filter -> provides(filter.input(), column);
      case Node.Top top -> provides(top.input(), column);
      case Node.Let let -> provides(let.body(), column);
      case Node.Compute compute ->
          compute.values().containsKey(column) || provides(compute.input(), column);
      case Node.Window window -> {
        Scratch.work(WORK_FOR_A_LOOK);
        yield window.calls().containsKey(column) || provides(window.input(), column);
      }
      case Node.FillGaps fill ->
          fill.filled().containsKey(column) || provides(fill.input(), column);
      case Node.Expand expand ->
          column.equals(expand.value())
              || column.equals(expand.ordinal())
              || provides(expand.input(), column);
      case Node.Join join -> {
        Scratch.work(WORK_FOR_A_LOOK);
        yield column.equals(join.mark())
            || (join.kind().showsRight() && provides(join.right(), column))
            || provides(join.left(), column);
      }
    };
  }

  /** Whether a column is in the result of any step of a tree. */
  public static boolean isMadeIn(Node tree, Column column) {
    return any(tree, step -> provides(step, column));
  }

  /** A test for the columns in a step's result. */
  public static Predicate<Column> of(Node node) {
    return column -> provides(node, column);
  }

  /**
   * Gives each column that a tree computes, with each value that it is made of. A column comes
   * after those that it reads.
   */
  public static void forEachSource(Node tree, BiConsumer<Column, Expression> action) {
    forEachSource(tree, new HashMap<>(), action);
  }

  /**
   * What a step's column is made of, each as one value over the rows that it is computed from. A
   * union has one for each branch, an aggregate has its first input, and a stored column has none.
   */
  public static List<Projection> definitionsOf(Node node, Column column) {
    if (node instanceof Node.Union(var columns, var branches)) {
      int position = columns.indexOf(column);
      return branches.stream()
          .filter(_ -> position >= 0)
          .map(each -> new Projection(each.input(), List.of(each.outputs().get(position))))
          .toList();
    }
    List<Projection> found = new ArrayList<>();
    forEachOwnSource(
        node,
        Map.of(),
        (each, value) -> {
          if (each.equals(column)) {
            found.add(new Projection(inputs(node).getFirst(), List.of(value)));
          }
        });
    return found.isEmpty() && !(node instanceof Node.Grouped)
        ? inputs(node).reversed().stream()
            .filter(input -> provides(input, column))
            .findFirst()
            .map(input -> definitionsOf(input, column))
            .orElse(List.of())
        : found;
  }

  /** Some columns, and all from which a tree computes them. */
  public static Set<Column> withSources(Set<Column> columns, Node tree) {
    List<Map.Entry<Column, Expression>> sources = new ArrayList<>();
    forEachSource(tree, (column, value) -> sources.add(Map.entry(column, value)));
    Set<Column> all = new HashSet<>(columns);
    for (var each : sources.reversed()) {
      if (all.contains(each.getKey())) {
        Expressions.addColumns(each.getValue(), all);
      }
    }
    return all;
  }

  private static void forEachSource(
      Node node, Map<Integer, Projection> shared, BiConsumer<Column, Expression> action) {
    if (node instanceof Node.Let let) {
      shared.put(let.slot(), let.definition());
    }
    inputs(node).forEach(input -> forEachSource(input, shared, action));
    forEachOwnSource(node, shared, action);
  }

  private static void forEachOwnSource(
      Node node, Map<Integer, Projection> shared, BiConsumer<Column, Expression> action) {
    BiConsumer<Column, List<Expression>> ofFirst =
        (column, inputs) -> inputs.stream().limit(1).forEach(each -> action.accept(column, each));
    switch (node) {
      case Node.Table _, Node.Values _, Node.Filter _, Node.Top _, Node.Let _, Node.Join _ -> {}
      case Node.Expand expand ->
          expressions(expand).forEach(each -> action.accept(expand.value(), each));
      case Node.Shared(int slot, var columns) -> {
        Projection definition = shared.get(slot);
        if (definition != null) {
          definition.named(columns).forEach(action);
        }
      }
      case Node.Compute compute -> compute.values().forEach(action);
      case Node.FillGaps fill ->
          fill.filled().forEach((column, each) -> action.accept(column, each.value()));
      case Node.Union union ->
          union.branches().forEach(each -> each.named(union.columns()).forEach(action));
      case Node.Grouped group -> {
        group.keys().forEach(action);
        group.reductions().forEach((column, each) -> ofFirst.accept(column, each.inputs()));
      }
      case Node.Window window ->
          window.calls().forEach((column, call) -> ofFirst.accept(column, call.inputs()));
    }
  }

  /** The step's own expressions. */
  public static List<Expression> expressions(Node node) {
    List<Expression> all = new ArrayList<>();
    var _ = map(node, input -> input, visitor(all::add));
    return all;
  }

  /** The columns that the step's own expressions read. */
  public static Set<Column> readBy(Node node) {
    return Expressions.columns(expressions(node));
  }

  /** The columns that are read anywhere in a tree. */
  public static Set<Column> referenced(Node node) {
    Set<Column> columns = new LinkedHashSet<>();
    var _ = mapExpressions(node, visitor(each -> Expressions.addColumns(each, columns)));
    return columns;
  }

  private static UnaryOperator<Expression> visitor(Consumer<Expression> action) {
    return expression -> {
      action.accept(expression);
      return expression;
    };
  }

  /** Changes every expression in a tree. */
  public static Node mapExpressions(Node node, UnaryOperator<Expression> change) {
    return map(node, input -> mapExpressions(input, change), change);
  }

  /** Changes every step of a tree, each after its inputs. */
  public static Node upwards(Node node, UnaryOperator<Node> change) {
    return change.apply(mapInputs(node, input -> upwards(input, change)));
  }

  /**
   * A join is rewritten for each statement, and each rewrite calls this for each step. So it copies
   * no expression.
   */
  public static Node mapInputs(Node node, UnaryOperator<Node> change) {
    return map(node, change, UNCHANGED);
  }

  @SuppressWarnings("ReferenceEquality") // There is only one.
  private static boolean keepsAll(UnaryOperator<Expression> change) {
    return change == UNCHANGED;
  }

  /** Puts rows in the place of each {@link Node.Shared} with a slot. */
  public static Node fill(Node node, int slot, Page rows) {
    return upwards(
        node,
        each ->
            each instanceof Node.Shared shared && shared.slot() == slot
                ? new Node.Values(shared.columns(), rows)
                : each);
  }

  /** The step with other inputs, and with its own expressions changed. */
  public static Node map(Node node, UnaryOperator<Node> inputs, UnaryOperator<Expression> change) {
    Scratch.work(WORK_FOR_A_STEP);
    boolean keeps = keepsAll(change);
    return switch (node) {
      case Node.Table _, Node.Values _, Node.Shared _ -> node;
      case Node.Filter filter ->
          new Node.Filter(
              inputs.apply(filter.input()),
              keeps ? filter.conditions() : Expressions.map(filter.conditions(), change));
      case Node.Compute compute ->
          new Node.Compute(
              inputs.apply(compute.input()),
              keeps ? compute.values() : mapValues(compute.values(), change));
      case Node.Group group ->
          new Node.Group(
              inputs.apply(group.input()),
              keeps ? group.keys() : mapValues(group.keys(), change),
              keeps
                  ? group.reductions()
                  : mapValues(group.reductions(), each -> Expressions.map(each, change)));
      case Node.Weigh weigh ->
          new Node.Weigh(
              inputs.apply(weigh.input()),
              Expressions.map(weigh.series(), change),
              weigh.range().stream().map(edge -> edge.map(change)).toList(),
              weigh.ends().stream().map(edge -> edge.map(change)).toList(),
              weigh.bucket(),
              mapValues(weigh.keys(), change),
              mapValues(weigh.reductions(), each -> Expressions.map(each, change)));
      case Node.Top top ->
          new Node.Top(
              inputs.apply(top.input()),
              keeps ? top.order() : Expressions.mapKeys(top.order(), change),
              top.partitionKeys(),
              top.offset(),
              top.count());
      case Node.Window window ->
          new Node.Window(
              inputs.apply(window.input()),
              Expressions.map(window.partition(), change),
              Expressions.mapKeys(window.order(), change),
              mapValues(window.calls(), call -> call.map(change)));
      case Node.Union union ->
          new Node.Union(
              union.columns(),
              union.branches().stream().map(branch -> branch.map(inputs, change)).toList());
      case Node.Expand expand ->
          new Node.Expand(
              inputs.apply(expand.input()),
              expand.series().map(change),
              expand.value(),
              expand.ordinal());
      case Node.FillGaps fill -> {
        // These columns cannot be replaced, but they are read.
        var _ = Expressions.map(Expressions.concat(fill.series(), List.of(fill.bucket())), change);
        yield new Node.FillGaps(
            inputs.apply(fill.input()),
            fill.range(),
            fill.bucket(),
            fill.series(),
            mapValues(
                fill.filled(), each -> new Node.Filled(each.fill(), change.apply(each.value()))));
      }
      case Node.Let(int slot, var definition, var recursion, Node body) ->
          new Node.Let(
              slot,
              definition.map(inputs, change),
              recursion == null
                  ? null
                  : new Node.Recursion(recursion.step().map(inputs, change), recursion.distinct()),
              inputs.apply(body));
      case Node.Join join ->
          new Node.Join(
              join.kind(),
              inputs.apply(join.left()),
              inputs.apply(join.right()),
              keeps ? join.conditions() : Expressions.map(join.conditions(), change),
              join.mark(),
              join.test() == null ? null : change.apply(join.test()),
              keeps ? join.order() : Expressions.mapKeys(join.order(), change),
              join.foundLarge());
    };
  }

  public static <T> Map<Column, T> mapValues(Map<Column, T> values, UnaryOperator<T> change) {
    Map<Column, T> changed = new LinkedHashMap<>();
    values.forEach((column, value) -> changed.put(column, change.apply(value)));
    return changed;
  }
}
