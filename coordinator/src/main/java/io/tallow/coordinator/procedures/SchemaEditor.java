package io.tallow.coordinator.procedures;

import io.tallow.model.AlterAction;
import io.tallow.model.Column;
import io.tallow.model.ColumnDefinition;
import io.tallow.model.ColumnRole;
import io.tallow.model.ColumnType;
import io.tallow.model.ErrorCode;
import io.tallow.model.Reliance;
import io.tallow.model.SchemaChange;
import io.tallow.model.TableChange;
import io.tallow.model.TableSchema;
import io.tallow.model.TallowException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Works out a table's first or next version, or throws the error that a user should see. */
final class SchemaEditor {
  private final List<Column> columns;
  private final Set<String> names = new HashSet<>();
  private String name;
  private int nextColumnId;
  private long ttlNanos;
  private boolean forgetsExpired;

  private SchemaEditor(String name, List<Column> columns, int nextColumnId, long ttlNanos) {
    this.name = name;
    this.columns = new ArrayList<>(columns);
    columns.forEach(column -> names.add(column.name()));
    this.nextColumnId = nextColumnId;
    this.ttlNanos = ttlNanos;
  }

  static TableSchema create(long id, long databaseId, SchemaChange.CreateTable request) {
    CatalogLimits.checkName("table", request.table());
    CatalogLimits.checkNotNegative("ttl", request.ttlNanos());
    SchemaEditor editor = new SchemaEditor(request.table(), List.of(), 0, request.ttlNanos());
    if (request.columns().stream().noneMatch(column -> column.role() == ColumnRole.TIME)) {
      if (request.firstTag() == null) {
        throw invalid("a table needs a time column or a tag");
      }
      editor.columns.add(
          new Column(
              editor.nextColumnId++,
              TableSchema.HIDDEN_TIME,
              ColumnType.TIMESTAMP,
              ColumnRole.TIME));
    }
    request.columns().forEach(editor::add);
    editor.checkTtl();
    int firstTagId = TableSchema.NO_TAG;
    if (request.firstTag() != null) {
      Column tag = editor.columns.get(editor.require(request.firstTag()));
      if (tag.role() != ColumnRole.TAG) {
        throw invalid("column \"" + tag.name() + "\" is not a tag");
      }
      firstTagId = tag.id();
    }
    return new TableSchema(
        id,
        databaseId,
        editor.name,
        1,
        1,
        editor.columns,
        firstTagId,
        editor.nextColumnId,
        editor.ttlNanos,
        Long.MIN_VALUE);
  }

  /** Returns {@code old} itself if the actions change nothing. */
  static TableSchema alter(TableSchema old, List<AlterAction> actions, Expiry expiry) {
    SchemaEditor editor =
        new SchemaEditor(old.name(), old.columns(), old.nextColumnId(), old.ttlNanos());
    actions.forEach(action -> editor.apply(action, old));
    boolean same =
        editor.name.equals(old.name())
            && editor.columns.equals(old.columns())
            && editor.ttlNanos == old.ttlNanos()
            && !editor.forgetsExpired;
    return same ? old : editor.successorOf(old, expiry);
  }

  /** The same columns under the same ids, for a table that is restored from a backup. */
  static TableSchema transplant(TableSchema source, long id, long databaseId) {
    return new TableSchema(
        id,
        databaseId,
        source.name(),
        1,
        1,
        source.columns(),
        source.firstTagId(),
        source.nextColumnId(),
        source.ttlNanos(),
        source.expiredBefore(),
        source.view(),
        0,
        0,
        null,
        null);
  }

  /** The same under another id and name. No request that was planned before suits it. */
  static TableSchema heirOf(TableSchema old, long id, String name) {
    CatalogLimits.checkName("table", name);
    long version = old.version() + 1;
    return new TableSchema(
            id,
            old.databaseId(),
            name,
            version,
            version,
            old.columns(),
            old.firstTagId(),
            old.nextColumnId(),
            old.ttlNanos(),
            old.expiredBefore())
        .withExpiry(old.ttlNanos(), old.expiredBefore(), old.ttlCut());
  }

