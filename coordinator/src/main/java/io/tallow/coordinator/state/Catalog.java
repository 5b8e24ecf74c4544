package io.tallow.coordinator.state;

import io.tallow.model.Alert;
import io.tallow.model.Database;
import io.tallow.model.ErrorCode;
import io.tallow.model.TallowException;
import io.tallow.model.draft.StagedName;
import io.tallow.procedure.Charges;
import io.tallow.wire.CatalogBytes;
import io.tallow.wire.RegionSpec;
import io.tallow.wire.TableRevision;
import io.tallow.wire.Token;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Databases, tables, tokens and alerts. */
public final class Catalog {
  private record TableName(long databaseId, String name) {
    static TableName of(Table table) {
      return new TableName(table.schema().databaseId(), table.schema().name());
    }
  }

  private final Map<Long, Database> databases = new LinkedHashMap<>();
  private final Map<String, Database> databasesByName = new HashMap<>();
  private final Map<Long, Table> tables = new LinkedHashMap<>();
  private final Map<TableName, Table> tablesByName = new HashMap<>();
  private final IdIndex<Long, Table> tablesByDatabase = new IdIndex<>();
  private final IdIndex<Long, Table> droppedByDatabase = new IdIndex<>();
  private final Set<Long> staged = new TreeSet<>();
  private final Map<Long, Token> tokens = new LinkedHashMap<>();
  private final Map<Long, Alert> alerts = new LinkedHashMap<>();
  private final IdIndex<Long, Alert> alertsByDatabase = new IdIndex<>();

  private final Map<Long, TableRevision> lastRevisions = new HashMap<>();
  private final Map<Long, Long> tableChanges = new HashMap<>();
  private final Charges<Long> charges;

  Catalog(Charges<Long> charges) {
    this.charges = charges;
  }

  public Collection<Database> databases() {
    return Collections.unmodifiableCollection(databases.values());
  }

  public @Nullable Database findDatabase(long id) {
    return databases.get(id);
  }

  public @Nullable Database findDatabase(String name) {
    return databasesByName.get(name);
  }

  /** Throws the error that a user should see if there is none of that name. */
  public Database database(String name) {
    Database database = databasesByName.get(name);
    if (database == null) {
      throw new TallowException(ErrorCode.UNKNOWN_DATABASE, "database not found: \"" + name + "\"");
    }
    return database;
  }

  public Database database(long id) {
    return Objects.requireNonNull(databases.get(id), "no such database");
  }

  /** Hidden ones included. */
  public Collection<Table> tables() {
    return Collections.unmodifiableCollection(tables.values());
  }

  /** The oldest first. They are not among the database's other tables. */
  public List<Table> droppedOf(long databaseId) {
    return droppedByDatabase.list(databaseId, table -> table);
  }

  public List<Table> tablesOf(long databaseId) {
    return tablesByDatabase.list(databaseId, table -> table);
  }

  /** The tables that hold the rows of open blocks. */
  public List<Table> stagedTables() {
    return staged.stream().map(this::table).toList();
  }

  /** Rises whenever one of a database's tables changes, other than by its mark. */
  public long tableChangesOf(long databaseId) {
    return tableChanges.getOrDefault(databaseId, 0L);
  }

  public int countTablesOf(long databaseId) {
    return tablesByDatabase.count(databaseId);
  }

  public @Nullable Table findTable(long id) {
    return tables.get(id);
  }

  /** Finds visible tables only. */
  public @Nullable Table findTable(long databaseId, String name) {
    return tablesByName.get(new TableName(databaseId, name));
  }

  public Table table(long id) {
    return Objects.requireNonNull(tables.get(id), "no such table");
  }

  /** What led to a table's present version, if that was in this process's time. */
  public @Nullable TableRevision lastRevision(long tableId) {
    return lastRevisions.get(tableId);
  }

  /** A table's version, for an owner that has confirmed its orders before the last. */
  public TableRevision revisionForOwners(long tableId) {
    Table table = table(tableId);
    TableRevision last = lastRevision(tableId);
    // A change is marked only after the one before it has been published.
    return last == null || table.mark() != RegionSpec.Mark.NONE
        ? TableRevision.none(table.schema())
        : last;
  }

