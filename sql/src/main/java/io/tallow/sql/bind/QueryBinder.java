package io.tallow.sql.bind;

import io.tallow.model.expression.ValueType;
import io.tallow.sql.catalog.Tables;
import io.tallow.sql.plan.ColumnIds;
import io.tallow.sql.syntax.Body;
import io.tallow.sql.syntax.Query;
import io.tallow.sql.syntax.Syntax;
import java.util.ArrayList;
import java.util.List;

/** Binds a query: its WITH clause, and whichever kind of body it has. */
public final class QueryBinder {
  private QueryBinder() {}

  public static Relation bind(Context context, Tables tables, ColumnIds ids, Query query) {
    Scope scope = new Scope(context, tables, ids, null, Relation.oneRow(), null);
    Relation rows = bind(scope, query);
    if (rows.columns().stream().allMatch(column -> Label.of(column.value()) == null)) {
      return rows;
    }
    Binder binder = new Clause(scope).binder("SELECT");
    return Relation.of(
        rows.node(),
        rows.names(),
        rows.values().stream()
            .map(value -> Label.of(value) == null ? value : binder.convert(value, ValueType.TEXT))
            .toList());
  }

  static Relation bind(Scope outer, Query query) {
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
    return rows;
  }

  private static Relation body(Scope scope, Query query) {
    if (query.body() instanceof Body.Select select) {
      Relation input =
          select.from() == null ? Relation.oneRow() : FromBinder.bind(scope, select.from());
      // A grouping set turns one key to null, even if another column has the same value.
      Relation rows = select.groupingSets().size() > 1 ? input.apart(scope.ids()) : input;
      return new SelectBinder(scope.inner(rows), select).bind(query);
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
