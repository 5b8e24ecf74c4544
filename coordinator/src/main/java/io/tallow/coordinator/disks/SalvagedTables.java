package io.tallow.coordinator.disks;

import io.tallow.coordinator.state.Catalog;
import io.tallow.coordinator.state.Change;
import io.tallow.coordinator.state.ClusterState;
import io.tallow.coordinator.state.Table;
import io.tallow.model.Expiry;
import io.tallow.model.FlushedExpiry;
import io.tallow.model.TableChange;
import io.tallow.model.TableSchema;
import io.tallow.model.TallowException;
import io.tallow.model.draft.CatalogDraft;
import io.tallow.model.draft.DraftTable;
import io.tallow.model.draft.LostColumns;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.LongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gives tables the {@link LostColumns} and {@link LostTtls} under which their salvaged manifests
 * were written.
 */
final class SalvagedTables {
  private static final Logger LOG = LoggerFactory.getLogger(SalvagedTables.class);

  private record Neighbours(List<TableSchema> tables) implements CatalogDraft.Base {
    @Override
    public @Nullable TableSchema table(String name) {
      return tables.stream().filter(each -> each.name().equals(name)).findAny().orElse(null);
    }
  }

  private final ClusterState state;
  private final Catalog catalog;
  private final LongFunction<HeldFolder> folders;
  private final long wallNanos;

  SalvagedTables(ClusterState state, LongFunction<HeldFolder> folders, long wallNanos) {
    this.state = state;
    this.catalog = state.catalog();
    this.folders = folders;
    this.wallNanos = wallNanos;
  }

  /** {@code known} is the table in the older catalog, if that has it. */
  List<Change> changesOf(Table table, @Nullable TableSchema known, Expiry atLastChange) {
    TableSchema old = table.schema();
    TableSchema changed = old;
    List<Change> changes = new ArrayList<>();
    int firstLostId = known == null ? 0 : known.nextColumnId();
    for (long regionId : widestFirst(table)) {
      firstLostId = Math.max(firstLostId, folders.apply(regionId).mark().nextColumnId());
      try {
        changed = LostColumns.repeat(folders.apply(regionId).mark(), changed);
      } catch (TallowException tooWide) {
        LOG.warn("refusing region {} of table {}: {}", regionId, old.name(), tooWide.getMessage());
        changes.add(Salvage.refusalOf(regionId));
      }
    }
    changed = LostColumns.withFirstLostId(changed, firstLostId);
    if (known != null) {
      List<FlushedExpiry> flushed =
          state.regions().ofTable(table.id()).stream()
              .map(region -> folders.apply(region.id()).expiry())
              .toList();
      changed = new LostTtls(known, atLastChange, flushed, wallNanos).applyTo(changed);
    }
    if (changed.equals(old)) {
      return changes;
    }
    var draft = new CatalogDraft(old.databaseId(), new Neighbours(neighboursOf(table)));
    changed = LostColumns.dropViews(draft, old, changed).after(TableChange.Kind.ROWS_REPLACED);
    for (DraftTable view : draft.touched()) {
      LOG.warn("dropping view {}, as the lost changes had", view.schema().name());
      changes.add(new Change.TableRemoved(view.schema().id()));
    }
    if (table.dropped() != null) {
      changes.add(new Change.TableKept(changed, table.dropped()));
    } else if (table.visible()) {
      changes.add(new Change.TableAltered(changed));
      changes.add(new Change.TableMarked(table.id(), table.mark(), table.pending()));
    } else {
      changes.add(new Change.TablePrepared(changed));
    }
    return changes;
  }

  /** UNDROP can put the regions that a truncation took away under the table's definition again. */
  static Stream<Long> regionsReadBy(ClusterState state, Table table) {
    Stream<Table> truncated =
        state.catalog().droppedOf(table.schema().databaseId()).stream()
            .filter(kept -> kept.dropped() != null && kept.dropped().truncatedFrom() == table.id());
    return Stream.concat(Stream.of(table), truncated)
        .flatMap(each -> state.regions().ofTable(each.id()).stream())
        .map(region -> region.id());
  }

  private List<Long> widestFirst(Table table) {
    return regionsReadBy(state, table)
        .sorted(Comparator.comparingInt(id -> -folders.apply(id).mark().nextColumnId()))
        .toList();
  }

  private List<TableSchema> neighboursOf(Table table) {
    return catalog.tablesOf(table.schema().databaseId()).stream()
        .filter(each -> table.visible() && each.visible())
        .map(Table::schema)
        .toList();
  }
}
