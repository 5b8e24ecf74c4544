package io.tallow.sql;

import io.tallow.model.SchemaChange;
import io.tallow.sql.api.Backend;
import io.tallow.sql.api.Result;
import io.tallow.sql.api.Session;
import io.tallow.sql.api.Transaction;
import io.tallow.sql.catalog.Catalog;
import io.tallow.sql.catalog.SchemaChanges;
import io.tallow.sql.syntax.Definition;
import io.tallow.sql.syntax.Errors;
import io.tallow.sql.syntax.Modification;
import io.tallow.sql.syntax.SessionCommand;
import io.tallow.sql.syntax.Statement;
import io.tallow.sql.syntax.TableName;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Runs the several statements of one request as one block, under the request's idempotency key.
 * Nothing takes effect before its commit, so whatever cannot wait for that is refused.
 */
record RequestBlock(Session session, Function<Statement, CompletableFuture<Result>> runner) {
  private static final String COMMAND = "COMMIT";

  CompletableFuture<Result> run(List<Statement> all, @Nullable String key) {
    boolean isEnclosed =
        all.size() > 2
            && all.getFirst() instanceof SessionCommand.Begin begin
            && begin.modes().isEmpty()
            && all.getLast() instanceof SessionCommand.Commit;
    List<Statement> statements = isEnclosed ? all.subList(1, all.size() - 1) : all;
    List<TableName> tables = statements.stream().map(RequestBlock::tableOf).toList();
    Transaction transaction = session.transaction();
    transaction.beginAllOrNothing();
    CompletableFuture<?> drafted = session.backend().refreshCatalog();
    for (Statement statement : statements) {
      drafted =
          drafted
              .thenCompose(_ -> runner.apply(statement))
              .thenRun(() -> session.backend().noteProgress())
              .whenComplete((_, _) -> session.endStatement());
    }
    return drafted
        .handle((_, failure) ->
            failure == null
                ? commit(tables.getFirst(), key)
                : SchemaChanges.refuse(session, tables.getFirst(), COMMAND, failure, key))
        .thenCompose(result -> result)
        .thenApply(result ->
            all.size() == 1 && all.getFirst() instanceof Definition only
                ? Result.done(SchemaChanges.command(only))
                : result)
        .whenComplete((_, _) -> transaction.abandon());
  }

  private CompletableFuture<Result> commit(TableName first, @Nullable String key) {
    session.setSafeToRepeat(key != null);
    if (key != null && session.transaction().block().isEmpty()) {
      // A key must be spent even on nothing, or its repeat could find later rows.
      var nothing =
          new SchemaChange.Block(
              new Catalog(session).authorize(first, Backend.Access.WRITE), List.of(), List.of());
      return session.backend().changeSchema(nothing, key).thenApply(_ -> Result.done(COMMAND));
    }
    return session
        .transaction()
        .commitBlock(session.backend(), key)
        .thenApply(_ -> Result.done(COMMAND));
  }

  private static TableName tableOf(Statement statement) {
    return switch (statement) {
      case Definition.InBlock definition -> definition.name();
      case Statement.Insert insert -> insert.table();
      case Statement.InsertQuery insert -> insert.into().table();
      case Modification change when change.returning().isEmpty() -> change.table();
      default ->
          throw Errors.syntax(
              "only one statement can be sent at a time, unless all of them change tables, views or rows and return nothing");
    };
  }
}
