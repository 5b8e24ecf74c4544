package io.tallow.sql.catalog;

import static java.util.Objects.requireNonNull;

import io.tallow.model.Database;
import io.tallow.model.ErrorCode;
import io.tallow.model.TableSchema;
import io.tallow.model.TallowException;
import io.tallow.model.draft.StagedName;
import io.tallow.sql.api.Backend;
import io.tallow.sql.api.Session;
import io.tallow.sql.pgcatalog.CatalogTable;
import io.tallow.sql.syntax.Errors;
import io.tallow.sql.syntax.Name;
import io.tallow.sql.syntax.TableName;
import org.jspecify.annotations.Nullable;

/** Resolves names in the gateway's copy of the catalog, which may be behind. */
public final class Catalog {
  private final Session session;
  private final Backend backend;

  public Catalog(Session session) {
    this.session = session;
    this.backend = session.backend();
  }

  /** The exact name of a database, or the session's for null. It need not exist. */
  public String databaseName(@Nullable Name name) {
    if (name == null) {
      String own = session.database();
      if (own == null) {
        throw Errors.invalid(
            "no database is selected: name one (--db, or db= in the URL), or write database.table");
      }
      return own;
    }
    Database similar =
        backend.database(name.text()) == null
            ? name.find(backend.databases(), Database::name)
            : null;
    return similar == null ? name.text() : similar.name();
  }

  /** The exact name of a table's database, once the client is known to have this access to it. */
  public String authorize(TableName table, Backend.Access access) {
    if (table.isIn("system") || table.isIn("information_schema") || table.isIn("pg_catalog")) {
      throw Errors.unsupported("this statement on the system table " + table.name());
    }
    String database = databaseName(table.qualifier());
    backend.authorize(database, access);
    return database;
  }

  public Database database(String name) {
    Database database = backend.database(name);
    if (database == null) {
      throw new TallowException(ErrorCode.UNKNOWN_DATABASE, "database not found: \"" + name + "\"");
    }
    return database;
  }

  Database readable(String name) {
    backend.authorize(name, Backend.Access.READ);
    return database(name);
  }

  /** Null for a name of users. Collectors make tables such as pg_settings, which come first. */
  @Nullable CatalogTable catalogTable(TableName name) {
    String text = name.name().text();
    Name qualifier = name.qualifier();
    if (name.isIn("pg_catalog") || name.isIn("information_schema")) {
      CatalogTable table = CatalogTable.named(requireNonNull(qualifier).text(), text);
      if (table == null) {
        throw new TallowException(
            ErrorCode.UNKNOWN_TABLE, qualifier.text() + " has no table " + name.name());
      }
      return table;
    }
    String own = session.database();
    return qualifier == null
            && text.startsWith("pg_")
            && (own == null || find(own, name.name()) == null)
        ? CatalogTable.named("pg_catalog", text)
        : null;
  }

  public @Nullable TableSchema find(String databaseName, Name table) {
    Database database = backend.database(databaseName);
    if (database == null || StagedName.is(table.text())) {
      return null;
    }
    TableSchema exact = backend.table(database, table.text());
    return exact != null ? exact : table.find(backend.tables(database), TableSchema::name);
  }

  /** The table that has an index or a primary key of exactly this name. */
  @Nullable TableSchema withIndex(String databaseName, String index) {
    Database database = backend.database(databaseName);
    return database == null
        ? null
        : backend.tables(database).stream()
            .filter(table ->
                table.declaration().index(index) != null
                    || (table.keyName().equals(index) && !table.key().isEmpty()))
            .findAny()
            .orElse(null);
  }

  /** Whether the name's database, if it has one, is known under exactly that name. */
  boolean hasExactDatabase(TableName table) {
    Name qualifier = table.qualifier();
    return qualifier == null || backend.database(qualifier.text()) != null;
  }

  /** Why {@link #find} found nothing. */
  TallowException missing(String databaseName, Name table) {
    Database database = database(databaseName);
    if (database.isBeingRestored()) {
      return database.notYetRestored();
    }
    boolean several = table.matches(backend.tables(database), TableSchema::name).size() > 1;
    return new TallowException(
        ErrorCode.UNKNOWN_TABLE,
        "table "
            + table
            + " does not exist"
            + (several ? "; quote the name to choose its case" : ""));
  }
}
