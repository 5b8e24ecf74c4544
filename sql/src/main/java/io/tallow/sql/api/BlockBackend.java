package io.tallow.sql.api;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tallow.model.Column;
import io.tallow.model.ColumnUse;
import io.tallow.model.Database;
import io.tallow.model.RowEffect;
import io.tallow.model.RowValues;
import io.tallow.model.SchemaChange;
import io.tallow.model.SeenTable;
import io.tallow.model.TableSchema;
import io.tallow.model.bytes.ByteSink;
import io.tallow.model.draft.CarriedRows;
import io.tallow.model.draft.CatalogDraft;
import io.tallow.model.draft.DraftTable;
import io.tallow.model.expression.Expression;
import io.tallow.model.scan.ScanPlan;
import io.tallow.model.scan.ScanResult;
import io.tallow.model.scan.ScanResults;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** The cluster as a statement within a block sees it: with the block's tables and rows. */
final class BlockBackend extends ForwardingBackend {
  /** Where the rows of a drafted table are at one moment. */
  private record Contents(
      String name,
      @Nullable TableSchema origin,
      boolean startsEmpty,
      @Nullable String staged,
      List<CarriedRows> carried) {
    static Contents of(DraftTable table, List<CarriedRows> carried) {
      return new Contents(
          table.schema().name(), table.origin(), table.startsEmpty(), table.staged(), carried);
    }
  }

  private final Transaction transaction;
  private final Block block;
  private @Nullable WaitingRows overlay;

  /** The tables by whose column ids the overlay holds its values. */
  private final Set<TableSchema> overlaid = new HashSet<>();

  /** By id, the tables that the block had touched when a result of several pages began. */
  private @Nullable Map<Long, Contents> pinned;

  BlockBackend(Backend cluster, Transaction transaction) {
    super(cluster);
    this.transaction = transaction;
    this.block = transaction.block();
  }

  @Override
  public @Nullable TableSchema table(Database database, String name) {
    CatalogDraft draft = block.draftOf(database.id());
    return draft == null ? cluster.table(database, name) : draft.find(name);
  }

  @Override
  public Collection<TableSchema> tables(Database database) {
    CatalogDraft draft = block.draftOf(database.id());
    return draft == null ? cluster.tables(database) : draft.tables();
  }

  @Override
  public int regionCount(TableSchema table) {
    DraftTable drafted = block.touched(table);
    TableSchema stored = drafted == null ? table : storedAs(drafted);
    return stored == null ? 1 : cluster.regionCount(stored);
  }

  void pinTables() {
    pinned = new HashMap<>();
    if (block.isEmpty()) {
      return;
    }
    for (DraftTable table : requireNonNull(block.draftOf(block.database().id())).touched()) {
      pinned.put(table.schema().id(), Contents.of(table, List.copyOf(table.rows())));
    }
  }

  /** Null if the block has not touched the table. */
  private @Nullable Contents contentsOf(TableSchema table) {
    if (pinned != null) {
      return pinned.get(table.id());
    }
    DraftTable drafted = block.touched(table);
    return drafted == null ? null : Contents.of(drafted, drafted.rows());
  }

  private @Nullable TableSchema storedAs(DraftTable table) {
    return storedAs(Contents.of(table, table.rows()));
  }

  /** The real table that has a drafted one's rows, or null while it has none. */
  private @Nullable TableSchema storedAs(Contents table) {
    String name = table.staged();
    if (name == null) {
      return table.startsEmpty() ? null : table.origin();
    }
    TableSchema staged = cluster.table(block.database(), name);
    if (staged == null) {
      throw SeenTable.conflict("the rows for \"" + table.name() + "\" were discarded");
    }
    return staged;
  }

  @Override
  public CompletableFuture<List<ScanResult>> scan(TableSchema table, ScanPlan plan) {
    return scan(table, plan, null);
  }

  @Override
  public CompletableFuture<List<ScanResult>> scan(
      TableSchema table, ScanPlan plan, @Nullable ColumnUse use) {
    Contents drafted = contentsOf(table);
    if (drafted == null) {
      return cluster.scan(table, plan, use);
    }
    TableSchema stored = storedAs(drafted);
    if (stored == null) {
      return completedFuture(List.of(ScanResults.ofNoRows(plan)));
    }
    // Regions read a column that they do not know as empty.
    return cluster
        .scan(drafted.startsEmpty() ? stored : table, plan, null)
        .thenApply(results -> {
          requireSameIds(table);
          return results;
        });
  }

  @Override
  public @Nullable TableSchema readingAlike(TableSchema old) {
    return block.touched(old) == null || hasSameIds(old) ? super.readingAlike(old) : null;
  }

  private void requireSameIds(TableSchema planned) {
    if (!hasSameIds(planned)) {
      throw new StaleSchemaException();
    }
  }

  /** A column that a collector has added meanwhile takes the id that a drafted one had. */
  private boolean hasSameIds(TableSchema planned) {
    DraftTable now = block.touched(planned);
    return now != null
        && (now.schema().equals(planned)
            || (ScanPlan.Table.of(planned).rollup() != null
                ? now.schema().allRollups().containsAll(planned.allRollups())
                : Set.copyOf(now.schema().columns()).containsAll(planned.columns())));
  }

  /** The block's rows for a table, merged as they will be once stored, or null if it has none. */
  @Nullable WaitingRows overlayOf(TableSchema table) {
    if (carriedRows(table).isEmpty()) {
      return null;
    }
    if (!overlaid.stream().allMatch(this::hasSameIds)) {
      closeOverlay();
    }
    overlaid.add(table);
    if (overlay == null) {
      overlay = new WaitingRows(Set.of(), this::carriedRows, reserve(block.database().name()));
    }
    return overlay;
  }

