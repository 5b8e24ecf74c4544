package io.tallow.model.draft;

import static java.util.Objects.requireNonNull;

import io.tallow.model.AlterAction;
import io.tallow.model.Column;
import io.tallow.model.ErrorCode;
import io.tallow.model.SchemaChange;
import io.tallow.model.SeenTable;
import io.tallow.model.TableChange;
import io.tallow.model.TableSchema;
import io.tallow.model.TallowException;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One database's tables and views as a block's changes leave them.
 *
 * <p>A draft is a function of the committed catalog and the list of changes. A gateway builds one
 * to bind the block's later statements. The coordinator builds its own from the same list when the
 * block commits, so it trusts nothing that the gateway worked out. A change that throws leaves the
 * draft unusable.
 */
public final class CatalogDraft {
  /** The committed tables and views of the database. */
  public interface Base {
    @Nullable TableSchema table(String name);

    Collection<TableSchema> tables();

    /** Returns a new definition as the database takes it, under its present options. */
    default TableSchema admit(TableSchema definition) {
      return definition;
    }
  }

  private final long databaseId;
  private final Base base;
  private final Map<Long, DraftTable> touched = new LinkedHashMap<>();
  private final Map<String, DraftTable> byName = new LinkedHashMap<>();
  private final Map<String, SeenTable> seen = new LinkedHashMap<>();
  private final Set<String> purgedNames = new LinkedHashSet<>();
  private long lastNewId;

  public CatalogDraft(long databaseId, Base base) {
    this.databaseId = databaseId;
    this.base = base;
  }

  /** Applies a block again. If its client has seen the changes succeed, a failure is a conflict. */
  public static CatalogDraft of(long databaseId, Base base, SchemaChange.Block block) {
    if (block.databaseId() != 0 && block.databaseId() != databaseId) {
      throw databaseWasDropped();
    }
    block.seen().forEach(table -> table.requireStill(base.table(table.name())));
    var draft = new CatalogDraft(databaseId, base);
    try {
      block.changes().forEach(draft::apply);
    } catch (TallowException failure) {
      throw block.seen().isEmpty() ? failure : SeenTable.conflict(failure.getMessage());
    }
    block.seen().forEach(draft::requireInTurn);
    return draft;
  }

  public static TallowException databaseWasDropped() {
    return SeenTable.conflict("the database was dropped by another client");
  }

  /**
   * Spells out what a change would do now. Other clients may add columns before the commit, and the
   * result then does the same as now, or fails.
   */
  public SchemaChange decided(SchemaChange change) {
    if (change instanceof SchemaChange.AlterTable alter) {
      TableSchema table = find(alter.table());
      if (table != null && !table.isView()) {
        return new SchemaChange.AlterTable(
            alter.database(), alter.table(), SchemaEditor.decided(table, alter.actions()), false);
      }
    } else if (change instanceof SchemaChange.PutRows put) {
      return new SchemaChange.PutRows(
          put.database(),
          put.table(),
          put.effect(),
          put.columns(),
          put.rows(),
          firstNewId(require(put.table())));
    }
    return change;
  }

  /** The least id that a column can have which the block has added. */
  int firstNewId(TableSchema table) {
    DraftTable drafted = touched(table.id());
    TableSchema origin = drafted == null ? table : drafted.origin();
    return origin == null ? 0 : origin.nextColumnId();
  }

  /** Every block that writes in its turn records a change of its table's description. */
  private void requireInTurn(SeenTable asSeen) {
    DraftTable table = touched.get(asSeen.id());
    if (table != null
        && !table.rows.isEmpty()
        && table.takesTurn
        && !asSeen.hasChangedOnlyBy(
            requireNonNull(table.origin()), kind -> kind != TableChange.Kind.DESCRIPTION)) {
      throw SeenTable.conflict("another client wrote to \"" + asSeen.name() + "\"");
    }
  }

