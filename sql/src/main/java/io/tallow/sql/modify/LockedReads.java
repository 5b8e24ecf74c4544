package io.tallow.sql.modify;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tallow.model.Column;
import io.tallow.model.TableSchema;
import io.tallow.model.expression.Expression;
import io.tallow.model.expression.Expression.Constant;
import io.tallow.model.scan.Correction;
import io.tallow.sql.api.Result;
import io.tallow.sql.api.ResultColumn;
import io.tallow.sql.api.Session;
import io.tallow.sql.api.SqlLimits;
import io.tallow.sql.bind.BoundLocking;
import io.tallow.sql.bind.Context;
import io.tallow.sql.bind.RowKey;
import io.tallow.sql.catalog.Tables;
import io.tallow.sql.plan.ColumnIds;
import io.tallow.sql.plan.Plan;
import io.tallow.sql.plan.Projection;
import io.tallow.sql.rewrite.Staging;
import io.tallow.sql.syntax.Statement;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** Runs a query with FOR UPDATE or FOR SHARE. */
record LockedReads(
    Session session,
    Statement.LockingQuery query,
    TableSchema table,
    List<ResultColumn> columns,
    Plan plan,
    List<TableSchema> tables) {
  /** The plan gives the query's columns, and then the row's key and fields as they are stored. */
  static LockedReads bind(
      Context context, SqlLimits limits, Tables tables, Statement.LockingQuery query) {
    var ids = new ColumnIds();
    BoundLocking bound = BoundLocking.bind(context, tables, ids, query.query());
    TableSchema table = bound.source().schema();
    List<Expression> outputs = new ArrayList<>(bound.rows().values());
    Stream.concat(table.rowKey().stream(), table.fields().stream())
        .map(bound.source()::column)
        .forEach(outputs::add);
    Plan plan =
        new Staging(limits, context.sendsNewSteps(), ids)
            .start(new Projection(bound.rows().node(), outputs));
    return new LockedReads(
        context.session(), query, table, bound.rows().resultColumns(), plan, tables.named());
  }

  CompletableFuture<Result> run() {
    return Edits.rowsOf(session, plan, tables)
        .thenCompose(rows ->
            lock(rows)
                .thenApply(_ ->
                    new Result(
                        Result.SELECT,
                        columns,
                        Edits.pageOf(columns.stream().map(ResultColumn::type).toList(), rows),
                        Result.done("").rest())));
  }

  private CompletableFuture<?> lock(List<List<Constant>> rows) {
    var locks = new RowLocks(session, table);
    if (rows.isEmpty() || (session.defers(table) && !locks.apply())) {
      return completedFuture(this);
    }
    List<Column> key = table.rowKey();
    Map<RowKey, Correction.Edit> unchanged = new LinkedHashMap<>();
    for (List<Constant> row : rows) {
      RowKey found = RowKey.of(key, position -> row.get(columns.size() + position));
      unchanged.put(
          found,
          Edits.edit(
              table, found, row.subList(columns.size() + key.size(), row.size()), List.of()));
    }
    CompletableFuture<?> locked = locks.requireFor(query, unchanged.keySet());
    // INSERT and COPY wait for no lock. If one changes a locked row, the commit fails.
    return session.carries(table)
        ? locked.thenCompose(_ ->
            new CarriedEdits(session, table)
                .add(
                    Edits.of(table, table.fields(), List.of(), List.copyOf(unchanged.values())),
                    null))
        : locked;
  }
}