  List<CarriedRows> carriedRows(TableSchema table) {
    Contents drafted = contentsOf(table);
    return drafted == null ? List.of() : drafted.carried();
  }

  boolean hasOverlay() {
    return overlay != null;
  }

  void closeOverlay() {
    if (overlay != null) {
      overlay.close();
      overlay = null;
      overlaid.clear();
    }
  }

  @Override
  public void close() {
    closeOverlay();
    super.close();
  }

  /** Whether rows for this table wait for the commit. Other telemetry is stored at once. */
  boolean defers(TableSchema table) {
    return block.touched(table) != null || !table.hasTime();
  }

  @Override
  public CompletableFuture<?> write(TableSchema table, InsertedRows rows) {
    if (!defers(table)) {
      transaction.requireMayWriteAtOnce(table);
      return cluster.write(table, rows);
    }
    DraftTable drafted = block.touched(table);
    if (drafted != null && drafted.startsEmpty()) {
      return stage(drafted).thenCompose(staged -> cluster.write(staged, rows));
    }
    // No region sees these rows before the commit, so none can say that the catalog is behind.
    CompletableFuture<?> confirmed = drafted == null ? refreshCatalog() : completedFuture(table);
    return confirmed
        .thenCompose(_ -> admit(table, rows))
        .thenCompose(_ -> beforePassOver(rows))
        .thenRun(() -> carry(table, rows));
  }

  @Override
  public CompletableFuture<?> rehearse(TableSchema table, InsertedRows rows) {
    return atDestinationOf(table, stored -> cluster.rehearse(stored, rows));
  }

  @Override
  public CompletableFuture<?> admit(TableSchema table, InsertedRows rows) {
    return atDestinationOf(table, stored -> cluster.admit(stored, rows));
  }

  /** Runs a check against the real table in which a drafted one's rows will end. */
  private CompletableFuture<?> atDestinationOf(
      TableSchema table, Function<TableSchema, CompletableFuture<?>> check) {
    DraftTable drafted = block.touched(table);
    if (drafted == null) {
      return check.apply(table);
    }
    if (drafted.startsEmpty()) {
      return stage(drafted).thenCompose(check::apply);
    }
    TableSchema origin = requireNonNull(drafted.origin());
    return check.apply(origin).whenComplete((_, _) -> block.followReopening(origin));
  }

  /** Gives a staged table that has the drafted one's present columns. */
  private CompletableFuture<TableSchema> stage(DraftTable drafted) {
    Database database = block.database();
    TableSchema table = drafted.schema();
    TableSchema present = storedAs(drafted);
    if (present != null) {
      block.staged().noteWrite(present.name());
      if (present.columns().equals(table.columns()) && present.ttlNanos() == table.ttlNanos()) {
        return completedFuture(present);
      }
    }
    String name =
        present != null ? present.name() : block.staged().begin(leaseStagedName(database.name()));
    int regions = drafted.origin() == null ? drafted.regions() : cluster.regionCount(table);
    TableSchema definition =
        table
            .redefined(name, table.columns(), table.nextColumnId())
            .withExpiry(table.ttlNanos(), Long.MIN_VALUE);
    Block.Position begun = block.position();
    return cluster
        .changeSchema(
            new SchemaChange.StageTable(database.name(), definition, regions, present != null),
            null)
        .thenApply(_ -> {
          if (!block.position().equals(begun)) {
            throw Session.cancelled();
          }
          block.add(
              database,
              new SchemaChange.AttachRows(database.name(), table.name(), name, table.columns()));
          return requireNonNull(storedAs(requireNonNull(block.touched(table))));
        });
  }

  private void carry(TableSchema table, InsertedRows rows) {
    int row = 0;
    while (row < rows.size()) {
      List<Column> columns = rows.columnsOf(row);
      List<IntFunction<Expression.Constant>> alike = new ArrayList<>();
      for (; row < rows.size() && rows.columnsOf(row).equals(columns); row++) {
        alike.add(rows.valuesOf(row));
      }
      carry(table, RowEffect.MERGE, columns, alike);
    }
  }

  void carry(
      TableSchema table,
      RowEffect effect,
      List<Column> columns,
      List<IntFunction<Expression.Constant>> rows) {
    if (!rows.isEmpty()) {
      var sink = new ByteSink(64);
      rows.forEach(row -> CarriedRows.encode(columns, row, sink));
      carry(table, effect, columns, new RowValues(rows.size(), sink.toArray()));
    }
  }

  void carry(TableSchema table, RowEffect effect, List<Column> columns, RowValues values) {
    if (!table.equals(presentVersionOf(table))) {
      throw new StaleSchemaException();
    }
    Database database = databaseOf(table);
    List<String> names = columns.stream().map(Column::name).toList();
    block.add(
        database, new SchemaChange.PutRows(database.name(), table.name(), effect, names, values));
    closeOverlay();
  }

  /** Whether rows for this table travel in the block's list. */
  boolean carries(TableSchema table) {
    DraftTable drafted = block.touched(table);
    return defers(table) && (drafted == null || !drafted.startsEmpty());
  }

  /** The table at which a correction takes effect at once. */
  CompletableFuture<TableSchema> correctable(TableSchema table) {
    DraftTable drafted = block.touched(table);
    if (drafted == null) {
      transaction.requireMayWriteAtOnce(table);
    }
    return drafted == null ? completedFuture(table) : stage(drafted);
  }
}
