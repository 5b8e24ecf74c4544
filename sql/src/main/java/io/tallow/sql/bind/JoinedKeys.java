package io.tallow.sql.bind;

import io.tallow.model.expression.Expression;
import io.tallow.model.expression.Expression.Column;
import io.tallow.model.expression.Expression.Constant;
import io.tallow.sql.plan.Comparison;
import io.tallow.sql.plan.Expressions;
import io.tallow.sql.plan.Microseconds;
import io.tallow.sql.plan.Node;
import io.tallow.sql.plan.Nodes;
import io.tallow.sql.plan.Projection;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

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
  private final Set<Expression> exact = new HashSet<>();

  /** For each shared WITH query, its readings, each with the equalities on its columns. */
  private final Map<Integer, List<Map.Entry<Node.Shared, Map<Column, Comparison>>>> shared =
      new HashMap<>();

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
    return Nodes.mapExpressions(
        Nodes.upwards(query, keys::atStep),
        each -> keys.exact.contains(each) ? each.mapChildren(Microseconds::uncut) : each);
  }

  private void collect(Node step) {
    for (Expression condition :
        step instanceof Node.Join join ? join.conditions() : Nodes.conditionsOf(step)) {
      Comparison pair = Comparison.of(condition);
      if (pair != null && pair.isEquality()) {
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
      case Node.Group group ->
          isCut(varying(group.keys()), matched)
              ? new MicrosecondKeys(rule, group.input()).grouped(group.keys(), group.reductions())
              : node;
      case Node.Top top when top.partitionKeys() > 0 && isCut(top.partition(), matched) ->
          new Node.Top(
              top.input(),
              new MicrosecondKeys(rule, top.input()).order(top.order(), top.partitionKeys()),
              top.partitionKeys(),
              top.offset(),
              top.count());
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

  /** Looks a WITH query up as its readings in the body were. */
  private Node asRead(Node.Let let, Node body) {
    Projection definition = let.definition();
    for (var use : shared.getOrDefault(let.slot(), List.of())) {
      definition = lookedUp(definition, use.getKey().columns(), use.getValue());
    }
    shared.remove(let.slot());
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

  private static List<Column> varying(Map<Column, Expression> keys) {
    return keys.keySet().stream().filter(each -> !(keys.get(each) instanceof Constant)).toList();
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
      ofTimes.forEach(each -> each.bothWays().forEach(way -> exact.add(way.toExpression())));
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