  /** Applies one change, or throws the error that a user should see. */
  public void apply(SchemaChange change) {
    switch (change) {
      case SchemaChange.CreateTable create -> create(create);
      case SchemaChange.AlterTable alter -> alter(alter);
      case SchemaChange.DropTable drop -> drop(drop);
      case SchemaChange.TruncateTable truncate -> {
        DraftTable table = touch(require(truncate.table()));
        table.forgetRows(truncate.purge());
        table.truncated = true;
      }
      case SchemaChange.CreateView create -> new ViewEditor(this, new Views(this)).create(create);
      case SchemaChange.DropView drop -> new ViewEditor(this, new Views(this)).drop(drop);
      case SchemaChange.RenameView rename -> new ViewEditor(this, new Views(this)).rename(rename);
      case SchemaChange.PutRows put -> put(put);
      case SchemaChange.AttachRows attach -> attach(attach);
      case SchemaChange.AdvanceSerial(_, String name, long last) -> {
        TableSchema table = require(name);
        touch(table).takesTurn = true;
        redefine(table, table.withDeclaration(table.declaration().withSerialPast(last)));
      }
      case SchemaChange.RequireUnwritten(_, String name, List<Long> counts) -> {
        DraftTable table = touch(require(name));
        table.writeCounts = table.writeCounts == null ? counts : table.writeCounts;
      }
      case SchemaChange.Refusal(_, String code, String message) ->
          throw new TallowException(ErrorCode.valueOf(code), message);
      default -> throw new IllegalArgumentException("no part of a block: " + change);
    }
  }

  public long databaseId() {
    return databaseId;
  }

  /** The table or view with exactly this name. */
  public @Nullable TableSchema find(String name) {
    DraftTable own = byName.get(name);
    if (own != null) {
      return own.schema;
    }
    TableSchema committed = base.table(name);
    return committed == null || touched.containsKey(committed.id()) ? null : committed;
  }

  public List<TableSchema> tables() {
    return all().sorted(Comparator.comparing(TableSchema::name)).toList();
  }

  /** In the order in which the block first touched them, dropped ones included. */
  public Collection<DraftTable> touched() {
    return touched.values();
  }

  public @Nullable DraftTable touched(long id) {
    return touched.get(id);
  }

  /** What the committed catalog has under each name that the changes use. */
  public List<SeenTable> seen() {
    return List.copyOf(seen.values());
  }

  /** Whether the committed catalog still has the very versions that this draft was built on. */
  public boolean isCurrent() {
    return seen.values().stream()
        .allMatch(table -> table.equals(SeenTable.of(table.name(), base.table(table.name()))));
  }

  /** The names under which nothing that was dropped earlier is to be kept. */
  public Set<String> purgedNames() {
    return purgedNames;
  }

  /** A table that the committed definition of a view reads, if it reads any. */
  public Optional<TableSchema> anchorOf(TableSchema committedView) {
    return new Views(new CatalogDraft(databaseId, base))
        .below(List.of(committedView)).stream().filter(table -> !table.isView()).findFirst();
  }

  private void create(SchemaChange.CreateTable request) {
    if (rely(request.table()) == null) {
      Checks.checkNotNegative("regions", request.regions());
      add(base.admit(SchemaEditor.create(newId(), databaseId, request)), request.regions());
    } else if (!request.ifNotExists()) {
      throw Checks.duplicateTable(request.table());
    }
  }

  private void alter(SchemaChange.AlterTable request) {
    if (request.ifExists() && rely(request.table()) == null) {
      return;
    }
    TableSchema named = rely(request.table());
    if (named != null && named.isMaterialized()) {
      new Rollups(this).alter(named, request.actions());
      return;
    }
    TableSchema old = require(request.table());
    if (old.isKeyless()
        && request.actions().stream().anyMatch(AlterAction.AddPrimaryKey.class::isInstance)
        && (old.id() > 0
            || touch(old).staged != null
            || !new Views(this).reading(old.name()).isEmpty())) {
      throw new TallowException(
          ErrorCode.NOT_SUPPORTED,
          "a primary key can be added only in the transaction that makes the table, before it has rows or views; make a table with the key, and copy the rows");
    }
    TableSchema altered = base.admit(SchemaEditor.edit(old, request.actions()));
    if (altered.equals(old)) {
      return;
    }
    if (!altered.name().equals(old.name()) && rely(altered.name()) != null) {
      throw Checks.duplicateTable(altered.name());
    }
    var views = new Views(this);
    views.check(old, altered, request.actions());
    views.follow(old, altered);
    redefine(old, new Rollups(this).withoutDropped(altered));
  }

