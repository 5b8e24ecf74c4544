package io.tallow.sql;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tallow.model.expression.Expression.Constant;
import io.tallow.model.expression.ValueType;
import io.tallow.model.expression.Values;
import io.tallow.model.expression.Vector;
import io.tallow.model.expression.VectorBuilder;
import io.tallow.sql.api.Page;
import io.tallow.sql.api.Pages;
import io.tallow.sql.api.Result;
import io.tallow.sql.api.ResultColumn;
import io.tallow.sql.api.Session;
import io.tallow.sql.syntax.Body;
import io.tallow.sql.syntax.Errors;
import io.tallow.sql.syntax.Name;
import io.tallow.sql.syntax.Query;
import io.tallow.sql.syntax.Statement;
import io.tallow.sql.syntax.Syntax;
import io.tallow.sql.syntax.TypeName;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Runs the functions that act on the cluster or the session, as columns of the outermost SELECT.
 * Expressions cannot wait for other nodes, and may be computed any number of times. So the query
 * selects each call's arguments as one text, which is then replaced by the call's result, row by
 * row.
 *
 * @param ofArguments the query with those texts in place of the calls
 * @param functions by the position of their column
 */
public record SideEffects(Query ofArguments, Map<Integer, String> functions) {
  private static final String CANCEL = "pg_cancel_backend";
  private static final int MOST_CALLS = 1000;

  /** Whether a text is a query with such calls, which a client must not repeat unasked. */
  public static boolean areIn(List<Statement> text) {
    return text.size() == 1 && text.getFirst() instanceof Query query && of(query) != null;
  }

  /** Gives null for a query that makes no such call. */
  static @Nullable SideEffects of(Query query) {
    if (!(query.body() instanceof Body.Select select)) {
      return null;
    }
    List<Body.Item> items = new ArrayList<>(select.items());
    Map<Integer, String> functions = new TreeMap<>();
    for (int i = 0; i < items.size() && !(items.get(i).value() instanceof Syntax.Star); i++) {
      if (items.get(i).value() instanceof Syntax.Call call && !call.hasAggregateClause()) {
        Syntax argument =
            switch (call.name()) {
              case CANCEL ->
                  call.arguments().size() == 1 ? digitsOf(call.argument(0), "int8") : null;
              // A later column would be computed under the old setting.
              case SetConfig.NAME ->
                  items.stream().skip(i).allMatch(SetConfig::isCall)
                      ? SetConfig.argumentsOf(call)
                      : null;
              default -> AdvisoryLocks.keyOf(call);
            };
        if (argument != null) {
          functions.put(i, call.name());
          items.set(
              i,
              new Body.Item(
                  argument,
                  requireNonNullElse(items.get(i).alias(), new Name(call.name(), false))));
        }
      }
    }
    return functions.isEmpty()
        ? null
        : new SideEffects(query.withBody(select.withItems(items)), functions);
  }

  static Syntax digitsOf(Syntax number, String type) {
    return new Syntax.Cast(new Syntax.Cast(number, TypeName.of(type)), TypeName.of("text"));
  }

  List<ResultColumn> columns(List<ResultColumn> withArguments) {
    List<ResultColumn> columns = new ArrayList<>(withArguments);
    functions.forEach((column, function) ->
        columns.set(column, new ResultColumn(columns.get(column).name(), typeOf(function))));
    return columns;
  }

  private static ValueType typeOf(String function) {
    return switch (function) {
      case CANCEL -> ValueType.BOOLEAN;
      case SetConfig.NAME -> ValueType.TEXT;
      default -> AdvisoryLocks.typeOf(function);
    };
  }

  CompletableFuture<Result> run(Session session, Result arguments) {
    session.checkResult(columns(arguments.columns()));
    Pages rest = () -> arguments.rest().next().thenCompose(page -> call(session, page));
    return call(session, arguments.first())
        .thenApply(
            first -> new Result(arguments.command(), columns(arguments.columns()), first, rest));
  }

  private CompletableFuture<Page> call(Session session, Page page) {
    if (page.size() == 0) {
      return completedFuture(page);
    }
    if ((long) page.size() * functions.size() > MOST_CALLS) {
      throw Errors.pastLimit(
          functions.values().iterator().next()
              + " takes at most "
              + MOST_CALLS
              + " ids at once: add a LIMIT");
    }
    Map<Integer, VectorBuilder> results = new TreeMap<>();
    functions.forEach((column, function) ->
        results.put(column, new VectorBuilder(typeOf(function), page.size())));
    CompletableFuture<?> done = completedFuture(page);
    for (int row = 0; row < page.size(); row++) {
      for (var result : results.entrySet()) {
        String function = requireNonNull(functions.get(result.getKey()));
        Constant argument = Constant.at(ValueType.TEXT, page.column(result.getKey()), row);
        // Cancellations go out together. Locks are taken in the order of the rows.
        CompletableFuture<?> before = function.equals(CANCEL) ? completedFuture(page) : done;
        done =
            done.thenAcceptBoth(
                before.thenCompose(_ -> call(session, function, argument)),
                (_, value) -> result.getValue().addValue(Values.of(value)));
      }
    }
    return done.thenApply(_ -> {
      List<Vector> columns = new ArrayList<>(page.columns());
      results.forEach((column, values) -> columns.set(column, values.build()));
      return new Page(columns, page.size(), page.last());
    });
  }

  private static CompletableFuture<Constant> call(
      Session session, String function, Constant argument) {
    if (!argument.hasValue()) {
      return completedFuture(Constant.nullOf(typeOf(function)));
    }
    if (function.equals(SetConfig.NAME)) {
      return completedFuture(Constant.of(SetConfig.call(session, argument.asText())));
    }
    CompletableFuture<Boolean> succeeded =
        function.equals(CANCEL)
            ? session.backend().cancel(Long.parseLong(argument.asText()))
            : AdvisoryLocks.call(session, function, argument.asText());
    return succeeded.thenApply(truth ->
        typeOf(function) == ValueType.TEXT
            ? Constant.of("")
            : truth ? Constant.TRUE : Constant.FALSE);
  }
}
