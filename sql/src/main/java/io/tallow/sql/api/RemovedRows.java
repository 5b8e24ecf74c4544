package io.tallow.sql.api;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tallow.model.SeenTable;
import io.tallow.model.TableSchema;
import io.tallow.model.draft.CatalogDraft;
import io.tallow.model.draft.DraftTable;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;

/**
 * Watches the tables that an open block has dropped or truncated. Others go on writing to them, and
 * the commit must not remove a row that was acknowledged after the statement had been answered.
 */
final class RemovedRows {
  private record Watched(TableSchema table, List<Long> counts) {}

  private final Map<Long, Watched> byId = new LinkedHashMap<>();
  private long endedBlocks;

  boolean watchesAllOf(CatalogDraft draft) {
    return removedBy(draft).stream().allMatch(table -> byId.containsKey(table.id()));
  }

  /**
   * Watches beside the block's statements, so counts that come after its commit has begun are
   * ignored. A table whose counts cannot be read gets none, which fails the commit.
   */
  CompletableFuture<?> watchMeanwhile(Backend own, CatalogDraft draft) {
    long block = endedBlocks;
    CompletableFuture<?> done = completedFuture(this);
    for (TableSchema table : removedBy(draft)) {
      if (!byId.containsKey(table.id())) {
        done =
            done.thenCompose(_ -> own.writeCounts(table))
                .exceptionally(_ -> List.of())
                .thenAccept(counts -> {
                  if (block == endedBlocks) {
                    byId.putIfAbsent(table.id(), new Watched(table, counts));
                  }
                });
      }
    }
    return done;
  }

  /** Call it after each schema change, and before its client is answered. */
  CompletableFuture<?> watch(Backend statement, CatalogDraft draft) {
    CompletableFuture<?> done = completedFuture(this);
    for (TableSchema table : removedBy(draft)) {
      if (!byId.containsKey(table.id())) {
        done =
            done.thenCompose(_ -> statement.writeCounts(table))
                .thenAccept(counts -> byId.putIfAbsent(table.id(), new Watched(table, counts)));
      }
    }
    return done;
  }

  /** Forgets the tables that a return to a savepoint has brought back. */
  void keepOnlyThoseOf(CatalogDraft draft) {
    byId.keySet().retainAll(removedBy(draft).stream().map(TableSchema::id).toList());
  }

  /** Fails if one of the tables has been written to. */
  CompletableFuture<?> requireUnwritten(Backend statement) {
    CompletableFuture<?> done = byId.isEmpty() ? completedFuture(this) : statement.refreshCatalog();
    for (Watched watched : byId.values()) {
      done =
          done.thenCompose(_ -> statement.writeCounts(watched.table()))
              .thenAccept(counts -> {
                if (!counts.equals(watched.counts())) {
                  throw SeenTable.conflict(
                      "another client may have written to \""
                          + watched.table().name()
                          + "\" since this transaction removed its rows");
                }
              });
    }
    return done;
  }

  void clear() {
    byId.clear();
    endedBlocks++;
  }

  private static List<TableSchema> removedBy(CatalogDraft draft) {
    return draft.touched().stream()
        .filter(table -> (table.isDropped() || table.isTruncated()) && !table.schema().isView())
        .map(DraftTable::origin)
        .filter(Objects::nonNull)
        .toList();
  }
}
