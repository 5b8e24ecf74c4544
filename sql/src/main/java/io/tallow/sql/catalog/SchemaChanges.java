package io.tallow.sql.catalog;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tallow.model.AlterAction;
import io.tallow.model.Database;
import io.tallow.model.ErrorCode;
import io.tallow.model.SchemaChange;
import io.tallow.model.TableSchema;
import io.tallow.model.TallowException;
import io.tallow.model.View;
import io.tallow.sql.api.Backend;
import io.tallow.sql.api.Result;
import io.tallow.sql.api.Session;
import io.tallow.sql.api.Transaction;
import io.tallow.sql.syntax.Definition;
import io.tallow.sql.syntax.Errors;
import io.tallow.sql.syntax.Name;
import io.tallow.sql.syntax.TableName;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs DDL, with names and rights taken from a confirmed catalog (S5). Unknown names are passed on
 * as written: only the coordinator can refuse them, since a repeated request must get its first
 * outcome.
 */
public final class SchemaChanges {
  private final Backend backend;
  private final Catalog catalog;
  private final @Nullable BoundView view;

  private final DefaultBinder defaults;

  private SchemaChanges(Session session, @Nullable BoundView view, DefaultBinder defaults) {
    this.defaults = defaults;
    this.view = view;
    this.backend = session.backend();
    this.catalog = new Catalog(session);
  }

  /** CREATE VIEW and CREATE ALERT come with their query bound. */
  public static CompletableFuture<Result> run(
      Session session,
      Definition definition,
      @Nullable BoundView view,
      DefaultBinder defaults,
      @Nullable String idempotencyKey) {
    SchemaChanges changes = new SchemaChanges(session, view, defaults);
    // What is refused in any catalog is refused without the coordinators.
    if (!definition.needsBlock()) {
      var _ = changes.bind(definition);
    }
    Backend backend = session.backend();
    if (session.transaction().state() == Transaction.State.IDLE
        && session.transaction().block().isEmpty()) {
      backend.expectSchemaChange();
    }
    return backend
        .refreshCatalog()
        .thenApply(_ -> changes.bind(definition))
        .thenCompose(exact -> {
          Supplier<@Nullable String> notice = changes.noticeAfter(exact);
          return apply(session, definition, exact, idempotencyKey)
              .thenApply(_ -> Result.done(command(definition), notice.get()));
        })
        .exceptionallyCompose(failure ->
            CompletableFuture.failedFuture(
                destroys(definition) ? withAdviceOnCase(failure) : failure));
  }

  /** Call it before the change, and its result after. */
  private Supplier<@Nullable String> noticeAfter(SchemaChange change) {
    return switch (change) {
      case SchemaChange.AlterDatabase alter when alter.changes().ttlNanos() != null ->
          () -> UnchangedTtls.notice(backend, alter.database());
      case SchemaChange.DropTable drop -> new AlertReaders(backend, drop.database())::notice;
      case SchemaChange.DropView drop -> new AlertReaders(backend, drop.database())::notice;
      default -> () -> null;
    };
  }

  private static CompletableFuture<?> apply(
      Session session,
      Definition definition,
      SchemaChange change,
      @Nullable String idempotencyKey) {
    Transaction transaction = session.transaction();
    Backend backend = session.backend();
    if (transaction.defersDefinitions()) {
      if (definition instanceof Definition.InBlock) {
        if (change instanceof SchemaChange.Block) {
          return completedFuture(change);
        }
        transaction.block().add(new Catalog(session).database(change.database()), change);
        return transaction.state() == Transaction.State.IN_BLOCK
            ? transaction.block().watchRemovedRows(backend)
            : completedFuture(change);
      }
      transaction.requireNoBlock(command(definition));
    }
    // It may depend on the statements that were sent before it, as an UNDROP does on a DROP.
    return transaction
        .commitBlock(backend, null)
        .thenRun(() -> backend.recordAs(List.of(session.text())))
        .thenCompose(_ -> backend.changeSchema(change, idempotencyKey))
        .whenComplete((_, failure) -> transaction.noteChanges(1, failure));
  }

  /**
   * Ends a request that failed before it reached the coordinator. An earlier try under its key may
   * have had another outcome, and a later one must have this one. A statement whose client has left
   * sends nothing, so its key stays free.
   */
  public static CompletableFuture<Result> refuse(
      Session session,
      TableName table,
      String command,
      Throwable failure,
      @Nullable String idempotencyKey) {
    TallowException error = TallowException.of(failure);
    if (idempotencyKey == null
        || error.code().httpStatus() >= 500
        || error.code() == ErrorCode.FORBIDDEN) {
      return CompletableFuture.failedFuture(failure);
    }
    String database = new Catalog(session).authorize(table, Backend.Access.WRITE);
    var refusal = new SchemaChange.Refusal(database, error.code().name(), error.getMessage());
    return session
        .backend()
        .changeSchema(refusal, idempotencyKey)
        .thenApply(_ -> Result.done(command))
        // A cluster that is too old to take the refusal says so.
        .exceptionallyCompose(outcome ->
            CompletableFuture.failedFuture(
                TallowException.of(outcome).code() == ErrorCode.NOT_SUPPORTED ? failure : outcome));
  }

