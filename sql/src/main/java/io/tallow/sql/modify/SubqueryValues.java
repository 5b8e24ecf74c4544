package io.tallow.sql.modify;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import io.tallow.model.ErrorCode;
import io.tallow.model.TallowException;
import io.tallow.model.expression.Expression.Constant;
import io.tallow.model.expression.ValueType;
import io.tallow.sql.api.SqlLimits;
import io.tallow.sql.bind.Context;
import io.tallow.sql.bind.QueryBinder;
import io.tallow.sql.catalog.Replanning;
import io.tallow.sql.plan.ColumnIds;
import io.tallow.sql.plan.Plan;
import io.tallow.sql.rewrite.Staging;
import io.tallow.sql.syntax.Body;
import io.tallow.sql.syntax.From;
import io.tallow.sql.syntax.Modification;
import io.tallow.sql.syntax.Name;
import io.tallow.sql.syntax.Query;
import io.tallow.sql.syntax.Syntax;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Runs a statement's subqueries ahead, and puts their values in their places. A condition such as
 * {@code turbine IN (SELECT ...)} can then go to the regions, however many rows meet it. A subquery
 * that cannot run alone stays as it is.
 *
 * @param widensTimes whether a time put in here would count as one that a PostgreSQL client sent,
 *     and stand for its whole microsecond. Such a subquery stays too.
 */
record SubqueryValues(
    Context context, SqlLimits limits, List<Query.With> with, boolean widensTimes) {

  static CompletableFuture<Modification> putInto(
      Modification statement, Context context, SqlLimits limits) {
    return switch (statement) {
      case Modification.Update update -> {
        var values =
            new SubqueryValues(
                context, limits, update.with(), context.session().readsMicroseconds());
        yield values.inClauses(
            update.assignments(),
            update.where(),
            (assignments, where) ->
                new Modification.Update(
                    update.with(),
                    update.table(),
                    update.alias(),
                    assignments,
                    update.others(),
                    where.orElse(null),
                    update.returning()));
      }
      case Modification.Upsert upsert -> {
        Modification.Conflict old = upsert.conflict();
        yield old == null
            ? completedFuture(upsert)
            : new SubqueryValues(context, limits, List.of(), false)
                .inClauses(
                    old.assignments(),
                    old.where(),
                    (assignments, where) ->
                        new Modification.Upsert(
                            upsert.table(),
                            upsert.alias(),
                            upsert.insert(),
                            new Modification.Conflict(
                                old.key(), old.constraint(), assignments, where.orElse(null)),
                            upsert.returning()));
      }
    };
  }

  private CompletableFuture<Modification> inClauses(
      List<Modification.Assignment> assignments,
      @Nullable Syntax where,
      BiFunction<List<Modification.Assignment>, Optional<Syntax>, Modification> rebuild) {
    List<Syntax> all =
        Stream.concat(
                assignments.stream().map(Modification.Assignment::value), Stream.ofNullable(where))
            .toList();
    return inAll(all)
        .thenApply(values -> {
          List<Modification.Assignment> changed = new ArrayList<>();
          assignments.forEach(each ->
              changed.add(new Modification.Assignment(each.column(), values.get(changed.size()))));
          return rebuild.apply(changed, values.stream().skip(changed.size()).findFirst());
        });
  }

  private CompletableFuture<List<Syntax>> inAll(List<Syntax> all) {
    List<Syntax> changed = new ArrayList<>();
    CompletableFuture<?> done = completedFuture(changed);
    for (Syntax each : all) {
      done = done.thenCompose(_ -> in(each)).thenAccept(changed::add);
    }
    return done.thenApply(_ -> changed);
  }

  private CompletableFuture<Syntax> in(Syntax syntax) {
    return switch (syntax) {
      case Syntax.Subquery _, Syntax.Exists _, Syntax.ArrayOfQuery _ -> valueOf(syntax, syntax);
      case Syntax.Quantified test
          when test.candidates() instanceof Syntax.Subquery(Query query)
              && !(test.value() instanceof Syntax.Row) ->
          valueOf(new Syntax.ArrayOfQuery(distinct(query)), test.candidates())
              .thenApply(
                  all -> new Syntax.Quantified(test.symbol(), test.value(), test.all(), all));
      // A lower bound that is included, or an upper one that is not, is never widened.
      case Syntax.Operator(String symbol, List<Syntax> sides)
          when widensTimes
              && (symbol.equals("<") || symbol.equals(">="))
              && sides.getFirst() instanceof Syntax.ColumnName ->
          new SubqueryValues(context, limits, with, false).in(syntax);
      case Syntax.Operator operator ->
          inAll(operator.operands()).thenApply(all -> new Syntax.Operator(operator.symbol(), all));
      case Syntax.Cast cast ->
          in(cast.value()).thenApply(value -> new Syntax.Cast(value, cast.type()));
      default -> completedFuture(syntax);
    };
  }

  private static boolean holdsTimes(ValueType type) {
    return (type.isArray() ? type.element() : type).isTimestamp();
  }

  private static Query distinct(Query query) {
    From from =
        new From.Aliased(new From.Subquery(query, false), new Name("candidates", false), List.of());
    return Query.of(
        new Body.Select(
            true,
            List.of(),
            List.of(new Body.Item(new Syntax.Star(null), null)),
            from,
            null,
            List.of(),
            null,
            Map.of()));
  }

  /** If it fails for a fault of its own, the whole statement will too, should it need the value. */
  private CompletableFuture<Syntax> valueOf(Syntax subquery, Syntax otherwise) {
    var query = new Query(with, Body.Select.of(subquery, null), List.of(), null, false, null);
    return Replanning.<List<List<Constant>>>run(
            context.session(),
            tables -> {
              ColumnIds ids = new ColumnIds();
              Plan plan =
                  new Staging(limits, context.sendsNewSteps(), ids)
                      .start(QueryBinder.bind(context.again(), tables, ids, query).projection());
              return () -> Edits.rowsOf(context.session(), plan, tables.named());
            })
        .thenApply(rows -> rows.getFirst().getFirst())
        .thenApply(
            value -> widensTimes && holdsTimes(value.type()) ? otherwise : new Syntax.Bound(value))
        .exceptionallyCompose(failure -> {
          ErrorCode code = TallowException.of(failure).code();
          return code.httpStatus() < 500 && code != ErrorCode.CANCELLED
              ? completedFuture(otherwise)
              : failedFuture(failure);
        });
  }
}