  private void drop(SchemaChange.DropTable request) {
    String name = request.table();
    if (request.ifExists() && rely(name) == null) {
      if (request.purge()) {
        purgedNames.add(name);
        touched().stream()
            .filter(table -> table.dropped && table.schema.name().equals(name))
            .forEach(table -> table.purged = true);
      }
      return;
    }
    TableSchema table = require(name);
    var views = new Views(this);
    if (!request.cascade()) {
      Views.requireNone(views.reading(name), "table \"" + name + "\"");
    }
    touch(table).forgetRows(request.purge());
    views.dropWithDependents(List.of(table));
  }

  private void put(SchemaChange.PutRows request) {
    TableSchema table = require(request.table());
    Map<String, Column> named = new HashMap<>();
    int firstNewId = firstNewId(table);
    int addedByOthers = request.firstNewId() == 0 ? 0 : firstNewId - request.firstNewId();
    for (Column column : table.columns()) {
      // A hidden column is named for its id, and the block's own ids follow the committed ones.
      boolean hasMoved = addedByOthers != 0 && column.isHidden() && column.id() >= firstNewId;
      named.put(
          hasMoved ? ColumnEditor.hiddenName(column.id() - addedByOthers) : column.name(), column);
    }
    if (!named.keySet().containsAll(request.columns())) {
      throw columnWasAddedTo(table);
    }
    List<Column> columns =
        request.columns().stream().map(name -> requireNonNull(named.get(name))).toList();
    touch(table).rows.add(new CarriedRows(request.effect(), columns, request.rows()));
  }

  /** A column that another client has added may have taken the id under which rows were staged. */
  private void attach(SchemaChange.AttachRows request) {
    TableSchema table = require(request.table());
    if (!Set.copyOf(table.columns()).containsAll(request.columns())) {
      throw columnWasAddedTo(table);
    }
    touch(table).staged = request.staged();
  }

  private static TallowException columnWasAddedTo(TableSchema table) {
    return Checks.invalid("another client added a column to \"" + table.name() + "\"");
  }

  private TableSchema require(String name) {
    TableSchema table = rely(name);
    if (table == null) {
      throw Checks.unknownTable(name);
    }
    return table.requireTable();
  }

  private Stream<TableSchema> all() {
    return Stream.concat(
        base.tables().stream().filter(table -> !touched.containsKey(table.id())),
        byName.values().stream().map(DraftTable::schema));
  }

  List<TableSchema> views() {
    return all().filter(TableSchema::isView).toList();
  }

  /** As {@link #find}, for a name on whose meaning the block depends. */
  @Nullable TableSchema rely(String name) {
    seen.computeIfAbsent(name, _ -> SeenTable.of(name, base.table(name)));
    return find(name);
  }

  long newId() {
    return --lastNewId;
  }

  void add(TableSchema made, int regions) {
    var table = new DraftTable(null, made);
    table.regions = regions;
    touched.put(made.id(), table);
    name(table);
  }

  DraftTable touch(TableSchema present) {
    DraftTable table = touched.get(present.id());
    if (table == null) {
      seen.putIfAbsent(present.name(), SeenTable.of(present.name(), present));
      table = new DraftTable(present, present);
      touched.put(present.id(), table);
      byName.put(present.name(), table);
    }
    return table;
  }

  void redefine(TableSchema present, TableSchema next) {
    DraftTable table = touch(present);
    byName.remove(present.name());
    table.schema = next;
    name(table);
  }

  void remove(TableSchema present) {
    touch(present).dropped = true;
    byName.remove(present.name());
  }

  private void name(DraftTable table) {
    String name = table.schema.name();
    if (StagedName.is(name)) {
      throw Checks.invalid("the name \"" + name + "\" is reserved");
    }
    byName.put(name, table);
  }
}