  public static String command(Definition definition) {
    return switch (definition) {
      case Definition.CreateDatabase _ -> "CREATE DATABASE";
      case Definition.AlterDatabase _ -> "ALTER DATABASE";
      case Definition.DropDatabase _ -> "DROP DATABASE";
      case Definition.CreateTable _ -> "CREATE TABLE";
      case Definition.CreateTableAs _ -> "CREATE TABLE AS";
      case Definition.AlterTable alter -> alter.command();
      case Definition.DropIndex _ -> "DROP INDEX";
      case Definition.Several several -> command(several.parts().getFirst());
      case Definition.EnsureSchema _ -> "CREATE SCHEMA";
      case Definition.TruncateTable _ -> "TRUNCATE TABLE";
      case Definition.DropTable _ -> "DROP TABLE";
      case Definition.UndropTable _ -> "UNDROP TABLE";
      case Definition.PurgeTable _ -> "PURGE TABLE";
      case Definition.CreateView create ->
          create.materialized() == null ? "CREATE VIEW" : "CREATE MATERIALIZED VIEW";
      case Definition.DropView drop -> drop.materialized() ? "DROP MATERIALIZED VIEW" : "DROP VIEW";
      case Definition.AlterView view -> view.alter().command();
      case Definition.CreateAlert _ -> "CREATE ALERT";
      case Definition.AlterAlert _ -> "ALTER ALERT";
      case Definition.DropAlert _ -> "DROP ALERT";
    };
  }

  private SchemaChange bind(Definition definition) {
    return switch (definition) {
      case Definition.CreateDatabase create ->
          new SchemaChange.CreateDatabase(
              owned(newDatabaseName(create.name())),
              new Options(create.options()).database().applyTo(Database.Options.DEFAULT),
              create.ifNotExists());
      case Definition.AlterDatabase alter ->
          new SchemaChange.AlterDatabase(
              existingDatabase(alter.name()), new Options(alter.options()).database());
      case Definition.DropDatabase drop ->
          new SchemaChange.DropDatabase(owned(drop.name().text()), drop.ifExists());
      case Definition.CreateTable create -> createTable(create);
      case Definition.CreateTableAs _, Definition.Several _ ->
          throw new IllegalArgumentException("it must be spelled out first");
      case Definition.DropIndex drop -> dropIndex(drop);
      case Definition.EnsureSchema(TableName name) -> nothingIn(administered(name));
      case Definition.AlterTable alter -> alterTable(destroys(alter) ? exactly(alter) : alter);
      case Definition.TruncateTable truncate ->
          new SchemaChange.TruncateTable(
              administered(exactly(truncate.name())),
              truncate.name().name().text(),
              truncate.purge());
      case Definition.UndropTable(TableName table, Name newName) -> {
        String database = administered(exactly(table));
        yield new SchemaChange.UndropTable(
            database, table.name().text(), newName == null ? null : tableName(database, newName));
      }
      case Definition.PurgeTable(TableName table) ->
          new SchemaChange.PurgeTable(administered(exactly(table)), table.name().text());
      case Definition.DropTable drop ->
          new SchemaChange.DropTable(
              administered(exactly(drop.name())),
              drop.name().name().text(),
              drop.ifExists(),
              drop.cascade(),
              drop.purge());
      case Definition.CreateView create -> {
        String database = administered(create.name());
        Definition.Materialized materialized = create.materialized();
        Map<String, String> given =
            new HashMap<>(materialized == null ? Map.of() : materialized.options());
        // The view has been bound in that zone.
        given.remove("zone");
        Options options = new Options(given);
        long ttl = options.ttl(() -> ttlOf(database)).ttlNanos();
        options.refuseOthers("ttl and zone");
        yield new SchemaChange.CreateView(
            database,
            tableName(database, create.name().name()),
            requireNonNull(view).view(),
            create.orReplace(),
            view.sourceIds(),
            view.rollupQuery(),
            ttl,
            materialized != null && materialized.ifNotExists(),
            view.rollupColumns());
      }
      case Definition.CreateAlert create -> {
        String database = administered(create.name());
        View bound = requireNonNull(view).view();
        List<TableSchema> sources =
            bound.sources().stream()
                .map(source -> catalog.find(database, new Name(source.table(), true)))
                .filter(Objects::nonNull)
                .toList();
        yield new SchemaChange.CreateAlert(
            database,
            create.name().name().text(),
            AlertRules.of(create, bound, sources, view.tagOutputs()),
            create.orReplace());
      }
      case Definition.AlterAlert(TableName alert, boolean paused) ->
          new SchemaChange.AlterAlert(administered(exactly(alert)), alert.name().text(), paused);
      case Definition.DropAlert(TableName alert, boolean ifExists) ->
          new SchemaChange.DropAlert(administered(exactly(alert)), alert.name().text(), ifExists);
      case Definition.AlterView(Definition.AlterTable alter, boolean materialized) -> {
        TableSchema named = catalog.find(administered(alter.name()), alter.name().name());
        if (named != null && (!named.isView() || named.isMaterialized() != materialized)) {
          throw new TallowException(
              ErrorCode.WRONG_OBJECT_TYPE,
              "\"" + named.name() + "\" is not a " + (materialized ? "materialized view" : "view"));
        }
        yield bind(alter);
      }
      case Definition.DropView drop ->
          new SchemaChange.DropView(
              administered(exactly(drop.name())),
              drop.name().name().text(),
              drop.ifExists(),
              drop.cascade(),
              drop.materialized());
    };
  }

