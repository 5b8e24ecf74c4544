package io.tallow.sql.api;

import static java.util.Objects.requireNonNull;

import io.tallow.model.AlterAction;
import io.tallow.model.Database;
import io.tallow.model.ErrorCode;
import io.tallow.model.RowEffect;
import io.tallow.model.RowValues;
import io.tallow.model.SchemaChange;
import io.tallow.model.SeenTable;
import io.tallow.model.TableSchema;
import io.tallow.model.TallowException;
import io.tallow.model.draft.CatalogDraft;
import io.tallow.model.draft.Checks;
import io.tallow.model.draft.DraftTable;
import io.tallow.model.memory.MemoryBudget.Reservation;
import io.tallow.sql.syntax.Errors;
import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The changes of a transaction that wait for its commit (S19).
 *
 * <p>The block is a list of changes. Its session sees the {@link CatalogDraft} that they make of
 * the gateway's catalog, and nobody else sees anything. It takes no lock: the commit sends the list
 * to the coordinator, which fails it if a table that it used has changed meanwhile.
 *
 * <p>Rows for an existing table are part of the list, and so are bounded. Rows for a table that the
 * block has made or emptied go to a staged table, and can be any number.
 */
public final class Block {

  private static final int MOST_DEFINITIONS = 1000;
  private static final long MOST_ROW_BYTES = 4 << 20;
  private static final int BYTES_PER_CHANGE = 256;
  private static final int BYTES_PER_NAME = 8;

  /** The leader works on each value of an updated or deleted row several times. */
  private static final int BYTES_PER_CORRECTED_VALUE = 32;

  /** How far the block had got at a savepoint. */
  record Position(int changes, long stagedWrites, int seenNames) {}

  /** A change, with what it and all before it count against the limits. */
  private record Entry(SchemaChange change, int definitions, long rowBytes, long memory) {}

  private record Mirrored(Backend backend, Database database) implements CatalogDraft.Base {
    @Override
    public @Nullable TableSchema table(String name) {
      return backend.table(database, name);
    }

    @Override
    public Collection<TableSchema> tables() {
      return backend.tables(database);
    }
  }

  private final Backend connection;
  private final List<Entry> entries = new ArrayList<>();
  private final StagedTables staged = new StagedTables();
  private final RemovedRows removed = new RemovedRows();
  private final EmptiedTables emptied = new EmptiedTables();

  /** The tables whose rows were copied after the block had altered them. */
  private final Set<Long> copied = new HashSet<>();

  /** The texts that {@code system.changes} will show, each with the number of changes after it. */
  private final SequencedMap<String, Integer> statements = new LinkedHashMap<>();

  /** In the order in which the block first used their names. */
  private List<SeenTable> seen = List.of();

  /** A lone statement is decided only when its turn comes. */
  private @Nullable SchemaChange firstAsWritten;

  private boolean mustBeAsDrafted;
  private @Nullable Long reportedRows;
  private @Nullable TableSchema beforeLastAlter;
  private @Nullable Database database;
  private @Nullable CatalogDraft draft;
  private @Nullable Reservation memory;

  Block(Backend connection) {
    this.connection = connection;
  }

  public boolean isEmpty() {
    return entries.isEmpty();
  }

  /** The draft of a database, or null if the block has not changed it. */
  @Nullable CatalogDraft draftOf(long databaseId) {
    return isEmpty() || requireNonNull(database).id() != databaseId ? null : draft();
  }

  public boolean changes(TableSchema table) {
    return touched(table) != null;
  }

  /** Whether a table's rows wait in a staged table, which statements change at once. */
  public boolean stagesRowsOf(TableSchema table) {
    DraftTable drafted = touched(table);
    return drafted != null && drafted.startsEmpty();
  }

  public @Nullable DraftTable touched(TableSchema table) {
    CatalogDraft own = draftOf(table.databaseId());
    return own == null ? null : own.touched(table.id());
  }

  Database database() {
    return requireNonNull(database);
  }

