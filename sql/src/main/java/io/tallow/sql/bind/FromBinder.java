package io.tallow.sql.bind;

import static java.util.Objects.requireNonNull;

import io.tallow.model.ListingFilter;
import io.tallow.model.TableSchema;
import io.tallow.model.expression.Expression;
import io.tallow.model.expression.Expression.Constant;
import io.tallow.model.expression.ValueType;
import io.tallow.sql.catalog.Tables;
import io.tallow.sql.pgcatalog.CatalogTable;
import io.tallow.sql.plan.Node;
import io.tallow.sql.syntax.From;
import io.tallow.sql.syntax.Name;
import io.tallow.sql.syntax.Syntax;
import io.tallow.sql.syntax.TableName;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Binds FROM. */
final class FromBinder {
  private FromBinder() {}

  static Relation bind(Scope scope, From from, @Nullable Syntax where) {
    return bind(
        scope, scope, from, new ListingConditions(where, false, null, scope.context().arguments()));
  }

  /** {@code lateral} also sees the items before this one. */
  private static Relation bind(Scope scope, Scope lateral, From from, ListingConditions where) {
    return new MicrosecondRule(scope).withoutFinerConstants(item(scope, lateral, from, where));
  }

  private static Relation item(Scope scope, Scope lateral, From from, ListingConditions where) {
    return switch (from) {
      case From.Table(TableName name, boolean qualified) ->
          GapFilling.asSource(table(scope, name, qualified, where.on(name))).as(name, List.of());
      case From.Subquery inner -> {
        Relation rows = QueryBinder.bind(inner.lateral() ? lateral : scope, inner.query());
        yield GapFilling.asSource(Relation.of(rows.node(), rows.names(), rows.values()));
      }
      case From.Function function ->
          function(lateral, function, new Name(function.call().name(), true));
      case From.Aliased(From inner, Name alias, List<Name> columns) -> {
        Relation rows =
            inner instanceof From.Function function
                ? function(lateral, function, alias)
                : bind(
                    scope,
                    lateral,
                    inner,
                    inner instanceof From.Table && columns.isEmpty()
                        ? where.forAlias(alias)
                        : ListingConditions.NONE);
        yield rows.as(new TableName(null, alias), columns);
      }
      case From.Join join -> {
        // With fewer rows, another might be the nearest.
        ListingConditions onSides = join.asOf() ? ListingConditions.NONE : where.forJoin();
        Relation left = bind(scope, lateral, join.left(), onSides);
        Relation right = bind(scope, lateral.inner(left), join.right(), onSides);
        yield new JoinBinder(scope, join, left, right).bind();
      }
    };
  }

  private static Relation table(
      Scope scope, TableName name, boolean qualified, ListingFilter filter) {
    WithQuery with = scope.withQuery(name);
    ViewBinder view = scope.context().view();
    // A view that an earlier release made may have taken public.t for the query t, and keeps that
    // meaning.
    if (with != null && (!qualified || (view != null && !view.knows(name)))) {
      return with.use();
    }
    if (view == null && OlderViews.areShownBy(name)) {
      OlderViews.restateAll(scope.context(), requireNonNull(scope.tables()));
    }
    return view != null
        ? view.source(scope, name)
        : rowsOf(
            scope,
            scope
                .context()
                .lookUp(requireNonNull(scope.tables()), tables -> tables.find(name, filter)));
  }

  static Relation rowsOf(Scope scope, Tables.Found found) {
    return switch (found) {
      case Tables.Stored(TableSchema table, int regions) ->
          Relation.of(scope.ids().table(table, regions));
      case Tables.Viewed viewed -> ViewBinder.use(scope, viewed);
      case Tables.Listed rows -> Relation.of(rows, scope);
    };
  }

  /** A function's one column is named after its alias. */
  private static Relation function(Scope lateral, From.Function function, Name alias) {
    String asTable = function.call().name() + "()";
    if (CatalogTable.named("pg_catalog", asTable) != null) {
      return table(
              lateral,
              new TableName(new Name("pg_catalog", true), new Name(asTable, true)),
              true,
              ListingFilter.ALL)
          .as(new TableName(null, alias), List.of());
    }
    Clause clause = new Clause(lateral.inner(Relation.oneRow()));
    Binder binder = clause.binder("functions in FROM");
    SetFunctions series = new SetFunctions(lateral.ids());
    Syntax.Call call = function.call();
    boolean givesRows = SetFunctions.givesRows(call.name());
    List<Expression> values =
        new ArrayList<>(givesRows ? series.values(binder, call) : List.of(binder.bind(call)));
    List<String> names =
        new ArrayList<>(
            Collections.nCopies(values.size(), values.size() == 1 ? alias.text() : call.name()));
    if (function.withOrdinality()) {
      values.add(givesRows ? series.ordinal() : Constant.of(ValueType.BIGINT, 1));
      names.add("ordinality");
    }
    Node before = clause.subqueries().attach(Node.ONE_ROW, values);
    Node rows = series.addTo(before, clause.subqueries()::attach, each -> each);
    return Relation.of(rows, names, values).as(new TableName(null, alias), List.of());
  }
}