  private TableSchema successorOf(TableSchema old, Expiry expiry) {
    TableSchema expiring =
        ttlNanos != old.ttlNanos()
            ? expiry.withTtl(old, ttlNanos)
            : forgetsExpired ? old.withExpiry(ttlNanos, Long.MIN_VALUE, old.ttlCut()) : old;
    long version = old.version() + 1;
    var next =
        new TableSchema(
                old.id(),
                old.databaseId(),
                name,
                version,
                version,
                columns,
                old.firstTagId(),
                nextColumnId,
                ttlNanos,
                expiring.expiredBefore())
            .withExpiry(ttlNanos, expiring.expiredBefore(), expiring.ttlCut());
    return forgetsExpired ? next.succeeding(old, TableChange.Kind.EXPIRY) : next.succeeding(old);
  }

  private void apply(AlterAction action, TableSchema table) {
    switch (action) {
      case AlterAction.ForgetExpired(long tableId, long additiveSince) -> {
        if (table.id() == tableId && table.since(Reliance.WRITE) == additiveSince) {
          forgetsExpired = true;
        }
      }
      case AlterAction.AddColumn(ColumnDefinition column, boolean ifNotExists) -> {
        if (!ifNotExists || !names.contains(column.name())) {
          add(column);
          if (column.role() == ColumnRole.TAG && !table.hasTime()) {
            throw invalid("the key of a table without a time column cannot grow");
          }
        }
      }
      case AlterAction.DropColumn(String column, boolean ifExists, _) -> {
        if (!ifExists || names.contains(column)) {
          drop(column);
        }
      }
      case AlterAction.RenameColumn(String column, String newName) -> {
        int index = require(column);
        claim(newName);
        names.remove(column);
        Column old = columns.get(index);
        columns.set(index, new Column(old.id(), newName, old.type(), old.role()));
      }
      case AlterAction.RenameTable(String newName) -> {
        CatalogLimits.checkName("table", newName);
        if (newName.equals(name)) {
          throw SchemaChanges.duplicateTable(newName);
        }
        name = newName;
      }
      case AlterAction.SetTtl(long newTtlNanos) -> {
        CatalogLimits.checkNotNegative("ttl", newTtlNanos);
        ttlNanos = newTtlNanos;
        checkTtl();
      }
    }
  }

  private void add(ColumnDefinition column) {
    claim(column.name());
    CatalogLimits.checkCount("columns in a table", columns.size() + 1L, CatalogLimits.COLUMNS);
    boolean isTime = column.role() == ColumnRole.TIME;
    if (isTime != (column.type() == ColumnType.TIMESTAMP) || (isTime && hasTimeColumn())) {
      throw invalid(
          "column \""
              + column.name()
              + "\": a table can have only one timestamp column, as part of its key");
    }
    if (column.role() == ColumnRole.TAG && column.type() != ColumnType.TEXT) {
      throw invalid("tag \"" + column.name() + "\" must be TEXT");
    }
    columns.add(new Column(nextColumnId++, column.name(), column.type(), column.role()));
  }

  private void drop(String column) {
    int index = require(column);
    if (columns.get(index).role() != ColumnRole.FIELD) {
      throw invalid("column \"" + column + "\" is part of the primary key and cannot be dropped");
    }
    names.remove(columns.remove(index).name());
  }

  private void checkTtl() {
    if (ttlNanos != 0 && indexOf(TableSchema.HIDDEN_TIME) >= 0) {
      throw invalid("a table without a time column cannot have a ttl");
    }
  }

  private boolean hasTimeColumn() {
    return columns.stream().anyMatch(column -> column.role() == ColumnRole.TIME);
  }

  private int require(String column) {
    int index = indexOf(column);
    if (index < 0) {
      throw new TallowException(ErrorCode.UNKNOWN_COLUMN, describe(column) + " does not exist");
    }
    return index;
  }

  private void claim(String column) {
    CatalogLimits.checkName("column", column);
    if (!names.add(column)) {
      throw new TallowException(ErrorCode.DUPLICATE_COLUMN, describe(column) + " already exists");
    }
  }

  private int indexOf(String column) {
    for (int i = 0; i < columns.size(); i++) {
      if (columns.get(i).name().equals(column)) {
        return i;
      }
    }
    return -1;
  }

  private String describe(String column) {
    return "column \"" + column + "\" of table \"" + name + "\"";
  }

  private static TallowException invalid(String message) {
    return new TallowException(ErrorCode.INVALID_DEFINITION, message);
  }
}