  StagedTables staged() {
    return staged;
  }

  /** It is built again when the catalog has moved, as when a collector has added a column. */
  private CatalogDraft draft() {
    if (draft == null || !draft.isCurrent()) {
      var base = new Mirrored(connection, database());
      draft =
          CatalogDraft.of(
              database().id(),
              base,
              new SchemaChange.Block(database().name(), listedChanges(), seen, database().id()));
    }
    return draft;
  }

  /**
   * Admitting old rows opens the times that expired under an earlier TTL. That gives the table a
   * new version but changes no row, so it is no conflict.
   */
  void followReopening(TableSchema before) {
    follow(before, now -> now.onlyReopens(before));
  }

  /** Call it once the catalog shows that the block's own client has emptied a table at once. */
  public void followEmptying(TableSchema before) {
    follow(before, now -> now.id() == before.id() && now.version() == before.version() + 1);
  }

  private void follow(TableSchema before, Predicate<TableSchema> isNoConflict) {
    TableSchema now = isEmpty() ? null : connection.table(database(), before.name());
    if (now != null && isNoConflict.test(now)) {
      seen =
          seen.stream()
              .map(each -> each.id() == now.id() ? SeenTable.of(each.name(), now) : each)
              .toList();
      draft = null;
    }
  }

  private List<SchemaChange> listedChanges() {
    return entries.stream().map(Entry::change).toList();
  }

  /** Adds a change, or throws the error that it would have got by itself. */
  public void add(Database of, SchemaChange written) {
    if (isEmpty()) {
      firstAsWritten = written;
      database = of;
      draft = null;
      seen = List.of();
    } else if (database().id() != of.id()) {
      throw of.name().equals(database().name())
          ? CatalogDraft.databaseWasDropped()
          : Errors.unsupported("changing two databases in one transaction");
    }
    SchemaChange change = draft().decided(written);
    requireKeepsCopiedRows(change);
    Entry entry = entryFor(change);
    CatalogDraft changed = draft();
    draft = null;
    beforeLastAlter =
        change instanceof SchemaChange.AlterTable alter ? changed.find(alter.table()) : null;
    changed.apply(change);
    memory = memory == null ? connection.reserve(of.name()) : memory;
    memory.charge(Math.max(0, entry.memory() - memory.held()));
    entries.add(entry);
    SequencedMap<String, SeenTable> byName = new LinkedHashMap<>();
    Stream.concat(seen.stream(), changed.seen().stream())
        .forEach(each -> byName.put(each.name(), each));
    seen = List.copyOf(byName.values());
    draft = changed;
  }

  /**
   * Each INSERT does this, so it replaces the last such change in place of lengthening the list.
   */
  public void advanceSerial(Database of, TableSchema table, long last) {
    var change = new SchemaChange.AdvanceSerial(of.name(), table.name(), last);
    for (int i = entries.size() - 1; i >= 0; i--) {
      Entry entry = entries.get(i);
      if (entry.change() instanceof SchemaChange.AdvanceSerial earlier) {
        if (earlier.table().equals(table.name())) {
          draft().apply(change);
          entries.set(i, new Entry(change, entry.definitions(), entry.rowBytes(), entry.memory()));
          return;
        }
      } else if (!(entry.change() instanceof SchemaChange.PutRows)) {
        break;
      }
    }
    add(of, change);
  }

  /** The table as the latest change found it, if that was an ALTER TABLE. */
  public @Nullable TableSchema beforeLastAlter() {
    return beforeLastAlter;
  }

  /** What the block has made of a table, under whatever name. */
  public TableSchema drafted(TableSchema table) {
    DraftTable drafted = touched(table);
    return drafted == null ? table : drafted.schema();
  }

