package io.tallow.sql.bind;

import io.tallow.model.expression.Expression;
import io.tallow.model.expression.Expression.Column;
import io.tallow.model.expression.Expression.Constant;
import io.tallow.model.expression.Operation;
import io.tallow.sql.plan.Comparison;
import io.tallow.sql.plan.Copies;
import io.tallow.sql.plan.Expressions;
import io.tallow.sql.plan.Microseconds;
import io.tallow.sql.plan.Node;
import io.tallow.sql.plan.Nodes;
import io.tallow.sql.plan.Projection;
import io.tallow.sql.syntax.Errors;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Makes a join find one group for each row, in a query whose rows are stored. Such a query has
 * exact keys, so that it merges no events, but its joins match by the microsecond. So the groups
 * that a join looks up by all their keys get the {@link MicrosecondKeys} of any other query.
 *
 * <p>That would drop events from a join that picks rows of the groups' own table, as by {@code
 * USING (time, id)} with {@code min(id) AS id}. Such a join matches its times exactly instead.
 */
final class JoinedKeys {
  private final MicrosecondRule rule;
  private final Node query;

  /** Each in both directions. The conditions of an inner join may stand in any filter above it. */
  private final List<Comparison> equalities = new ArrayList<>();

  private final List<Node.Table> tables = new ArrayList<>();

  /** Each column that repeats another, after the one that it repeats. */
  private final List<Map.Entry<Column, Column>> repeated = new ArrayList<>();

  /** The equalities that are to match exactly. */
  private final Set<Comparison> exact = new HashSet<>();

  /** For each shared WITH query, its readings, each with the equalities on its columns. */
  private final Map<Integer, List<Map.Entry<Node.Shared, Map<Column, Comparison>>>> shared =
      new HashMap<>();

  /** Whether a shared WITH query is to be cut for a reading, which must not affect the others. */
  private boolean cutsShared;

  /** Whether one was cut for a reading that is to stay exact. */
  private boolean cutsTooMuch;

  private JoinedKeys(MicrosecondRule rule, Node query) {
    this.rule = rule;
    this.query = query;
    collect(query);
    Nodes.forEachSource(
        query,
        (column, value) -> {
          if (MicrosecondKeys.uncast(Microseconds.uncut(value)) instanceof Column source) {
            repeated.add(Map.entry(column, source));
          }
        });
  }

  static Node apply(MicrosecondRule rule, Node query) {
    if (!rule.ids().joinsMicroseconds()) {
      return query;
    }
    JoinedKeys keys = new JoinedKeys(rule, query);
    Node cut = keys.cut();
    if (keys.cutsShared) {
      keys = new JoinedKeys(rule, withOwnReadings(rule, query));
      cut = keys.cut();
    }
    if (keys.cutsTooMuch) {
      throw Errors.unsupported(
          "storing a join by time to the groups of a random or recursive WITH query that is also read exactly");
    }
    return cut;
  }

  private Node cut() {
    return Nodes.mapExpressions(Nodes.upwards(query, this::atStep), this::asMatched);
  }

  /** Only the random and recursive WITH queries stay shared. */
  private static Node withOwnReadings(MicrosecondRule rule, Node query) {
    return Nodes.upwards(
        Copies.unshared(query, rule.ids(), List.of()),
        step -> step instanceof Node.Let let ? Nodes.within(List.of(let), let.body()) : step);
  }

  /** Also of IS NOT DISTINCT FROM, which finds one group for a null too. */
  private static @Nullable Comparison equalityOf(Expression condition) {
    if (Expressions.operandOf(Operation.NOT, condition) instanceof Expression.Call either
        && either.operation() == Operation.COALESCE
        && either.argument(0) instanceof Expression.Call differ
        && differ.operation() == Operation.NOT_EQUAL) {
      return new Comparison(differ.argument(0), Operation.EQUAL, differ.argument(1));
    }
    Comparison pair = Comparison.of(condition);
    return pair != null && pair.isEquality() ? pair : null;
  }

  /** A condition as it is to match. */
  private Expression asMatched(Expression condition) {
    Comparison pair = equalityOf(condition);
    return pair != null && exact.contains(pair) ? uncut(condition, pair) : condition;
  }

  private static Expression uncut(Expression part, Comparison pair) {
    return part.equals(pair.left()) || part.equals(pair.right())
        ? Microseconds.uncut(part)
        : part.mapChildren(each -> uncut(each, pair));
  }

