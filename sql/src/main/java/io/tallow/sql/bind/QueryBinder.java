package io.tallow.sql.bind;

import static io.tallow.model.scan.ScanPlan.RawRows.NO_LIMIT;

import io.tallow.model.expression.Evaluator;
import io.tallow.model.expression.Expression;
import io.tallow.model.expression.ValueType;
import io.tallow.sql.plan.FirstRows;
import io.tallow.sql.plan.Plan;
import io.tallow.sql.plan.Planner;
import io.tallow.sql.plan.Source;
import io.tallow.sql.syntax.Errors;
import io.tallow.sql.syntax.Query;
import io.tallow.sql.syntax.Syntax;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Binds a SELECT clause by clause, in the order in which the clauses take effect. */
public final class QueryBinder {
  private final Context context;
  private final Planner planner;
  private final Relation base;

  /** {@code base} is the query's {@linkplain Query#baseTable() one table}. */
  public QueryBinder(Context context, Planner planner, Relation base) {
    this.context = context;
    this.planner = planner;
    this.base = base;
  }

  public Relation bind(Query query) {
    Relation input =
        switch (query.from()) {
          case null -> base;
          case Query.Table table -> base.as(table.alias(), List.of());
          case Query.Subquery inner -> bind(inner.query()).as(inner.alias(), inner.columnAliases());
        };
    Source source = input.source();
    if (query.where() != null) {
      Binder where = new Binder(context, input, "WHERE");
      source = source.where(where.bind(query.where(), ValueType.BOOLEAN, "WHERE"));
    }

    Grouping grouping = new Grouping(input);
    Binder binder = new Binder(context, input, grouping, "SELECT");
    SelectList select = new SelectList(binder, input, query.items());
    query.groupBy().forEach(key -> grouping.addKey(select.groupKey(key)));
    Expression having =
        query.having() == null ? null : binder.bind(query.having(), ValueType.BOOLEAN, "HAVING");
    List<Plan.SortKey> order = query.orderBy().stream().map(select::sortKey).toList();
    List<Plan.SortKey> distinctOn =
        query.distinctOn().stream()
            .map(key -> select.sortKey(new Query.Order(key, false, false)))
            .toList();

    List<Expression> outputs = select.values();
    if (grouping.isUsed() || having != null || !query.groupBy().isEmpty()) {
      source = grouping.plan(planner, source, having);
      outputs = outputs.stream().map(grouping::over).toList();
    }
    if (query.distinct()) {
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
