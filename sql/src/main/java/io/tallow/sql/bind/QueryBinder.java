package io.tallow.sql.bind;

import static io.tallow.model.scan.ScanPlan.RawRows.NO_LIMIT;

import io.tallow.model.expression.Evaluator;
import io.tallow.model.expression.Expression;
import io.tallow.model.expression.ValueType;
import io.tallow.sql.plan.FirstRows;
import io.tallow.sql.plan.Plan;
import io.tallow.sql.plan.Planner;
import io.tallow.sql.plan.Source;
import io.tallow.sql.syntax.Body;
import io.tallow.sql.syntax.Errors;
import io.tallow.sql.syntax.From;
import io.tallow.sql.syntax.Query;
import io.tallow.sql.syntax.Syntax;
import io.tallow.sql.syntax.TableName;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Binds a SELECT clause by clause, in the order in which the clauses take effect. */
public final class QueryBinder {
  private final Context context;
  private final Planner planner;
  private final Function<TableName, Relation> tables;

  /** {@code tables} gives the rows of a name that no WITH clause defines. */
  public QueryBinder(Context context, Planner planner, Function<TableName, Relation> tables) {
    this.context = context;
    this.planner = planner;
    this.tables = tables;
  }

  /** The one table that a query reads, if any. */
  public static @Nullable TableName baseTable(Query query) {
    return baseTable(query, null);
  }

  private static @Nullable TableName baseTable(Query query, @Nullable Named outer) {
    Named names = Named.add(query, outer);
    From from = select(query).from();
    while (from instanceof From.Join join) {
      from = join.left();
    }
    return switch (from instanceof From.Aliased aliased ? aliased.from() : from) {
      case From.Subquery inner -> baseTable(inner.query(), names);
      case From.Table(TableName name) ->
          Named.find(name, names) instanceof Named(Query.With with, var around)
              ? baseTable(with.query(), around)
              : name;
      case null, default -> null;
    };
  }

  /** The queries of the WITH clauses in sight, innermost first. */
  private record Named(Query.With with, @Nullable Named outer) {
    static @Nullable Named add(Query query, @Nullable Named outer) {
      Named names = outer;
      for (Query.With with : query.with()) {
        if (with.recursive()) {
          throw Errors.unsupported("WITH RECURSIVE");
        }
        names = new Named(with, names);
      }
      return names;
    }

    static @Nullable Named find(TableName table, @Nullable Named names) {
      Named found = table.qualifier() == null ? names : null;
      while (found != null && !found.with.name().text().equals(table.name().text())) {
        found = found.outer;
      }
      return found;
    }
  }

  private static Body.Select select(Query query) {
    return switch (query.body()) {
      case Body.Select select -> select;
      case Query inner -> Body.Select.all(new From.Subquery(inner, false));
      case Body.Values _ -> throw Errors.unsupported("VALUES outside INSERT");
      case Body.SetOperation set -> throw Errors.unsupported(set.operator().name());
    };
  }

  private Relation bind(From from, @Nullable Named names) {
    return switch (from) {
      case From.Table(TableName name) ->
          Named.find(name, names) instanceof Named(Query.With with, var outer)
              ? bind(with.query(), outer).as(name.name(), with.columns())
              : tables.apply(name).as(name.name(), List.of());
      case From.Subquery inner -> bind(inner.query(), names);
      case From.Aliased named -> bind(named.from(), names).as(named.alias(), named.columns());
      case From.Function function ->
          throw Errors.unsupported("the table function " + function.call().name());
      case From.Join _ -> throw Errors.unsupported("JOIN (more than one table in FROM)");
    };
  }

  public Relation bind(Query query) {
    return bind(query, null);
  }

