package io.tallow.sql;

import static java.util.Objects.requireNonNullElse;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tallow.model.expression.ValueType;
import io.tallow.model.expression.Vector;
import io.tallow.sql.api.Backend;
import io.tallow.sql.api.Page;
import io.tallow.sql.api.Pages;
import io.tallow.sql.api.Result;
import io.tallow.sql.api.ResultColumn;
import io.tallow.sql.syntax.Body;
import io.tallow.sql.syntax.Errors;
import io.tallow.sql.syntax.Name;
import io.tallow.sql.syntax.Query;
import io.tallow.sql.syntax.Syntax;
import io.tallow.sql.syntax.TypeName;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Runs {@code pg_cancel_backend(id)} as a column of the outermost SELECT. Expressions cannot wait
 * for other nodes, so the query selects the ids, and each is then replaced by what became of it.
 *
 * @param ofIds the query with the ids in place of the call
 * @param column the position of the call
 */
record Cancelling(Query ofIds, int column) {
  private static final String FUNCTION = "pg_cancel_backend";
  private static final int MOST_IDS = 1000;

  /** Gives null for a query that makes no such call. */
  static @Nullable Cancelling of(Query query) {
    if (!(query.body() instanceof Body.Select select)) {
      return null;
    }
    for (int i = 0; i < select.items().size(); i++) {
      Syntax value = select.items().get(i).value();
      if (value instanceof Syntax.Star) {
        return null;
      }
      if (value instanceof Syntax.Call call
          && call.name().equals(FUNCTION)
          && call.arguments().size() == 1
          && !call.hasAggregateClause()) {
        return new Cancelling(withIds(query, select, i, call.argument(0)), i);
      }
    }
    return null;
  }

  private static Query withIds(Query query, Body.Select select, int column, Syntax id) {
    List<Body.Item> items = new ArrayList<>(select.items());
    Name name = requireNonNullElse(items.get(column).alias(), new Name(FUNCTION, false));
    items.set(column, new Body.Item(new Syntax.Cast(id, TypeName.of("int8")), name));
    var body =
        new Body.Select(
            select.distinct(),
            select.distinctOn(),
            items,
            select.from(),
            select.where(),
            select.groupingSets(),
            select.having(),
            select.windows());
    return new Query(
        query.with(), body, query.orderBy(), query.limit(), query.withTies(), query.offset());
  }

  List<ResultColumn> columns(List<ResultColumn> withIds) {
    List<ResultColumn> columns = new ArrayList<>(withIds);
    columns.set(column, new ResultColumn(withIds.get(column).name(), ValueType.BOOLEAN));
    return columns;
  }

  CompletableFuture<Result> run(Backend backend, Result ids) {
    Pages rest = () -> ids.rest().next().thenCompose(page -> cancel(backend, page));
    return cancel(backend, ids.first())
        .thenApply(first -> new Result(ids.command(), columns(ids.columns()), first, rest));
  }

  private CompletableFuture<Page> cancel(Backend backend, Page page) {
    if (page.size() == 0) {
      return completedFuture(page);
    }
    if (page.size() > MOST_IDS) {
      throw Errors.pastLimit(FUNCTION + " takes at most " + MOST_IDS + " ids at once: add a LIMIT");
    }
    var ids = (Vector.Longs) page.column(column);
    long[] found = new long[page.size()];
    return CompletableFuture.allOf(
            IntStream.range(0, page.size())
                .filter(row -> !ids.isNull(row))
                .mapToObj(row ->
                    backend
                        .cancel(ids.values()[row])
                        .thenAccept(stopped -> found[row] = stopped ? 1 : 0))
                .toArray(CompletableFuture[]::new))
        .thenApply(_ -> {
          List<Vector> columns = new ArrayList<>(page.columns());
          columns.set(column, new Vector.Longs(found, ids.nulls(), page.size()));
          return new Page(columns, page.size(), page.last());
        });
  }
}
