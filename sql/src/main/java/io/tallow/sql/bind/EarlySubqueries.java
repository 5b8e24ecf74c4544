package io.tallow.sql.bind;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tallow.model.ErrorCode;
import io.tallow.model.TallowException;
import io.tallow.model.expression.Expression;
import io.tallow.model.expression.Expression.Column;
import io.tallow.model.expression.Expression.Constant;
import io.tallow.model.memory.Scratch;
import io.tallow.sql.api.Page;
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
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Runs subqueries while their statement is bound, and puts their values in their places. Gap
 * filling needs its range that early, and a DELETE by {@code turbine IN (SELECT ...)} can then go
 * to the regions as a rule. Each subquery was bound in its place, so it means what it would in a
 * SELECT.
 */
final class EarlySubqueries {
  private final Scope scope;
  private final List<Node.Let> lets;
  private final Map<Column, Expression> values = new HashMap<>();
  private @Nullable TallowException failure;

  EarlySubqueries(Scope scope) {
    this.scope = scope;
    this.lets = new ArrayList<>(scope.sharedQueries());
  }

  /** The expressions, with the value of each subquery that is joined to the rows and runs alone. */
  List<Expression> putInto(List<Expression> expressions, Node rows) {
    var _ = without(rows, Expressions.columns(expressions)::contains);
    requireAllRun();
    return Expressions.map(expressions, this::known);
  }

  /**
   * The query without the subqueries that run alone. One that fails stays in its place, since no
   * row may need its value.
   */
  Projection putInto(Projection query) {
    return query.map(rows -> without(rows, _ -> true), this::known);
  }

  /** Why a subquery that reads no outer column has stayed, if one has. */
  @Nullable TallowException failure() {
    return failure;
  }

  void requireAllRun() {
    if (failure != null) {
      throw failure;
    }
  }

  private Expression known(Expression expression) {
    return Expressions.replace(expression, values);
  }

  private Node without(Node node, Predicate<Column> isWanted) {
    if (node instanceof Node.Let let) {
      lets.add(let);
      return Nodes.within(List.of(let), without(let.body(), isWanted));
    }
    if (node instanceof Node.Filter filter) {
      Node input = without(filter.input(), isWanted);
      return Nodes.where(
          input,
          filter.conditions().stream()
              .flatMap(each -> Expressions.conjuncts(known(each)).stream())
              .toList());
    }
    if (!(node instanceof Node.Join bound)
        || (bound.kind() != Node.Kind.SINGLE && bound.kind() != Node.Kind.MARK)) {
      return node;
    }
    Node.Join join = bound.with(Node.Side.LEFT, without(bound.left(), isWanted));
    join = join.as(join.kind(), join.mark(), join.test() == null ? null : known(join.test()));
    Column result = Subqueries.resultOf(join);
    boolean runsAlone = !bound.isDependent() && runsAlone(join.right());
    Expression value = runsAlone && isWanted.test(result) ? valueOf(join, result) : null;
    if (value == null) {
      return join;
    }
    values.put(result, value);
    return join.left();
  }

  private boolean runsAlone(Node rows) {
    Node whole = Nodes.within(lets, rows);
    return Nodes.referenced(whole).stream().noneMatch(scope::isOuter) && !readsRecursion(whole);
  }

  private void noteFailure(TallowException refusal) {
    if (refusal.code().httpStatus() >= 500
        || refusal.code() == ErrorCode.CANCELLED
        || Scratch.isTooSlow(refusal)) {
      throw refusal;
    }
    failure = refusal;
  }

  /** The rows of the round before exist only once a recursive query runs. */
  private static boolean readsRecursion(Node rows) {
    return Nodes.any(
        rows,
        step ->
            step instanceof Node.Shared use
                && !Nodes.any(
                    rows, other -> other instanceof Node.Let let && let.slot() == use.slot()));
  }

  private @Nullable Expression valueOf(Node.Join join, Column result) {
    if (scope.context().describing()) {
      return Constant.nullOf(result.type());
    }
    try {
      Expression test = join.test();
      if (test == null) {
        Page row = rowsOf(result, join.with(Node.Side.LEFT, Node.ONE_ROW), List.of(result));
        return Constant.at(result.type(), row.column(0), 0);
      }
      List<Column> read =
          Expressions.columns(List.of(test)).stream().filter(Nodes.of(join.right())).toList();
      Node rows =
          read.isEmpty()
              ? Node.Top.limit(join.right(), 1)
              : Node.Group.distinct(join.right(), read);
      return Candidates.anyPasses(test, new Node.Values(read, rowsOf(result, rows, read)));
    } catch (TallowException refusal) {
      noteFailure(refusal);
      return null;
    }
  }

  private Page rowsOf(Column result, Node rows, List<Column> columns) {
    Tables tables = new Clause(scope).binder("WHERE").tables();
    var query = new Projection(Nodes.within(lets, rows), List.copyOf(columns));
    return tables.awaitRows(result.id(), () -> run(query, tables));
  }

  private CompletableFuture<Page> run(Projection query, Tables tables) {
    Context context = scope.context();
    var all = new CompletableFuture<Page>();
    Plan nothing = new Plan.Values(List.of(), Node.ONE_ROW.rows());
    Plan plan =
        new Plan.Staged(
            new Staging(SqlLimits.DEFAULT, context.sendsNewSteps(), scope.ids().copy())
                .start(query),
            List.of(),
            rows -> {
              all.complete(rows);
              return nothing;
            },
            () -> nothing);
    var execution = new Execution(context.session(), SqlLimits.DEFAULT, plan, tables.named(), null);
    execution.keepOffLoop();
    return Draining.forEach(execution::next, page -> completedFuture(page)).thenCompose(_ -> all);
  }
}