  private Relation bind(Query query, @Nullable Named outer) {
    Body.Select body = select(query);
    if (body.groupingSets().size() > 1) {
      throw Errors.unsupported("GROUPING SETS, ROLLUP or CUBE");
    }
    if (query.withTies() || !body.windows().isEmpty()) {
      throw Errors.unsupported(query.withTies() ? "WITH TIES" : "WINDOW");
    }
    Relation input =
        body.from() == null ? Relation.oneRow() : bind(body.from(), Named.add(query, outer));
    Source source = input.source();
    if (body.where() != null) {
      Binder where = new Binder(context, input, "WHERE");
      source = source.where(where.bind(body.where(), ValueType.BOOLEAN, "WHERE"));
    }

    Grouping grouping = new Grouping(input);
    Binder binder = new Binder(context, input, grouping, "SELECT");
    SelectList select = new SelectList(binder, input, body.items());
    body.groupingSets().stream()
        .flatMap(List::stream)
        .forEach(key -> grouping.addKey(select.groupKey(key)));
    Expression having =
        body.having() == null ? null : binder.bind(body.having(), ValueType.BOOLEAN, "HAVING");
    List<Plan.SortKey> order = query.orderBy().stream().map(select::sortKey).toList();
    List<Plan.SortKey> distinctOn =
        body.distinctOn().stream()
            .map(key -> select.sortKey(new Query.Order(key, false, false)))
            .toList();

    List<Expression> outputs = select.values();
    if (grouping.isUsed() || having != null || !body.groupingSets().isEmpty()) {
      source = grouping.plan(planner, source, having);
      outputs = outputs.stream().map(grouping::over).toList();
    }
    if (body.distinct()) {
      if (select.hasHiddenColumns()) {
        throw Errors.syntax("for SELECT DISTINCT, ORDER BY expressions must appear in select list");
      }
      Plan distinct = planner.group(source, outputs, List.of());
      source = Source.of(distinct);
      outputs = Planner.columnsOf(distinct);
    }
    if (order.isEmpty()
        && distinctOn.isEmpty()
        && query.limit() == null
        && query.offset() == null) {
      // Left open, so that an outer query's filters and aggregates can still reach the scan.
      return Relation.of(source, select.names(), outputs);
    }
    return Relation.of(arrange(query, source, outputs, order, distinctOn), select.names());
  }

  private Plan arrange(
      Query query,
      Source source,
      List<Expression> outputs,
      List<Plan.SortKey> order,
      List<Plan.SortKey> distinctOn) {
    long offset = count(query.offset(), "OFFSET", 0);
    long limit = count(query.limit(), "LIMIT", NO_LIMIT);
    long needed = offset + limit < 0 ? NO_LIMIT : offset + limit;
    Plan plan;
    if (distinctOn.isEmpty()) {
      plan = planner.project(source, outputs, order, needed);
      plan = order.isEmpty() ? plan : new Plan.Sort(plan, order, List.of(), needed);
    } else {
      List<Plan.SortKey> keys = ledBy(distinctOn, order);
      plan =
          new Plan.Sort(
              FirstRows.candidates(planner, source, outputs, distinctOn, keys),
              keys,
              distinctOn,
              NO_LIMIT);
    }
    return offset == 0 && limit == NO_LIMIT ? plan : new Plan.Limit(plan, offset, limit);
  }

  /** The order, completed with the keys of DISTINCT ON, which must come first in it. */
  private static List<Plan.SortKey> ledBy(List<Plan.SortKey> distinctOn, List<Plan.SortKey> order) {
    Set<Integer> keys = distinctOn.stream().map(Plan.SortKey::column).collect(Collectors.toSet());
    Set<Integer> missing = new HashSet<>(keys);
    for (Plan.SortKey key : order) {
      missing.remove(key.column());
      if (!keys.contains(key.column()) && !missing.isEmpty()) {
        throw Errors.syntax(
            "SELECT DISTINCT ON expressions must match initial ORDER BY expressions");
      }
    }
    return Stream.concat(
            order.stream(), distinctOn.stream().filter(key -> missing.contains(key.column())))
        .toList();
  }

  private long count(@Nullable Syntax syntax, String clause, long absent) {
    if (syntax == null) {
      return absent;
    }
    Binder binder = new Binder(context, Relation.oneRow(), clause);
    Expression value = binder.bindPreferring(syntax, ValueType.BIGINT);
    Expression.Constant count = Evaluator.fold(binder.convert(syntax, value, ValueType.BIGINT));
    if (count.hasValue() && count.asLong() < 0) {
      throw Errors.invalid(clause + " must not be negative");
    }
    return count.hasValue() ? count.asLong() : absent;
  }
}