  private void collect(Node step) {
    for (Expression condition :
        step instanceof Node.Join join ? join.conditions() : Nodes.conditionsOf(step)) {
      Comparison pair = equalityOf(condition);
      if (pair != null) {
        equalities.addAll(pair.bothWays());
      }
    }
    if (step instanceof Node.Table table) {
      tables.add(table);
    }
    Nodes.inputs(step).forEach(this::collect);
  }

  private Node atStep(Node step) {
    if (step instanceof Node.Let let) {
      return asRead(let, let.body());
    }
    if (!(step instanceof Node.Join join)) {
      return step;
    }
    return switch (join.kind()) {
      case INNER, FULL -> lookingUp(lookingUp(join, Node.Side.RIGHT), Node.Side.LEFT);
      case LEFT, SINGLE -> lookingUp(join, Node.Side.RIGHT);
      // These repeat no row.
      case NEAREST, SEMI, ANTI, MARK -> join;
    };
  }

  private Node.Join lookingUp(Node.Join join, Node.Side side) {
    Node rows = join.side(side);
    Map<Column, Comparison> matched = new HashMap<>();
    for (Comparison each : equalities) {
      Set<Column> own = Expressions.columns(List.of(each.left()));
      boolean fixesColumn =
          each.left().type().isTimestamp()
              ? Microseconds.isCut(each.left()) && own.size() == 1
              : MicrosecondKeys.uncast(each.left()) instanceof Column;
      if (fixesColumn
          && !Expressions.reads(each.right(), Nodes.of(join.side(side.other())).negate())
          && Nodes.isMadeIn(rows, own.iterator().next())) {
        matched.put(own.iterator().next(), each);
      }
    }
    return join.with(side, lookedUp(rows, matched));
  }

  /** Follows the matched columns down to the step that makes one row of each key. */
  private Node lookedUp(Node node, Map<Column, Comparison> matched) {
    if (matched.keySet().stream().noneMatch(column -> column.type().isTimestamp())) {
      return node;
    }
    return switch (node) {
      case Node.Table _, Node.Values _, Node.Weigh _, Node.FillGaps _ -> node;
      case Node.Shared use -> {
        shared.computeIfAbsent(use.slot(), _ -> new ArrayList<>()).add(Map.entry(use, matched));
        yield node;
      }
      case Node.Group group when isCut(varying(group), onKeys(group, matched)) -> asInSelect(group);
      case Node.Top top when top.partitionKeys() > 0 && isCut(top.partition(), matched) ->
          asInSelect(top);
      case Node.Group _ -> node;
      case Node.Compute(Node input, var values) ->
          new Node.Compute(lookedUp(input, through(values, matched)), values);
      case Node.Union(var columns, var branches) ->
          new Node.Union(
              columns, branches.stream().map(each -> lookedUp(each, columns, matched)).toList());
      case Node.Let let -> asRead(let, lookedUp(let.body(), matched));
      case Node.Join join ->
          join.with(
              lookedUp(join.left(), matched), lookedUp(join.right(), matched), join.conditions());
      case Node.Filter _, Node.Top _, Node.Window _, Node.Expand _ ->
          Nodes.mapInputs(node, input -> lookedUp(input, matched));
    };
  }

  /** Groups by the microsecond must be made of such groups, or their values would be a mixture. */
  private Node asInSelect(Node step) {
    return withKeysCut(step).equals(step)
        ? step
        : Nodes.upwards(
            step,
            each -> {
              cutsShared |= each instanceof Node.Shared;
              for (Expression condition : Nodes.expressions(each)) {
                exact.remove(equalityOf(condition));
              }
              return Nodes.timeWeightedAt(each).isEmpty() ? withKeysCut(each) : each;
            });
  }

  private Node withKeysCut(Node step) {
    return switch (step) {
      case Node.Group(Node input, var keys, var reductions) ->
          new MicrosecondKeys(rule, input).grouped(keys, reductions);
      case Node.Top(Node input, var order, int keys, long offset, long count) ->
          new Node.Top(
              input, new MicrosecondKeys(rule, input).order(order, keys), keys, offset, count);
      case Node.Window(Node input, var partition, var order, var calls) ->
          new Node.Window(
              input, new MicrosecondKeys(rule, input).partition(partition), order, calls);
      default -> step;
    };
  }

