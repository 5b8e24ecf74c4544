package io.tallow.model.draft;

import io.tallow.model.AlterAction;
import io.tallow.model.Column;
import io.tallow.model.ColumnDefinition;
import io.tallow.model.ColumnRole;
import io.tallow.model.ColumnType;
import io.tallow.model.Declaration;
import io.tallow.model.ErrorCode;
import io.tallow.model.Reliance;
import io.tallow.model.Rollup;
import io.tallow.model.SchemaChange;
import io.tallow.model.TableChange;
import io.tallow.model.TableDeclaration;
import io.tallow.model.TableSchema;
import io.tallow.model.TallowException;
import io.tallow.model.TtlCut;
import io.tallow.model.TtlOrigin;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Works out a table's first or next version, or throws the error that a user should see. */
public final class SchemaEditor {
  private ColumnEditor columns;
  private TableDeclaration declared;
  private String name;
  private int firstTagId;
  private long ttlNanos;
  private long expiredBefore;
  private @Nullable TtlCut ttlCut;

  private SchemaEditor(TableSchema old) {
    columns = new ColumnEditor(old.name(), old.columns(), old.nextColumnId());
    declared = old.declaration();
    name = old.name();
    firstTagId = old.firstTagId();
    ttlNanos = old.ttlNanos();
    expiredBefore = old.expiredBefore();
    ttlCut = old.ttlCut();
  }

  public static TableSchema create(long id, long databaseId, SchemaChange.CreateTable request) {
    Checks.checkName("table", request.table());
    var empty =
        new TableSchema(
            id,
            databaseId,
            request.table(),
            1,
            1,
            List.of(),
            TableSchema.NO_TAG,
            0,
            0,
            Long.MIN_VALUE);
    var editor = new SchemaEditor(empty);
    editor.setTtl(request.ttlNanos(), request.ttlOrigin());
    editor.define(request.columns(), request.firstTag());
    TableSchema made = editor.result(empty);
    return request.constraints() == null ? made : edit(made, request.constraints());
  }

  /** The actions without their IF EXISTS and IF NOT EXISTS, and without those that these skip. */
  static List<AlterAction> decided(TableSchema old, List<AlterAction> actions) {
    return new SchemaEditor(old).applyAll(actions, old);
  }

  private List<AlterAction> applyAll(List<AlterAction> actions, TableSchema old) {
    List<AlterAction> decided = new ArrayList<>();
    for (AlterAction action : actions) {
      AlterAction certain = decide(action);
      if (certain != null) {
        apply(certain, old);
        decided.add(certain);
      }
    }
    return decided;
  }

  private @Nullable AlterAction decide(AlterAction action) {
    return switch (action) {
      case AlterAction.AddColumn add when add.ifNotExists() ->
          columns.has(add.column().name()) ? null : new AlterAction.AddColumn(add.column(), false);
      case AlterAction.DropColumn drop when drop.ifExists() ->
          columns.has(drop.column())
              ? new AlterAction.DropColumn(drop.column(), false, drop.cascade())
              : null;
      case AlterAction.DropIndex drop when drop.ifExists() ->
          indexes().has(drop.name()) ? new AlterAction.DropIndex(drop.name(), false) : null;
      default -> action;
    };
  }

  /** Returns the table as the actions leave it, still under its old version and limit of expiry. */
  public static TableSchema edit(TableSchema old, List<AlterAction> actions) {
    var editor = new SchemaEditor(old);
    var _ = editor.applyAll(actions, old);
    return editor.result(old);
  }

  /** Returns the table without the fields whose ids none of some columns has. */
  public static TableSchema withFieldsOf(TableSchema table, List<Column> columns) {
    Set<Integer> ids = columns.stream().map(Column::id).collect(Collectors.toSet());
    return edit(
        table,
        table.fields().stream()
            .filter(field -> !field.isHidden() && !ids.contains(field.id()))
            .<AlterAction>map(field -> new AlterAction.DropColumn(field.name(), false))
            .toList());
  }

  /** Decides which hidden rows stay gone when a table gets another TTL. */
  public interface TtlRule {
    TableSchema withTtl(TableSchema table, long ttlNanos);

    /** Returns a time from which on none of the table's rows has been deleted by its TTL. */
    long completeFrom(TableSchema table);

    /** Returns a view with the expired periods back that its table's regions can compute again. */
    Rollup regaining(TableSchema table, Rollup view);

    /** Returns {@code next} with a record of the rows of {@code old} that running backups need. */
    TableSchema owing(TableSchema old, TableSchema next);
  }

