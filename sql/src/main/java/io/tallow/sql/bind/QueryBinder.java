package io.tallow.sql.bind;

import io.tallow.model.expression.Expression;
import io.tallow.model.expression.ValueType;
import io.tallow.sql.catalog.Tables;
import io.tallow.sql.plan.ColumnIds;
import io.tallow.sql.plan.Expressions;
import io.tallow.sql.plan.Nodes;
import io.tallow.sql.syntax.Body;
import io.tallow.sql.syntax.Errors;
import io.tallow.sql.syntax.Query;
import io.tallow.sql.syntax.Syntax;
import java.util.ArrayList;
import java.util.List;

/** Binds a query: its WITH clause, and whichever kind of body it has. */
public final class QueryBinder {
  private QueryBinder() {}

  public static Relation bind(Context context, Tables tables, ColumnIds ids, Query query) {
    Scope scope = new Scope(context, tables, ids, null, Relation.oneRow(), null);
    if (context.traits().readsMicroseconds()) {
      ids.noteWidenedTimes();
    }
    Relation rows = context.settled(() -> withoutLabels(scope, bind(scope, query)));
    ids.noteExactEnds(context.exactEnds());
    LaterRows.noteTotals(context, rows.node());
    return rows;
  }

  private static Relation withoutLabels(Scope scope, Relation rows) {
    if (rows.columns().stream().allMatch(column -> Label.of(column.value()) == null)) {
      return rows;
    }
    Binder binder = new Clause(scope).binder("SELECT");
    return rows.shownBy(value -> shown(binder, value));
  }

  private static Expression shown(Binder binder, Expression value) {
    boolean areNames =
        Label.of(value) == Label.IDENTIFIERS
            || (value.type().isArray() && Label.ofElements(List.of(value)) != null);
    return Label.of(value) == null
        ? value
        : binder.convert(value, areNames ? ValueType.TEXT_ARRAY : ValueType.TEXT);
  }

  static Relation bind(Scope outer, Query query) {
    // A view of an earlier release keeps the table that it took for such a name.
    if (query.with().stream().anyMatch(Query.With::isNamedEarlier) && !outer.isInStoredView()) {
      throw Errors.unsupported("a query of WITH RECURSIVE that names a later one");
    }
    int earlierDraws = outer.context().draws();
    Scope scope = outer;
    List<WithQuery> named = new ArrayList<>();
    for (Query.With with : query.with()) {
      named.add(new WithQuery(scope, with));
      scope = scope.inner(named.getLast());
    }
    Relation rows = body(scope, query);
    for (WithQuery with : named.reversed()) {
      rows = rows.over(with.around(rows.node()));
    }
    if (outer.context().draws() > earlierDraws && isCorrelated(rows, outer.inner(rows))) {
      throw Errors.unsupported("random() in a subquery that reads an outer query's columns");
    }
    return rows;
  }

  private static boolean isCorrelated(Relation rows, Scope inside) {
    return Nodes.referenced(rows.node()).stream().anyMatch(inside::isOuter)
        || Expressions.columns(rows.values()).stream().anyMatch(inside::isOuter);
  }

  private static SelectBinder selectBinder(Scope scope, Body.Select select) {
    Relation input =
        select.from() == null
            ? Relation.oneRow()
            : FromBinder.bind(scope, select.from(), select.where());
    // A grouping set turns one key to null, even if another column has the same value.
    Relation rows = select.groupingSets().size() > 1 ? input.apart(scope.ids()) : input;
    return new SelectBinder(scope.inner(rows), select);
  }

  private static Relation body(Scope scope, Query query) {
    if (query.body() instanceof Body.Select select) {
      return selectBinder(scope, select).bind(query);
    }
    Relation rows =
        switch (query.body()) {
          case Body.SetOperation operation -> new SetOperations(scope).bind(operation);
          case Body.Values values -> new SetOperations(scope).bind(values);
          default -> bind(scope, (Query) query.body());
        };
    return query.orderBy().isEmpty() && query.limit() == null && query.offset() == null
        ? rows
        : new SelectBinder(scope.inner(rows), Body.Select.of(new Syntax.Star(null), null))
            .bind(query);
  }
}