  private Entry entryFor(SchemaChange change) {
    Entry last = isEmpty() ? new Entry(change, 0, 0, 0) : entries.getLast();
    if (!(change instanceof SchemaChange.PutRows put)) {
      Checks.checkCount(
          "schema changes in a transaction", last.definitions() + 1L, MOST_DEFINITIONS);
      long bytes = BYTES_PER_CHANGE + 4L * change.toString().length();
      return new Entry(change, last.definitions() + 1, last.rowBytes(), last.memory() + bytes);
    }
    long names = put.columns().stream().mapToLong(name -> BYTES_PER_NAME + name.length()).sum();
    long listed =
        put.effect() == RowEffect.COMMITTED ? (long) put.rows().count() * put.columns().size() : 0;
    long bytes = put.rows().bytes().length + BYTES_PER_CORRECTED_VALUE * listed;
    long rowBytes =
        last.rowBytes()
            + bytes
            + (continues(last.change(), put) ? 0 : names + put.table().length());
    if (rowBytes > MOST_ROW_BYTES) {
      throw Errors.pastLimit(
          "a transaction can hold %d bytes of rows for tables that it has altered or that have no time column; commit sooner, load \"%s\" %s, or truncate it first"
              .formatted(
                  MOST_ROW_BYTES,
                  put.table(),
                  requireNonNull(draft().find(put.table())).isWrittenInTurn()
                      ? "in smaller statements"
                      : "outside a transaction"));
    }
    return new Entry(
        change, last.definitions(), rowBytes, last.memory() + BYTES_PER_CHANGE + names + 3 * bytes);
  }

  private static boolean continues(SchemaChange earlier, SchemaChange later) {
    return earlier instanceof SchemaChange.PutRows first
        && later instanceof SchemaChange.PutRows next
        && first.table().equals(next.table())
        && first.effect() == next.effect()
        && first.firstNewId() == next.firstNewId()
        && first.columns().equals(next.columns());
  }

  /**
   * Call it before a client that can act on the answer hears that a schema change has succeeded.
   */
  public CompletableFuture<?> watchRemovedRows(Backend statement) {
    return removed.watch(statement, draft());
  }

  /** The same, while a statement may be running. It can leave tables unwatched. */
  public CompletableFuture<?> watchRemovedRowsMeanwhile(Backend own) {
    return removed.watchMeanwhile(own, draft());
  }

  public boolean removesUnwatchedRows() {
    try {
      return !isEmpty() && !removed.watchesAllOf(draft());
    } catch (TallowException _) {
      // The block no longer fits the catalog, so its commit fails and removes nothing.
      return false;
    }
  }

  /** Has the commit fail if a table has changed, even if the block is a single statement. */
  public void requireAsDrafted() {
    mustBeAsDrafted = true;
  }

  /** Has the coordinators keep the count of the block's only statement, for its repeats. */
  public void report(long rows) {
    reportedRows = isEmpty() ? null : rows;
  }

  public int size() {
    return entries.size();
  }

  /** Notes the text of the statement that has made the latest changes. */
  public void noteStatement(String text) {
    if (statements.size() < MOST_DEFINITIONS
        && statements.putIfAbsent(text, entries.size()) == null) {
      requireNonNull(memory).charge(2L * text.length());
    }
  }

  /** Call it once the block has the rows of a DELETE that UNDROP must be able to undo. */
  public void noteEmptied(TableSchema table) {
    if (changes(table)) {
      emptied.note(table, entries.size());
    }
  }

  /** Notes that a statement stores rows which it reads from these tables. */
  public void noteCopyOf(List<TableSchema> sources) {
    for (TableSchema source : sources) {
      DraftTable table = touched(source);
      if (table != null && !table.startsEmpty() && !table.schema().equals(table.origin())) {
        copied.add(source.id());
      }
    }
  }