  private static boolean destroys(Definition definition) {
    return switch (definition) {
      case Definition.DropDatabase _,
          Definition.DropTable _,
          Definition.DropView _,
          Definition.PurgeTable _,
          Definition.TruncateTable _ ->
          true;
      case Definition.AlterTable alter ->
          alter.actions().stream().anyMatch(Definition.DropColumn.class::isInstance);
      default -> false;
    };
  }

  /** What a statement destroys is never chosen by ignoring case. */
  private static TableName exactly(TableName table) {
    Name qualifier = table.qualifier();
    return new TableName(qualifier == null ? null : exactly(qualifier), exactly(table.name()));
  }

  private static Name exactly(Name name) {
    return new Name(name.text(), true);
  }

  private static Definition.AlterTable exactly(Definition.AlterTable alter) {
    return new Definition.AlterTable(exactly(alter.name()), alter.actions(), alter.ifExists());
  }

  private static Throwable withAdviceOnCase(Throwable failure) {
    TallowException error = TallowException.of(failure);
    return error.code().httpStatus() == 404 || error.code() == ErrorCode.UNKNOWN_COLUMN
        ? new TallowException(
            error.code(),
            error.getMessage()
                + " (DROP and TRUNCATE match case: put a name with capitals in double quotes)")
        : failure;
  }

  private static String newDatabaseName(Name name) {
    if (List.of("public", "information_schema", "pg_catalog").contains(name.text())) {
      throw Errors.invalid("the database name " + name + " is reserved");
    }
    return name.text();
  }

  private String owned(String database) {
    backend.authorize(database, Backend.Access.OWN);
    return database;
  }

  private String administered(TableName table) {

    return catalog.authorize(table, Backend.Access.ADMIN);
  }

  private String existingDatabase(Name written) {

    return owned(catalog.databaseName(written));
  }

  /** A new name that already means something must clash with it. In lower case it would hide it. */
  private static String exact(Name written, @Nullable String found) {
    return found == null ? written.text() : found;
  }

  private String tableName(String database, Name written) {
    TableSchema existing = catalog.find(database, written);
    return exact(written, existing == null ? null : existing.name());
  }

  private SchemaChange createTable(Definition.CreateTable create) {
    String database = administered(create.name());

    NewTable table = new NewTable(create, new NewColumns(defaults), this::readable);
    Options options = new Options(create.options());
    int regions = options.regions();
    AlterAction.SetTtl ttl = options.ttl(() -> ttlOf(database));
    options.refuseOthers("regions, ttl");
    return new SchemaChange.CreateTable(
        database,
        tableName(database, create.name().name()),
        table.columns(),
        table.firstTag(),
        regions,
        ttl.ttlNanos(),
        create.ifNotExists(),
        table.constraints(),
        ttl.origin());
  }

  private TableSchema readable(TableName name) {
    String database = catalog.authorize(name, Backend.Access.READ);
    TableSchema table = catalog.find(database, name.name());
    if (table == null) {
      throw catalog.missing(database, name.name());
    }
    return table.requireTable();
  }

  private SchemaChange dropIndex(Definition.DropIndex drop) {
    String database = administered(drop.name());
    String index = drop.name().name().text();
    TableSchema table = catalog.withIndex(database, index);
    if (table == null && !drop.ifExists()) {
      throw new TallowException(ErrorCode.UNKNOWN_OBJECT, "index \"" + index + "\" does not exist");
    }
    return table == null
        ? nothingIn(database)
        : new SchemaChange.AlterTable(
            database, table.name(), List.of(new AlterAction.DropIndex(index, false)), false);
  }

  private static SchemaChange nothingIn(String database) {
    return new SchemaChange.Block(database, List.of(), List.of());
  }

  private SchemaChange alterTable(Definition.AlterTable alter) {
    String database = administered(alter.name());
    TableSchema table = catalog.find(database, alter.name().name());
    if (table != null
        && table.isView()
        && alter.actions().size() == 1
        && alter.actions().getFirst() instanceof Definition.RenameTable(Name newName)) {
      return new SchemaChange.RenameView(database, table.name(), newName.text());
    }
    List<AlterAction> actions =
        new TableActions(
                table,
                new NewColumns(defaults),
                () -> ttlOf(database),
                name ->
                    catalog.withIndex(database, name) != null
                        || catalog.find(database, new Name(name, true)) != null)
            .bind(alter.actions());
    return new SchemaChange.AlterTable(
        database, tableName(database, alter.name().name()), actions, alter.ifExists());
  }

  private long ttlOf(String databaseName) {

    Database database = backend.database(databaseName);
    return database == null ? 0 : database.options().ttlNanos();
  }
}