  /** The same for an heir, which may be a version behind even while the next change is marked. */
  public TableRevision revisionForHeirs(long tableId) {
    TableRevision last = lastRevision(tableId);
    return last == null ? TableRevision.none(table(tableId).schema()) : last;
  }

  public Collection<Token> tokens() {
    return Collections.unmodifiableCollection(tokens.values());
  }

  public @Nullable Token findToken(long id) {
    return tokens.get(id);
  }

  public Collection<Alert> alerts() {
    return Collections.unmodifiableCollection(alerts.values());
  }

  public List<Alert> alertsOf(long databaseId) {
    return alertsByDatabase.list(databaseId, alert -> alert);
  }

  public @Nullable Alert findAlert(long id) {
    return alerts.get(id);
  }

  void put(Alert alert) {
    Alert old = alerts.put(alert.id(), alert);
    alertsByDatabase.put(alert.databaseId(), alert.id(), alert);
    charges.add(
        alert.databaseId(), CatalogBytes.of(alert) - (old == null ? 0 : CatalogBytes.of(old)));
  }

  void removeAlert(long id) {
    Alert alert = Objects.requireNonNull(alerts.remove(id), "no such alert");
    alertsByDatabase.remove(alert.databaseId(), id);
    charges.add(alert.databaseId(), -CatalogBytes.of(alert));
  }

  void put(Database database) {
    if (databases.put(database.id(), database) == null) {
      charges.add(database.id(), CatalogBytes.of(database));
    }
    databasesByName.put(database.name(), database);
  }

  void put(Table table) {
    Table old = tables.put(table.id(), table);
    if (old == null || old.visible() != table.visible() || !old.schema().equals(table.schema())) {
      tableChanges.merge(table.schema().databaseId(), 1L, Long::sum);
    }
    if (old == null || !old.schema().equals(table.schema())) {
      charges.add(
          table.schema().databaseId(),
          old == null
              ? CatalogBytes.of(table.schema())
              : CatalogBytes.growth(old.schema(), table.schema()));
    }
    if (old != null && old.schema().version() != table.schema().version()) {
      lastRevisions.put(table.id(), TableRevision.between(old.schema(), table.schema()));
    } else if (old != null && !old.visible() && table.visible()) {
      // An accepted loss also revises hidden tables, but no gateway has their earlier version.
      lastRevisions.remove(table.id());
    }
    if (table.dropped() != null) {
      droppedByDatabase.put(table.schema().databaseId(), table.id(), table);
      return;
    }
    if (old != null) {
      unname(old);
    }
    if (table.visible()) {
      tablesByName.put(TableName.of(table), table);
      if (StagedName.is(table.schema().name())) {
        staged.add(table.id());
      }
    }
    tablesByDatabase.put(table.schema().databaseId(), table.id(), table);
  }

  /** Within the entry of a block, another table may already have taken the name. */
  private void unname(Table table) {
    tablesByName.computeIfPresent(
        TableName.of(table), (_, holder) -> holder.id() == table.id() ? null : holder);
    staged.remove(table.id());
  }

  void put(Token token) {
    tokens.put(token.id(), token);
    charges.add(token.databaseId(), CatalogBytes.of(token));
  }

  void remove(Database database) {
    databases.remove(database.id());
    tableChanges.remove(database.id());
    charges.add(database.id(), -CatalogBytes.of(database));
    databasesByName.remove(database.name());
  }

  void remove(Table table) {
    tables.remove(table.id());
    tableChanges.merge(table.schema().databaseId(), 1L, Long::sum);
    lastRevisions.remove(table.id());
    charges.add(table.schema().databaseId(), -CatalogBytes.of(table.schema()));
    if (table.dropped() != null) {
      droppedByDatabase.remove(table.schema().databaseId(), table.id());
      return;
    }
    unname(table);
    tablesByDatabase.remove(table.schema().databaseId(), table.id());
  }

  void removeToken(long id) {
    Token token = tokens.remove(id);
    if (token != null) {
      charges.add(token.databaseId(), -CatalogBytes.of(token));
    }
  }
}