  /**
   * PostgreSQL locks a table from its alteration on, so a migration may copy rows and drop their
   * source. Here writes go on meanwhile, and would be lost.
   */
  private void requireKeepsCopiedRows(SchemaChange change) {
    String name =
        switch (change) {
          case SchemaChange.DropTable drop -> drop.table();
          case SchemaChange.TruncateTable truncate -> truncate.table();
          case SchemaChange.AlterTable alter
              when alter.actions().stream().anyMatch(AlterAction.DropColumn.class::isInstance) ->
              alter.table();
          default -> null;
        };
    TableSchema table = name == null ? null : draft().find(name);
    if (table != null && copied.contains(table.id())) {
      throw new TallowException(
          ErrorCode.NOT_SUPPORTED,
          "this transaction has altered \"%s\" and copied from it, and other clients may have written to it since; commit, copy those rows too, and then drop what is no longer needed"
              .formatted(name));
    }
  }

  /**
   * Sends the block as one procedure, and leaves this one empty whatever the outcome.
   *
   * @param clientHasSeen false if the client has had no chance to act on what it saw
   */
  CompletableFuture<?> commit(Backend statement, @Nullable String key, boolean clientHasSeen) {
    boolean isLone = !clientHasSeen && entries.size() == 1 && entries.getFirst().definitions() == 1;
    List<SchemaChange> changes =
        isLone ? List.of(requireNonNull(firstAsWritten)) : withRowsJoined();
    SchemaChange whole =
        isLone && !mustBeAsDrafted
            ? changes.getFirst()
            : new SchemaChange.Block(database().name(), changes, seen, database().id());
    SchemaChange sent =
        reportedRows == null ? whole : SchemaChange.Block.of(whole).reporting(reportedRows);
    CompletableFuture<?> checked = removed.requireUnwritten(statement);
    List<String> texts = List.copyOf(statements.keySet());
    CompletableFuture<SchemaChange> ready =
        emptied.isEmpty()
            ? CompletableFuture.completedFuture(sent)
            : emptied
                .copy(statement, database(), draft(), staged)
                .thenApply(SchemaChange.Block.of(sent)::keeping);
    Runnable release = staged.handOver();
    clear();
    return checked
        .thenCombine(ready, (_, change) -> change)
        .thenCompose(change -> {
          statement.recordAs(texts);
          return statement.changeSchema(change, key);
        })
        .whenComplete((_, _) -> release.run());
  }

  /** Drivers send a statement for each row, and each would repeat the names of its columns. */
  private List<SchemaChange> withRowsJoined() {
    List<SchemaChange> all = listedChanges();
    List<SchemaChange> joined = new ArrayList<>();
    int next = 0;
    while (next < all.size()) {
      if (!(all.get(next) instanceof SchemaChange.PutRows first)) {
        joined.add(all.get(next++));
        continue;
      }
      var bytes = new ByteArrayOutputStream();
      int count = 0;
      while (next < all.size() && continues(first, all.get(next))) {
        RowValues rows = ((SchemaChange.PutRows) all.get(next++)).rows();
        bytes.writeBytes(rows.bytes());
        count += rows.count();
      }
      joined.add(
          new SchemaChange.PutRows(
              first.database(),
              first.table(),
              first.effect(),
              first.columns(),
              new RowValues(count, bytes.toByteArray()),
              first.firstNewId()));
    }
    return joined;
  }

  Position position() {
    return new Position(entries.size(), staged.writes(), isEmpty() ? 0 : seen.size());
  }

  /** Returns false, and changes nothing, if rows were staged since for a table that stays. */
  boolean rollBackTo(Position position) {
    if (!staged.rollBackTo(position.stagedWrites())) {
      return false;
    }
    entries.subList(position.changes(), entries.size()).clear();
    seen = List.copyOf(seen.subList(0, position.seenNames()));
    emptied.rollBackTo(position.changes());
    statements.values().removeIf(changes -> changes > position.changes());
    draft = null;
    if (isEmpty()) {
      removed.clear();
    } else {
      removed.keepOnlyThoseOf(draft());
    }
    return true;
  }

  void clear() {
    staged.handOver().run();
    entries.clear();
    copied.clear();
    emptied.rollBackTo(0);
    mustBeAsDrafted = false;
    reportedRows = null;
    statements.clear();
    removed.clear();
    draft = null;
    if (memory != null) {
      memory.close();
      memory = null;
    }
  }
}