  /** A condition below the groups, as in a LATERAL subquery, matches the key of its column. */
  private static Map<Column, Comparison> onKeys(Node.Group group, Map<Column, Comparison> matched) {
    Map<Column, Comparison> above = new HashMap<>(matched);
    above.keySet().removeIf(each -> !Nodes.provides(group, each) && Nodes.isMadeIn(group, each));
    group
        .keys()
        .forEach((key, value) -> {
          Comparison below = matched.get(MicrosecondKeys.uncast(value));
          if (below != null) {
            above.putIfAbsent(key, below);
          }
        });
    return above;
  }

  /** Looks a WITH query up as its readings in the body were. */
  private Node asRead(Node.Let let, Node body) {
    Projection definition = let.definition();
    Set<Node> cutFor = new HashSet<>();
    for (var use : shared.getOrDefault(let.slot(), List.of())) {
      List<Column> columns = use.getKey().columns();
      if (!lookedUp(let.definition(), columns, use.getValue()).equals(let.definition())) {
        definition = lookedUp(definition, columns, use.getValue());
        cutFor.add(use.getKey());
      }
    }
    shared.remove(let.slot());
    if (!cutFor.isEmpty()) {
      cutsShared = true;
      cutsTooMuch |=
          Nodes.any(
              body,
              step ->
                  step instanceof Node.Shared use
                      && use.slot() == let.slot()
                      && !cutFor.contains(use));
    }
    return new Node.Let(let.slot(), definition, let.recursion(), body);
  }

  private Projection lookedUp(Projection rows, List<Column> as, Map<Column, Comparison> matched) {
    return rows.over(lookedUp(rows.input(), through(rows.named(as), matched)));
  }

  private static Map<Column, Comparison> through(
      Map<Column, Expression> values, Map<Column, Comparison> matched) {
    Map<Column, Comparison> below = new HashMap<>();
    matched.forEach((column, equality) -> {
      if (MicrosecondKeys.uncast(values.getOrDefault(column, column)) instanceof Column source) {
        below.put(source, equality);
      }
    });
    return below;
  }

  private static List<Column> varying(Node.Group group) {
    Map<Column, Expression> keys = new HashMap<>(group.keys());
    keys.values().removeIf(each -> each instanceof Constant || GroupingSets.isSetOf(group, each));
    return List.copyOf(keys.keySet());
  }

  /** Whether these keys must go by the microsecond. Notes a join that must be exact instead. */
  private boolean isCut(Collection<? extends Expression> keys, Map<Column, Comparison> matched) {
    Set<Column> columns = Expressions.columns(keys);
    List<Column> times = columns.stream().filter(each -> each.type().isTimestamp()).toList();
    if (times.isEmpty() || !matched.keySet().containsAll(columns)) {
      return false;
    }
    boolean picksRows =
        matched.entrySet().stream()
            .anyMatch(each ->
                !columns.contains(each.getKey()) && !(each.getValue().right() instanceof Constant));
    List<Comparison> ofTimes = times.stream().map(matched::get).toList();
    if (picksRows
        && ofTimes.stream().allMatch(each -> stored(each.left()).equals(stored(each.right())))) {
      ofTimes.forEach(each -> exact.addAll(each.bothWays()));
      return false;
    }
    return !areOfOneSeries(columns);
  }

  /** Beside all of its table's tags a time stays exact, also behind a union. */
  private boolean areOfOneSeries(Set<Column> keys) {
    Set<Column> sources = new HashSet<>(keys);
    // A function of a tag may be the same for several series.
    for (var each : repeated.reversed()) {
      if (sources.contains(each.getKey())) {
        sources.add(each.getValue());
      }
    }
    List<Node.Table> read = tables.stream().filter(each -> sources.contains(each.time())).toList();
    return !read.isEmpty() && read.stream().allMatch(each -> sources.containsAll(each.tags()));
  }

  /** The stored columns that a value comes from, each as the ids of its table and of itself. */
  private Set<List<Long>> stored(Expression value) {
    Set<List<Long>> stored = new HashSet<>();
    for (Column column : Nodes.withSources(Expressions.columns(List.of(value)), query)) {
      for (Node.Table table : tables) {
        if (Nodes.provides(table, column)) {
          stored.add(List.of((long) table.schema().id(), (long) column.id() - table.firstId()));
        }
      }
    }
    return stored;
  }
}
