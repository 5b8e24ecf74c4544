package io.tallow.sql;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tallow.model.TableSchema;
import io.tallow.sql.api.Argument;
import io.tallow.sql.api.Backend;
import io.tallow.sql.api.Block;
import io.tallow.sql.api.Result;
import io.tallow.sql.api.ResultColumn;
import io.tallow.sql.api.Session;
import io.tallow.sql.bind.Context;
import io.tallow.sql.bind.Defaults;
import io.tallow.sql.bind.OutputTypes;
import io.tallow.sql.bind.QueryBinder;
import io.tallow.sql.bind.Relation;
import io.tallow.sql.catalog.BoundView;
import io.tallow.sql.catalog.Catalog;
import io.tallow.sql.catalog.Replanning;
import io.tallow.sql.catalog.SchemaChanges;
import io.tallow.sql.modify.CarriedEdits;
import io.tallow.sql.modify.Constraints;
import io.tallow.sql.plan.ColumnIds;
import io.tallow.sql.syntax.Definition;
import io.tallow.sql.syntax.Errors;
import io.tallow.sql.syntax.Into;
import io.tallow.sql.syntax.Name;
import io.tallow.sql.syntax.Statement;
import io.tallow.sql.syntax.TableName;
import io.tallow.sql.syntax.TypeName;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Runs a schema change, with the query or the check of stored rows that it may need. */
record Definitions(Session session, Queries queries, List<Argument> arguments) {
  CompletableFuture<Result> run(
      Definition definition, @Nullable BoundView view, @Nullable String idempotencyKey) {
    if (!definition.needsBlock()) {
      return change(definition, view, idempotencyKey);
    }
    return session
        .backend()
        .refreshCatalog()
        .thenCompose(_ -> {
          session.transaction().block().requireAsDrafted();
          return switch (definition) {
            case Definition.CreateTableAs create -> createAndFill(create);
            case Definition.AlterTable alter -> alterAndCheck(alter);
            case Definition.Several several -> changeAll(several);
            default -> change(definition, null, null);
          };
        });
  }

  private CompletableFuture<Result> changeAll(Definition.Several several) {
    CompletableFuture<Result> done = completedFuture(Result.done(""));
    for (Definition part : several.parts()) {
      done = done.thenCompose(_ -> change(part, null, null));
    }
    return done;
  }

  private CompletableFuture<Result> change(
      Definition definition, @Nullable BoundView view, @Nullable String idempotencyKey) {
    Supplier<CompletableFuture<Result>> run =
        () ->
            SchemaChanges.run(
                session,
                definition,
                view,
                new Defaults(Context.running(session, List.of())),
                idempotencyKey);
    TableSchema removed =
        session.transaction().block().isEmpty() ? null : tableRemovedBy(definition);
    return removed == null
        ? run.get()
        : new CarriedEdits(session, removed).compareBeforeRemoval().thenCompose(_ -> run.get());
  }

  private @Nullable TableSchema tableRemovedBy(Definition definition) {
    TableName name =
        switch (definition) {
          case Definition.TruncateTable truncate -> truncate.name();
          case Definition.DropTable drop -> drop.name();
          default -> null;
        };
    var catalog = new Catalog(session);
    return name == null
        ? null
        : catalog.find(catalog.authorize(name, Backend.Access.ADMIN), name.name());
  }

  private CompletableFuture<Result> alterAndCheck(Definition.AlterTable alter) {
    Block block = session.transaction().block();
    return change(alter, null, null)
        .thenCompose(result -> {
          TableSchema before = block.beforeLastAlter();
          return before == null
              ? completedFuture(result)
              : Constraints.requireMetByStoredRows(session, before).thenApply(_ -> result);
        });
  }

  private CompletableFuture<Result> createAndFill(Definition.CreateTableAs create) {
    var catalog = new Catalog(session);
    Result empty = Result.done(SchemaChanges.command(create));
    if (create.ifNotExists()
        && catalog.find(
                catalog.authorize(create.name(), Backend.Access.ADMIN), create.name().name())
            != null) {
      return completedFuture(empty);
    }
    var insert =
        new Statement.InsertQuery(new Into(create.name(), List.of(), null), create.query());
    return Replanning.<Relation>run(
            session,
            tables -> {
              Relation rows =
                  QueryBinder.bind(
                      Context.running(session, arguments), tables, new ColumnIds(), create.query());
              return () -> completedFuture(rows);
            })
        .thenCompose(rows ->
            change(spelledOut(create, rows.resultColumns(), OutputTypes.of(rows)), null, null))
        .thenCompose(_ ->
            create.withData()
                ? queries
                    .insert(Context.running(session, arguments), insert)
                    .thenApply(
                        result -> Result.done(result.command().replace("INSERT 0", Result.SELECT)))
                : completedFuture(empty));
  }

  private static Definition spelledOut(
      Definition.CreateTableAs create, List<ResultColumn> outputs, List<TypeName> types) {
    if (create.columns().size() > outputs.size()) {
      throw Errors.syntax("too many column names were specified");
    }
    List<Definition.Element> columns = new ArrayList<>();
    for (ResultColumn output : outputs) {
      Name name =
          columns.size() < create.columns().size()
              ? create.columns().get(columns.size())
              : new Name(output.name(), true);
      columns.add(
          new Definition.NewColumn(name, types.get(columns.size()), false, false, null, false));
    }
    return new Definition.CreateTable(create.name(), columns, List.of(), create.options(), false);
  }
}
