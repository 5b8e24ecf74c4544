package io.tallow.model.draft;

import io.tallow.model.AlterAction;
import io.tallow.model.Column;
import io.tallow.model.ColumnDefinition;
import io.tallow.model.ColumnRole;
import io.tallow.model.ColumnType;
import io.tallow.model.Declaration;
import io.tallow.model.ErrorCode;
import io.tallow.model.Reliance;
import io.tallow.model.SchemaChange;
import io.tallow.model.TableChange;
import io.tallow.model.TableSchema;
import io.tallow.model.TallowException;
import io.tallow.model.expression.ValueType;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.UnaryOperator;

/** Works out a table's first or next version, or throws the error that a user should see. */
public final class SchemaEditor {
  private static final int LONGEST_COMMENT = 1024;
  private static final List<ValueType> WIDER_INTEGERS =
      List.of(ValueType.SMALLINT, ValueType.INTEGER, ValueType.BIGINT);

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

  public static TableSchema create(long id, long databaseId, SchemaChange.CreateTable request) {
    Checks.checkName("table", request.table());
    Checks.checkNotNegative("ttl", request.ttlNanos());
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

  /** Returns the table as the actions leave it, still under its old version and limit of expiry. */
  public static TableSchema edit(TableSchema old, List<AlterAction> actions) {
    SchemaEditor editor =
        new SchemaEditor(old.name(), old.columns(), old.nextColumnId(), old.ttlNanos());
    actions.forEach(action -> editor.apply(action, old));
    return old.redefined(editor.name, editor.columns, editor.nextColumnId)
        .withExpiry(
            editor.ttlNanos,
            editor.forgetsExpired ? Long.MIN_VALUE : old.expiredBefore(),
            old.ttlCut());
  }

  /** Decides which hidden rows stay gone when a table gets another TTL. */
  public interface TtlRule {
    TableSchema withTtl(TableSchema table, long ttlNanos);

    /** Returns a time from which on none of the table's rows has been deleted by its TTL. */
    long completeFrom(TableSchema table);
  }

  /**
   * Returns the version after {@code old} that has an edited definition, or {@code old} itself if
   * nothing changes.
   *
   * @param besides what changes without showing in the definition
   */
  public static TableSchema successor(
      TableSchema old, TableSchema edited, TtlRule rule, Set<TableChange.Kind> besides) {
    boolean keepsTtl = edited.ttlNanos() == old.ttlNanos();
    if (besides.isEmpty()
        && keepsTtl
        && edited.expiredBefore() == old.expiredBefore()
        && edited.name().equals(old.name())
        && edited.allRollups().equals(old.allRollups())
        && edited.columns().equals(old.columns())) {
      return old;
    }
    TableSchema expiring =
        keepsTtl
            ? old.withExpiry(old.ttlNanos(), edited.expiredBefore(), old.ttlCut())
            : rule.withTtl(old, edited.ttlNanos());
    return expiring
        .redefined(edited.name(), edited.columns(), edited.nextColumnId())
        .withRollups(Rollups.committed(old, edited, rule))
        .succeeding(old, besides.toArray(TableChange.Kind[]::new));
  }

  /** The same columns under the same ids, for a table that is restored from a backup. */
  public static TableSchema transplant(TableSchema source, long id, long databaseId) {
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
        null,
        source.rollups());
  }

  /** The same under another id and name. No request that was planned before suits it. */
  public static TableSchema heirOf(TableSchema old, long id, String name) {
    Checks.checkName("table", name);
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
        .withExpiry(old.ttlNanos(), old.expiredBefore(), old.ttlCut())
        .withRollups(old.allRollups());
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
        columns.set(index, new Column(old.id(), newName, old.type(), old.role(), old.declared()));
      }
      case AlterAction.WidenColumn(ColumnDefinition column) -> widen(column);
      case AlterAction.SetComment(String column, String comment) -> {
        Checks.checkCount(
            "characters in a comment", comment == null ? 0 : comment.length(), LONGEST_COMMENT);
        redeclare(column, old -> new Declaration(old.type(), old.length(), old.notNull(), comment));
      }
      case AlterAction.RenameTable(String newName) -> {
        Checks.checkName("table", newName);
        if (newName.equals(name)) {
          throw Checks.duplicateTable(newName);
        }
        name = newName;
      }
      case AlterAction.SetTtl(long newTtlNanos) -> {
        Checks.checkNotNegative("ttl", newTtlNanos);
        ttlNanos = newTtlNanos;
        checkTtl();
      }
    }
  }

  private void add(ColumnDefinition column) {
    claim(column.name());
    Checks.checkCount("columns in a table", columns.size() + 1L, TableSchema.MOST_COLUMNS);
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
    columns.add(
        new Column(nextColumnId++, column.name(), column.type(), column.role(), column.declared()));
  }

  private void widen(ColumnDefinition wanted) {
    Column old = columns.get(require(wanted.name()));
    Declaration next = wanted.declaration();
    ValueType from = ValueType.shownFor(old);
    ValueType to =
        ValueType.shownFor(new Column(old.id(), old.name(), wanted.type(), wanted.role(), next));
    int oldLength = old.declaration().length();
    boolean holdsAll =
        from == to
            ? next.length() == 0 || (oldLength != 0 && oldLength <= next.length())
            : WIDER_INTEGERS.contains(from)
                && WIDER_INTEGERS.indexOf(from) < WIDER_INTEGERS.indexOf(to);
    if (!holdsAll || wanted.type() != old.type()) {
      throw new TallowException(
          ErrorCode.NOT_SUPPORTED,
          "ALTER COLUMN can only make "
              + describe(old.name())
              + " a wider integer or a longer text; add a new column instead");
    }
    redeclare(
        old.name(),
        kept -> new Declaration(next.type(), next.length(), kept.notNull(), kept.comment()));
  }

  private void redeclare(String column, UnaryOperator<Declaration> change) {
    int index = require(column);
    Column old = columns.get(index);
    columns.set(
        index,
        new Column(old.id(), old.name(), old.type(), old.role(), change.apply(old.declaration())));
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
    Checks.checkName("column", column);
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