  /**
   * Returns the version after {@code old} that has an edited definition, or {@code old} itself if
   * nothing changes.
   *
   * @param besides what changes without showing in the definition
   */
  public static TableSchema successor(
      TableSchema old, TableSchema edited, TtlRule rule, Set<TableChange.Kind> besides) {
    boolean keepsTtl =
        edited.ttlNanos() == old.ttlNanos() && edited.isTtlInDoubt() == old.isTtlInDoubt();
    if (besides.isEmpty()
        && keepsTtl
        && edited.expiredBefore() == old.expiredBefore()
        && edited.name().equals(old.name())
        && edited.allRollups().equals(old.allRollups())
        && edited.declaration().equals(old.declaration())
        && edited.columns().equals(old.columns())) {
      return old;
    }
    // The time to take back a shorter TTL begins at the commit.
    // A TTL that only follows its database's stays in doubt.
    TableSchema expiring =
        (keepsTtl && !old.isStaged()) || (edited.isTtlInDoubt() && edited.ttlNanos() != 0)
            ? old.withExpiry(edited.ttlNanos(), edited.expiredBefore(), old.ttlCut())
            : rule.withTtl(old, edited.ttlNanos());
    // A view that asks for its periods back may get none.
    Set<TableChange.Kind> unseen = new HashSet<>(besides);
    if (!edited.allRollups().equals(old.allRollups())) {
      unseen.add(TableChange.Kind.ROLLUPS);
    }
    TableSchema next =
        expiring
            .redefined(edited.name(), edited.columns(), edited.nextColumnId())
            .withRollups(Rollups.committed(old, edited, rule))
            .withDeclaration(edited.declaration())
            .succeeding(old, unseen.toArray(TableChange.Kind[]::new));
    return rule.owing(old, next);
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
        source.rollups(),
        source.declared(),
        null,
        null);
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
        .withRollups(old.allRollups())
        .withDeclaration(old.declaration())
        .withOwed(old.allOwed());
  }

  private void define(List<ColumnDefinition> definitions, @Nullable String firstTag) {
    columns = new ColumnEditor(name, List.of(), 0);
    firstTagId = TableSchema.NO_TAG;
    if (definitions.stream().noneMatch(column -> column.role() == ColumnRole.TIME)) {
      columns.addHiddenTime();
      if (firstTag == null) {
        if (definitions.isEmpty()
            || definitions.stream().anyMatch(column -> column.role() == ColumnRole.TAG)) {
          throw Checks.invalid(
              "a table needs a column, and a first tag if it has tags but no time");
        }
        firstTagId = columns.addHidden(ColumnType.TEXT, ColumnRole.TAG, Declaration.NONE).id();
      }
    }
    definitions.forEach(columns::add);
    if (firstTag != null) {
      Column tag = columns.require(firstTag);
      if (tag.role() != ColumnRole.TAG) {
        throw Checks.invalid("column \"" + tag.name() + "\" is not a tag");
      }
      firstTagId = tag.id();
    }
  }

  private TableSchema result(TableSchema old) {
    if (ttlNanos != 0 && !columns.hasTime()) {
      throw Checks.invalid("a table without a time column cannot have a ttl");
    }
    // Only a table that is still being made can get another first tag.
    TableSchema base =
        firstTagId == old.firstTagId()
            ? old
            : new TableSchema(
                old.id(),
                old.databaseId(),
                name,
                1,
                1,
                List.of(),
                firstTagId,
                0,
                ttlNanos,
                Long.MIN_VALUE);
    TableSchema edited =
        base.redefined(name, columns.columns(), columns.nextId())
            .withExpiry(ttlNanos, expiredBefore, ttlCut)
            .withDeclaration(declared);
    if (columns.hasTime() && !edited.uniqueIndexes().isEmpty()) {
      throw new TallowException(
          ErrorCode.NOT_SUPPORTED,
          "UNIQUE in a table with a time in its key must include the whole key, since collectors write without reading");
    }
    return edited;
  }

  private void apply(AlterAction action, TableSchema table) {
    switch (action) {
      case AlterAction.ForgetExpired(long tableId, long additiveSince, Long newLimit) -> {
        if (table.id() == tableId && table.since(Reliance.WRITE) == additiveSince) {
          expiredBefore = newLimit == null ? Long.MIN_VALUE : Math.min(expiredBefore, newLimit);
        }
      }
      case AlterAction.AddColumn(ColumnDefinition column, _) -> {
        columns.add(column);
        if (column.role() == ColumnRole.TAG && !columns.hasTime()) {
          throw Checks.invalid("the key of a table without a time column cannot grow");
        }
      }
      case AlterAction.DropColumn(String column, _, _) -> {
        columns.drop(columns.require(column));
        declared = indexes().withoutThoseOfDroppedColumns();
      }
      case AlterAction.RenameColumn(String column, String newName) ->
          columns.rename(columns.require(column), newName);
      case AlterAction.WidenColumn(ColumnDefinition column) ->
          columns.widen(columns.require(column.name()), column);
      case AlterAction.SetDefault(String column, var byDefault) ->
          redeclare(column, old -> old.withDefault(byDefault));
      case AlterAction.SetNotNull(String column, boolean notNull) ->
          setNotNull(columns.require(column), notNull);
      case AlterAction.RestartSerial(String column, long next) ->
          restartSerial(columns.require(column), next);
      case AlterAction.SetComment(String column, String comment) -> {
        if (column == null) {
          Checks.checkText("a comment", comment);
          declared = declared.withComment(comment);
        } else {
          redeclare(column, old -> old.withComment(comment));
        }
      }
      case AlterAction.AddIndex index -> declared = indexes().add(index);
      case AlterAction.DropIndex index -> declared = indexes().drop(index.name());
      case AlterAction.AddPrimaryKey(List<String> key) -> addPrimaryKey(table, key);
      case AlterAction.NameKey(String keyName) -> {
        Checks.checkName("constraint", keyName);
        declared = declared.withKeyName(keyName);
      }
      case AlterAction.RenameTable(String newName) -> {
        Checks.checkName("table", newName);
        if (newName.equals(name)) {
          throw Checks.duplicateTable(newName);
        }
        name = newName;
      }
      case AlterAction.SetTtl(long nanos, TtlOrigin origin) -> setTtl(nanos, origin);
    }
  }

  /** A table that keeps its rows for ever has no raise to follow. */
  private void setTtl(long nanos, @Nullable TtlOrigin origin) {
    Checks.checkNotNegative("ttl", nanos);
    ttlNanos = nanos;
    ttlCut = TtlCut.IN_DOUBT.equals(ttlCut) ? null : ttlCut;
    declared = declared.withTtlOrigin(nanos == 0 ? null : origin);
  }

  private IndexEditor indexes() {
    return new IndexEditor(name, columns, declared);
  }

  private void redeclare(String column, UnaryOperator<Declaration> change) {
    Column old = columns.require(column);
    columns.redeclare(old, change.apply(old.declaration()));
  }

  private void restartSerial(Column column, long next) {
    Declaration.Type type = column.declaration().type();
    if (!column.declaration().hasDefault(Declaration.Default.Kind.SERIAL)) {
      throw Checks.invalid("column \"" + column.name() + "\" is not a serial column");
    }
    if (type != null && next > type.greatest()) {
      throw new TallowException(
          ErrorCode.OUT_OF_RANGE, next + " is out of range for column \"" + column.name() + "\"");
    }
    Checks.checkSerialPast(column, next, declared.lastSerial());
    declared = declared.withNextSerial(next);
  }

  private void setNotNull(Column column, boolean notNull) {
    if (column.role() != (columns.hasTime() ? ColumnRole.TIME : ColumnRole.TAG)) {
      columns.redeclare(column, column.declaration().withNotNull(notNull));
    } else if (!notNull) {
      throw Checks.invalid("column \"" + column.name() + "\" is in a primary key");
    }
  }

  /** Makes the table again, since the key decides how every column is stored. */
  private void addPrimaryKey(TableSchema table, List<String> key) {
    if (!table.isKeyless()) {
      throw Checks.invalid("multiple primary keys are not allowed");
    }
    ColumnEditor old = columns;
    List<ColumnDefinition> inKey =
        key.stream().map(column -> old.require(column).definition().inKey()).toList();
    define(
        old.columns().stream()
            .filter(column -> !column.isHidden())
            .map(column ->
                key.contains(column.name())
                    ? inKey.get(key.indexOf(column.name()))
                    : column.definition().withDeclaration(column.declaration().withFallback(null)))
            .toList(),
        inKey.stream()
            .filter(column -> column.role() == ColumnRole.TAG)
            .map(ColumnDefinition::name)
            .findFirst()
            .orElse(null));
    List<TableDeclaration.Index> kept = declared.indexes();
    declared = declared.withIndexes(List.of());
    for (TableDeclaration.Index index : kept) {
      List<String> names = index.columnIds().stream().map(id -> old.withId(id).name()).toList();
      declared =
          indexes()
              .add(
                  new AlterAction.AddIndex(
                      index.name(), names, index.unique(), index.constraint()));
    }
  }
}
