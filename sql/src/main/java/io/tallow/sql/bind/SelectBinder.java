package io.tallow.sql.bind;

import static java.util.Objects.requireNonNull;

import io.tallow.model.expression.Expression;
import io.tallow.model.expression.Expression.Column;
import io.tallow.model.expression.ValueType;
import io.tallow.model.scan.ScanPlan.RowOrder;
import io.tallow.sql.plan.Expressions;
import io.tallow.sql.plan.Node;
import io.tallow.sql.plan.Nodes;
import io.tallow.sql.syntax.Body;
import io.tallow.sql.syntax.Errors;
import io.tallow.sql.syntax.Name;
import io.tallow.sql.syntax.Query;
import io.tallow.sql.syntax.Syntax;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Binds one SELECT clause by clause, and joins the clauses in the order in which they take effect.
 */
final class SelectBinder {
  private final Scope scope;
  private final Body.Select written;
  private final Grouping grouping;
  private final Windows windows;
  private final SetFunctions setFunctions;
  private final RandomCalls randomCalls;
  private final Clause clause;
  private final Binder binder;
  private Node node;
  private List<Expression> conditions = List.of();

  /** Rewrites an expression over FROM as one over {@link #node}. */
  private UnaryOperator<Expression> over = expression -> expression;

  /** The scope's own relation is that of FROM. */
  SelectBinder(Scope scope, Body.Select written) {
    this.scope = scope;
    this.written = written;
    this.randomCalls = new RandomCalls(scope);
    this.grouping = new Grouping(scope, randomCalls);
    this.windows = new Windows(scope, written.windows());
    this.setFunctions = new SetFunctions(scope.ids());
    this.clause = new Clause(scope, windows, setFunctions).drawingFrom(randomCalls);
    this.binder = new Binder(clause, grouping, "SELECT");
    this.node = scope.relation().node();
  }

  Relation bind(Query query) {
    // PostgreSQL looks for a parameter's type in the outputs first.
    SelectList early = scope.context().infersParameters() ? bindOutputs() : null;
    bindWhere();
    return bindRest(query, early == null ? bindOutputs() : early);
  }

  private void bindWhere() {
    scope.context().countStep();
    if (written.where() != null) {
      Clause where = new Clause(scope).drawingFrom(randomCalls);
      conditions = Conditions.bind(where, written.where());
      node = Nodes.where(where.subqueries().attach(node, conditions), conditions);
    }
  }

  private SelectList bindOutputs() {
    return new SelectList(binder, scope, written.items());
  }

  private Relation bindRest(Query query, SelectList select) {
    select.keepApart(written.groupingSets());
    Expression having =
        written.having() == null
            ? null
            : binder.bind(written.having(), ValueType.BOOLEAN, "HAVING");
    List<RowOrder> named = query.orderBy().stream().map(select::sortKey).toList();
    for (List<Syntax> set : written.groupingSets()) {
      List<Expression> keys = set.stream().map(select::groupKey).toList();
      grouping.addSet(keys);
      for (int i = 0; i < keys.size() && grouping.asksForSets(); i++) {
        grouping.noteHidden(select.inputsNamedLike(set.get(i)), keys.get(i));
      }
    }
    List<RowOrder> order =
        IntStream.range(0, named.size())
            .mapToObj(i -> inExactCase(select, query.orderBy().get(i), named.get(i)))
            .toList();
    List<Expression> distinctOn =
        written.distinctOn().stream()
            .map(key -> new Query.Order(key, false, false))
            .map(key -> inExactCase(select, key, select.sortKey(key)).key())
            .toList();
    if (written.distinct() && !select.values().containsAll(Expressions.keys(order))) {
      throw Errors.syntax("for SELECT DISTINCT, ORDER BY expressions must appear in select list");
    }

    if (randomCalls.isUsed() && setFunctions.isUsed()) {
      throw Errors.unsupported("random() beside a function that gives rows (move that to FROM)");
    }
    node = randomCalls.addTo(node);
    List<Expression> sorted = Expressions.concat(Expressions.keys(order), distinctOn);
    if (grouping.isUsed() || having != null) {
      List<Expression> read = Expressions.concat(select.values(), sorted);
      addDependentKeys(having == null ? read : Expressions.concat(read, List.of(having)));
      group(having);
    }
    node = windows.addTo(node, this::prepared, over);
    node = setFunctions.addTo(node, this::prepared, over);
    node = prepared(node, Expressions.concat(select.values(), sorted));
    if (written.distinct()) {
      distinct(select.values());
    }
    Ordering ordering = new Ordering(scope, query, Expressions.mapKeys(order, over));
    return select.over(ordering.apply(node, Expressions.map(distinctOn, over)), over);
  }

  /** An output in another case gives way to an input, if the rows can be sorted by that. */
  private RowOrder inExactCase(SelectList select, Query.Order key, RowOrder named) {
    Expression input = select.exactInput(key.value());
    if (input == null
        || input.equals(named.key())
        || (grouping.isUsed() && !grouping.hasKey(input))
        || (written.distinct() && !select.values().contains(input))) {
      return named;
    }
    Name name = ((Syntax.ColumnName) key.value()).column();
    scope.context().noteResolved(name, name.text());
    return new RowOrder(input, named.descending(), named.nullsFirst());
  }

  /** The rows with the subqueries that some expressions over FROM need. */
  private Node prepared(Node rows, List<Expression> expressions) {
    return clause.subqueries().attach(rows, Expressions.map(expressions, over), over);
  }

  private void addDependentKeys(List<Expression> read) {
    Set<Column> seen = new HashSet<>();
    for (Expression each : read) {
      grouping.addDependentKeys(
          each,
          column ->
              seen.add(column)
                  ? Expressions.concat(windows.readFor(column), clause.subqueries().readFor(column))
                  : List.of());
    }
  }

  private void group(@Nullable Expression having) {
    List<Expression> early = grouping.inputs();
    for (Column column :
        clause
            .subqueries()
            .readBy(having == null ? early : Expressions.concat(early, List.of(having)))) {
      if (windows.defines(column)) {
        throw Errors.windowing(
            "window functions are not allowed in aggregates, GROUP BY or HAVING");
      }
      if (setFunctions.defines(column)) {
        throw Errors.unsupported("a function that gives rows in an aggregate, GROUP BY or HAVING");
      }
    }
    node = grouping.plan(prepared(node, early), conditions, clause.subqueries());
    over = grouping::over;
    node = grouping.filled(prepared(node, grouping.filledValues()));
    if (having != null) {
      node =
          Nodes.where(prepared(node, List.of(having)), Expressions.conjuncts(over.apply(having)));
    }
  }

  private void distinct(List<Expression> values) {
    Map<Expression, Column> columns = new HashMap<>();
    Map<Column, Expression> keys = new LinkedHashMap<>();
    for (Expression value : values) {
      Column key = columns.computeIfAbsent(value, _ -> scope.ids().next(value.type()));
      keys.put(key, over.apply(value));
    }
    node = new MicrosecondKeys(scope, node).grouped(keys, Map.of());
    over = value -> requireNonNull(columns.get(value));
  }
}
