package io.tallow.sql.bind;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tallow.model.expression.Expression;
import io.tallow.model.expression.Expression.Column;
import io.tallow.model.expression.Expression.Constant;
import io.tallow.sql.api.SqlLimits;
import io.tallow.sql.catalog.Tables;
import io.tallow.sql.plan.Expressions;
import io.tallow.sql.plan.Node;
import io.tallow.sql.plan.Nodes;
import io.tallow.sql.plan.Plan;
import io.tallow.sql.plan.Projection;
import io.tallow.sql.rewrite.Staging;
import io.tallow.sql.run.Draining;
import io.tallow.sql.run.Execution;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * Runs a WHERE's scalar subqueries while the query is bound, for a plan that needs their values.
 */
record EarlySubqueries(Scope scope) {
  /**
   * The conditions, with the value of each subquery that is joined to the rows and can run alone.
   */
  List<Expression> putInto(List<Expression> conditions, Node rows) {
    Set<Column> read = Expressions.columns(conditions);
    Map<Column, Constant> values = new HashMap<>();
    Node node = rows instanceof Node.Filter filter ? filter.input() : rows;
    for (; node instanceof Node.Join join; node = join.left()) {
      if (join.kind() == Node.Kind.SINGLE && runsAlone(join)) {
        read.stream()
            .filter(Nodes.of(join.right()))
            .forEach(column -> values.put(column, valueOf(column, join)));
      }
    }
    return Expressions.map(conditions, condition -> Expressions.replace(condition, values));
  }

  private boolean runsAlone(Node.Join join) {
    return !join.isDependent()
        && !Nodes.any(join.right(), Node.Shared.class::isInstance)
        && Nodes.referenced(join.right()).stream().noneMatch(scope::isOuter);
  }

  private Constant valueOf(Column column, Node.Join join) {
    if (scope.context().describing()) {
      return Constant.nullOf(column.type());
    }
    Tables tables = new Clause(scope).binder("WHERE").tables();
    var query = new Projection(join.with(Node.Side.LEFT, Node.ONE_ROW), List.of(column));
    return tables.awaitValue(column.id(), () -> run(query, tables));
  }

  private CompletableFuture<Constant> run(Projection query, Tables tables) {
    Context context = scope.context();
    Plan plan =
        new Staging(SqlLimits.DEFAULT, context.sendsNewSteps(), scope.ids().copy()).start(query);
    var execution = new Execution(context.session(), SqlLimits.DEFAULT, plan, tables.named(), null);
    List<Constant> values = new ArrayList<>();
    return Draining.forEach(
            execution::next,
            page -> {
              if (page.size() > 0) {
                values.add(Constant.at(query.types().getFirst(), page.column(0), 0));
              }
              return completedFuture(page);
            })
        .thenApply(_ -> values.getFirst());
  }
}
