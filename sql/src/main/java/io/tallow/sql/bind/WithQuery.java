package io.tallow.sql.bind;

import io.tallow.model.expression.Expression;
import io.tallow.model.expression.Expression.Column;
import io.tallow.sql.plan.Node;
import io.tallow.sql.plan.Nodes;
import io.tallow.sql.plan.Projection;
import io.tallow.sql.syntax.Body;
import io.tallow.sql.syntax.Errors;
import io.tallow.sql.syntax.Name;
import io.tallow.sql.syntax.Query;
import io.tallow.sql.syntax.TableName;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A query that a WITH clause names. */
final class WithQuery {
  private final Query.With written;
  private final Scope scope;
  private final int slot;
  private Relation rows;
  private Node.@Nullable Recursion recursion;
  private boolean shared;
  private int uses;

  WithQuery(Scope scope, Query.With written) {
    this.scope = scope;
    this.written = written;
    this.slot = scope.ids().slot();
    if (!written.recursive()) {
      rows = bind(written.query());
      // A filtered table is read anew for each use, so that each can have its own filters.
      // That would draw random numbers anew, also those of an earlier query that this one names.
      shared =
          written.uses() > 1 && (Nodes.tableOf(rows.node()) == null || scope.context().draws() > 0);
      return;
    }
    Query query = written.query();
    if (!(query.body() instanceof Body.SetOperation union)
        || union.operator() != Body.SetOperator.UNION
        || !query.equals(new Query(List.of(), union, List.of(), null, false, null))) {
      throw Errors.unsupported("a recursive query other than \"start UNION [ALL] step\"");
    }
    rows = bind(Query.of(union.left()));
    shared = true;
    int earlierDraws = scope.context().draws();
    recursion = new Node.Recursion(step(union.right()), !union.all());
    if (scope.context().draws() > earlierDraws) {
      throw Errors.unsupported("random() in the step of a recursive query");
    }
  }

  private Relation bind(Query query) {
    return QueryBinder.bind(scope, query).as(new TableName(null, name()), written.columns());
  }

  private Projection step(Body body) {
    Relation step = QueryBinder.bind(scope.inner(this), Query.of(body));
    if (uses > 1) {
      throw Errors.syntax("recursive reference to " + name() + " must not appear more than once");
    }
    if (Nodes.any(step.node(), this::aggregatesItself)) {
      throw Errors.syntax("aggregates are not allowed over the recursive reference to " + name());
    }
    if (step.columns().size() != rows.columns().size()) {
      throw Errors.syntax("each UNION query must have the same number of columns");
    }
    Binder binder = new Clause(scope).binder("UNION");
    List<Expression> values = new ArrayList<>();
    for (Relation.Named column : step.columns()) {
      Expression start = rows.columns().get(values.size()).value();
      Expression next = binder.bindPreferring(column.syntax(), start.type(), Label.ofNames(start));
      values.add(binder.require(next, start.type(), "a recursive UNION"));
    }
    return new Projection(step.node(), values);
  }

  /** An aggregate has a row even over no rows, so the recursion would never end. */
  private boolean aggregatesItself(Node node) {
    return node instanceof Node.Group group
        && group.keys().isEmpty()
        && Nodes.any(group, each -> each instanceof Node.Shared earlier && earlier.slot() == slot);
  }

  Name name() {
    return written.name();
  }

  /** Its rows, for one place that names it. */
  Relation use() {
    uses++;
    if (!shared) {
      return uses == 1 ? rows : bind(written.query());
    }
    List<Expression> values = rows.values();
    List<Column> columns = scope.ids().like(values);
    List<Expression> shown = new ArrayList<>();
    for (Column column : columns) {
      Expression value = values.get(shown.size());
      shown.add(Label.carry(value, column));
    }
    if (!readsTable(rows.node()) && (recursion == null || !readsTable(recursion.step().input()))) {
      columns.forEach(scope.ids()::markSent);
    }
    return Relation.of(new Node.Shared(slot, columns), rows.names(), shown);
  }

  private boolean readsTable(Node tree) {
    return Nodes.any(
        tree,
        node ->
            node instanceof Node.Table
                || (node instanceof Node.Shared use
                    && !use.columns().stream().allMatch(scope.ids()::isSent)));
  }

  /** How its rows are made, if they are shared. Null while a recursive query is being bound. */
  Node.@Nullable Let asShared() {
    return shared && written.recursive() == (recursion != null)
        ? new Node.Let(slot, rows.projection(), recursion, Node.ONE_ROW)
        : null;
  }

  /** The step that makes its rows for a body which uses them. */
  Node around(Node body) {
    return shared && uses > 0 ? new Node.Let(slot, rows.projection(), recursion, body) : body;
  }
}
